package io.cutline.shard.scan;

import io.cutline.core.data.Type;
import io.cutline.shard.column.CodeReader;
import io.cutline.shard.column.Dictionary;
import io.cutline.shard.join.KeyIds;

/** A column of a scan's output that is read from no row. Whoever picks the rows writes a number for each, in the same positions. */
public final class GivenCodes implements CodeReader {
    final Type type;

    /** If so, negative codes must be made NULL. */
    final boolean mayBeNull;

    private final int[] numbers;
    private final KeyIds ids;
    private int from;

    /**
     *
     * @param ids null unless the numbers are ids, whose keys are to be given
     */
    public GivenCodes(Type type, int[] numbers, KeyIds ids, boolean mayBeNull) {
        this.mayBeNull = mayBeNull;
        this.type = type;
        this.numbers = numbers;
        this.ids = ids;
    }

    /** The next rows are those that were picked from this position on. */
    GivenCodes from(int position) {
        from = position;
        return this;
    }

    @Override
    public void read(int[] rows, int count, long[] into, int offset) {
        for (int i = 0; i < count; i++) {
            into[offset + i] = numbers[from + i];
        }
        for (int i = 0; ids != null && i < count; i++) {
            into[offset + i] = ids.code(numbers[from + i]);
        }
    }

    @Override
    public boolean isNull(int row) {
        return false;
    }

    @Override
    public boolean hasNulls() {
        return false;
    }

    @Override
    public Dictionary dictionary() {
        return ids == null ? null : ids.dictionary();
    }
}
