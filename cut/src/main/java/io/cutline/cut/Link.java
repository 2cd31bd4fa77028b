package io.cutline.cut;

import java.time.Duration;

/** What a node knows of one child in the tree: its clock, and how promptly it gives readings of that. */
final class Link {
    /** Counted in probes and not in time, so that a pause of this node is not blamed on its children. */
    private static final int LATE_PROBES = 10;

    private static final long PROMPT_NANOS = Duration.ofMillis(20).toNanos();

    private final ClockSamples clock = new ClockSamples();
    private long probedNanos;
    private long roundTripNanos = Duration.ofSeconds(1).toNanos();
    private int probesSincePrompt;

    ClockSamples clock() {
        return clock;
    }

    long probedNanos() {
        return probedNanos;
    }

    long roundTripNanos() {
        return roundTripNanos;
    }

    void probing(long nowNanos) {
        probedNanos = nowNanos;
        probesSincePrompt = Math.min(probesSincePrompt + 1, LATE_PROBES);
    }

    /** A slow head widens the brackets of all below it, so it counts as silent unless its siblings are as slow. */
    void answered(long sentNanos, long receivedNanos, CutCalls.Reading reading, long siblingsBestNanos) {
        clock.add(sentNanos, receivedNanos, reading);
        roundTripNanos = receivedNanos - sentNanos;
        if (roundTripNanos < PROMPT_NANOS + 4 * siblingsBestNanos) {
            probesSincePrompt = 0;
        }
    }

    /** With a margin, so that children which fall silent together, or come back together, are not judged by each other. */
    boolean isPrompt() {
        return probesSincePrompt < LATE_PROBES / 2;
    }

    boolean isLate() {
        return probesSincePrompt >= LATE_PROBES;
    }
}
