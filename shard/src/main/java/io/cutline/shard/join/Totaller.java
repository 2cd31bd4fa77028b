package io.cutline.shard.join;

import io.cutline.core.data.Batch;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/** Counts and sums the rows that {@link Morsels#scan} would give, which costs far less than giving them. For one thread at a time. */
public interface Totaller {
    /** It groups by fewer tags than this. */
    int MOST_TAGS = 1 << 15;

    /**
     * Both name positions in the scan's output.
     *
     * @param groupBy without it, all rows are one group
     * @param summed integers
     */
    record Request(OptionalInt groupBy, List<Integer> summed) {}

    /**
     * One row for each group of a morsel: what it is grouped by, if anything, then its count of rows, and for each summed column the count
     * and the sum of its values.
     *
     * @param above a group may be left out if it has values in the first column whose sum is no more than this or, with no column, if
     *     its count of rows is
     * @return empty if the groups are too many, or a sum might overflow. It is of no more use then
     */
    Optional<Batch> total(int morsel, double above);

    /** Whether keys that are hot on both sides make so many pairs that the join is better done by its keys than scanned. It reads their rows. */
    default boolean makesTooManyPairs() {
        return false;
    }

    /** How many rows it has looked at in all. */
    long visited();
}
