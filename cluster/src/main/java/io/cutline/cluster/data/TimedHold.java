package io.cutline.cluster.data;

import io.cutline.metadata.Timings;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * How long a leader holds each reply after its commit, beside a running build of wire level 8. Assemblers then close no gates, and ask about
 * brackets that they work out from clocks. A group that is written without pause can vouch for none that is wider than its hold. It goes
 * when level 8 does. Thread-safe.
 */
final class TimedHold {
    /**
     * The most that a wide bracket can cost a write, unless the group's own round trips are long too, or the brackets stay
     * wide. It covers any delay that is too short to get the assembler replaced.
     */
    private static final long CAP_NANOS = Duration.ofMillis(200).toNanos();

    /** Where all links are slow, each level of relays widens a bracket by a round trip. */
    private static final int ROUND_TRIPS_ABOVE_CAP = 5;

    private final BracketWidths widths = new BracketWidths();
    private final Supplier<Timings> timings;
    private long nanos;
    private long quorumRoundTripNanos;

    TimedHold(Supplier<Timings> timings) {
        this.timings = timings;
        nanos = leastNanos();
    }

    /** A cut needs every group's word. So where there are hundreds, on busy cores, each must refuse very rarely. */
    private long leastNanos() {
        return Duration.ofMillis(timings.get().areSparing() ? 50 : 10).toNanos();
    }

    /** What is left of the hold of a write that was committed so long ago. */
    synchronized Duration leftAfter(long passedNanos) {
        return Duration.ofNanos(nanos - passedNanos);
    }

    /** On a follower too, which then knows what hold it needs as soon as it leads. */
    synchronized void noteAsked(long nowNanos, long widthNanos) {
        widths.add(nowNanos, widthNanos);
    }

    synchronized void noteNewTerm() {
        set(2 * widths.lastingNanos());
    }

    /** Forgets a long round trip slowly, so that the cap does not follow the jitter. */
    synchronized void noteQuorum(long tookNanos) {
        quorumRoundTripNanos = Math.max(tookNanos, quorumRoundTripNanos * 7 / 8);
    }

    synchronized void noteOutcome(long widthNanos, boolean vouched) {
        if (widthNanos >= nanos && timings.get().areSparing()) {
            // Were each of hundreds of groups to wait for a refusal of its own, no cut would be whole for seconds.
            set(Math.min(2 * widthNanos, 4 * nanos));
        }
        // A slow link widens every bracket and a hiccup only one, so the hold grows a step at a time,
        // unless that width has lasted.
        set(
                vouched
                        ? Math.clamp(2 * widthNanos, nanos * 3 / 4, nanos)
                        : Math.clamp(2 * widthNanos, nanos, 2 * Math.max(nanos, widths.lastingNanos())));
    }

    private void set(long wantedNanos) {
        long distanceNanos = Math.max(ROUND_TRIPS_ABOVE_CAP * quorumRoundTripNanos, widths.lastingNanos());
        nanos = Math.clamp(
                wantedNanos, leastNanos(), Math.min(CAP_NANOS + distanceNanos, ReplyGates.mostClosedNanos()));
    }
}
