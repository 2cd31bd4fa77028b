package io.cutline.exec.coordinator;

import io.cutline.core.data.Batch;
import io.cutline.core.memory.Memory;
import io.cutline.exec.operator.Sink;
import java.util.ArrayDeque;
import java.util.Queue;

/** Keeps a query's first rows from its reader, so that the query can still be run again if it fails. */
final class HoldBack implements Sink {
    /** An answer may be endless, or larger than any disk, and its reader may want only the start of it. */
    static final long MOST_BYTES = 16 << 20;

    private final Memory memory;
    private final Sink reader;
    private final Queue<Batch> held = new ArrayDeque<>();
    private boolean released;

    /** @param reader wants every row */
    HoldBack(Memory memory, Sink reader) {
        this.memory = memory;
        this.reader = reader;
    }

    @Override
    public boolean accept(Batch rows) {
        if (!released) {
            long bytes = memory.used() + rows.sizeInBytes();
            if (bytes <= MOST_BYTES && memory.trySet(bytes)) {
                return held.add(rows);
            }
            finish();
        }
        return reader.accept(rows);
    }

    @Override
    public void finish() {
        released = true;
        while (!held.isEmpty()) {
            memory.add(-held.peek().sizeInBytes());
            reader.accept(held.remove());
        }
    }
}
