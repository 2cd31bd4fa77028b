package io.cutline.cut;

import io.cutline.metadata.Timings;
import io.cutline.net.health.Peer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What a node knows of one child in the tree: its readings, how promptly it gives them, and what the next beat is to tell it. */
final class Link {
    private static final Duration LATE_AFTER = Duration.ofMillis(500);
    private static final int FEWEST_LATE_PROBES = 4;

    /** More than lies between zones, and less than would widen brackets beyond what a leader holds its writes for. */
    private static final long CUT_OFF_NANOS = Duration.ofMillis(150).toNanos();

    private static final long STALE_NANOS = Duration.ofSeconds(1).toNanos();

    private record Asked(CutCalls.Bracket bracket, Consumer<CutCalls.Answers> listener, long atNanos) {}

    private final ClockSamples clock = new ClockSamples();

    /** From all its replies. They date cuts. */
    private final Readings readings = new Readings();

    /** Those at which it closed a gate. */
    private final Readings closedAt = new Readings();

    private final ClosingRecord closings = new ClosingRecord();
    private final Supplier<Timings> timings;
    private final Supplier<Duration> beat;
    private final List<CutCalls.Question> questions = new ArrayList<>();
    private final List<CutCalls.Publication> publications = new ArrayList<>();
    private final Deque<Asked> asked = new ArrayDeque<>();
    private volatile long probedNanos;
    private long roundTripNanos = Duration.ofSeconds(1).toNanos();
    private int probesSincePrompt;

    private volatile long lagNanos;
    private volatile long answeredNanos;
    private volatile boolean silent;
    private volatile boolean lacksGates;
    private int probesSinceAnswer;
    private int probesOutpaced;
    private int readingsCutOff;
    private long passedOverUntilNanos;

    Link(long nowNanos, Supplier<Timings> timings, Supplier<Duration> beat) {
        this.beat = beat;
        this.timings = timings;
        probedNanos = nowNanos;
        passedOverUntilNanos = nowNanos;
    }

    ClockSamples clock() {
        return clock;
    }

    Readings readings() {
        return readings;
    }

    Readings closedAt() {
        return closedAt;
    }

    ClosingRecord closings() {
        return closings;
    }

    void closed(long sentPlace, long receivedPlace, CutCalls.Closed closed) {
        readings.add(receivedPlace, closed.reading());
        closedAt.add(receivedPlace, closed.reading());
        closings.noteClosed(receivedPlace - sentPlace, closed.turnout());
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

    /** Whether it runs a build without gates, or relays to one that does. A node that is only slow or paused for a moment still counts. */
    boolean hasEarlierBuild(long nowNanos) {
        return lacksGates && !isStale(nowNanos) && nowNanos - answeredNanos < CutCalls.ROUND_LIMIT.toNanos();
    }

    boolean isStale(long nowNanos) {
        return nowNanos - probedNanos > STALE_NANOS;
    }

    /** Counted in probes and not in time, so that a pause of this node is not blamed on its children. */
    private int lateProbes() {
        return (int)
                Math.max(FEWEST_LATE_PROBES, LATE_AFTER.toNanos() / beat.get().toNanos());
    }

    void ask(CutCalls.Question question, Consumer<CutCalls.Answers> listener, long nowNanos) {
        questions.add(question);
        asked.addLast(new Asked(question.bracket(), listener, nowNanos));
        while (nowNanos - asked.getFirst().atNanos() > CutCalls.ROUND_LIMIT.toNanos()) {
            asked.removeFirst();
        }
    }

    void publish(CutCalls.Publication publication) {
        publications.add(publication);
    }

    CutCalls.Beat nextBeat(Optional<CutCalls.Troubles> troubles, List<String> below, long waitNanos, long nowNanos) {
        // The rounds that one node has held up end together, and their beats say no more than one.
        if (probesSinceAnswer == 0 || nowNanos - probedNanos >= beat.get().toNanos() / 2) {
            probing(waitNanos, nowNanos);
        }
        var next = new CutCalls.Beat(troubles, below, List.copyOf(questions), List.copyOf(publications), waitNanos);
        questions.clear();
        publications.clear();
        return next;
    }

    private void probing(long waitNanos, long nowNanos) {
        if (isStale(nowNanos)) {
            probesSinceAnswer = 0;
        }
        lagNanos = Math.max(lagNanos(nowNanos), probesSinceAnswer++ * beat.get().toNanos() - waitNanos);
        silent = probesSinceAnswer > lateProbes();
        probedNanos = nowNanos;
        probesSincePrompt = Math.min(probesSincePrompt + 1, lateProbes());
    }

    /** A slow head widens the brackets of all below it, so it counts as silent unless its siblings are as slow. */
    void answered(CutCalls.Beat sent, long sentNanos, long receivedNanos, CutCalls.Echo echo, long siblingsBestNanos) {
        CutCalls.Reading reading = echo.reading();
        clock.add(sentNanos, receivedNanos, reading, echo.heldNanos());
        roundTripNanos = Math.max(0, receivedNanos - sentNanos - Math.min(echo.heldNanos(), sent.waitNanos()));
        lagNanos = roundTripNanos;
        answeredNanos = receivedNanos;
        lacksGates = !echo.hasGates();
        probesSinceAnswer = 0;
        if (keepsUpWith(siblingsBestNanos)) {
            probesSincePrompt = 0;
        }
        readingsCutOff = reading.onwardNanos() > CUT_OFF_NANOS + 4 * roundTripNanos ? readingsCutOff + 1 : 0;
        if (readingsCutOff >= lateProbes() / 2) {
            passOver(receivedNanos);
        }
        for (CutCalls.Answered answered : echo.answered()) {
            asked.stream()
                    .filter(question -> question.bracket().equals(answered.bracket()))
                    .toList()
                    .forEach(question -> question.listener().accept(answered.answers()));
        }
    }

    /** Judges it by the best of those that could relay to the same branch, which may all be far slower than its siblings. */
    void compareWithRivals(long bestLagNanos, long nowNanos) {
        probesOutpaced = keepsUpWith(bestLagNanos) ? 0 : Math.min(probesOutpaced + 1, lateProbes());
        if (probesOutpaced == lateProbes()) {
            passOver(nowNanos);
        }
    }

    private boolean keepsUpWith(long bestNanos) {
        return lagNanos < timings.get().jitter().toNanos() + 4 * bestNanos;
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
        return probesSincePrompt < lateProbes() / 2;
    }

    boolean isLate() {
        return probesSincePrompt >= lateProbes();
    }
}
