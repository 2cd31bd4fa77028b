package io.cutline.cut;

import io.cutline.cut.CutCalls.Bracket;
import io.cutline.cut.CutCalls.Reading;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Recent probes of one node's clock, from which its parent in the tree bounds what that clock read at an instant. Only
 * {@link Bracketing} uses them.
 *
 * <p>The bounds hold if, between the probes on either side of the instant, the two clocks do not part by more than the
 * allowed drift and then come together again. A stall or a jump alone moves them only one way, so it is covered.
 */
final class ClockSamples {
    /** 200 parts in a million. Real clocks measured at most 15. */
    private static final long DRIFT_DIVISOR = 5_000;

    private static final long LOOK_BACK_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long KEEP_NANOS = Duration.ofSeconds(6).toNanos();

    /** With a shorter round trip, a probe after the instant is back before a question is due. */
    private static final long FAR_NANOS = Duration.ofMillis(150).toNanos();

    /** At each end of a forecast. One that turns out too narrow costs a second question. */
    private static final long SLACK_NANOS = Duration.ofMillis(10).toNanos();

    /** How much wider than the tightest bounds a forecast may be. A leader's hold has room for that. */
    private static final long STEADY_NANOS = Duration.ofMillis(150).toNanos();

    /**
     * The node read its clock twice from {@code sent} to {@code received}, by the parent's: {@code heldNanos} before the reading, and at it.
     * The first bounds it from above and the second from below, so the time between them widens nothing.
     */
    private record Sample(long sent, long received, Reading reading, long heldNanos) {
        Bracket carriedTo(long early, long late) {
            long drift = Math.max(Math.abs(late - sent), Math.abs(early - received)) / DRIFT_DIVISOR + 1;
            return new Bracket(
                    reading.clock(),
                    reading.nanos() + (early - received) - drift,
                    reading.nanos() - heldNanos + (late - sent) + drift);
        }
    }

    private final Deque<Sample> samples = new ArrayDeque<>();

    void add(long sentNanos, long receivedNanos, Reading reading, long heldNanos) {
        // A clock that jumped in between would pass for the tightest of all.
        samples.addLast(
                new Sample(sentNanos, receivedNanos, reading, heldNanos < receivedNanos - sentNanos ? heldNanos : 0));
        while (receivedNanos - samples.getFirst().received() > KEEP_NANOS) {
            samples.removeFirst();
        }
    }

    /**
     * For an instant at which the parent's clock read from {@code early} to {@code late}. Empty until there are probes on
     * both sides of that, and if they disagree.
     */
    Optional<Bracket> bracket(long early, long late) {
        Optional<Bracket> before =
                tightestFirst(early, late, shortlyBefore(early)).findFirst();
        Optional<Bracket> after =
                tightestFirst(early, late, sample -> sample.sent() > late).findFirst();
        return before.flatMap(first -> after.flatMap(second -> hull(first, second)));
    }

    /**
     * What will likely contain the {@link #bracket}, by most of the probes before the instant. It proves nothing. Empty unless the
     * node is far away, and its round trips are fairly steady.
     */
    Optional<Bracket> forecast(long early, long late) {
        List<Bracket> before = tightestFirst(early, late, shortlyBefore(early)).toList();
        if (before.isEmpty() || before.getFirst().widthNanos() - (late - early) < FAR_NANOS) {
            return Optional.empty();
        }
        Bracket tightest = before.getFirst();
        return before.stream()
                .limit(before.size() - before.size() / 4)
                .reduce(Bracket::spanning)
                .map(most -> new Bracket(most.clock(), most.early() - SLACK_NANOS, most.late() + SLACK_NANOS))
                .filter(forecast -> forecast.widthNanos() - tightest.widthNanos() < STEADY_NANOS);
    }

    private static Predicate<Sample> shortlyBefore(long instant) {
        return sample -> sample.received() < instant && instant - sample.received() < LOOK_BACK_NANOS;
    }

    private Stream<Bracket> tightestFirst(long early, long late, Predicate<Sample> side) {
        return samples.stream()
                .filter(side)
                .map(sample -> sample.carriedTo(early, late))
                .sorted(Comparator.comparingLong(Bracket::widthNanos));
    }

    private static Optional<Bracket> hull(Bracket a, Bracket b) {
        boolean agree = a.clock() == b.clock() && a.early() <= b.late() && b.early() <= a.late();
        return agree ? Optional.of(a.spanning(b)) : Optional.empty();
    }
}
