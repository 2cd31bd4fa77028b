package io.cutline.exec.operator;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Utf8Text;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.value.SeededHash;
import io.cutline.core.expr.value.Values;
import java.util.Arrays;

/**
 * Finds the first row of a column of UTF-8 that has a text. It compares the bytes where they lie, so it copies no key and makes no string.
 * NULL equals NULL. Once nothing more is added, several threads may look texts up.
 */
final class Utf8Index {
    /** So few that the slots which one loop fetched are still in the CPU's cache for the next. */
    private static final int AT_ONCE = 256;

    private final Vector column;
    private final Utf8Text texts;

    /** Open addressing, at most half full. A slot holds the low half of a text's hash, and below that its row plus one. */
    private final long[] slots;

    /** Only keeps the compiler from dropping the reads. */
    @SuppressWarnings("unused")
    private long fetched;

    /** @param texts those of the column */
    Utf8Index(Vector column, Utf8Text texts) {
        this.column = column;
        this.texts = texts;
        slots = new long[2 * Integer.highestOneBit(Math.max(1, texts.rows()) * 2 - 1)];
    }

    /** For each of some rows, the first that was added with its text, which may be itself. */
    int[] add(int[] rows) {
        return lookUp(column.gather(rows, rows.length), rows);
    }

    /** For each text, the first row that has it, or -1. */
    int[] find(Vector keys) {
        return lookUp(keys, null);
    }

    /** Unless {@code rows} is null, a new text is added with its row. */
    private int[] lookUp(Vector keys, int[] rows) {
        long[] hashes = new long[keys.size()];
        SeededHash.thenEach(hashes, keys);
        Utf8Text bytes = ObjectVector.toUtf8(keys);
        int[] firsts = new int[hashes.length];
        int mask = slots.length - 1;
        for (int key = 0; key < firsts.length; key++) {
            if (key % AT_ONCE == 0) {
                fetch(hashes, key, Math.min(hashes.length, key + AT_ONCE));
            }
            int hash = (int) hashes[key];
            int slot = hash & mask;
            while (slots[slot] != 0
                    && !((int) (slots[slot] >>> Integer.SIZE) == hash
                            && isSame((int) slots[slot] - 1, keys, bytes, key))) {
                slot = (slot + 1) & mask;
            }
            if (rows != null && slots[slot] == 0) {
                slots[slot] = (long) hash << Integer.SIZE | (rows[key] + 1);
            }
            firsts[key] = (int) slots[slot] - 1;
        }
        return firsts;
    }

    /** In a loop of its own, where the cache misses overlap. */
    private void fetch(long[] hashes, int from, int to) {
        long sum = 0;
        for (int key = from; key < to; key++) {
            sum += slots[(int) hashes[key] & (slots.length - 1)];
        }
        fetched = sum;
    }

    /** @param bytes those of the keys, or null if they are strings */
    private boolean isSame(int row, Vector keys, Utf8Text bytes, int key) {
        boolean same = bytes == null
                ? Values.equal(column, row, keys, key)
                : texts.isNull(row) == bytes.isNull(key)
                        && Arrays.equals(
                                texts.bytes(),
                                texts.start(row),
                                texts.start(row + 1),
                                bytes.bytes(),
                                bytes.start(key),
                                bytes.start(key + 1));
        if (!same) {
            // Keys can be made to share one hash.
            Effort.step();
        }
        return same;
    }
}
