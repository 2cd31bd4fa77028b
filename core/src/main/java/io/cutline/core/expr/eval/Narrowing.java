package io.cutline.core.expr.eval;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.value.Casts;
import io.cutline.core.expr.value.Numerics;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;

/**
 * Moves the cast in a comparison from the column to the literal, where no answer changes, and puts the literal on the
 * right. A shard can then compare its stored values as they are.
 */
final class Narrowing {
    /** Below this every integer is a double, and rounding a bigint to a double cannot carry it across a bound. */
    private static final double EXACT_DOUBLES = 0x1p53;

    /** Decimals of up to 15 digits are cast to doubles of their own, whose shortest spellings they are. */
    private static final double DISTINCT_AS_DOUBLES = 1e14;

    private Narrowing() {}

    static Expr comparison(Expr.Call call) {
        if (call.arg(0) instanceof Expr.Literal) {
            return comparison(
                    new Expr.Call(call.op().flipped(), Type.BOOLEAN, call.args().reversed()));
        }
        // x > 2.5 is x > 2, and x < 2.5 is x < 3.
        RoundingMode rounding = switch (call.op()) {
            case GT, LE -> RoundingMode.FLOOR;
            case LT, GE -> RoundingMode.CEILING;
            default -> RoundingMode.UNNECESSARY;
        };
        return narrow(call, rounding);
    }

    static Expr inList(Expr.Call call) {
        return narrow(call, RoundingMode.UNNECESSARY);
    }

    private static Expr narrow(Expr.Call call, RoundingMode rounding) {
        if (!(call.arg(0) instanceof Expr.Call outer)) {
            return call;
        }
        Expr.Call cast = outer.op() == Op.CAST
                        && outer.type() == Type.DOUBLE
                        && Exprs.scaleOf(outer.arg(0)).isPresent()
                ? (Expr.Call) outer.arg(0)
                : outer;
        OptionalInt scale = Exprs.scaleOf(cast);
        if ((cast.op() != Op.CAST && scale.isEmpty()) || !keepsOrder(cast)) {
            return call;
        }
        List<Expr> args = new ArrayList<>(List.of(cast.arg(0)));
        Type type = cast.arg(0).type();
        for (Expr bound : call.args().subList(1, call.args().size())) {
            OptionalLong value = bound instanceof Expr.Literal literal
                    ? toLong(inUnits(literal.value(), scale), rounding)
                    : OptionalLong.empty();
            if (value.isEmpty() || !Numerics.fits(value.getAsLong(), type)) {
                return call;
            }
            args.add(new Expr.Literal(type, value.getAsLong()));
        }
        return new Expr.Call(call.op(), Type.BOOLEAN, args);
    }

    /** Null if it is a double that several decimals of that scale are cast to. */
    private static Object inUnits(Object bound, OptionalInt scale) {
        if (scale.isEmpty() || bound == null) {
            return bound;
        } else if (bound instanceof Double number) {
            return Math.abs(number) * Math.pow(10, scale.getAsInt()) < DISTINCT_AS_DOUBLES
                    ? inUnits(BigDecimal.valueOf(number), scale)
                    : null;
        }
        return ((BigDecimal) bound).scaleByPowerOfTen(scale.getAsInt());
    }

    private static boolean keepsOrder(Expr.Call cast) {
        Type from = cast.arg(0).type();
        return Exprs.widens(from, cast.type()) || (from.isInteger() && Casts.isImplicit(from, cast.type()));
    }

    private static OptionalLong toLong(Object value, RoundingMode rounding) {
        try {
            return switch (value) {
                case Long whole -> OptionalLong.of(whole);
                case BigDecimal number ->
                    OptionalLong.of(number.setScale(0, rounding).longValueExact());
                case Double number when Math.abs(number) < EXACT_DOUBLES -> toLong(new BigDecimal(number), rounding);
                case null, default -> OptionalLong.empty();
            };
        } catch (ArithmeticException _) {
            return OptionalLong.empty();
        }
    }
}
