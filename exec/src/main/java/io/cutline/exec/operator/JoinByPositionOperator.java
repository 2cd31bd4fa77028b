package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Vector;
import io.cutline.plan.physical.Step;
import java.util.ArrayList;
import java.util.List;

/**
 * A join whose input has, in place of its key, that key's place among the table's distinct keys. A scan that was filtered by those
 * keys has found that out already, so the text need be neither hashed nor compared again.
 */
public final class JoinByPositionOperator extends Operator {
    private final HashJoinOperator joining;
    private final JoinTable table;
    private final int column;
    private final int firstPlace;

    /** @param firstPlace what the input's place 0 stands for */
    public JoinByPositionOperator(Step.Probe step, int firstPlace, Context context, Sink next) {
        super(next);
        this.firstPlace = firstPlace;
        table = (JoinTable) context.tables().apply(step.table());
        joining = new HashJoinOperator(step, table, context, next);
        column = step.keys().getFirst();
    }

    @Override
    public boolean accept(Batch input) {
        long[] places = ((LongVector) input.column(column)).values();
        int[] matches = new int[input.rows()];
        for (int row = 0; row < matches.length; row++) {
            matches[row] = table.firstRowAt(firstPlace + (int) places[row]);
        }
        List<Vector> columns = new ArrayList<>(input.columns());
        columns.set(column, table.keyColumn(0).gather(matches, matches.length));
        return joining.accept(new Batch(matches.length, columns), matches);
    }

    @Override
    public void finish() {
        joining.finish();
    }
}
