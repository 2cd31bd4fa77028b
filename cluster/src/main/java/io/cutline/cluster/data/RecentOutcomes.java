package io.cutline.cluster.data;

import io.cutline.cluster.data.GroupCalls.Result.Written;
import io.cutline.cluster.raft.Machine;
import io.cutline.cluster.state.GroupInfo;
import io.cutline.core.wire.Codec;
import io.cutline.shard.WriteResult;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.UUID;

/**
 * The outcomes of the last entries that a replica applied, by which a new leader tells whether a resent write took effect.
 *
 * <p>It is not durable and need not be: it knows how far back it is complete, and says so when asked about anything older.
 */
final class RecentOutcomes {
    /** Several seconds of writes even while an index is loaded flat out, which is longer than a failover. */
    private static final int MAX_RESULTS = 50_000;

    sealed interface Recall {
        record Applied(Outcome outcome) implements Recall {}

        record NotApplied() implements Recall {}

        record Forgotten() implements Recall {}
    }

    /** Encoded, since thousands of small objects that live for seconds would lengthen the collector's pauses.
     *
     * @param runs for each run of results, its shard and then its length
     */
    private record Kept(Machine.Position position, Timeline.Note note, byte[] results, int[] runs, int weight) {}

    private final SequencedMap<UUID, Kept> outcomes = new LinkedHashMap<>();
    private final GroupInfo group;
    private long completeAfterIndex;
    private int weight;

    RecentOutcomes(GroupInfo group) {
        this.group = group;
    }

    /**
     * Takes over what a sealed parent remembers, so that a write which was sent to it can be sent again to its children.
     *
     * @param birth the first note on the child's timeline, which covers all of those writes
     */
    synchronized void inherit(RecentOutcomes parent, Timeline.Note birth) {
        assert outcomes.isEmpty();
        synchronized (parent) {
            parent.outcomes.forEach((id, kept) ->
                    outcomes.put(id, new Kept(kept.position(), birth, kept.results(), kept.runs(), kept.weight())));
            weight = parent.weight;
            completeAfterIndex = parent.completeAfterIndex;
        }
    }

    /** Starts again from a state that this replica did not reach by applying entries. */
    synchronized void restartAt(long logIndex) {
        outcomes.clear();
        weight = 0;
        completeAfterIndex = logIndex;
    }

    synchronized void add(WriteEntry.Part part, Outcome outcome) {
        int[] runs = new int[2 * part.shards().size()];
        for (int i = 0; i < runs.length; i += 2) {
            runs[i] = part.shards().get(i / 2).shard();
            runs[i + 1] = part.shards().get(i / 2).writes().size();
        }
        byte[] results = Codec.of(Written.class).encode(new Written(outcome.results()));
        outcomes.put(part.id(), new Kept(outcome.position(), outcome.note(), results, runs, weightOf(outcome)));
        weight += weightOf(outcome);
        while (weight > MAX_RESULTS && outcomes.size() > 1) {
            Kept oldest = outcomes.pollFirstEntry().getValue();
            weight -= oldest.weight();
            completeAfterIndex = oldest.position().index();
        }
    }

    /** Whether a request was applied, given that it can only be after {@code afterIndex} in the log. */
    synchronized Recall recall(UUID id, long afterIndex) {
        Kept kept = outcomes.get(id);
        if (kept != null) {
            return new Recall.Applied(new Outcome(kept.position(), kept.note(), ownResults(kept)));
        }
        return afterIndex >= completeAfterIndex ? new Recall.NotApplied() : new Recall.Forgotten();
    }

    /** A request that a parent applied has results for other children's shards too. */
    private List<WriteResult> ownResults(Kept kept) {
        List<WriteResult> all = Codec.of(Written.class).decode(kept.results()).results();
        List<WriteResult> own = new ArrayList<>();
        for (int i = 0, from = 0; i < kept.runs().length; from += kept.runs()[i + 1], i += 2) {
            if (group.holds(kept.runs()[i])) {
                own.addAll(all.subList(from, from + kept.runs()[i + 1]));
            }
        }
        return own;
    }

    /** A request counts as four results, so that empty ones are bounded too. */
    private static int weightOf(Outcome outcome) {
        return 4 + outcome.results().size();
    }
}
