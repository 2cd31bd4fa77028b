package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.data.VectorBuilder;
import io.cutline.core.expr.SortKey;
import io.cutline.core.expr.WindowCall;
import io.cutline.plan.physical.Step;
import java.util.List;

/** Numbers the rows of each partition as they pass. It needs to remember only the last row. */
final class RankOperator extends Operator {
    private final Step.Rank step;
    private final List<Integer> orderColumns;

    /** Null before the first. */
    private Batch lastBatch;

    private int lastRow;
    private long rowNumber;
    private long rank;
    private long denseRank;

    RankOperator(Step.Rank step, Sink next) {
        super(next);
        this.step = step;
        orderColumns = step.order().stream().map(SortKey::column).toList();
    }

    @Override
    public boolean accept(Batch rows) {
        int[] kept = new int[rows.rows()];
        int count = 0;
        List<VectorBuilder> ranks = step.ranks().stream()
                .map(_ -> new VectorBuilder(Type.BIGINT, rows.rows()))
                .toList();
        for (int row = 0; row < rows.rows(); row++) {
            advanceTo(rows, row);
            if (valueOf(step.limited()) <= step.most()) {
                kept[count++] = row;
                for (int i = 0; i < ranks.size(); i++) {
                    ranks.get(i).addLong(valueOf(step.ranks().get(i)));
                }
            }
        }
        return pass(Batches.beside(
                Batches.keep(rows, kept, count),
                new Batch(count, ranks.stream().map(VectorBuilder::build).toList())));
    }

    private void advanceTo(Batch rows, int row) {
        if (lastBatch == null || !Batches.same(step.partition(), lastBatch, lastRow, rows, row)) {
            rowNumber = 0;
            denseRank = 0;
        }
        if (++rowNumber == 1 || !Batches.same(orderColumns, lastBatch, lastRow, rows, row)) {
            rank = rowNumber;
            denseRank++;
        }
        lastBatch = rows;
        lastRow = row;
    }

    private long valueOf(WindowCall.Kind kind) {
        return switch (kind) {
            case ROW_NUMBER -> rowNumber;
            case RANK -> rank;
            case DENSE_RANK -> denseRank;
            default -> throw new IllegalArgumentException(kind + " is no rank");
        };
    }

    @Override
    public Object bound() {
        return null;
    }
}
