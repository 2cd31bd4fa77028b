package io.cutline.cluster.witness;

import io.cutline.cluster.data.LogLineage.Mark;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Entries that were committed in groups' logs. */
final class Testimony {
    /** One old disk loses the newest entries first. Older terms matter only to a witness that was long away. */
    private static final int TERMS_KEPT = 8;

    private static final Comparator<Mark> NEWEST_FIRST = Comparator.comparingLong(Mark::term)
            .thenComparingLong(Mark::termBeganMillis)
            .thenComparingLong(Mark::index)
            .reversed();

    private Testimony() {}

    /** The last entry of each term. One of a later term proves nothing about an earlier term's: the group may have gone back in between. */
    static List<Mark> union(List<Mark> some, List<Mark> others) {
        List<Mark> all =
                Stream.concat(some.stream(), others.stream()).distinct().toList();
        return all.stream()
                .filter(mark -> all.stream().noneMatch(other -> !other.equals(mark) && other.implies(mark)))
                .sorted(NEWEST_FIRST)
                .limit(TERMS_KEPT)
                .toList();
    }
}
