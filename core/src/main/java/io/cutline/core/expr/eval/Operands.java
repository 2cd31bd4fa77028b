package io.cutline.core.expr.eval;

import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Vector;

/**
 * The two sides of an operator, evaluated.
 *
 * @param step 0 when the right side is one constant row and otherwise 1, so that its row is {@code row * step}
 * @param nulls where either side is NULL, or null for nowhere
 */
record Operands(Vector left, Vector right, int step, boolean[] nulls) {
    static Operands evaluate(Node left, Node right, Rows rows) {
        Vector leftValues = left.evaluate(rows);
        if (right instanceof Constant(Vector single) && !single.isNull(0)) {
            return new Operands(leftValues, single, 0, nullsOf(leftValues));
        }
        Vector rightValues = right.evaluate(rows);
        return new Operands(leftValues, rightValues, 1, either(nullsOf(leftValues), nullsOf(rightValues)));
    }

    boolean isNull(int row) {
        return nulls != null && nulls[row];
    }

    private static boolean[] nullsOf(Vector vector) {
        return switch (vector) {
            case LongVector longs -> longs.nulls();
            case DoubleVector doubles -> doubles.nulls();
            case ObjectVector objects -> {
                boolean[] nulls = new boolean[objects.size()];
                for (int row = 0; row < nulls.length; row++) {
                    nulls[row] = objects.isNull(row);
                }
                yield nulls;
            }
        };
    }

    private static boolean[] either(boolean[] a, boolean[] b) {
        if (a == null || b == null) {
            return a == null ? b : a;
        }
        boolean[] nulls = new boolean[a.length];
        for (int row = 0; row < nulls.length; row++) {
            nulls[row] = a[row] || b[row];
        }
        return nulls;
    }
}
