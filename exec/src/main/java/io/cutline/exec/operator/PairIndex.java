package io.cutline.exec.operator;

import io.cutline.core.data.Batch;

/** Finds those of a table's rows that may pass a join's residual with a row of the input. It may give too many, but none twice. */
sealed interface PairIndex permits EqualityIndex, RangeIndex {
    /** Takes the batch whose rows {@link #first} and {@link #next} are asked about. */
    void lookFor(Batch input);

    /** A row of the table that the input's row may match, or -1. It is given the first of those with its key. */
    int first(int inputRow, int firstOfKey);

    /** The one after {@code tableRow}, which is the last that was given, or -1. */
    int next(int inputRow, int firstOfKey, int tableRow);

    /** The row need not be found again. */
    default void remove(int tableRow) {}
}
