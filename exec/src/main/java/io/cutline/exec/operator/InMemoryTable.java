package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import java.util.List;
import java.util.stream.IntStream;

/** A build side that is in memory, and so can be probed row by row or sent to workers. Thread-safe. */
public abstract sealed class InMemoryTable implements BuildSide permits JoinTable, ConciseTable {
    /** The number of distinct keys that can match. */
    public abstract int keyCount();

    /** For each key that several rows have, how many. */
    public abstract IntStream rowsOfRepeatedKeys();

    /** Whether a value is so wide that a batch of rows which all share it would be far too large to send. */
    public abstract boolean hasWideValue();

    /** With whatever finds its rows, whether or not that is built yet. */
    public abstract long sizeInBytes();

    abstract List<Type> types();

    /** For each of these keys, the first row that has it, or -1. */
    abstract int[] firstMatches(Batch keys);

    /** Another row with the same key, or -1. */
    abstract int nextMatch(int row);

    /** The first so many of these rows, one for each of the keys that found them. */
    abstract Batch rowsAt(int[] rows, Batch keys);

    @Override
    public final boolean mayMatch() {
        return keyCount() > 0;
    }
}
