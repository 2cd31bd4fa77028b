package io.cutline.exec.coordinator;

import io.cutline.core.data.Batch;
import io.cutline.core.knob.Knob;
import io.cutline.core.memory.Memory;
import io.cutline.plan.physical.PhysicalPlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The rows of a query that runs on its reader's thread, which can take none until the run has ended. For that thread.
 *
 * <p>A run whose plan expects many rows leaves for a thread of its own before it does any work. Any other that is not brief after all
 * starts over, unless that would repeat much work, such as a sort's. Then its rows may go to
 * disk, and wait for as long again as the first one took.
 */
final class WaitingRows {
    private static final Knob MOST_BYTES = new Knob("waiting_rows.most_bytes", 4 << 20, 256);
    private static final Knob MOST_REPEATED_MILLIS = new Knob("waiting_rows.most_repeated_millis", 200, 1);
    private static final Knob MOST_EXPECTED_ROWS = new Knob("waiting_rows.most_expected_rows", 10_000, 4);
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
    private final List<Spool.Block> spooled = new ArrayList<>();
    private final Memory memory;
    private final Supplier<Spool> spools;
    private final LongSupplier nanoTime;
    private final long beganNanos;

    /** Null until it is needed. */
    private Spool spool;

    private long sinceNanos;

    WaitingRows(Memory memory, Supplier<Spool> spools, LongSupplier nanoTime) {
        this.memory = memory;
        this.spools = spools;
        this.nanoTime = nanoTime;
        beganNanos = nanoTime.getAsLong();
    }

    static boolean isBrief(long bytes, long cpuNanos) {
        return bytes <= MOST_BYTES.value() / MARGIN && cpuNanos <= LONGEST_NANOS / MARGIN;
    }

    /** Before the plan runs. */
    static void expect(PhysicalPlan plan) {
        if (plan.rowsPassedOn() > (double) MOST_EXPECTED_ROWS.value()) {
            throw new Outgrown();
        }
    }

    /** @param bytes what they take as they are held, which for short text is a quarter of what its strings would */
    void add(Batch rows, long bytes) {
        if (isEmpty()) {
            sinceNanos = nanoTime.getAsLong();
        }
        if (spool == null && memory.used() + bytes <= MOST_BYTES.value() && memory.tryKeep(memory.used() + bytes)) {
            batches.add(rows);
            return;
        } else if (TimeUnit.NANOSECONDS.toMillis(sinceNanos - beganNanos) <= MOST_REPEATED_MILLIS.value()) {
            throw new Outgrown();
        } else if (spool == null) {
            spool = spools.get();
            spool.open(Long.MAX_VALUE);
        }
        spooled.addAll(spool.write(rows).orElseThrow(Outgrown::new));
        checkpoint();
    }

    private boolean isEmpty() {
        return batches.isEmpty() && spool == null;
    }

    void checkpoint() {
        if (!isEmpty() && nanoTime.getAsLong() - sinceNanos > Math.max(LONGEST_NANOS, sinceNanos - beganNanos)) {
            throw new Outgrown();
        }
    }

    boolean fitOutputAtOnce() {
        // Their text may have been spelled out since they came.
        long bytes = 0;
        for (Batch rows : batches) {
            bytes += rows.sizeInBytes();
        }
        return spool == null && OutputBuffer.takesAtOnce(batches.size(), bytes);
    }

    void forEach(Consumer<Batch> taker) {
        batches.forEach(taker);
        spooled.forEach(block -> taker.accept(block.read()));
    }

    void release() {
        memory.close();
        if (spool != null) {
            spool.close();
        }
    }
}
