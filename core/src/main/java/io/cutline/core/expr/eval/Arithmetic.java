package io.cutline.core.expr.eval;

import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.value.Doubles;
import io.cutline.core.expr.value.Numerics;

/** The five operators on integers and doubles, and {@code &} on integers. */
record Arithmetic(Op op, Node left, Node right) implements Node {
    static boolean handles(Expr.Call call) {
        return (call.type().isInteger() || call.type() == Type.DOUBLE)
                && call.arg(0).type() == call.type();
    }

    @Override
    public Vector evaluate(Rows rows) {
        Operands sides = Operands.evaluate(left, right, rows);
        return sides.left() instanceof LongVector longs ? onIntegers(longs, sides) : onDoubles(sides);
    }

    private Vector onIntegers(LongVector longs, Operands sides) {
        long[] a = longs.values();
        long[] b = ((LongVector) sides.right()).values();
        long[] result = new long[a.length];
        if (op == Op.BIT_AND && sides.nulls() == null && sides.step() == 0) {
            long mask = b[0];
            for (int row = 0; row < result.length; row++) {
                result[row] = a[row] & mask;
            }
            return new LongVector(longs.type(), result, null);
        }
        try {
            for (int row = 0; row < result.length; row++) {
                if (!sides.isNull(row)) {
                    result[row] = Numerics.checkRange(apply(a[row], b[row * sides.step()]), longs.type());
                }
            }
        } catch (ArithmeticException _) {
            throw Numerics.outOfRange(longs.type());
        }
        return new LongVector(longs.type(), result, sides.nulls());
    }

    private long apply(long a, long b) {
        return switch (op) {
            case ADD -> Math.addExact(a, b);
            case SUBTRACT -> Math.subtractExact(a, b);
            case MULTIPLY -> Math.multiplyExact(a, b);
            case DIVIDE -> Math.divideExact(a, nonZero(b));
            case BIT_AND -> a & b;
            default -> a % nonZero(b);
        };
    }

    private static long nonZero(long divisor) {
        if (divisor == 0) {
            throw Numerics.divisionByZero();
        }
        return divisor;
    }

    private Vector onDoubles(Operands sides) {
        double[] a = ((DoubleVector) sides.left()).values();
        double[] b = ((DoubleVector) sides.right()).values();
        double[] result = new double[a.length];
        if (sides.nulls() == null && op != Op.DIVIDE && computePlainly(a, b, sides.step(), result)) {
            return new DoubleVector(result, null);
        }
        for (int row = 0; row < result.length; row++) {
            if (!sides.isNull(row)) {
                result[row] = apply(a[row], b[row * sides.step()]);
            }
        }
        return new DoubleVector(result, sides.nulls());
    }

    /** With no test in the loop. False if some result may be an error, and so each must be checked. */
    private boolean computePlainly(double[] a, double[] b, int step, double[] result) {
        double sign = op == Op.SUBTRACT ? -1 : 1;
        for (int row = 0; op == Op.MULTIPLY && row < result.length; row++) {
            result[row] = a[row] * b[row * step];
        }
        for (int row = 0; op != Op.MULTIPLY && row < result.length; row++) {
            result[row] = a[row] + sign * b[row * step];
        }
        for (int row = 0; row < result.length; row++) {
            double size = Math.abs(result[row]);
            if (size > Double.MAX_VALUE || (size == 0 && op == Op.MULTIPLY && a[row] != 0 && b[row * step] != 0)) {
                return false;
            }
        }
        return true;
    }

    private double apply(double a, double b) {
        return switch (op) {
            case ADD -> Doubles.add(a, b);
            case SUBTRACT -> Doubles.add(a, -b);
            case MULTIPLY -> Doubles.multiply(a, b);
            default -> Doubles.divide(a, b);
        };
    }
}
