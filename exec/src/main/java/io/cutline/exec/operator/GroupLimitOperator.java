package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.plan.physical.Step;

/** A limit on each group. A group's rows arrive together, so it needs to remember only the last row. */
final class GroupLimitOperator extends Operator {
    private final Step.GroupLimit step;
    /** Null before the first. */
    private Batch lastBatch;

    private long placeInGroup;

    GroupLimitOperator(Step.GroupLimit step, Sink next) {
        super(next);
        this.step = step;
    }

    @Override
    public boolean accept(Batch rows) {
        int[] kept = new int[rows.rows()];
        int count = 0;
        for (int row = 0; row < rows.rows(); row++) {
            boolean sameGroup = row > 0
                    ? sameGroup(rows, row - 1, rows, row)
                    : lastBatch != null && sameGroup(lastBatch, lastBatch.rows() - 1, rows, row);
            placeInGroup = sameGroup ? placeInGroup + 1 : 0;
            if (placeInGroup >= step.limit().offset()
                    && placeInGroup < step.limit().end()) {
                kept[count++] = row;
            }
            lastBatch = rows;
        }
        return pass(Batches.keep(rows, kept, count));
    }

    private boolean sameGroup(Batch one, int oneRow, Batch other, int otherRow) {
        return Batches.same(step.groupBy(), one, oneRow, other, otherRow);
    }
}
