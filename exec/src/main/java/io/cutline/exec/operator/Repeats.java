package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Utf8Text;
import io.cutline.core.data.Vector;
import java.util.Arrays;
import java.util.function.Function;

/** Spares a look-up for each row that repeats the key of the row before, as most do when a scan gives rows in order of key. */
final class Repeats {
    /** Judges a batch by this many of its first rows, so that one without repeats costs next to nothing. */
    private static final int SAMPLED_ROWS = 128;

    private Repeats() {}

    /** The same as {@code lookUp.apply(keys)}, provided that it gives equal rows equal numbers. */
    static int[] numbers(Batch keys, Function<Batch, int[]> lookUp) {
        if (keys.rows() < SAMPLED_ROWS || changes(keys, SAMPLED_ROWS, new int[SAMPLED_ROWS]) > SAMPLED_ROWS * 7 / 8) {
            return lookUp.apply(keys);
        }
        int[] numbers = new int[keys.rows()];
        int count = changes(keys, keys.rows(), numbers);
        int[] found = lookUp.apply(keys.gather(numbers, count));
        // Backwards, since the array holds where each stretch starts until that stretch is filled in.
        for (int stretch = count - 1, end = numbers.length; stretch >= 0; stretch--) {
            int start = numbers[stretch];
            Arrays.fill(numbers, start, end, found[stretch]);
            end = start;
        }
        return numbers;
    }

    /** Writes the rows that may differ from the row before into {@code starts}, which holds zeros, and counts them. */
    private static int changes(Batch keys, int rows, int[] starts) {
        for (Vector column : keys.columns()) {
            markChanges(column, rows, starts);
        }
        int count = 1;
        for (int row = 1; row < rows; row++) {
            int changed = starts[row];
            starts[count] = row;
            count += changed;
        }
        return count;
    }

    /** Strings are compared by reference, which is how a shard's dictionary and a join's table repeat them. */
    @SuppressWarnings("ReferenceEquality")
    private static void markChanges(Vector column, int rows, int[] changed) {
        switch (column) {
            case ObjectVector _
            when ObjectVector.utf8Of(column) != null -> {
                Utf8Text text = ObjectVector.utf8Of(column);
                for (int row = 1; row < rows; row++) {
                    changed[row] |= text.same(row, row - 1) ? 0 : 1;
                }
            }
            case ObjectVector objects -> {
                Object[] values = objects.values();
                for (int row = 1; row < rows; row++) {
                    changed[row] |= values[row] == values[row - 1] ? 0 : 1;
                }
            }
            case LongVector(var _, long[] values, boolean[] nulls) -> {
                for (int row = 1; row < rows; row++) {
                    changed[row] |=
                            values[row] == values[row - 1] && (nulls == null || nulls[row] == nulls[row - 1]) ? 0 : 1;
                }
            }
            case DoubleVector _ -> Arrays.fill(changed, 1, rows, 1);
        }
    }
}
