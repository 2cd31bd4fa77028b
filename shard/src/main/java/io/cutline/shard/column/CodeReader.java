package io.cutline.shard.column;

/** The codes of one column, however they are stored. Any thread may read, unless it was given to one scan. */
public interface CodeReader {
    /** Writes the codes of the first {@code count} rows from {@code offset} on. A NULL row gives an arbitrary code. */
    void read(int[] rows, int count, long[] into, int offset);

    boolean isNull(int row);

    /** Keeps, in place, the rows that are NULL, or those that are not, and counts them. */
    default int keepByNull(boolean wanted, int[] rows, int count) {
        if (!hasNulls()) {
            return wanted ? 0 : count;
        }
        int kept = 0;
        for (int i = 0; i < count; i++) {
            rows[kept] = rows[i];
            kept += isNull(rows[i]) == wanted ? 1 : 0;
        }
        return kept;
    }

    /** False only if no row is NULL. */
    default boolean hasNulls() {
        return true;
    }

    /** No row has a lower code. */
    default long min() {
        return Long.MIN_VALUE;
    }

    /** No row has a higher code. */
    default long max() {
        return Long.MAX_VALUE;
    }

    /** What the codes of a keyword stand for. Null for other types. */
    Dictionary dictionary();
}
