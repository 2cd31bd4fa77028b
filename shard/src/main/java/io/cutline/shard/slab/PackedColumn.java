package io.cutline.shard.slab;

import io.cutline.shard.column.CodeReader;
import io.cutline.shard.column.Dictionary;
import io.cutline.shard.column.Packing;
import java.lang.foreign.MemorySegment;

/** @param nulls a bit for each row, which is set if it is NULL. Itself null if none is */
record PackedColumn(BitFields packed, Packing packing, MemorySegment nulls, long min, long max, Dictionary dictionary)
        implements CodeReader {
    long get(int row) {
        return packing.decode(packed.get(row));
    }

    long nullsOf(int word) {
        return nulls == null ? 0 : nulls.getAtIndex(Layouts.LONG, word);
    }

    @Override
    public void read(int[] rows, int count, long[] into, int offset) {
        packed.read(rows, count, into, offset);
        packing.decode(into, offset, offset + count);
    }

    @Override
    public boolean isNull(int row) {
        return (nullsOf(row >>> 6) >>> row & 1) != 0;
    }

    @Override
    public boolean hasNulls() {
        return nulls != null;
    }
}
