package io.cutline.core.expr.eval;

import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.Vector;
import java.util.Arrays;

/** A literal. Nodes that care for speed read its one row and never have it repeated. */
record Constant(Vector single) implements Node {
    @Override
    public Vector evaluate(Rows rows) {
        rows.spend();
        if (single instanceof DoubleVector number && !number.isNull(0)) {
            double[] values = new double[rows.count()];
            Arrays.fill(values, number.values()[0]);
            return new DoubleVector(values, null);
        }
        return single.gather(new int[rows.count()], rows.count());
    }
}
