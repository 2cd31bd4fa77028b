package io.cutline.exec.operator;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Batch;
import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.value.SeededHash;
import io.cutline.core.expr.value.Values;
import java.util.Arrays;
import java.util.List;

/**
 * Numbers distinct rows from 0, in the order first seen. NULL equals NULL. A hash only finds candidates: values are
 * always compared. Once nothing more is added, several threads may look rows up.
 */
final class KeyIndex {
    private static final int BYTES_PER_OBJECT = 48;
    private static final int CACHED_ROWS = 1 << 13;

    /** The distinct rows, with room for {@link #capacity}. */
    private final Vector[] stored;

    /** Open addressing, at most half full. A slot holds the low half of a row's hash, and below that its number plus one. */
    private long[] slots = {};

    private int capacity;
    private int size;
    private boolean hasNulls;
    private long objectBytes;

    /** Only keeps the compiler from dropping the reads. */
    @SuppressWarnings("unused")
    private long prefetched;

    KeyIndex(List<Type> types, int expectedRows) {
        stored = Batch.concat(types, List.of()).columns().toArray(Vector[]::new);
        grow(Integer.highestOneBit(Math.max(16, expectedRows) * 2 - 1));
    }

    int size() {
        return size;
    }

    /** The number of each row, which is the next unused one if the row is new. */
    int[] add(Batch rows) {
        Search search = new Search(rows);
        hasNulls = search.comparesNulls;
        int[] numbers = new int[rows.rows()];
        for (int row = 0; row < numbers.length; row++) {
            if (size == capacity) {
                grow(2 * size);
                search.followStored();
            }
            int slot = search.slotOf(row);
            if (slots[slot] == 0) {
                search.store(row);
                slots[slot] = search.hashes[row] << Integer.SIZE | ++size;
            }
            numbers[row] = (int) slots[slot] - 1;
        }
        return numbers;
    }

    /** The number of each row, or -1 if it was never added. */
    int[] find(Batch rows) {
        Search search = new Search(rows);
        int[] numbers = new int[rows.rows()];
        for (int row = 0; row < numbers.length; row++) {
            numbers[row] = (int) slots[search.slotOf(row)] - 1;
        }
        return numbers;
    }

    /** The distinct rows, in the order of their numbers. */
    Batch rows() {
        return new Batch(
                size,
                Arrays.stream(stored)
                        .map(column -> resized(column, size, hasNulls))
                        .toList());
    }

    long sizeInBytes() {
        return capacity * (16L + 9L * stored.length) + objectBytes;
    }

    static long[] hash(Batch rows) {
        long[] hashOf = new long[rows.rows()];
        for (Vector column : rows.columns()) {
            SeededHash.thenEach(hashOf, column);
        }
        return hashOf;
    }

    private void grow(int rows) {
        capacity = rows;
        Arrays.setAll(stored, i -> resized(stored[i], rows, true));
        long[] larger = new long[2 * rows];
        int mask = larger.length - 1;
        for (long entry : slots) {
            if (entry != 0) {
                int slot = (int) (entry >>> Integer.SIZE) & mask;
                while (larger[slot] != 0) {
                    slot = (slot + 1) & mask;
                }
                larger[slot] = entry;
            }
        }
        slots = larger;
    }

    private static Vector resized(Vector column, int rows, boolean withNulls) {
        return switch (column) {
            case LongVector(Type type, long[] values, boolean[] nulls) ->
                new LongVector(type, Arrays.copyOf(values, rows), withNulls ? resized(nulls, rows) : null);
            case DoubleVector(double[] values, boolean[] nulls) ->
                new DoubleVector(Arrays.copyOf(values, rows), withNulls ? resized(nulls, rows) : null);
            case ObjectVector objects -> new ObjectVector(objects.type(), Arrays.copyOf(objects.values(), rows));
        };
    }

    private static boolean[] resized(boolean[] nulls, int rows) {
        return nulls == null ? new boolean[rows] : Arrays.copyOf(nulls, rows);
    }

    /** The look-ups for one batch. */
    private final class Search {
        private final Vector[] columns;
        private final long[] hashes;
        private final boolean comparesNulls;

        /** By column, the values of the batch and the stored ones, if they are whole numbers that can be compared as they are. */
        private final long[][] longs;

        private final long[][] storedLongs;

        Search(Batch rows) {
            columns = rows.columns().toArray(Vector[]::new);
            hashes = hash(rows);
            longs = new long[columns.length][];
            storedLongs = new long[columns.length][];
            boolean anyNull = hasNulls;
            for (Vector column : columns) {
                anyNull |= (column instanceof LongVector whole && whole.nulls() != null)
                        || (column instanceof DoubleVector doubles && doubles.nulls() != null);
            }
            comparesNulls = anyNull;
            followStored();
            if (size > CACHED_ROWS) {
                prefetch();
            }
        }

        void followStored() {
            for (int i = 0; i < columns.length; i++) {
                if (columns[i] instanceof LongVector whole) {
                    longs[i] = comparesNulls ? null : whole.values();
                    storedLongs[i] = ((LongVector) stored[i]).values();
                }
            }
        }

        /**
         * In a table too large for the CPU's cache, a look-up is several misses in a row. This takes each step for all the rows in a
         * loop of its own, where the misses overlap, so that the look-ups that follow find everything in the cache.
         */
        private void prefetch() {
            int[] numbers = new int[hashes.length];
            int mask = slots.length - 1;
            int count = 0;
            for (long hash : hashes) {
                long entry = slots[(int) hash & mask];
                numbers[count] = (int) entry - 1;
                count += (entry != 0 ? 1 : 0) & ((int) (entry >>> Integer.SIZE) == (int) hash ? 1 : 0);
            }
            long sum = 0;
            for (int i = 0; i < stored.length; i++) {
                long[] values = storedLongs[i];
                if (values == null) {
                    sum += stored[i].gather(numbers, count).sizeInBytes();
                }
                for (int at = 0; values != null && at < count; at++) {
                    sum += values[numbers[at]];
                }
            }
            prefetched = sum;
        }

        /** The slot that holds the row, or the free one where it belongs. */
        int slotOf(int row) {
            int mask = slots.length - 1;
            int hash = (int) hashes[row];
            for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
                long entry = slots[slot];
                if (entry == 0 || ((int) (entry >>> Integer.SIZE) == hash && isSame((int) entry - 1, row))) {
                    return slot;
                }
            }
        }

        private boolean isSame(int number, int row) {
            for (int i = 0; i < columns.length; i++) {
                if (longs[i] != null
                        ? longs[i][row] != storedLongs[i][number]
                        : !Values.equal(stored[i], number, columns[i], row)) {
                    // Keys can be made to share one hash.
                    Effort.step();
                    return false;
                }
            }
            return true;
        }

        void store(int row) {
            for (int i = 0; i < columns.length; i++) {
                if (longs[i] != null) {
                    storedLongs[i][size] = longs[i][row];
                } else {
                    store(stored[i], columns[i], row);
                }
            }
        }

        private void store(Vector target, Vector source, int row) {
            switch (target) {
                case LongVector whole -> {
                    whole.values()[size] = ((LongVector) source).values()[row];
                    whole.nulls()[size] = source.isNull(row);
                }
                case DoubleVector doubles -> {
                    doubles.values()[size] = ((DoubleVector) source).values()[row];
                    doubles.nulls()[size] = source.isNull(row);
                }
                case ObjectVector objects -> {
                    Object value = ((ObjectVector) source).values()[row];
                    objects.values()[size] = value;
                    objectBytes += BYTES_PER_OBJECT + ObjectVector.widthOf(value);
                }
            }
        }
    }
}
