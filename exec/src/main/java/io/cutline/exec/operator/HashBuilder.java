package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.memory.Memory;
import io.cutline.plan.physical.BuildKey;
import java.util.ArrayList;
import java.util.List;

/** Makes a table of the rows that it is given: in memory if they fit, and otherwise on disk. Closing it frees the table. */
public final class HashBuilder implements Sink, AutoCloseable {
    private final List<Type> types;
    private final List<BuildKey> keys;
    private final Context context;
    private final List<Batch> held = new ArrayList<>();
    /** Null while the rows fit. */
    private Partitions spilled;

    private BuildSide table;

    public HashBuilder(List<Type> types, List<BuildKey> keys, Context context) {
        this.types = types;
        this.keys = keys;
        this.context = context.part();
    }

    @Override
    public boolean accept(Batch rows) {
        Memory memory = context.memory();
        if (spilled == null && !memory.trySet(memory.used() + JoinTable.sizeInBytes(rows, keys.size()))) {
            memory.set(0);
            spilled = new Partitions(keys.stream().map(BuildKey::column).toList(), 0, context);
            while (!held.isEmpty()) {
                context.checkpoint().run();
                spilled.add(held.removeLast());
            }
        }
        if (spilled == null) {
            held.add(rows);
        } else {
            spilled.add(rows);
        }
        return true;
    }

    @Override
    public void finish() {
        table = spilled == null
                ? JoinTable.of(Batches.drain(types, held), keys, context)
                : new SpilledTable(types, keys, spilled.runs());
    }

    /** Once it has finished. */
    public BuildSide table() {
        return table;
    }

    @Override
    public void close() {
        if (spilled != null) {
            spilled.close();
        }
        context.memory().close();
    }
}
