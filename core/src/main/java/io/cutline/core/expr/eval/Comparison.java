package io.cutline.core.expr.eval;

import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.value.Values;

/** The six comparisons, of any type. */
record Comparison(Op op, Node left, Node right) implements Node {
    @Override
    public Vector evaluate(Rows rows) {
        Operands sides = Operands.evaluate(left, right, rows);
        // Bits 0, 1 and 2 are the results for less, equal and greater, so one loop serves every operator.
        int outcomes = (op.holds(-1) ? 1 : 0) | (op.holds(0) ? 2 : 0) | (op.holds(1) ? 4 : 0);
        long[] result = new long[rows.count()];
        switch (sides.left()) {
            case LongVector longs -> compareLongs(longs.values(), sides, outcomes, result);
            case DoubleVector doubles -> compareDoubles(doubles.values(), sides, outcomes, result);
            case ObjectVector objects -> compareObjects(objects.values(), sides, outcomes, result);
        }
        return new LongVector(Type.BOOLEAN, result, sides.nulls());
    }

    private static void compareLongs(long[] a, Operands sides, int outcomes, long[] result) {
        long[] b = ((LongVector) sides.right()).values();
        for (int row = 0; row < result.length; row++) {
            result[row] = sides.isNull(row) ? 0 : outcome(outcomes, Long.compare(a[row], b[row * sides.step()]));
        }
    }

    private static void compareDoubles(double[] a, Operands sides, int outcomes, long[] result) {
        double[] b = ((DoubleVector) sides.right()).values();
        for (int row = 0; row < result.length; row++) {
            result[row] =
                    sides.isNull(row) ? 0 : outcome(outcomes, Values.compareDoubles(a[row], b[row * sides.step()]));
        }
    }

    private void compareObjects(Object[] a, Operands sides, int outcomes, long[] result) {
        Object[] b = ((ObjectVector) sides.right()).values();
        boolean textEquality = sides.left().type() == Type.TEXT && (op == Op.EQ || op == Op.NE);
        for (int row = 0; row < result.length; row++) {
            if (!sides.isNull(row)) {
                Object other = b[row * sides.step()];
                int order = textEquality
                        ? (Values.sameText((String) a[row], other) ? 0 : 1)
                        : Values.compare(a[row], other);
                result[row] = outcome(outcomes, order);
            }
        }
    }

    private static int outcome(int outcomes, int order) {
        return (outcomes >> (Integer.signum(order) + 1)) & 1;
    }
}
