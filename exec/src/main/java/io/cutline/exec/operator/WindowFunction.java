package io.cutline.exec.operator;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Vector;
import io.cutline.core.data.VectorBuilder;
import io.cutline.core.expr.WindowCall;
import io.cutline.core.expr.WindowCall.Bound.Side;
import io.cutline.core.expr.WindowCall.Frame;
import io.cutline.core.memory.Memory;
import java.util.stream.IntStream;

/** One call's values over some whole partitions. They are asked for in order. */
final class WindowFunction {
    private final WindowCall call;
    private final WindowRows rows;

    /** Null unless it is an aggregate. */
    private final FrameAggregate aggregate;

    /** The row at which {@code ntile} last began to count. */
    private int firstTiled = -1;

    WindowFunction(WindowCall call, WindowRows rows, Context context) {
        this.call = call;
        this.rows = rows;
        aggregate = call.aggregate()
                .map(function -> new FrameAggregate(function, call.frame(), rows, context))
                .orElse(null);
    }

    /** Whether some rows may have their values before the last of an unordered partition has come. */
    static boolean mayAnswerEarly(WindowCall call) {
        Frame frame = call.frame();
        return switch (call.kind()) {
            case ROW_NUMBER, RANK, DENSE_RANK, LAG, LEAD -> true;
            case PERCENT_RANK, CUME_DIST, NTILE -> false;
            case FIRST_VALUE, LAST_VALUE, NTH_VALUE, AGGREGATE ->
                isOfFirstRow(call)
                        || (frame.unit() == Frame.Unit.ROWS && frame.end().side() != Side.UNBOUNDED_FOLLOWING);
        };
    }

    private static boolean isOfFirstRow(WindowCall call) {
        return call.kind() == WindowCall.Kind.FIRST_VALUE
                && call.frame().start().side() == Side.UNBOUNDED_PRECEDING
                && call.frame().exclusion() == Frame.Exclusion.NONE;
    }

    /** For such a call, whether further rows would leave this one's value as it is. */
    boolean isSettled(int row) {
        long ahead = switch (call.kind()) {
            case ROW_NUMBER, RANK, DENSE_RANK -> 0;
            case LAG -> arg(1, row) instanceof Long offset ? -offset : 0;
            case LEAD -> arg(1, row) instanceof Long offset ? offset : 0;
            default ->
                call.frame().end().side() == Side.FOLLOWING
                        ? rows.countOf(call.frame().end(), row)
                        : 0;
        };
        return ahead < rows.partitionEnd(row) - row;
    }

    /** Where a batch that would end at {@code to} must end, for its values to be small enough. */
    int endOfBatch(int from, int to) {
        return aggregate == null ? to : aggregate.endOfBatch(from, to);
    }

    /** @param memory is charged for any values that are not the input's own */
    Vector values(int from, int to, Memory memory) {
        if (aggregate != null) {
            return aggregate.values(from, to, memory);
        }
        VectorBuilder values = new VectorBuilder(call.type(), to - from);
        for (int row = from; row < to; row++) {
            values.add(value(row));
        }
        return values.build();
    }

    private Object value(int row) {
        long first = rows.partitionStart(row);
        long size = rows.partitionEnd(row) - first;
        return switch (call.kind()) {
            case ROW_NUMBER -> row - first + 1;
            case RANK -> rows.peersStart(row) - first + 1;
            case DENSE_RANK -> rows.denseRank(row);
            case PERCENT_RANK -> (double) (rows.peersStart(row) - first) / (double) Math.max(1, size - 1);
            case CUME_DIST -> (double) (rows.peersEnd(row) - first) / (double) size;
            case NTILE -> tile(row, size);
            case LAG, LEAD ->
                arg(1, row) instanceof Long offset
                        ? neighbour(row, call.kind() == WindowCall.Kind.LAG ? -offset : offset)
                        : null;
            case FIRST_VALUE -> nth(row, 1);
            case NTH_VALUE -> arg(1, row) instanceof Long number ? nth(row, number) : null;
            case LAST_VALUE -> {
                int end = IntStream.of(rows.frame(call.frame(), row)).max().orElseThrow();
                yield end == 0 ? null : arg(0, end - 1);
            }
            case AGGREGATE -> throw new IllegalStateException("an aggregate is computed a batch at a time");
        };
    }

    private Object arg(int number, int row) {
        return rows.batch().column(call.args().get(number)).get(row);
    }

    /** As in PostgreSQL, the buckets begin at the partition's first row whose argument is not NULL, and only that argument counts. */
    private Long tile(int row, long size) {
        if (firstTiled < rows.partitionStart(row)) {
            if (arg(0, row) == null) {
                return null;
            }
            firstTiled = row;
        }
        return bucket((long) row - firstTiled, size, (Long) arg(0, firstTiled));
    }

    /** Where the rows do not divide evenly, the first buckets have one more. */
    private static Long bucket(long place, long size, long buckets) {
        if (buckets <= 0) {
            throw ErrorCode.INVALID_NTILE.error("argument of ntile must be greater than zero");
        }
        long small = size / buckets;
        long inLarge = size % buckets * (small + 1);
        return 1 + (place < inLarge ? place / (small + 1) : size % buckets + (place - inLarge) / small);
    }

    private Object neighbour(int row, long offset) {
        long other = row + offset;
        return other < rows.partitionStart(row) || other >= rows.partitionEnd(row) ? arg(2, row) : arg(0, (int) other);
    }

    private Object nth(int row, long number) {
        if (number <= 0) {
            throw ErrorCode.INVALID_NTH_VALUE.error("argument of nth_value must be greater than zero");
        }
        int[] ranges = rows.frame(call.frame(), row);
        long skipped = number - 1;
        for (int i = 0; i < ranges.length; i += 2) {
            if (ranges[i] + skipped < ranges[i + 1]) {
                return arg(0, (int) (ranges[i] + skipped));
            }
            skipped -= ranges[i + 1] - ranges[i];
        }
        return null;
    }
}
