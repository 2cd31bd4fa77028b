package io.cutline.simulation;

import java.time.Duration;

/** One process's monotonic clock. It starts at any reading, and may drift, stall or jump ahead. */
public final class SimClock {
    private final Simulation simulation;
    private final long id;
    private long readingAtChange;
    private long trueNanosAtChange;
    private double rate = 1;

    SimClock(Simulation simulation) {
        this.simulation = simulation;
        readingAtChange = simulation.random().nextLong(-(1L << 50), 1L << 50);
        id = readingAtChange;
        trueNanosAtChange = simulation.nowNanos();
    }

    /** Tells it from other processes' clocks. */
    public long id() {
        return id;
    }

    public long nanoTime() {
        return readingAtChange + (long) ((simulation.nowNanos() - trueNanosAtChange) * rate);
    }

    /** From now on the clock runs at this multiple of true time. 0 stalls it. */
    public void runAt(double newRate) {
        readingAtChange = nanoTime();
        trueNanosAtChange = simulation.nowNanos();
        rate = newRate;
    }

    public void jump(Duration ahead) {
        readingAtChange += ahead.toNanos();
    }
}
