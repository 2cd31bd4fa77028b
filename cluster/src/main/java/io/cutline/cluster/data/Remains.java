package io.cutline.cluster.data;

import java.util.Comparator;

/**
 * What a group would keep if it went on from one replica's files alone.
 *
 * @param everyShard false if a damaged shard would lose documents
 */
public record Remains(LogLineage lineage, boolean everyShard) {
    public static final Comparator<Remains> BY_WORTH = Comparator.comparing(Remains::everyShard)
            .thenComparingLong(remains -> remains.lineage().last().term())
            .thenComparingLong(remains -> remains.lineage().last().index());

    /** Whether these hold every write that the others do, and more. */
    public boolean extend(Remains others) {
        LogLineage.Mark theirs = others.lineage().last();
        return everyShard
                && lineage.reaches(theirs)
                && !lineage.lacks(theirs)
                && lineage.last().term() > others.lineage().forgottenThrough()
                && lineage.last().index() > theirs.index();
    }
}
