package io.cutline.core.expr.eval;

import com.google.common.math.LongMath;
import io.cutline.core.CutlineException;
import io.cutline.core.data.Decimals;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.value.Numerics;
import java.math.BigDecimal;
import java.util.Optional;
import java.util.function.BinaryOperator;

/**
 * Arithmetic and comparisons on {@link Op#DECIMAL}s, done on their whole numbers of units. The scale of a sum or a product follows from
 * those of its operands, so only the units need computing. A batch in which they outgrow a long is computed again as numerics.
 */
final class FixedPoint {
    /** A numeric of this scale, given as a bigint. */
    private record Scaled(Expr units, int scale) {
        Expr unitsAt(int finer) {
            return finer == scale
                    ? units
                    : Folding.foldRoot(Exprs.call(
                            Op.MULTIPLY,
                            Type.BIGINT,
                            units,
                            new Expr.Literal(Type.BIGINT, LongMath.pow(10, finer - scale))));
        }
    }

    /** So that a deep expression is not walked once for each of its levels. */
    private static final int MOST_DEPTH = 8;

    private FixedPoint() {}

    /** @param exactly evaluates the same call on numerics of any size */
    static Node orElse(Expr.Call call, Node exactly) {
        Optional<Node> fast = call.op().isComparison()
                ? comparison(call)
                : scaled(call, MOST_DEPTH).filter(_ -> hasDecimal(call)).map(FixedPoint::numerics);
        return fast.<Node>map(node -> rows -> {
                    try {
                        return node.evaluate(rows);
                    } catch (CutlineException e) {
                        if (e.code() != Numerics.outOfRange(Type.BIGINT).code()) {
                            throw e;
                        }
                        return exactly.evaluate(rows);
                    }
                })
                .orElse(exactly);
    }

    private static boolean hasDecimal(Expr expr) {
        return Exprs.anyMatch(expr, node -> Exprs.scaleOf(node).isPresent());
    }

    private static Node numerics(Scaled value) {
        Node units = Compiler.compile(value.units);
        return rows -> new ObjectVector(new Decimals((LongVector) units.evaluate(rows), value.scale));
    }

    private static Optional<Node> comparison(Expr.Call call) {
        return aligned(call, Type.BOOLEAN, MOST_DEPTH)
                .filter(_ -> hasDecimal(call))
                .map(both -> Compiler.compile(both.units));
    }

    private static Optional<Scaled> scaled(Expr expr, int depth) {
        if (expr instanceof Expr.Literal literal && literal.value() instanceof BigDecimal number) {
            boolean fits = number.scale() >= 0 && Math.max(number.precision(), number.scale()) <= Decimals.MAX_SCALE;
            return fits
                    ? Optional.of(new Scaled(
                            new Expr.Literal(Type.BIGINT, number.unscaledValue().longValueExact()), number.scale()))
                    : Optional.empty();
        }
        if (depth == 0 || expr.type() != Type.NUMERIC || !(expr instanceof Expr.Call call)) {
            return Optional.empty();
        }
        Optional<Scaled> result = switch (call.op()) {
            case DECIMAL, CAST ->
                Optional.of(call.arg(0))
                        .filter(whole ->
                                whole instanceof Expr.Ref && whole.type().isInteger())
                        .map(whole -> new Scaled(
                                Exprs.call(Op.CAST, Type.BIGINT, whole),
                                Exprs.scaleOf(call).orElse(0)));
            case ADD, SUBTRACT -> aligned(call, Type.BIGINT, depth);
            case MULTIPLY ->
                ofBoth(
                        call,
                        depth,
                        (left, right) -> new Scaled(
                                Exprs.call(Op.MULTIPLY, Type.BIGINT, left.units, right.units),
                                left.scale + right.scale));
            default -> Optional.empty();
        };
        return result.filter(value -> value.scale >= 0 && value.scale <= Decimals.MAX_SCALE);
    }

    /** The call on both its operands' units, at the finer of their scales. */
    private static Optional<Scaled> aligned(Expr.Call call, Type type, int depth) {
        return ofBoth(call, depth, (left, right) -> {
            int scale = Math.max(left.scale, right.scale);
            return new Scaled(Exprs.call(call.op(), type, left.unitsAt(scale), right.unitsAt(scale)), scale);
        });
    }

    private static Optional<Scaled> ofBoth(Expr.Call call, int depth, BinaryOperator<Scaled> operator) {
        return scaled(call.arg(0), depth - 1)
                .flatMap(left -> scaled(call.arg(1), depth - 1).map(right -> operator.apply(left, right)));
    }
}
