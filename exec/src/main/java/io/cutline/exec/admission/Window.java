package io.cutline.exec.admission;

import java.time.Duration;

/**
 * How many queries may run at once. It narrows while workers' queues are longer than a target and widens while they are shorter,
 * by time and not by answers, so queries that are stuck on a silent node or a lost shard never close it.
 */
final class Window {
    /** With empty queues it doubles in this time, and with queues of twice the target it halves. */
    private static final double DOUBLING_NANOS = Duration.ofMillis(150).toNanos();

    /** Longer queues narrow it no faster, so that one pause does not close it. */
    private static final double MOST_LOAD = 4;

    /** How many times more slowly it widens while it is cautious. */
    private static final double CAUTION = 10;

    /** No client port takes more connections. */
    private static final int MOST = 8192;

    private long cautionNanos;
    private int resting;
    private double size;
    private long cautionLeftNanos;

    /**
     * @param resting what it returns to when it holds nobody back, so that a burst or a fault finds room
     * @param caution for how long after it has heard of a long queue it widens only slowly. Word of a queue comes with replies,
     *     so where those take long, hearing of none proves little
     */
    Window(int resting, Duration caution) {
        cautionNanos = caution.toNanos();
        this.resting = resting;
        size = resting;
    }

    void setCaution(Duration caution) {
        cautionNanos = caution.toNanos();
    }

    void restAt(int size) {
        resting = size;
    }

    /** @param load the queue delay, as a multiple of its target */
    void adjust(double load, int least, int running, long elapsedNanos) {
        double slack = 1 - Math.min(load, MOST_LOAD);
        cautionLeftNanos = slack < 0 ? cautionNanos : Math.max(0, cautionLeftNanos - elapsedNanos);
        if (slack > 0 && cautionLeftNanos > 0) {
            slack /= CAUTION;
        }
        double most = Math.clamp(2L * running, resting, MOST);
        size = Math.clamp(size * Math.pow(2, slack * Math.min(1, elapsedNanos / DOUBLING_NANOS)), least, most);
    }

    /** A query that comes over from another window is no new work. So it brings its room along, unless workers have queues. */
    void adopt() {
        if (isCalm()) {
            size = Math.min(MOST, size + 1);
        }
    }

    /** Whether it has heard of no long queue for as long as its caution lasts. */
    boolean isCalm() {
        return cautionLeftNanos == 0;
    }

    int size() {
        return (int) size;
    }
}
