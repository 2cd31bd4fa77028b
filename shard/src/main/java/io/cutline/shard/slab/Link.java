package io.cutline.shard.slab;

import io.cutline.shard.column.CodeReader;

/** A column that is the key of a further join, and homes for its values in the order of that origin's numbers. They never move. */
public record Link(Stored column, KeyIds ids, Homes homes) {
    /** Writes each row's home, or {@link Homes#NONE}. */
    void readHomes(Rows source, int[] rows, int count, long[] into) {
        CodeReader codes = source.codes(column);
        codes.read(rows, count, into, 0);
        ids.findEach(into, count);
        for (int i = 0; i < count; i++) {
            into[i] = homes.of((int) into[i]);
        }
        for (int i = 0, end = codes.hasNulls() ? count : 0; i < end; i++) {
            into[i] = codes.isNull(rows[i]) ? Homes.NONE : into[i];
        }
    }
}
