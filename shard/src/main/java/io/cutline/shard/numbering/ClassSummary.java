package io.cutline.shard.numbering;

import io.cutline.core.data.Column;
import io.cutline.core.data.Vector;
import io.cutline.core.wire.Since;
import java.util.List;

/**
 * All that one node needs to select classes of some shapes from its shards at one cut, whatever the filter: each column's values, and
 * the rows that have changed since the shards' bases. See {@code journal/class-summaries.md}.
 *
 * @param baseSeqNos one for each of the shards
 * @param keys one for each changed row, which is NULL if it has none
 * @param existed for each changed row, {@link #AT_BASE}, {@link #AT_CUT} or both
 * @param columns those of the shapes that have few enough values
 */
@Since(value = 10, early = true)
public record ClassSummary(
        int[] shards, long[] baseSeqNos, Vector keys, byte[] existed, List<Codes> columns, List<Counts> counts) {
    static final int AT_BASE = 1;
    static final int AT_CUT = 2;

    /**
     * @param codes every one that the shards had at their bases or at the cut, and perhaps others. The first is NULL's
     * @param before for each changed row, the place of its code at the base, or 0 if it did not exist
     * @param after and at the cut
     */
    @Since(value = 10, early = true)
    public record Codes(Column column, List<ClassCode> codes, int[] before, int[] after) {}

    /** @param rows as in a {@link ClassCensus}, by the places of those columns' codes */
    @Since(value = 10, early = true)
    public record Counts(List<Column> by, long[] rows) {}

    public long sizeInBytes() {
        long bytes = keys.sizeInBytes() + existed.length + 12L * shards.length;
        for (Codes column : columns) {
            bytes += 8L * column.before.length;
            for (ClassCode code : column.codes) {
                bytes += 1 + code.bytes().length;
            }
        }
        for (Counts some : counts) {
            bytes += (long) Long.BYTES * some.rows.length;
        }
        return bytes;
    }
}
