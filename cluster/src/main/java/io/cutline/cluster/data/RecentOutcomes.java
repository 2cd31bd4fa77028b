package io.cutline.cluster.data;

import io.cutline.cluster.data.GroupCalls.Result.Written;
import io.cutline.core.memory.Shares;
import io.cutline.core.wire.Codec;
import io.cutline.raft.recovery.Machine;
import java.util.LinkedHashMap;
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

    private static final int BYTES_PER_REQUEST = 200;

    sealed interface Recall {
        record Applied(Outcome outcome) implements Recall {}

        record NotApplied() implements Recall {}

        record Forgotten() implements Recall {}
    }

    /** Encoded, since thousands of small objects that live for seconds would lengthen the collector's pauses. */
    private record Kept(Machine.Position position, Timeline.Note note, byte[] results, int weight) {
        long bytes() {
            return (long) BYTES_PER_REQUEST + results.length;
        }
    }

    private final SequencedMap<UUID, Kept> outcomes = new LinkedHashMap<>();
    private final Shares.Share share;
    private long completeAfterIndex;
    private int weight;
    private long bytes;

    /** @param budget for all the node's replicas */
    RecentOutcomes(Shares budget) {
        share = budget.newShare();
    }

    /** Starts again from a state that this replica did not reach by applying entries. */
    synchronized void restartAt(long logIndex) {
        forgetAll();
        completeAfterIndex = logIndex;
    }

    synchronized void add(UUID id, Outcome outcome) {
        byte[] results = Codec.of(Written.class).encode(new Written(outcome.results()));
        Kept kept = new Kept(outcome.position(), outcome.note(), results, weightOf(outcome));
        outcomes.put(id, kept);
        weight += kept.weight();
        bytes += kept.bytes();
        trim();
    }

    /** Also to be called now and then, since an idle replica's share shrinks as others take theirs. */
    synchronized void trim() {
        while (!share.resize(bytes) || (weight > MAX_RESULTS && outcomes.size() > 1)) {
            forgetOldest();
        }
    }

    synchronized void forgetAll() {
        while (!outcomes.isEmpty()) {
            forgetOldest();
        }
        share.resize(0);
    }

    private void forgetOldest() {
        Kept oldest = outcomes.pollFirstEntry().getValue();
        weight -= oldest.weight();
        bytes -= oldest.bytes();
        completeAfterIndex = oldest.position().index();
    }

    /** Whether a request was applied, given that it can only be after {@code afterIndex} in the log. */
    synchronized Recall recall(UUID id, long afterIndex) {
        Kept kept = outcomes.get(id);
        if (kept != null) {
            Written written = Codec.of(Written.class).decode(kept.results());
            return new Recall.Applied(new Outcome(kept.position(), kept.note(), written.results()));
        }
        return afterIndex >= completeAfterIndex ? new Recall.NotApplied() : new Recall.Forgotten();
    }

    /** A request counts as four results, so that empty ones are bounded too. */
    private static int weightOf(Outcome outcome) {
        return 4 + outcome.results().size();
    }
}
