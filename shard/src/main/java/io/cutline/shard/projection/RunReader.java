package io.cutline.shard.projection;

import io.cutline.shard.column.RowValues;
import io.cutline.shard.column.SharedField;
import java.util.function.IntPredicate;

/** One run of a projection, as some readers see it. Its rows come in no useful order. For one thread. */
public interface RunReader extends RowValues {
    /**
     * Writes the rows that have one of these keys into {@code rows}, as many at a time as fit, and tells {@code take} the count.
     * They may not be visible. Stops, and gives false, once {@code take} has.
     *
     * @param keys distinct codes
     */
    boolean find(long[] keys, int[] rows, IntPredicate take);

    /** Keeps, in place, the rows that the readers see, and counts them. */
    int keepVisible(int[] rows, int count);

    /** False for text that was too wide to copy. */
    boolean holds(SharedField field);
}
