package io.cutline.shard.column;

import java.util.Arrays;

/** Rows gathered in any order from posting lists, and handed back in rising order without repeats. For one thread. */
public final class RowSet {
    private long[] words = new long[16];
    private int firstWord = Integer.MAX_VALUE;
    private int lastWord = -1;

    public void add(int row) {
        int word = row >>> 6;
        if (word >= words.length) {
            words = Arrays.copyOf(words, Math.max(word + 1, 2 * words.length));
        }
        words[word] |= 1L << row;
        firstWord = Math.min(firstWord, word);
        lastWord = Math.max(lastWord, word);
    }

    /** Removes every row. */
    public int[] takeAll() {
        int count = 0;
        for (int word = firstWord; word <= lastWord; word++) {
            count += Long.bitCount(words[word]);
        }
        int[] rows = new int[count + 64];
        return Arrays.copyOf(rows, take(rows));
    }

    /** Removes the lowest rows into {@code rows}, which has room for at least 64, and counts them. 0 means empty. */
    public int take(int[] rows) {
        int count = 0;
        for (; firstWord <= lastWord; firstWord++) {
            if (count + 64 > rows.length) {
                return count;
            }
            for (long bits = words[firstWord]; bits != 0; bits &= bits - 1) {
                rows[count++] = firstWord << 6 | Long.numberOfTrailingZeros(bits);
            }
            words[firstWord] = 0;
        }
        firstWord = Integer.MAX_VALUE;
        lastWord = -1;
        return count;
    }
}
