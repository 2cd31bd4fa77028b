package io.cutline.exec.coordinator;

import io.cutline.core.data.Batch;
import io.cutline.core.knob.Knob;
import io.cutline.core.memory.Memory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The rows of a query that runs on its reader's thread, which can take none until the run has ended. For that thread. */
final class WaitingRows {
    private static final Knob MOST_BYTES = new Knob("waiting_rows.most_bytes", 4 << 20, 256);
    private static final long LONGEST_NANOS = Duration.ofMillis(200).toNanos();

    /** A run with a quarter of the rows or of the time is brief. */
    private static final int MARGIN = 4;

    /** Ends a run that must start over on a thread of its own, since its rows are too many or have waited too long. */
    static final class Outgrown extends RuntimeException {
        private static final long serialVersionUID = 1;

        private Outgrown() {
            super(null, null, false, false);
        }
    }

    private final List<Batch> batches = new ArrayList<>(2);
    private final Memory memory;
    private long sinceNanos;

    WaitingRows(Memory memory) {
        this.memory = memory;
    }

    static boolean isBrief(long bytes, long cpuNanos) {
        return bytes <= MOST_BYTES.value() / MARGIN && cpuNanos <= LONGEST_NANOS / MARGIN;
    }

    void add(Batch rows, long bytes) {
        if (memory.used() + bytes > MOST_BYTES.value() || !memory.tryKeep(memory.used() + bytes)) {
            throw new Outgrown();
        }
        if (batches.isEmpty()) {
            sinceNanos = System.nanoTime();
        }
        batches.add(rows);
    }

    void checkpoint() {
        if (!batches.isEmpty() && System.nanoTime() - sinceNanos > LONGEST_NANOS) {
            throw new Outgrown();
        }
    }

    List<Batch> batches() {
        return batches;
    }

    long bytes() {
        return memory.used();
    }

    void release() {
        memory.close();
    }
}
