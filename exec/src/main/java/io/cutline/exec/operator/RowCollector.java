package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.memory.Memory;
import java.util.ArrayList;
import java.util.List;

/** Keeps every row that it is given, and charges for it. */
public final class RowCollector implements Sink {
    private final Memory memory;
    private final List<Batch> batches = new ArrayList<>();
    private int rows;

    public RowCollector(Memory memory) {
        this.memory = memory;
    }

    @Override
    public boolean accept(Batch batch) {
        // The extra is for the positions that sorting or chaining will need, and covers rows that have no column.
        memory.add(batch.sizeInBytes() + 8L * batch.rows());
        rows = Math.addExact(rows, batch.rows());
        batches.add(batch);
        return true;
    }

    public int rows() {
        return rows;
    }

    public List<Batch> batches() {
        return batches;
    }

    /** Gives up the rows as one batch. They stay charged. */
    public Batch drain(List<Type> types) {
        rows = 0;
        return Batches.drain(types, batches);
    }
}
