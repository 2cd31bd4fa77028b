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
    private static final int CACHED_ROWS = 1 << 15;
    private static final Vector[] NO_COLUMNS = {};

    /** The distinct rows. Past {@link #size} they hold NULLs, which are overwritten in place. */
    private final Vector[] stored;

    private long[] hashes = new long[0];
    /** Open addressing, at most half full. A slot holds a row's number plus one. */
    private int[] slots;

    private int size;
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
        Vector[] columns = rows.columns().toArray(Vector[]::new);
        long[] hashOf = hash(rows);
        prefetch(hashOf);
        int[] numbers = new int[rows.rows()];
        for (int row = 0; row < numbers.length; row++) {
            if (size == hashes.length) {
                grow(2 * size);
            }
            int slot = slotOf(columns, row, hashOf[row]);
            if (slots[slot] == 0) {
                store(columns, row, hashOf[row]);
                slots[slot] = size;
            }
            numbers[row] = slots[slot] - 1;
        }
        return numbers;
    }

    /** The number of each row, or -1 if it was never added. */
    int[] find(Batch rows) {
        Vector[] columns = rows.columns().toArray(Vector[]::new);
        long[] hashOf = hash(rows);
        prefetch(hashOf);
        int[] numbers = new int[rows.rows()];
        for (int row = 0; row < numbers.length; row++) {
            numbers[row] = slots[slotOf(columns, row, hashOf[row])] - 1;
        }
        return numbers;
    }

    /** The distinct rows, in the order of their numbers. */
    Batch rows() {
        return new Batch(hashes.length, List.of(stored)).gather(Batches.range(0, size), size);
    }

    long sizeInBytes() {
        return hashes.length * (16L + 9L * stored.length) + objectBytes;
    }

    static long[] hash(Batch rows) {
        long[] hashOf = new long[rows.rows()];
        for (Vector column : rows.columns()) {
            for (int row = 0; row < hashOf.length; row++) {
                hashOf[row] = SeededHash.then(hashOf[row], SeededHash.of(column, row));
            }
        }
        return hashOf;
    }

    /**
     * In a table too large for the CPU's cache, a look-up is five misses in a row. This takes each step for all the rows in a
     * loop of its own, where the misses overlap, so that the look-ups that follow find everything in the cache.
     */
    private void prefetch(long[] hashOf) {
        if (hashes.length <= CACHED_ROWS) {
            return;
        }
        int[] numbers = new int[hashOf.length];
        long sum = 0;
        for (int row = 0; row < numbers.length; row++) {
            numbers[row] = slots[(int) hashOf[row] & (slots.length - 1)];
        }
        for (int number : numbers) {
            sum += hashes[Math.max(0, number - 1)];
        }
        for (int row = 0; row < numbers.length; row++) {
            numbers[row] = slots[slotOf(NO_COLUMNS, row, hashOf[row])] - 1;
        }
        for (Vector column : stored) {
            sum += column.gather(numbers, numbers.length).sizeInBytes();
        }
        prefetched = sum;
    }

    /** The slot that holds the row, or the free one where it belongs. */
    private int slotOf(Vector[] columns, int row, long hash) {
        int mask = slots.length - 1;
        int slot = (int) hash & mask;
        while (slots[slot] != 0 && !(hashes[slots[slot] - 1] == hash && same(slots[slot] - 1, columns, row))) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    private boolean same(int number, Vector[] columns, int row) {
        for (int i = 0; i < columns.length; i++) {
            if (!Values.equal(stored[i], number, columns[i], row)) {
                // Keys can be made to share one hash.
                Effort.step();
                return false;
            }
        }
        return true;
    }

    private void store(Vector[] columns, int row, long hash) {
        for (int i = 0; i < columns.length; i++) {
            if (!columns[i].isNull(row)) {
                store(stored[i], columns[i], row);
            }
        }
        hashes[size++] = hash;
    }

    private void store(Vector target, Vector source, int row) {
        switch (target) {
            case LongVector longs -> {
                longs.values()[size] = ((LongVector) source).values()[row];
                longs.nulls()[size] = false;
            }
            case DoubleVector doubles -> {
                doubles.values()[size] = ((DoubleVector) source).values()[row];
                doubles.nulls()[size] = false;
            }
            case ObjectVector objects -> {
                Object value = ((ObjectVector) source).values()[row];
                objects.values()[size] = value;
                objectBytes += BYTES_PER_OBJECT + ObjectVector.widthOf(value);
            }
        }
    }

    private void grow(int capacity) {
        int[] padded = Batches.range(0, capacity);
        Arrays.fill(padded, size, capacity, -1);
        Arrays.setAll(stored, i -> stored[i].gather(padded, capacity));
        hashes = Arrays.copyOf(hashes, capacity);
        slots = new int[2 * capacity];
        int mask = slots.length - 1;
        for (int number = 0; number < size; number++) {
            int slot = (int) hashes[number] & mask;
            while (slots[slot] != 0) {
                slot = (slot + 1) & mask;
            }
            slots[slot] = number + 1;
        }
    }
}
