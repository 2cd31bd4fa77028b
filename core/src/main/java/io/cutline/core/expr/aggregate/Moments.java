package io.cutline.core.expr.aggregate;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Batch;
import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.data.VectorBuilder;
import io.cutline.core.expr.AggregateCall;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The statistics of one or two doubles, y and then x. A group keeps the sums of the products of its distances from the means.
 * Those merge by the formula of Chan, Golub and LeVeque, and do not cancel as plain sums of squares would. The values themselves
 * are summed as distances from the group's first, so that large ones that lie close together lose no digits.
 */
final class Moments implements Accumulator {
    private static final int COUNT = 0;
    private static final int Y = 1;
    private static final int X = 2;
    private static final int YY = 3;
    private static final int XX = 4;
    private static final int XY = 5;
    private static final int FIRST_Y = 6;
    private static final int FIRST_X = 7;
    private static final int WIDTH = 8;

    private final AggregateCall call;

    /** What is being added to a group. */
    private final double[] added = new double[WIDTH];

    /** One group's numbers after another's. */
    private double[] kept = new double[0];

    Moments(AggregateCall call) {
        this.call = call;
    }

    @Override
    public void add(Batch input, int[] groups, int groupCount) {
        makeRoom(groupCount);
        DoubleVector ys = (DoubleVector) input.column(call.args().getFirst());
        DoubleVector xs = (DoubleVector) input.column(call.args().getLast());
        long[] admitted = call.filter() < 0 ? null : ((LongVector) input.column(call.filter())).values();
        for (int row = 0; row < input.rows(); row++) {
            if (groups[row] >= 0 && !ys.isNull(row) && !xs.isNull(row) && (admitted == null || admitted[row] != 0)) {
                added[COUNT] = 1;
                added[Y] = 0;
                added[X] = 0;
                added[FIRST_Y] = ys.values()[row];
                added[FIRST_X] = xs.values()[row];
                added[YY] = Double.isFinite(added[FIRST_Y]) ? 0 : Double.NaN;
                added[XX] = Double.isFinite(added[FIRST_X]) ? 0 : Double.NaN;
                added[XY] = added[YY] + added[XX];
                addTo(groups[row] * WIDTH);
            }
        }
    }

    @Override
    public void merge(List<Vector> state, int[] groups, int groupCount) {
        makeRoom(groupCount);
        for (int row = 0; row < state.getFirst().size(); row++) {
            for (int i = 0; i < WIDTH; i++) {
                added[i] = ((DoubleVector) state.get(i)).values()[row];
            }
            if (groups[row] >= 0 && added[COUNT] > 0) {
                addTo(groups[row] * WIDTH);
            }
        }
    }

    private void addTo(int at) {
        double count = kept[at + COUNT];
        if (count == 0) {
            System.arraycopy(added, 0, kept, at, WIDTH);
            return;
        }
        added[Y] += added[COUNT] * (added[FIRST_Y] - kept[at + FIRST_Y]);
        added[X] += added[COUNT] * (added[FIRST_X] - kept[at + FIRST_X]);
        // The distances between the means, times both counts, so that nothing is divided until the end.
        double dy = count * added[Y] - added[COUNT] * kept[at + Y];
        double dx = count * added[X] - added[COUNT] * kept[at + X];
        double divisor = count * added[COUNT] * (count + added[COUNT]);
        addProduct(at, YY, dy * dy / divisor);
        addProduct(at, XX, dx * dx / divisor);
        addProduct(at, XY, dx * dy / divisor);
        kept[at + COUNT] += added[COUNT];
        kept[at + Y] += added[Y];
        kept[at + X] += added[X];
    }

    /** A sum is NaN if any of its values was not finite. Otherwise it may not overflow. */
    private void addProduct(int at, int sum, double product) {
        double both = kept[at + sum] + added[sum];
        if (!Double.isNaN(both) && !Double.isFinite(both + product)) {
            throw ErrorCode.OUT_OF_RANGE.error("value out of range: overflow");
        }
        kept[at + sum] = both + product;
    }

    private void makeRoom(int groupCount) {
        if (groupCount * WIDTH > kept.length) {
            kept = Arrays.copyOf(kept, Math.max(groupCount * WIDTH, 2 * kept.length));
        }
    }

    @Override
    public List<Type> stateTypes() {
        return Collections.nCopies(WIDTH, Type.DOUBLE);
    }

    @Override
    public List<Vector> state(int groupCount) {
        makeRoom(groupCount);
        return IntStream.range(0, WIDTH)
                .<Vector>mapToObj(i -> new DoubleVector(
                        IntStream.range(0, groupCount)
                                .mapToDouble(group -> kept[group * WIDTH + i])
                                .toArray(),
                        null))
                .toList();
    }

    @Override
    public Vector result(int groupCount) {
        makeRoom(groupCount);
        VectorBuilder result = new VectorBuilder(Type.DOUBLE, groupCount);
        for (int group = 0; group < groupCount; group++) {
            result.add(kept[group * WIDTH + COUNT] == 0 ? null : resultAt(group * WIDTH));
        }
        return result.build();
    }

    private Double resultAt(int at) {
        double count = kept[at + COUNT];
        double sumOfY = kept[at + Y] + count * kept[at + FIRST_Y];
        double sumOfX = kept[at + X] + count * kept[at + FIRST_X];
        double yy = kept[at + YY];
        double xx = kept[at + XX];
        double xy = kept[at + XY];
        boolean defined = switch (call.kind()) {
            case VAR_SAMP, STDDEV_SAMP, COVAR_SAMP -> count > 1;
            case CORR -> xx != 0 && yy != 0;
            case REGR_SLOPE, REGR_INTERCEPT, REGR_R2 -> xx != 0;
            default -> true;
        };
        if (!defined) {
            return null;
        }
        return switch (call.kind()) {
            case VAR_POP, COVAR_POP -> xy / count;
            case VAR_SAMP, COVAR_SAMP -> xy / (count - 1);
            case STDDEV_POP -> Math.sqrt(xx / count);
            case STDDEV_SAMP -> Math.sqrt(xx / (count - 1));
            case CORR -> xy / Math.sqrt(xx * yy);
            case REGR_SLOPE -> xy / xx;
            case REGR_INTERCEPT -> (sumOfY - sumOfX * xy / xx) / count;
            case REGR_R2 -> yy == 0 ? 1 : xy * xy / (xx * yy);
            default -> throw new IllegalStateException(call.kind() + " is no statistic");
        };
    }

    @Override
    public long sizeInBytes() {
        return 2L * Double.BYTES * kept.length;
    }
}
