package io.cutline.cluster.data;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.UUID;

/**
 * The outcomes of the last entries that a copy applied, by which a new leader tells whether a resent write took effect.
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

    private final SequencedMap<UUID, Outcome> outcomes = new LinkedHashMap<>();
    private long completeAfterIndex;
    private int weight;

    /** Starts again from a state that this copy did not reach by applying entries. */
    synchronized void restartAt(long logIndex) {
        outcomes.clear();
        weight = 0;
        completeAfterIndex = logIndex;
    }

    synchronized void add(UUID id, Outcome outcome) {
        outcomes.put(id, outcome);
        weight += weightOf(outcome);
        while (weight > MAX_RESULTS && outcomes.size() > 1) {
            Outcome oldest = outcomes.pollFirstEntry().getValue();
            weight -= weightOf(oldest);
            completeAfterIndex = oldest.position().index();
        }
    }

    /** Whether an entry was applied, given that it can only be after {@code afterIndex} in the log. */
    synchronized Recall recall(UUID id, long afterIndex) {
        Outcome outcome = outcomes.get(id);
        if (outcome != null) {
            return new Recall.Applied(outcome);
        }
        return afterIndex >= completeAfterIndex ? new Recall.NotApplied() : new Recall.Forgotten();
    }

    /** An entry takes about the memory of four results. */
    private static int weightOf(Outcome outcome) {
        return 4 + outcome.results().size();
    }
}
