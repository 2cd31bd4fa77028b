package io.cutline.shard.column;

/** The codes of one column, however they are stored. Any thread may read. */
public interface CodeReader {
    /** Writes the codes of the first {@code count} rows from {@code offset} on. A NULL row gives an arbitrary code. */
    void read(int[] rows, int count, long[] into, int offset);

    boolean isNull(int row);

    /** Keeps, in place, the rows that are NULL, or those that are not, and counts them. */
    int keepByNull(boolean wanted, int[] rows, int count);

    /** False only if no row is NULL. */
    boolean hasNulls();

    /** No row has a lower code. */
    long min();

    /** No row has a higher code. */
    long max();

    /** What the codes of a keyword stand for. Null for other types. */
    Dictionary dictionary();
}
