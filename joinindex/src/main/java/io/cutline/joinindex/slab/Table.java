package io.cutline.joinindex.slab;

import java.util.BitSet;
import java.util.Map;

/**
 * Rows outside the heap, column by column, in which each value takes only the bits that its column's range needs. Immutable.
 *
 * @param present the members that have rows here
 */
record Table(
        int size,
        BitSet present,
        PackedColumn members,
        PackedColumn seqNos,
        Map<Stored, PackedColumn> coded,
        Map<Stored, Texts> uncoded)
        implements Rows {
    @Override
    public long name(int row) {
        return RowName.of((int) members.get(row), seqNos.get(row));
    }

    @Override
    public PackedColumn codes(Stored column) {
        return coded.get(column);
    }

    @Override
    public Texts texts(Stored column) {
        return uncoded.get(column);
    }
}
