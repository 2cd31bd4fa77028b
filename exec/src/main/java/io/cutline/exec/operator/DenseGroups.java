package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;

/** Numbers whole numbers that lie close together from 0, in the order first seen, with one read of an array and no hash. */
final class DenseGroups {
    private static final int SMALL_RANGE = 4096;
    private static final int MOST_RANGE_PER_KEY = 32;

    /** Beyond this the array is too large for the CPU's cache, and clearing and copying it costs more than a hash would, unless it is fuller. */
    private static final int CACHED_RANGE = 1 << 20;

    private static final int MOST_UNCACHED_RANGE_PER_KEY = 8;

    private final Type type;
    private long lowest;

    /** By distance from {@link #lowest}, a number plus one. */
    private int[] slots = {};

    private long[] keys = {};
    private int numberOfNull = -1;
    private int size;

    DenseGroups(Type type) {
        this.type = type;
    }

    int size() {
        return size;
    }

    /** The number of each row. Null, and nothing is added, if the values would lie too far apart. */
    int[] add(LongVector column) {
        if (!cover(column)) {
            return null;
        }
        long[] values = column.values();
        boolean[] nulls = column.nulls();
        keys = ArrayUtil.grow(keys, (int) Math.min(slots.length + 1L, (long) size + values.length));
        int[] numbers = new int[values.length];
        for (int row = 0; row < numbers.length; row++) {
            if (nulls != null && nulls[row]) {
                numberOfNull = numberOfNull < 0 ? size++ : numberOfNull;
                numbers[row] = numberOfNull;
                continue;
            }
            int slot = (int) (values[row] - lowest);
            if (slots[slot] == 0) {
                keys[size++] = values[row];
                slots[slot] = size;
            }
            numbers[row] = slots[slot] - 1;
        }
        return numbers;
    }

    private boolean cover(LongVector column) {
        long low = slots.length == 0 ? Long.MAX_VALUE : lowest;
        long high = slots.length == 0 ? Long.MIN_VALUE : lowest + slots.length - 1;
        long[] values = column.values();
        boolean[] nulls = column.nulls();
        for (int row = 0; row < values.length; row++) {
            if (nulls == null || !nulls[row]) {
                low = Math.min(low, values[row]);
                high = Math.max(high, values[row]);
            }
        }
        if (low > high || (low == lowest && high - low + 1 == slots.length && slots.length > 0)) {
            return true;
        }
        long mostKeys = (long) size + values.length;
        long most = Math.max(
                Math.min(SMALL_RANGE + MOST_RANGE_PER_KEY * mostKeys, CACHED_RANGE),
                Math.min(MOST_UNCACHED_RANGE_PER_KEY * mostKeys, Integer.MAX_VALUE / 4));
        if (low < Long.MIN_VALUE / 4 || high > Long.MAX_VALUE / 4 || high - low >= most) {
            return false;
        }
        // It grows by half on the side that needs it, so that rising or falling values are not copied for each batch.
        long from = slots.length > 0 && low < lowest ? low - slots.length / 2 : low;
        long to = slots.length > 0 && high >= lowest + slots.length ? high + slots.length / 2 : high;
        int[] larger = new int[(int) (to - from + 1)];
        if (slots.length > 0) {
            System.arraycopy(slots, 0, larger, (int) (lowest - from), slots.length);
        }
        slots = larger;
        lowest = from;
        return true;
    }

    /** The distinct values, in the order of their numbers. */
    Batch rows() {
        boolean[] nulls = numberOfNull < 0 ? null : new boolean[size];
        if (nulls != null) {
            nulls[numberOfNull] = true;
        }
        return new Batch(size, List.of(new LongVector(type, Arrays.copyOf(keys, size), nulls)));
    }

    long sizeInBytes() {
        return (long) Integer.BYTES * slots.length + (long) Long.BYTES * keys.length;
    }
}
