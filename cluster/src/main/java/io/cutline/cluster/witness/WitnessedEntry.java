package io.cutline.cluster.witness;

import io.cutline.cluster.data.LogLineage;
import io.cutline.core.wire.Since;
import java.util.Comparator;

/**
 * An entry that a group had committed when a client was answered. Every later leader must have it.
 *
 * @param epoch that of the index when the request came. An accepted loss begins the next, and so voids this
 * @param stateVersion from an only voter, the version of its node's state when this was its newest entry. It tells no later entry to a
 *     node that stays down from then on. Otherwise 0
 */
@Since(value = 9, early = true)
public record WitnessedEntry(int epoch, LogLineage.Mark mark, long stateVersion) {
    static final Comparator<WitnessedEntry> BY_AGE = Comparator.comparingInt(WitnessedEntry::epoch)
            .thenComparingLong(entry -> entry.mark.term())
            .thenComparingLong(entry -> entry.mark.termBeganMillis())
            .thenComparingLong(entry -> entry.mark.index())
            .thenComparingLong(WitnessedEntry::stateVersion);

    public WitnessedEntry(int epoch, LogLineage.Mark mark) {
        this(epoch, mark, 0);
    }

    /** Whether a group that is bound to this entry is bound to the other too. One of a later term is not: it may follow a loss. */
    boolean implies(WitnessedEntry other) {
        return epoch == other.epoch && mark.implies(other.mark) && stateVersion >= other.stateVersion;
    }

    /** A term that the lineage has forgotten, as after a salvage or a thousand elections, proves no loss. */
    boolean isMissingFrom(LogLineage lineage) {
        return lineage.reaches(mark) && lineage.lacks(mark);
    }
}
