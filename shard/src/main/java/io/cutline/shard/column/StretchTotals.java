package io.cutline.shard.column;

import io.cutline.core.data.Column;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * The counts and sums of each stretch of a segment's rows, by the values of one column. They are of all its rows, superseded ones
 * included, so they never change and depend on no filter. Each is made by the first scan that needs it. Thread-safe.
 */
public final class StretchTotals {
    private static final int BYTES_PER_ARRAY = 24;

    /**
     * What is totalled.
     *
     * @param dictionary the identity of the one whose codes number the groups, if they are of text
     */
    public record Kind(Optional<Column> groupBy, Optional<Object> dictionary, List<Column> summed, int stretchRows) {}

    private final Kind kind;
    private final AtomicReferenceArray<long[]> byStretch;
    private final long bytes;

    /** @param width how many numbers a stretch has */
    StretchTotals(Kind kind, int rows, int width) {
        this.kind = kind;
        byStretch = new AtomicReferenceArray<>(Math.ceilDiv(rows, kind.stretchRows));
        bytes = (BYTES_PER_ARRAY + (long) Long.BYTES * width) * byStretch.length();
    }

    Kind kind() {
        return kind;
    }

    /** Null until it has been made. */
    public long[] of(int stretch) {
        return byStretch.get(stretch);
    }

    /** Threads that race make the same. */
    public void keep(int stretch, long[] totals) {
        byStretch.set(stretch, totals);
    }

    /** Once all have been made. */
    long bytes() {
        return bytes;
    }
}
