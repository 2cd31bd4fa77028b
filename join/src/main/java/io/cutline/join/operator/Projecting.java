package io.cutline.join.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.eval.Evaluator;
import java.util.ArrayList;
import java.util.List;

final class Projecting extends Operator {
    private final List<Evaluator> columns = new ArrayList<>();

    Projecting(Step.Project step, Sink next) {
        super(next);
        step.columns().forEach(column -> columns.add(Evaluator.compile(column)));
    }

    @Override
    public boolean accept(Batch rows) {
        List<Vector> values = new ArrayList<>(columns.size());
        for (Evaluator column : columns) {
            values.add(column.evaluate(rows));
        }
        return pass(new Batch(rows.rows(), values));
    }
}
