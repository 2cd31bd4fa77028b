package io.cutline.exec.coordinator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.data.VectorBuilder;
import io.cutline.plan.physical.Step;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The keys whose bounds are their totals. Each share of a scan names its {@link Step.LargestGroups}, by how far they exceed its
 * threshold. So if all shares have named a key, its excess and their thresholds add up to its exact sum. A key that one share has left
 * out may have anything there up to the threshold, less than nothing included.
 *
 * @param others no other key's total is higher
 */
record WholeTotals(Vector keys, long[] totals, double others) {
    /** Whole numbers that are never negative add up without rounding while their sum is below this. */
    private static final double EXACT_BELOW = 0x1p53;

    /** @param bounds each row has a key, its range, its excess, and how many shares named it. The key NULL has the thresholds */
    static WholeTotals of(Batch bounds) {
        Vector keys = bounds.column(0);
        double[] excess = ((DoubleVector) bounds.column(2)).values();
        long[] shares = ((LongVector) bounds.column(3)).values();
        double thresholds = 0;
        long allShares = 0;
        for (int row = 0; row < bounds.rows(); row++) {
            if (keys.isNull(row)) {
                thresholds += excess[row];
                allShares += shares[row];
            }
        }
        int[] whole = new int[bounds.rows()];
        long[] totals = new long[bounds.rows()];
        int count = 0;
        double others = thresholds;
        for (int row = 0; row < bounds.rows(); row++) {
            if (keys.isNull(row)) {
                continue;
            }
            assert shares[row] <= allShares : "a share has named a key twice";
            double bound = thresholds + excess[row];
            if (shares[row] == allShares && bound < EXACT_BELOW) {
                whole[count] = row;
                totals[count++] = (long) bound;
            } else {
                others = Math.max(others, bound);
            }
        }
        return new WholeTotals(keys.gather(whole, count), totals, others);
    }

    /** As an aggregate gives them that is grouped by the key, in so many columns, and has one call of this type. */
    Batch asGroups(int keyColumns, Type type) {
        VectorBuilder sums = new VectorBuilder(type, keys.size());
        for (int row = 0; row < keys.size(); row++) {
            sums.add(type == Type.BIGINT ? (Object) totals[row] : BigDecimal.valueOf(totals[row]));
        }
        List<Vector> columns = new ArrayList<>(Collections.nCopies(keyColumns, keys));
        columns.add(sums.build());
        return new Batch(keys.size(), columns);
    }
}
