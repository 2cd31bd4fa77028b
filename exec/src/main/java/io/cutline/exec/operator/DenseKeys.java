package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Vector;
import java.util.Optional;

/** Finds a table's rows by whole numbers that lie close together, as ids often do, with one read of an array and no hash. */
final class DenseKeys {
    /** At this, it takes about as much memory as a hash index would. */
    static final int MOST_RANGE_PER_KEY = 8;

    private final long lowest;
    /** By distance from the lowest key, a row plus one. */
    private final int[] rows;

    private DenseKeys(long[] values, int[] firstRows, long lowest, int range) {
        this.lowest = lowest;
        rows = new int[range + 1];
        for (int row : firstRows) {
            rows[(int) (values[row] - lowest)] = row + 1;
        }
    }

    /** Empty unless these rows of the column are whole numbers, close together and not NULL. */
    static Optional<DenseKeys> of(Vector column, int[] firstRows) {
        if (!(column instanceof LongVector numbers) || firstRows.length == 0) {
            return Optional.empty();
        }
        long lowest = Long.MAX_VALUE;
        long highest = Long.MIN_VALUE;
        for (int row : firstRows) {
            if (numbers.isNull(row)) {
                return Optional.empty();
            }
            lowest = Math.min(lowest, numbers.values()[row]);
            highest = Math.max(highest, numbers.values()[row]);
        }
        long most = Math.min((long) MOST_RANGE_PER_KEY * firstRows.length, Integer.MAX_VALUE / 2);
        return Long.compareUnsigned(highest - lowest, most) < 0
                ? Optional.of(new DenseKeys(numbers.values(), firstRows, lowest, (int) (highest - lowest)))
                : Optional.empty();
    }

    /** For each key, the first row that has it, or -1. */
    int[] find(Batch keys) {
        LongVector numbers = (LongVector) keys.column(0);
        int[] found = new int[keys.rows()];
        for (int i = 0; i < found.length; i++) {
            long distance = numbers.values()[i] - lowest;
            boolean inRange = Long.compareUnsigned(distance, rows.length) < 0 && !numbers.isNull(i);
            found[i] = inRange ? rows[(int) distance] - 1 : -1;
        }
        return found;
    }
}
