package io.cutline.shard.column;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/** Rows gathered in any order from posting lists, and handed back in rising order without repeats. For one thread. */
public final class RowSet {
    private static final int MOST_LISTED = 512;

    private long[] words = new long[Long.SIZE];
    /** A bit for each word that is not zero, so that a few rows of a large segment are found without reading the rest. */
    private long[] used = new long[1];

    /** Rows beyond the words, while they are too few to repay clearing more words. */
    private int[] listed = {};

    private int listedCount;

    public void add(int row) {
        if (row >>> 6 < words.length) {
            set(row);
            return;
        }
        listed = ArrayUtil.grow(listed, listedCount + 1);
        listed[listedCount++] = row;
        if (listedCount > MOST_LISTED) {
            setListed();
        }
    }

    private void setListed() {
        Arrays.sort(listed, 0, listedCount);
        while (listedCount > 0) {
            set(listed[--listedCount]);
        }
    }

    private void set(int row) {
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
        int count = listedCount;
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
        return takeListed(rows, count);
    }

    private int takeListed(int[] rows, int held) {
        Arrays.sort(listed, 0, listedCount);
        int count = held;
        int next = 0;
        while (next < listedCount && count < rows.length) {
            rows[count++] = listed[next];
            while (next < listedCount && listed[next] == rows[count - 1]) {
                next++;
            }
        }
        listedCount -= next;
        System.arraycopy(listed, next, listed, 0, listedCount);
        return count;
    }
}
