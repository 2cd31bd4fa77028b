package io.cutline.shard.slab;

import java.lang.foreign.MemorySegment;

/** @param bounds twice where each row starts, and then where the last ends. The end of a NULL row is odd */
record PackedTexts(BitFields bounds, MemorySegment bytes) implements Rows.Texts {
    @Override
    public int length(int row) {
        long end = bounds.get(row + 1);
        return (end & 1) != 0 ? NULL : (int) ((end >>> 1) - (bounds.get(row) >>> 1));
    }

    @Override
    public void copy(int row, byte[] into, int offset) {
        MemorySegment.copy(bytes, Layouts.BYTE, bounds.get(row) >>> 1, into, offset, length(row));
    }
}
