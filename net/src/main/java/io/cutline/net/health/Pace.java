package io.cutline.net.health;

import java.time.Duration;

/**
 * How long one node takes beside the others that get the same request. A machine that is slow, or whose host is crowded, stays so for
 * minutes, so this is remembered far longer than a queue. See journal/uneven-twins.md. For the holder of its {@link Peer}'s lock.
 */
final class Pace {
    /** The least wait that is expected of a node of the usual pace. Shorter ones are mostly chance, and no reason to leave a quick node. */
    private static final double USUAL_NANOS = Duration.ofMillis(10).toNanos();

    /** A record fades, so that a node which is avoided is tried again: after about 20 s, if it took twice as long as its twin. */
    private static final double FADE_NANOS = Duration.ofSeconds(30).toNanos();

    /** Old samples count for less, so a few new ones correct them. */
    private static final double AGEING_NANOS = Duration.ofSeconds(15).toNanos();

    private static final double MOST_SAMPLES = 16;

    /** One stall says little. */
    private static final double MOST_TIMES = 4;

    private double meanLogarithm;
    private double samples;
    private long atNanos;

    /** @param times how many times as long as the median a request took */
    void record(double times, long nowNanos) {
        double kept =
                samples == 0 ? 0 : Math.min(MOST_SAMPLES, samples * Math.exp((atNanos - nowNanos) / AGEING_NANOS));
        samples = kept + 1;
        meanLogarithm = (kept * meanLogarithm + Math.log(Math.clamp(times, 1 / MOST_TIMES, MOST_TIMES))) / samples;
        atNanos = nowNanos;
    }

    /** Whether it has taken twice as long as the others. That does not fade, but ends once the node should have been tried again. */
    boolean isSlow(long nowNanos) {
        return meanLogarithm > Math.log(2) && nowNanos - atNanos < 2 * FADE_NANOS;
    }

    /** Nothing, for a node that is yet to be tried. */
    double nanos(long nowNanos) {
        return samples == 0 ? 0 : USUAL_NANOS * Math.exp(meanLogarithm + (atNanos - nowNanos) / FADE_NANOS);
    }
}
