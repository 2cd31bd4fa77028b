package io.cutline.cut;

import io.cutline.core.rpc.Scheduler;
import io.cutline.metadata.Timings;
import io.cutline.net.relay.Tree;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Takes cuts beside a running build of wire level 8, which has no gates: an instant is picked by the assembler's clock, and each parent works out from
 * its probes what its children's clocks read then. Two faults of a clock that cancel between two probes can tear such a cut.
 *
 * <p>It goes when level 8 does, with {@link Inquiry}, {@link ClockSamples} and {@code TimedHold}. Runs only on the scheduler's thread.
 */
final class Bracketing {
    /** Time for probes after the instant. */
    private static final long ASK_AFTER_NANOS = Duration.ofMillis(150).toNanos();

    /** The rounds of one assembler, from the choice of their instants until they can be asked about. */
    static final class Rounds {
        private final Deque<Round> unasked = new ArrayDeque<>();
        private long lastInstant = Long.MIN_VALUE;
        private long ticks;

        /** For when gates take over. Should these be asked about later, they would be out of order. */
        void drop() {
            unasked.clear();
        }

        /** To be called at each beat. */
        List<Round> due(long now, Timings timings, long metadataVersion) {
            if (timings.areSparing() || ticks++ % 2 == 0) {
                // The instant lies between the replies to this beat and the next beat, so that those two bracket it.
                lastInstant = Math.max(now + beat(timings).toNanos() * 4 / 5, lastInstant + 1);
                unasked.addLast(new Round(lastInstant, metadataVersion));
            }
            List<Round> due = new ArrayList<>();
            while (!unasked.isEmpty() && now - unasked.getFirst().instant() >= ASK_AFTER_NANOS) {
                due.add(unasked.removeFirst());
            }
            return due;
        }
    }

    private final Branches branches;
    private final Scheduler scheduler;
    private final List<Inquiry> inquiries = new ArrayList<>();

    Bracketing(Branches branches, Scheduler scheduler) {
        this.branches = branches;
        this.scheduler = scheduler;
    }

    /** Each beat is a probe, and there are twice as many as with gates. */
    static Duration beat(Timings timings) {
        return timings.beat().dividedBy(2);
    }

    /** Asks about an instant at which this node's clock read from {@code early} to {@code late}. */
    void ask(List<String> nodes, long early, long late, Consumer<CutCalls.Answers> answers) {
        for (Tree.Branch branch : branches.branches(nodes)) {
            Inquiry.Call call = (bracket, heard) -> branches.ask(branch, bracket, heard);
            inquiries.add(new Inquiry(
                    early,
                    late,
                    scheduler.nanoTime(),
                    () -> branches.knownLink(branch.head()).map(Link::clock),
                    call,
                    answers));
        }
    }

    /** To be called before each beat, which then carries the questions that have got their brackets. */
    void pursue() {
        long now = scheduler.nanoTime();
        inquiries.removeIf(inquiry -> inquiry.pursue(now));
    }
}
