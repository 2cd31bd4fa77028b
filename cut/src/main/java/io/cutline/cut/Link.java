package io.cutline.cut;

import io.cutline.net.health.Peer;
import java.time.Duration;

/** What a node knows of one child in the tree: its clock, and how promptly it gives readings of that. */
final class Link {
    /** Counted in probes and not in time, so that a pause of this node is not blamed on its children. */
    private static final int LATE_PROBES = 10;

    private static final long PROMPT_NANOS = Duration.ofMillis(20).toNanos();

    /** More than lies between zones, and less than would widen brackets beyond what a leader holds its writes for. */
    private static final long CUT_OFF_NANOS = Duration.ofMillis(150).toNanos();

    private static final long STALE_NANOS = Duration.ofSeconds(1).toNanos();

    private final ClockSamples clock = new ClockSamples();
    private volatile long probedNanos;
    private long roundTripNanos = Duration.ofSeconds(1).toNanos();
    private int probesSincePrompt;

    private volatile long lagNanos;
    private volatile boolean silent;
    private int probesSinceAnswer;
    private int probesOutpaced;
    private int readingsCutOff;
    private long passedOverUntilNanos;

    Link(long nowNanos) {
        probedNanos = nowNanos;
        passedOverUntilNanos = nowNanos;
    }

    ClockSamples clock() {
        return clock;
    }

    long probedNanos() {
        return probedNanos;
    }

    long roundTripNanos() {
        return roundTripNanos;
    }

    /** Its last round trip, or its silence since if that is longer. Zero if it was not probed lately. For any thread. */
    long lagNanos(long nowNanos) {
        return isStale(nowNanos) ? 0 : lagNanos;
    }

    /** Whether its last several probes brought no answer at all, which distance alone does not cause for long. For any thread. */
    boolean isSilent() {
        return silent;
    }

    boolean isStale(long nowNanos) {
        return nowNanos - probedNanos > STALE_NANOS;
    }

    void probing(long nowNanos) {
        if (isStale(nowNanos)) {
            probesSinceAnswer = 0;
        }
        lagNanos = Math.max(lagNanos(nowNanos), probesSinceAnswer++ * Assembler.TICK.toNanos());
        silent = probesSinceAnswer > LATE_PROBES;
        probedNanos = nowNanos;
        probesSincePrompt = Math.min(probesSincePrompt + 1, LATE_PROBES);
    }

    /** A slow head widens the brackets of all below it, so it counts as silent unless its siblings are as slow. */
    void answered(long sentNanos, long receivedNanos, CutCalls.Reading reading, long siblingsBestNanos) {
        clock.add(sentNanos, receivedNanos, reading);
        roundTripNanos = receivedNanos - sentNanos;
        lagNanos = roundTripNanos;
        probesSinceAnswer = 0;
        if (keepsUpWith(siblingsBestNanos)) {
            probesSincePrompt = 0;
        }
        readingsCutOff = reading.onwardNanos() > CUT_OFF_NANOS + 4 * roundTripNanos ? readingsCutOff + 1 : 0;
        if (readingsCutOff >= LATE_PROBES / 2) {
            passOver(receivedNanos);
        }
    }

    /** Judges it by the best of those that could relay to the same branch, which may all be far slower than its siblings. */
    void compareWithRivals(long bestLagNanos, long nowNanos) {
        probesOutpaced = keepsUpWith(bestLagNanos) ? 0 : Math.min(probesOutpaced + 1, LATE_PROBES);
        if (probesOutpaced == LATE_PROBES) {
            passOver(nowNanos);
        }
    }

    private boolean keepsUpWith(long bestNanos) {
        return lagNanos < PROMPT_NANOS + 4 * bestNanos;
    }

    private void passOver(long nowNanos) {
        passedOverUntilNanos = nowNanos + Peer.SETTLING.toNanos();
    }

    /** For how much longer it should not relay, since it was cut off from its branch or outpaced by a rival. */
    long passedOverForNanos(long nowNanos) {
        return Math.max(0, passedOverUntilNanos - nowNanos);
    }

    /** With a margin, so that children which fall silent together, or come back together, are not judged by each other. */
    boolean isPrompt() {
        return probesSincePrompt < LATE_PROBES / 2;
    }

    boolean isLate() {
        return probesSincePrompt >= LATE_PROBES;
    }
}
