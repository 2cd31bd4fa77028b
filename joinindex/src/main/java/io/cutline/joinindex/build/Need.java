package io.cutline.joinindex.build;

import io.cutline.shard.column.SharedField;
import java.util.Set;

/**
 * What a scan would read of a projection.
 *
 * @param fields those whose values it reads. The key need not be among them
 * @param filtered those of them that it compares with constants
 * @param rows how many the scan's shards hold
 * @param cost about how many cache misses it takes without one: a look-up of each key in each part, and a visit to each row found
 */
public record Need(SharedField key, Set<SharedField> fields, Set<SharedField> filtered, long rows, double cost) {
    /** A projection costs memory and sorting for every row. A scan that is cheaper than one miss for this many cannot repay that. */
    private static final int ROWS_PER_MISS = 1 << 16;

    public Need(SharedField key, Set<SharedField> fields, long rows, double cost) {
        this(key, fields, Set.of(), rows, cost);
    }

    /** Whether one should be built for it. If not, it still reads one that is there. */
    boolean repaysBuilding() {
        return cost * ROWS_PER_MISS >= rows;
    }
}
