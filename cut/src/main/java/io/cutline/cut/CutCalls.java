package io.cutline.cut;

import io.cutline.cluster.data.Timeline;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.wire.Added;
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
    static final Rpc<Retain, Rpc.Empty> RETAIN = Rpc.of("cut.retain", Rpc.Lane.WRITE, Retain.class, Rpc.Empty.class);

    private CutCalls() {}

    /**
     * All that a node has to say to a child in the tree, and a probe of its clock. The receiver then sends one to its own children, among the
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
     */
    record Echo(Reading reading, long heldNanos, List<Answered> answered) {}

    /** They hold at any instant at which the sender's clock was within the bracket, whoever asked about it. */
    record Answered(Bracket bracket, Answers answers) {}

    /**
     * What keeps cuts from coming.
     *
     * @param silentGroupMillis the groups that are holding cuts up, and for how long they have
     * @param lostEpochs by index, an epoch that can have no more cuts since some of its writes are gone
     * @param unprovenGroups those that must send their whole lineage, since their last cut is older than its recent part
     */
    record Troubles(
            Map<UUID, Long> silentGroupMillis,
            Map<UUID, Integer> lostEpochs,
            @Added(tag = 0, skippable = true) Set<UUID> unprovenGroups) {}

    /**
     * @param clock is drawn at random when a process starts, since a restart is a new clock
     * @param onwardNanos from a relay, how long the quickest of its children takes to answer it
     */
    record Reading(
            long clock,
            long nanos,
            @Added(tag = 0, skippable = true) long onwardNanos) {
        Reading(long clock, long nanos) {
            this(clock, nanos, 0);
        }
    }

    /** At the instant in question, that clock read from {@code early} to {@code late}. */
    record Bracket(long clock, long early, long late) {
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
