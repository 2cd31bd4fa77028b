package io.cutline.cut;

import io.cutline.cluster.data.ReplyGates;
import io.cutline.cluster.data.Timeline;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import io.cutline.metadata.LeaderTime;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/** The calls by which cuts are assembled, spread and kept readable. */
final class CutCalls {
    static final Duration ROUND_LIMIT = Duration.ofSeconds(4);

    static final Rpc<Beat, Echo> BEAT = Rpc.of("cut.beat", Rpc.Lane.CONTROL, Beat.class, Echo.class);
    static final Rpc<Close, Closed> CLOSE = Rpc.of("cut.close", Rpc.Lane.CONTROL, Close.class, Closed.class);
    static final Rpc<Retain, Rpc.Empty> RETAIN = Rpc.of("cut.retain", Rpc.Lane.WRITE, Retain.class, Rpc.Empty.class);

    private CutCalls() {}

    /**
     * Begins a round. The receiver has the nodes {@code below} it close their gates, and then closes its own.
     *
     * @param graceNanos how long it waits for a child that is later than usual
     */
    @Since(value = 9, early = true)
    record Close(ReplyGates.Gate gate, List<String> below, long graceNanos) {}

    /** @param reading taken as the gate closed */
    @Since(value = 9, early = true)
    record Closed(Reading reading, Turnout turnout) {}

    /**
     * Of a node and all below it.
     *
     * @param hasLeader whether any of them leads a group
     * @param missedLeader whether one that does was waited for in vain
     * @param givenUp by group, when the last write expires that one of them has given up
     */
    @Since(value = 9, early = true)
    record Turnout(
            boolean hasLeader,
            boolean missedLeader,

            @Since(value = 10, early = true) @Added(tag = 0, skippable = true)
            Map<UUID, LeaderTime> givenUp) {
        Turnout and(Turnout other) {
            Map<UUID, LeaderTime> both = givenUp;
            if (!other.givenUp.isEmpty()) {
                both = new LinkedHashMap<>(givenUp);
                for (var each : other.givenUp.entrySet()) {
                    both.merge(each.getKey(), each.getValue(), LeaderTime::later);
                }
            }
            return new Turnout(hasLeader || other.hasLeader, missedLeader || other.missedLeader, both);
        }
    }

    /**
     * All else that a node has to say to a child in the tree. The receiver then sends one to its own children, among the
     * nodes {@code below} it.
     *
     * @param troubles absent from a voter that does not assemble, and only keeps its readings fresh
     * @param waitNanos how long the reply may wait for answers
     */
    record Beat(
            Optional<Troubles> troubles,
            List<String> below,
            List<Question> questions,
            List<Publication> publications,
            long waitNanos) {}

    /**
     * @param reading taken as the reply left
     * @param heldNanos how much earlier, by the same clock, the beat had arrived
     * @param answered for questions of this beat or of earlier ones
     * @param hasGates whether its build has them, and that of each node that answers below it
     */
    record Echo(
            Reading reading,
            long heldNanos,
            List<Answered> answered,

            @Since(value = 9, early = true) @Added(tag = 0, skippable = true)
            boolean hasGates) {}

    /** They hold at any instant within the bracket, whoever asked about it. */
    record Answered(Bracket bracket, Answers answers) {}

    /**
     * What keeps cuts from coming.
     *
     * @param silentGroupMillis the groups that are holding cuts up, and for how long they have
     * @param lostEpochs by index, an epoch that can have no more cuts since some of its writes are gone
     * @param unprovenGroups those that must send their whole lineage, since their last cut is older than its recent part
     * @param givenUp as in the {@link Turnout} of the last round
     */
    record Troubles(
            Map<UUID, Long> silentGroupMillis,
            Map<UUID, Integer> lostEpochs,
            @Added(tag = 0, skippable = true) Set<UUID> unprovenGroups,

            @Since(value = 10, early = true) @Added(tag = 1, skippable = true)
            Map<UUID, LeaderTime> givenUp) {
        Troubles withGivenUp(Map<UUID, LeaderTime> named) {
            return new Troubles(silentGroupMillis, lostEpochs, unprovenGroups, named);
        }
    }

    /**
     * @param clock is drawn at random when a process starts, since a restart is a new clock
     * @param onwardNanos from a relay, how long the quickest of its children takes to answer it
     * @param aheadNanos how far {@link ReplyGates#now} was ahead of the clock
     */
    record Reading(
            long clock,
            long nanos,
            @Added(tag = 0, skippable = true) long onwardNanos,

            @Since(value = 9, early = true) @Added(tag = 1, skippable = true)
            long aheadNanos) {
        Reading(long clock, long nanos) {
            this(clock, nanos, 0, 0);
        }

        /** Its place among its node's events, which no fault of the clock can change. */
        long place() {
            return nanos + aheadNanos;
        }
    }

    /**
     * The instant in question lies between the readings {@code early} and {@code late} of that clock.
     *
     * @param opens the round's gate. The question then left the assembler after the instant, so its arrival takes the place of {@code late}.
     *     A build without gates has closed none, so the clock is not its own, and it passes over the question
     */
    record Bracket(
            long clock,
            long early,
            long late,

            @Since(value = 9, early = true) @Added(tag = 0, skippable = true)
            Optional<ReplyGates.Gate> opens) {
        Bracket(long clock, long early, long late) {
            this(clock, early, late, Optional.empty());
        }

        /** For a node that had closed that gate or another at that reading, before the instant. With none, it can only open the gate. */
        static Bracket opening(ReplyGates.Gate gate, Optional<Reading> closed) {
            Reading early = closed.orElse(new Reading(0, 0));
            return new Bracket(early.clock(), early.place(), 0, Optional.of(gate));
        }

        long widthNanos() {
            return late - early;
        }

        Bracket spanning(Bracket other) {
            return new Bracket(clock, Math.min(early, other.early), Math.max(late, other.late));
        }

        boolean contains(Bracket other) {
            return clock == other.clock && early <= other.early && other.late <= late;
        }
    }

    /** For the receiver, and through it for the nodes {@code below}. */
    record Question(Bracket bracket, List<String> below) {}

    /** By group, the numbers that its leader vouches for, the newest that it has, and the entries behind both. */
    record Answers(
            Map<UUID, Cut.Numbers> groups,
            Map<UUID, Cut.Numbers> newest,
            @Added(tag = 0, skippable = true) Map<UUID, Timeline.Origin> origins) {
        static Answers together(List<Answers> parts) {
            Answers all = new Answers(new LinkedHashMap<>(), new LinkedHashMap<>(), new LinkedHashMap<>());
            for (Answers part : parts) {
                all.groups.putAll(part.groups);
                all.newest.putAll(part.newest);
                all.origins.putAll(part.origins);
            }
            return all;
        }
    }

    /** {@code before} was read on the receiver's own clock before the cut's instant, and dates the cut there. */
    record Publication(Cut cut, Reading before, List<String> below) {}

    /** By index, the oldest numbers that are still needed. The receiver passes them on for {@code hops} more hops, with the ids of the cuts that need them. */
    record Retain(
            String purpose,
            Map<UUID, Cut.Numbers> indices,
            int hops,
            @Added(tag = 0, skippable = true) List<Long> cutIds) {
        /** Whether this keeps all that the other would, on as many nodes. */
        boolean covers(Retain other) {
            return purpose.equals(other.purpose)
                    && hops >= other.hops
                    && cutIds.containsAll(other.cutIds)
                    && other.indices.entrySet().stream()
                            .allMatch(index -> indices.containsKey(index.getKey())
                                    && indices.get(index.getKey()).isNoLaterThan(index.getValue()));
        }
    }
}
