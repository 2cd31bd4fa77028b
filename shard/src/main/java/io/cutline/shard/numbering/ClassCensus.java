package io.cutline.shard.numbering;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * How many rows some shards have in each class at one cut.
 *
 * @param sizes for each column, how many codes it has
 * @param rows by class, whose place has its codes for digits, the first column's the highest
 */
record ClassCensus(int[] sizes, long[] rows) {
    /** By column and a shard's own code: what that adds to a class's place. */
    int[][] offsetsOf(List<int[]> sharedCodes) {
        int[][] offsets = new int[sizes.length][];
        for (int column = sizes.length - 1, weight = 1; column >= 0; weight *= sizes[column--]) {
            int stride = weight;
            offsets[column] = Arrays.stream(sharedCodes.get(column))
                    .map(code -> code * stride)
                    .toArray();
        }
        return offsets;
    }

    /** @param boxes by column, the codes that pass, or null if any does */
    long rowsIn(List<BitSet[]> boxes) {
        return rowsIn(boxes, (1 << boxes.size()) - 1, 0, 0);
    }

    /** @param left a bit for each box that admits the codes of the columns before this one, which give this place */
    private long rowsIn(List<BitSet[]> boxes, int left, int column, int place) {
        if (column == sizes.length) {
            return left == 0 ? 0 : rows[place];
        }
        long sum = 0;
        for (int code = 0; code < sizes[column]; code++) {
            int admitting = 0;
            for (int box = 0; box < boxes.size(); box++) {
                BitSet side = boxes.get(box)[column];
                admitting |= side == null || side.get(code) ? left & 1 << box : 0;
            }
            sum += admitting == 0 ? 0 : rowsIn(boxes, admitting, column + 1, place * sizes[column] + code);
        }
        return sum;
    }
}
