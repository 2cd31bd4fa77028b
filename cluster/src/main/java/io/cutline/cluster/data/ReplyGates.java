package io.cutline.cluster.data;

import io.cutline.core.rpc.Scheduler;
import io.cutline.core.wire.Since;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.Timings;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Holds back a node's replies while a cut is taken. A closed gate stops each reply that would give away a write which was committed
 * after it closed. It stops no commit, and it opens by its own timer if nobody opens it. Gates may overlap. Thread-safe.
 *
 * <p>Gates only make it likely that a leader can vouch for a cut. Whether it can, its {@link Timeline} decides afterwards, from the order
 * of the {@link #now readings}. So a gate that opens at the wrong time costs a round, and never an answer. See journal/gates.md.
 */
public final class ReplyGates {
    private static final int WIRE_LEVEL = 9;
    private static final long MOST_CLOSED_NANOS = Duration.ofSeconds(2).toNanos();

    /** A lead is noticed only once a gate has opened, and an opening can be lost. */
    private static final int OPENINGS_TO_FORGET_A_LEAD = 3;

    /** Names the gates of one round on all nodes, by its assembler's term and a reading of that node. */
    @Since(value = 9, early = true)
    public record Gate(long term, long number) {
        private boolean isNoLaterThan(Gate other) {
            return term < other.term || (term == other.term && number <= other.number);
        }
    }

    private record Closed(Gate gate, long reading, Scheduler.Timer timer) {}

    private record Held(long committed, Runnable reply) {}

    private final Scheduler scheduler;
    private final Supplier<Timings> timings;
    private final WireLevel level;
    private final AtomicLong lastReading = new AtomicLong(Long.MIN_VALUE);

    /** In the order in which they closed. */
    private final Deque<Closed> closed = new ArrayDeque<>();

    private final Queue<Held> held = new PriorityQueue<>(Comparator.comparingLong(Held::committed));
    private final BracketWidths widths = new BracketWidths();
    private Optional<Gate> lastOpened = Optional.empty();
    private int openingsSinceLead;

    public ReplyGates(Scheduler scheduler, Supplier<Timings> timings, WireLevel level) {
        this.scheduler = scheduler;
        this.timings = timings;
        this.level = level;
    }

    /** The longest that any gate stays closed. To wait longer for another node's is of no use. */
    public static long mostClosedNanos() {
        return MOST_CLOSED_NANOS;
    }

    Scheduler scheduler() {
        return scheduler;
    }

    Timings timings() {
        return timings.get();
    }

    /** False beside a running build of wire level 8. Cuts then go by clocks and a {@link TimedHold}. */
    public boolean areInForce() {
        return level.isKnownToAll(WIRE_LEVEL);
    }

    /** False only in a test that plays such a build. */
    public boolean exist() {
        return level.newest() >= WIRE_LEVEL;
    }

    /** Takes in how the assembler makes its cuts. It hears every node, and brackets only while one has no gates. */
    public void noteBracketing(boolean brackets) {
        level.noteEarlierPeer(brackets);
    }

    /** A reading of this node's clock that is above every earlier one, even if that clock stands still or goes back. */
    public long now() {
        return lastReading.accumulateAndGet(scheduler.nanoTime(), (last, read) -> Math.max(last + 1, read));
    }

    /** Gives the reading after which commits are held. A gate whose opening has overtaken this call stays open. */
    public synchronized long close(Gate gate) {
        long reading = now();
        if (lastOpened
                .filter(last -> last.term == gate.term && gate.isNoLaterThan(last))
                .isEmpty()) {
            long limit = Math.min(timings().gateLimit().toNanos() + widths.lastingNanos(), MOST_CLOSED_NANOS);
            Runnable expire = () -> release(each -> each.reading == reading);
            closed.addLast(new Closed(gate, reading, scheduler.schedule(Duration.ofNanos(limit), expire)));
        }
        return reading;
    }

    /** Opens this gate, and any of earlier rounds. */
    public synchronized void open(Gate gate) {
        lastOpened = Optional.of(gate);
        openingsSinceLead = Math.min(openingsSinceLead + 1, OPENINGS_TO_FORGET_A_LEAD);
        release(each -> each.gate.isNoLaterThan(gate));
    }

    /** Notes how long a gate would have had to stay closed. Where that stays long, as far from the assembler, the timers allow for it. */
    public synchronized void noteWidth(long nanos) {
        widths.add(now(), nanos);
    }

    synchronized void noteLead() {
        openingsSinceLead = 0;
    }

    /** Whether a replica here has lately answered for its group, so that rounds should wait for this node. */
    public synchronized boolean hasLeader() {
        return openingsSinceLead < OPENINGS_TO_FORGET_A_LEAD;
    }

    /** Runs the reply on the scheduler, once every gate is open that closed before that reading. */
    synchronized void pass(long committed, Runnable reply) {
        held.add(new Held(committed, reply));
        passOn();
    }

    private synchronized void release(Predicate<Closed> opens) {
        closed.stream().filter(opens).forEach(each -> each.timer.cancel());
        closed.removeIf(opens);
        passOn();
    }

    private void passOn() {
        long firstClosed = closed.isEmpty() ? Long.MAX_VALUE : closed.getFirst().reading;
        while (!held.isEmpty() && held.peek().committed < firstClosed) {
            scheduler.execute(held.remove().reply);
        }
        assert held.isEmpty() || !closed.isEmpty() : "a held reply needs a timer that will release it";
    }
}
