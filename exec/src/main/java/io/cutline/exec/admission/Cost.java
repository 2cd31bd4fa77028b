package io.cutline.exec.admission;

import java.time.Duration;

/**
 * What queries of one shape take.
 *
 * @param ranNanos by the clock, which is for how long each takes room in a window
 * @param cpuNanos on all nodes. It tells light from heavy in an overload too, when every query spends most of its time in queues
 * @param lastCpuNanos of the last that ended, or 0 if none has. The mean takes many to forget what a new shape was guessed to take
 */
record Cost(long ranNanos, long cpuNanos, long lastCpuNanos) {
    /** No query is free, whatever its workers say. */
    private static final long LEAST_NANOS = 500_000;

    /** A query that has run for so many times another's CPU, and for a second, will most likely outlast that one by far. */
    private static final int OUTLASTING_FACTOR = 8;

    static final long LEAST_OUTLASTING_NANOS = Duration.ofSeconds(1).toNanos();

    Cost {
        ranNanos = Math.max(LEAST_NANOS, ranNanos);
        cpuNanos = Math.max(LEAST_NANOS, cpuNanos);
    }

    static Cost guessed(long ranNanos, long cpuNanos) {
        return new Cost(ranNanos, cpuNanos, 0);
    }

    static Cost measured(long ranNanos, long cpuNanos) {
        return new Cost(ranNanos, cpuNanos, Math.max(LEAST_NANOS, cpuNanos));
    }

    /** For how long a query must have run to lend its place to one of these. None does until one of these has ended. */
    long outlastingNanos() {
        return lastCpuNanos == 0
                ? Long.MAX_VALUE
                : Math.max(LEAST_OUTLASTING_NANOS, OUTLASTING_FACTOR * Math.max(cpuNanos, lastCpuNanos));
    }

    /** A geometric moving mean, so that a cold start or a fault is soon forgotten. */
    Cost towards(Cost last) {
        return new Cost(
                blend(ranNanos, last.ranNanos),
                blend(cpuNanos, last.cpuNanos),
                last.lastCpuNanos == 0 ? lastCpuNanos : last.lastCpuNanos);
    }

    private static long blend(long usual, long last) {
        return Math.round(usual * Math.pow((double) last / usual, 0.125));
    }
}
