package io.cutline.cluster.witness;

import io.cutline.cluster.data.LogLineage;
import io.cutline.core.wire.Since;
import java.util.Comparator;

/**
 * An entry that a group had committed when a client was answered. Every later leader must have it.
 *
 * @param epoch that of the index when the request came. An accepted loss begins the next, and so voids this
 */
@Since(9)
public record WitnessedEntry(int epoch, LogLineage.Mark mark) {
    static final Comparator<WitnessedEntry> BY_AGE = Comparator.comparingInt(WitnessedEntry::epoch)
            .thenComparingLong(entry -> entry.mark.term())
            .thenComparingLong(entry -> entry.mark.termBeganMillis())
            .thenComparingLong(entry -> entry.mark.index());

    /** Whether a group that is bound to this entry is bound to the other too. One of a later term is not: it may follow a loss. */
    boolean implies(WitnessedEntry other) {
        return epoch == other.epoch && mark.implies(other.mark);
    }

    /** A term that the lineage has forgotten, as after a salvage or a thousand elections, proves no loss. */
    boolean isMissingFrom(LogLineage lineage) {
        return lineage.reaches(mark) && lineage.lacks(mark);
    }
}
