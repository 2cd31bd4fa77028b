package io.cutline.exec.admission;

/**
 * What queries of one shape take.
 *
 * @param ranNanos by the clock, which is for how long each takes room in a window
 * @param cpuNanos on all nodes. It tells light from heavy in an overload too, when every query spends most of its time in queues
 */
record Cost(long ranNanos, long cpuNanos) {
    /** No query is free, whatever its workers say. */
    private static final long LEAST_NANOS = 500_000;

    Cost {
        ranNanos = Math.max(LEAST_NANOS, ranNanos);
        cpuNanos = Math.max(LEAST_NANOS, cpuNanos);
    }

    /** A geometric moving mean, so that a cold start or a fault is soon forgotten. */
    Cost towards(Cost last) {
        return new Cost(blend(ranNanos, last.ranNanos), blend(cpuNanos, last.cpuNanos));
    }

    private static long blend(long usual, long last) {
        return Math.round(usual * Math.pow((double) last / usual, 0.125));
    }
}
