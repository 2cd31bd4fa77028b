package io.cutline.core.expr.aggregate;

/**
 * The group of each row of a batch that has several rows for each group, with how many each has. All of an aggregation's calls share
 * that count.
 *
 * @param ofEachRow none is -1
 */
public record FewGroups(int[] ofEachRow, long[] sizes) {
    /** Rows add to so many copies of a total in turn, since one that adds to the same as the row before must wait for it. */
    private static final int LANES = 4;

    private static final int ROWS_PER_LANE = 4;

    public static FewGroups of(int[] ofEachRow, int groupCount) {
        int spread = spreadOf(ofEachRow.length, groupCount);
        int last = (1 << spread) - 1;
        long[] lanes = new long[groupCount << spread];
        for (int row = 0; row < ofEachRow.length; row++) {
            lanes[ofEachRow[row] << spread | (row & last)]++;
        }
        return new FewGroups(ofEachRow, folded(lanes, spread));
    }

    /** The bits of a lane's number. */
    private static int spreadOf(int rows, int groupCount) {
        return (long) LANES * ROWS_PER_LANE * groupCount <= rows ? Integer.numberOfTrailingZeros(LANES) : 0;
    }

    private static long[] folded(long[] lanes, int spread) {
        if (spread == 0) {
            return lanes;
        }
        long[] totals = new long[lanes.length >> spread];
        for (int lane = 0; lane < lanes.length; lane++) {
            totals[lane >> spread] += lanes[lane];
        }
        return totals;
    }

    /** Each group's sum. Null if one might have overflowed. */
    long[] sums(long[] values) {
        int[] groups = ofEachRow;
        int spread = spreadOf(groups.length, sizes.length);
        int last = (1 << spread) - 1;
        long[] lanes = new long[sizes.length << spread];
        long magnitudes = 0;
        for (int row = 0; row < groups.length; row++) {
            long value = values[row];
            lanes[groups[row] << spread | (row & last)] += value;
            magnitudes |= value ^ (value >> (Long.SIZE - 1));
        }
        int rowBits = Integer.SIZE - Integer.numberOfLeadingZeros(groups.length);
        return Long.numberOfLeadingZeros(magnitudes) > rowBits ? folded(lanes, spread) : null;
    }
}
