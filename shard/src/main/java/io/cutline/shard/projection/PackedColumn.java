package io.cutline.shard.projection;

import io.cutline.shard.column.CodeReader;
import io.cutline.shard.column.Dictionary;

/** @param nulls 1 for a row that is NULL. Itself null if none is */
record PackedColumn(PackedRows.Field codes, PackedRows.Field nulls, long min, long max, Dictionary dictionary)
        implements CodeReader {
    static PackedColumn addTo(PackedRows rows, long min, long max, boolean hasNulls, Dictionary dictionary) {
        return new PackedColumn(rows.add(min, max), hasNulls ? rows.add(0, 1) : null, min, max, dictionary);
    }

    @Override
    public void read(int[] rows, int count, long[] into, int offset) {
        codes.read(rows, count, into, offset);
    }

    @Override
    public boolean isNull(int row) {
        return nulls != null && nulls.get(row) != 0;
    }

    @Override
    public boolean hasNulls() {
        return nulls != null;
    }
}
