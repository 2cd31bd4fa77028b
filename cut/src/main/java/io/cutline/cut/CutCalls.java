package io.cutline.cut;

import io.cutline.cluster.data.Timeline;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.wire.Added;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/** The calls by which cuts are assembled, spread and kept readable. */
final class CutCalls {
    static final Duration ROUND_LIMIT = Duration.ofSeconds(4);

    static final Rpc<Probe, Reading> PROBE = Rpc.of("cut.probe", Rpc.Lane.CONTROL, Probe.class, Reading.class);
    static final Rpc<Bracket, Answers> ASK = Rpc.of("cut.ask", Rpc.Lane.CONTROL, Bracket.class, Answers.class);
    static final Rpc<Question, Answers> ASK_BRANCH =
            Rpc.of("cut.askBranch", Rpc.Lane.CONTROL, Question.class, Answers.class);
    static final Rpc<Publication, Rpc.Empty> PUBLISH =
            Rpc.of("cut.publish", Rpc.Lane.CONTROL, Publication.class, Rpc.Empty.class);
    static final Rpc<Retain, Rpc.Empty> RETAIN = Rpc.of("cut.retain", Rpc.Lane.WRITE, Retain.class, Rpc.Empty.class);

    private CutCalls() {}

    /** Asks for a clock reading. The receiver then probes the nodes {@code below} it. */
    record Probe(Troubles troubles, List<String> below) {}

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

    /** By group, the numbers that one node vouches for, the newest that it has, and the entries behind both. */
    record Answers(
            Map<UUID, Cut.Numbers> groups,
            Map<UUID, Cut.Numbers> newest,
            @Added(tag = 0, skippable = true) Map<UUID, Timeline.Origin> origins) {}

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
