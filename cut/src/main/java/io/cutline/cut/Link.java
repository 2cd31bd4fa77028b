package io.cutline.cut;

import java.time.Duration;

/** What a node knows of one child in the tree: its clock, and whether it is fit to pass things on. */
final class Link {
    /** Counted in probes and not in time, so that a pause of this node is not blamed on its children. */
    private static final int LATE_PROBES = 10;

    /** Each change of route costs the rounds under way, so a node that was late is passed over for this many probes. */
    private static final int SHUNNED_PROBES = 200;

    private static final long PROMPT_NANOS = Duration.ofMillis(20).toNanos();

    private final ClockSamples clock = new ClockSamples();
    private long probedNanos;
    private long roundTripNanos = Duration.ofSeconds(1).toNanos();
    private int probesSincePrompt;
    private int shunnedProbesLeft;

    ClockSamples clock() {
        return clock;
    }

    long probedNanos() {
        return probedNanos;
    }

    long roundTripNanos() {
        return roundTripNanos;
    }

    /** If no sibling is prompt the trouble is likely here, and no deputy would do better. */
    void probing(long nowNanos, boolean aSiblingIsPrompt) {
        probedNanos = nowNanos;
        shunnedProbesLeft = aSiblingIsPrompt && probesSincePrompt >= LATE_PROBES
                ? SHUNNED_PROBES
                : Math.max(0, shunnedProbesLeft - 1);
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

    boolean isFit() {
        return shunnedProbesLeft == 0;
    }
}
