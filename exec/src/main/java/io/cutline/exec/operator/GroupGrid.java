package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.knob.Knob;
import java.util.Arrays;
import java.util.function.Function;

/**
 * Remembers the groups of keys whose columns each have few values, in an array with a cell for each combination. A row then costs no
 * hash of its key and no comparison. It is only a cache in front of whatever numbers the groups, and may forget them at any time.
 * See {@code journal/few-groups.md}.
 */
final class GroupGrid {
    /** A megabyte, of which rows as a rule touch little. */
    private static final Knob MOST_BITS = new Knob("group_grid.most_bits", 18, 6);

    /** Making its cells must stay cheap beside the rows that it has served. */
    private static final int CELLS_PER_ROW = 64;

    private final GridAxis[] axes;

    /** A group's number plus one, or 0. */
    private int[] cells = {};

    /** The sum of the axes' versions when the cells were made. */
    private long version = -1;

    private long cellsLeft = 1 << 16;
    private int[] cellOf = {};

    GroupGrid(int columns) {
        axes = new GridAxis[columns];
        Arrays.setAll(axes, _ -> new GridAxis());
    }

    /**
     * The same as {@code lookUp.apply(keys)}, which it asks only about the first row of each new cell, in their order. Null if the keys
     * have too many values, and it is then of no more use.
     */
    int[] numbers(Batch keys, Function<Batch, int[]> lookUp) {
        int rows = keys.rows();
        if (cellOf.length < rows) {
            cellOf = new int[rows];
        }
        int[] cellOfRow = cellOf;
        int[] numbers = new int[rows];
        int bits = 0;
        long now = 0;
        for (int column = 0; column < axes.length; column++) {
            if (!axes[column].place(keys.column(column), column == 0 ? cellOfRow : numbers)) {
                return null;
            }
            for (int row = 0; column > 0 && row < rows; row++) {
                cellOfRow[row] |= numbers[row] << bits;
            }
            bits += axes[column].bits();
            now += axes[column].version();
        }
        cellsLeft += (long) CELLS_PER_ROW * rows;
        if (now != version && !startAfresh(bits, now)) {
            return null;
        }
        if (!read(cellOfRow, numbers)) {
            learn(keys, lookUp);
            read(cellOfRow, numbers);
        }
        return numbers;
    }

    private boolean startAfresh(int bits, long now) {
        if (bits > MOST_BITS.value() || 1L << bits > cellsLeft) {
            return false;
        }
        cells = new int[1 << bits];
        cellsLeft -= cells.length;
        version = now;
        return true;
    }

    /** False if some row's cell is empty. */
    private boolean read(int[] cellOfRow, int[] numbers) {
        int[] known = cells;
        int all = 0;
        for (int row = 0; row < numbers.length; row++) {
            int number = known[cellOfRow[row]] - 1;
            numbers[row] = number;
            all |= number;
        }
        return all >= 0;
    }

    private void learn(Batch keys, Function<Batch, int[]> lookUp) {
        int[] firsts = new int[keys.rows()];
        int count = 0;
        for (int row = 0; row < firsts.length; row++) {
            if (cells[cellOf[row]] == 0) {
                cells[cellOf[row]] = -1;
                firsts[count++] = row;
            }
        }
        int[] found = lookUp.apply(Batches.keep(keys, firsts, count));
        for (int i = 0; i < count; i++) {
            cells[cellOf[firsts[i]]] = found[i] + 1;
        }
    }

    long sizeInBytes() {
        long bytes = (long) Integer.BYTES * (cells.length + cellOf.length);
        for (GridAxis axis : axes) {
            bytes += axis.sizeInBytes();
        }
        return bytes;
    }
}
