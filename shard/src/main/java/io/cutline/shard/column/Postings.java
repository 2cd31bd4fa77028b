package io.cutline.shard.column;

import java.util.function.LongPredicate;

/** The rows of each distinct code in a column. A code is known by its place among them. Any thread may read. */
public abstract sealed class Postings permits ChainedPostings, SortedPostings {
    /** What one look-up costs, in keys tested by walking them all. */
    private static final int LOOK_UP_COST = 24;

    /** Some keys' lists of rows, each known by where it starts and, unless it is a chain, ends. {@code length} may count rows appended since. */
    public record Lists(int[] starts, int[] ends, int count, long length) {}

    /** The distinct codes, by place. */
    final Codes keys;

    private final int rows;
    private final Dictionary dictionary;

    Postings(Codes keys, int rows, Dictionary dictionary) {
        this.keys = keys;
        this.rows = rows;
        this.dictionary = dictionary;
    }

    /** How many of the column's rows it covers. */
    public final int rows() {
        return rows;
    }

    public final int keyCount() {
        return keys.size();
    }

    public final Dictionary dictionary() {
        return dictionary;
    }

    /** What finding this many codes costs at most, in rows of a column scan. */
    public static long lookUpCost(int codes) {
        return (long) LOOK_UP_COST * codes;
    }

    /** Looks up each wanted code, or tests each distinct one, whichever is less work. */
    public final Lists find(CodeSet wanted) {
        if (lookUpCost(wanted.size()) < keys.size()) {
            return findEach(wanted.codes());
        }
        int[] found = new int[keys.size()];
        return lists(found, wanted.select(keys, 0, keys.size(), found));
    }

    /** Looks up each of some distinct codes. */
    public abstract Lists findEach(long[] codes);

    /** Tests each distinct code. */
    public final Lists findPassing(LongPredicate wanted) {
        int[] found = new int[keys.size()];
        long[] read = new long[Codes.BLOCK_ROWS];
        int count = 0;
        for (int first = 0; first < found.length; first += read.length) {
            int some = Math.min(read.length, found.length - first);
            keys.readFrom(first, some, read);
            for (int i = 0; i < some; i++) {
                found[count] = first + i;
                count += wanted.test(read[i]) ? 1 : 0;
            }
        }
        return lists(found, count);
    }

    /** Those of the keys at the first {@code count} places. It may change the array. */
    abstract Lists lists(int[] places, int count);

    /** Adds the lists' rows that lie from {@code from} up to {@code to}. */
    public abstract void collect(Lists lists, int from, int to, RowSet into);

    /** What it takes of the heap. */
    public abstract long bytes();
}
