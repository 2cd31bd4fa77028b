package io.cutline.shard.column;

import java.util.Arrays;

/** Rows gathered in any order from posting lists, and handed back in rising order without repeats. For one thread. */
public final class RowSet {
    private long[] words = new long[Long.SIZE];
    /** A bit for each word that is not zero, so that a few rows of a large segment are found without reading the rest. */
    private long[] used = new long[1];

    public void add(int row) {
        int word = row >>> 6;
        if (word >= words.length) {
            used = Arrays.copyOf(used, Math.max(word / Long.SIZE + 1, 2 * used.length));
            words = Arrays.copyOf(words, Long.SIZE * used.length);
        }
        words[word] |= 1L << row;
        used[word >>> 6] |= 1L << word;
    }

    /** Removes every row. */
    public int[] takeAll() {
        int count = 0;
        for (int group = 0; group < used.length; group++) {
            for (long left = used[group]; left != 0; left &= left - 1) {
                count += Long.bitCount(words[group << 6 | Long.numberOfTrailingZeros(left)]);
            }
        }
        int[] rows = new int[count + 64];
        return Arrays.copyOf(rows, take(rows));
    }

    /** Removes the lowest rows into {@code rows}, which has room for at least 64, and counts them. 0 means empty. */
    public int take(int[] rows) {
        int count = 0;
        for (int group = 0; group < used.length; group++) {
            for (; used[group] != 0; used[group] &= used[group] - 1) {
                if (count + 64 > rows.length) {
                    return count;
                }
                int word = group << 6 | Long.numberOfTrailingZeros(used[group]);
                for (long bits = words[word]; bits != 0; bits &= bits - 1) {
                    rows[count++] = word << 6 | Long.numberOfTrailingZeros(bits);
                }
                words[word] = 0;
            }
        }
        return count;
    }
}
