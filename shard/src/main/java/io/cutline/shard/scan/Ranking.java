package io.cutline.shard.scan;

import io.cutline.core.expr.SortKey;
import io.cutline.shard.column.CodeReader;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.Coding;

/** Orders codes for a sort key, so that a higher rank comes earlier in the answer. Ranks of unequal values may tie. */
public record Ranking(boolean descending, boolean nullsFirst) {
    public static Ranking of(SortKey key) {
        return new Ranking(key.descending(), key.nullsFirst());
    }

    long ofRow(Codes codes, int row) {
        return of(codes.isNull(row), codes.get(row));
    }

    public long of(boolean isNull, long code) {
        if (isNull) {
            return nullsFirst ? Long.MAX_VALUE : Long.MIN_VALUE;
        }
        return descending ? code : ~code;
    }

    /** No row of the block ranks higher. */
    long ofBlock(Codes codes, int block) {
        return best(codes.hasNulls(block), codes.min(block), codes.max(block));
    }

    /** No row of the column ranks higher. */
    public long ofColumn(CodeReader codes) {
        return best(codes.hasNulls(), codes.min(), codes.max());
    }

    /** The lowest rank that is still wanted, given a sink's bound. */
    public long ofBound(Object bound) {
        if (bound == null) {
            return Long.MIN_VALUE;
        }
        return descending ? Coding.lowest(bound) : ~Coding.highest(bound);
    }

    private long best(boolean hasNulls, long min, long max) {
        if (hasNulls && nullsFirst) {
            return Long.MAX_VALUE;
        }
        return descending ? max : ~min;
    }
}
