package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.RowOrder;
import io.cutline.core.expr.SortKey;
import io.cutline.core.expr.WindowCall.Bound;
import io.cutline.core.expr.WindowCall.Frame;
import io.cutline.plan.physical.Step;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Whole partitions in order, and where each row's partition, peers and frame begin and end. Peers are rows that the order ties. */
final class WindowRows {
    static final int BYTES_PER_ROW = 6 * Integer.BYTES;

    /** What an exclusion leaves of a frame: the rows before the gap, perhaps the row itself, and the rows after. */
    static final int RANGES_PER_FRAME = 3;

    private final Batch batch;
    private final List<SortKey> order;

    /** For each row, the number of its partition and of its peer group. */
    private final int[] partitions;

    private final int[] groups;

    /** For each of those its first row, and after the last the count of rows. */
    private final int[] partitionStarts;

    private final int[] groupStarts;

    /** By the column of a bound in times: for each row, the one so far in its partition whose bound lies furthest on. */
    private final Map<Integer, int[]> furthest = new HashMap<>();

    WindowRows(Batch batch, Step.Window step, Runnable checkpoint) {
        this.batch = batch;
        order = step.order();
        partitions = new int[batch.rows()];
        groups = new int[batch.rows()];
        partitionStarts = new int[batch.rows() + 1];
        groupStarts = new int[batch.rows() + 1];
        List<Integer> orderColumns = order.stream().map(SortKey::column).toList();
        for (int row = 0; row < batch.rows(); row++) {
            if (row % Batch.TARGET_ROWS == 0) {
                checkpoint.run();
            }
            if (row > 0) {
                boolean samePartition = Batches.same(step.partition(), batch, row - 1, batch, row);
                partitions[row] = partitions[row - 1] + (samePartition ? 0 : 1);
                groups[row] = groups[row - 1]
                        + (samePartition && Batches.same(orderColumns, batch, row - 1, batch, row) ? 0 : 1);
            }
            partitionStarts[partitions[row] + 1] = row + 1;
            groupStarts[groups[row] + 1] = row + 1;
        }
    }

    Batch batch() {
        return batch;
    }

    int partitionStart(int row) {
        return partitionStarts[partitions[row]];
    }

    int partitionEnd(int row) {
        return partitionStarts[partitions[row] + 1];
    }

    int peersStart(int row) {
        return groupStarts[groups[row]];
    }

    int peersEnd(int row) {
        return groupStarts[groups[row] + 1];
    }

    long denseRank(int row) {
        return groups[row] - groups[partitionStart(row)] + 1L;
    }

    /** The start and the end of each of {@link #RANGES_PER_FRAME} ranges, in order. An empty one is from 0 to 0. */
    int[] frame(Frame frame, int row) {
        int start = edge(frame.unit(), frame.start(), row, 0);
        int end = edge(frame.unit(), frame.end(), row, 1);
        int[] ranges = switch (frame.exclusion()) {
            case NONE -> new int[] {start, end, 0, 0, 0, 0};
            case CURRENT_ROW -> new int[] {start, row, 0, 0, row + 1, end};
            case GROUP -> new int[] {start, peersStart(row), 0, 0, peersEnd(row), end};
            case TIES -> new int[] {start, peersStart(row), row, row + 1, peersEnd(row), end};
        };
        for (int i = 0; i < ranges.length; i += 2) {
            int from = Math.max(ranges[i], start);
            int to = Math.min(ranges[i + 1], end);
            ranges[i] = from < to ? from : 0;
            ranges[i + 1] = from < to ? to : 0;
        }
        return ranges;
    }

    /** @param past 0 for the first row that the bound means, and 1 for the row after the last */
    private int edge(Frame.Unit unit, Bound bound, int row, int past) {
        int first = partitionStart(row);
        int end = partitionEnd(row);
        if (bound.side() == Bound.Side.UNBOUNDED_PRECEDING || bound.side() == Bound.Side.UNBOUNDED_FOLLOWING) {
            return bound.side() == Bound.Side.UNBOUNDED_PRECEDING ? first : end;
        } else if (unit == Frame.Unit.RANGE && bound.side() != Bound.Side.CURRENT_ROW) {
            return search(bound, row, past);
        }
        long count = countOf(bound, row);
        long moved = past + (bound.side() == Bound.Side.PRECEDING ? -count : count);
        return unit == Frame.Unit.ROWS
                ? Math.clamp(row + moved, first, end)
                : groupStarts[Math.clamp(groups[row] + moved, groups[first], groups[end - 1] + 1)];
    }

    /** The rows or groups by which a bound is off the row, but no more than there are. */
    long countOf(Bound bound, int row) {
        return bound.columns().isEmpty()
                ? 0
                : Math.min(
                        batch.rows(), ((LongVector) batch.column(bound.columns().getFirst())).values()[row]);
    }

    /** A NULL key moves to NULL, and so finds its peers. */
    private int search(Bound bound, int row, int past) {
        Vector keys = batch.column(bound.columns().getFirst());
        Vector moved = batch.column(bound.columns().getLast());
        int movedRow = moved.type().isTimestamp()
                ? furthest.computeIfAbsent(bound.columns().getLast(), _ -> furthestRows(moved))[row]
                : row;
        int low = partitionStart(row);
        int high = partitionEnd(row);
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (RowOrder.compare(order.getFirst(), keys, middle, moved, movedRow) < past) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /**
     * A month before 31 March, 01:00 is earlier than a month before 30 March, 23:00, and days do the like when the clocks change.
     * PostgreSQL never moves a frame's edge back.
     */
    private int[] furthestRows(Vector moved) {
        int[] rows = new int[batch.rows()];
        for (int row = 0; row < rows.length; row++) {
            boolean goesBack = row > partitionStart(row)
                    && RowOrder.compare(order.getFirst(), moved, row, moved, rows[row - 1]) < 0;
            rows[row] = goesBack ? rows[row - 1] : row;
        }
        return rows;
    }
}
