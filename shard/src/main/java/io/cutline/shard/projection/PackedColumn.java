package io.cutline.shard.projection;

import io.cutline.shard.column.CodeReader;
import io.cutline.shard.column.Dictionary;

/** @param nulls 1 for a row that is NULL. Itself null if none is */
record PackedColumn(PackedRows.Field codes, PackedRows.Field nulls, long min, long max, Dictionary dictionary)
        implements CodeReader {
    @Override
    public void read(int[] rows, int count, long[] into, int offset) {
        codes.read(rows, count, into, offset);
    }

    @Override
    public boolean isNull(int row) {
        return nulls != null && nulls.get(row) != 0;
    }

    @Override
    public int keepByNull(boolean wanted, int[] rows, int count) {
        return nulls != null ? nulls.keepBit(wanted ? 1 : 0, rows, count) : wanted ? 0 : count;
    }

    @Override
    public boolean hasNulls() {
        return nulls != null;
    }
}
