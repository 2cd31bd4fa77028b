package io.cutline.core.expr.eval;

import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.eval.RowFunction.Body;
import io.cutline.core.expr.value.Buckets;
import io.cutline.core.expr.value.Doubles;
import io.cutline.core.expr.value.NumberTemplate;
import io.cutline.core.expr.value.NumericPowers;
import io.cutline.core.expr.value.Numerics;
import io.cutline.core.expr.value.Reals;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Optional;

/** The functions on numbers, and the operators that {@link Arithmetic} leaves. */
final class NumberFunctions {
    private static final double RADIANS_PER_DEGREE = Math.PI / 180;

    private NumberFunctions() {}

    static Optional<Body> find(Expr.Call call) {
        return Optional.ofNullable(
                switch (call.type()) {
                    case NUMERIC -> onNumerics(call.op());
                    case DOUBLE -> onDoubles(call.op());
                    case REAL -> onReals(call.op());
                    case TEXT -> call.op() == Op.TO_CHAR ? NumberFunctions::toChar : null;
                    default -> onIntegers(call.op(), call.type());
                });
    }

    private static Body onIntegers(Op op, Type type) {
        return switch (op) {
            case NEGATE -> a -> negate(a.whole(0), type);
            case ABS -> a -> a.whole(0) < 0 ? negate(a.whole(0), type) : a.whole(0);
            case WIDTH_BUCKET ->
                a -> {
                    Effort.spend(ObjectVector.widthOf(a.get(1)));
                    return a.count() == 2
                            ? Buckets.among(a.get(0), a.array(1))
                            : Buckets.among(a.get(0), a.get(1), a.get(2), a.whole(3));
                };
            case BIT_AND -> a -> a.whole(0) & a.whole(1);
            case BIT_OR -> a -> a.whole(0) | a.whole(1);
            case SHIFT_LEFT ->
                a -> switch (type) {
                    case SMALLINT -> (long) (short) ((int) a.whole(0) << (int) a.whole(1));
                    case INTEGER -> (long) ((int) a.whole(0) << (int) a.whole(1));
                    default -> a.whole(0) << a.whole(1);
                };
            case SHIFT_RIGHT -> a -> a.whole(0) >> (type == Type.BIGINT ? a.whole(1) : a.whole(1) & 31);
            default -> null;
        };
    }

    private static long negate(long value, Type type) {
        if (value == Long.MIN_VALUE) {
            throw Numerics.outOfRange(type);
        }
        return Numerics.checkRange(-value, type);
    }

    private static Body onNumerics(Op op) {
        return switch (op) {
            case ADD -> a -> Numerics.of(a.numeric(0).add(a.numeric(1)));
            case SUBTRACT -> a -> Numerics.of(a.numeric(0).subtract(a.numeric(1)));
            case MULTIPLY -> a -> Numerics.multiply(a.numeric(0), a.numeric(1));
            case DIVIDE -> a -> Numerics.divide(a.numeric(0), a.numeric(1));
            case MODULO -> a -> Numerics.remainder(a.numeric(0), a.numeric(1));
            case DIV -> a -> Numerics.quotient(a.numeric(0), a.numeric(1));
            case NEGATE -> a -> a.numeric(0).negate();
            case ABS -> a -> a.numeric(0).abs();
            case SIGN -> a -> BigDecimal.valueOf(a.numeric(0).signum());
            case CEIL -> rounding(RoundingMode.CEILING);
            case FLOOR -> rounding(RoundingMode.FLOOR);
            case ROUND -> rounding(RoundingMode.HALF_UP);
            case TRUNC -> rounding(RoundingMode.DOWN);
            case FIT_NUMERIC -> a -> Numerics.fit(a.numeric(0), a.whole(1), a.whole(2));
            case EXACT_NUMERIC -> a -> new BigDecimal(finite(a.real(0)));
            case POWER -> a -> NumericPowers.power(a.numeric(0), a.numeric(1));
            case SQRT -> a -> NumericPowers.sqrt(a.numeric(0));
            case EXP -> a -> NumericPowers.exp(a.numeric(0));
            case LN -> a -> NumericPowers.ln(a.numeric(0));
            case LOG ->
                a -> NumericPowers.log(a.count() == 1 ? BigDecimal.TEN : a.numeric(0), a.numeric(a.count() - 1));
            default -> null;
        };
    }

    private static Body rounding(RoundingMode mode) {
        return a -> Numerics.round(a.numeric(0), a.count() == 1 ? 0 : a.whole(1), mode);
    }

    private static String toChar(Args a) {
        NumberTemplate template = a.prepared(a.text(1), NumberTemplate.class, NumberTemplate::new);
        return switch (a.get(0)) {
            case Double number -> template.print(number, 15);
            case Float number -> template.print(number, 6);
            case Long number -> template.print(BigDecimal.valueOf(number));
            default -> template.print(a.numeric(0));
        };
    }

    private static Body onReals(Op op) {
        return switch (op) {
            case NEGATE -> a -> -(Float) a.get(0);
            case ABS -> a -> Math.abs((Float) a.get(0));
            case ADD -> a -> Reals.narrow(Doubles.add((Float) a.get(0), (Float) a.get(1)));
            case SUBTRACT -> a -> Reals.narrow(Doubles.add((Float) a.get(0), -(Float) a.get(1)));
            case MULTIPLY -> a -> Reals.narrow(Doubles.multiply((Float) a.get(0), (Float) a.get(1)));
            case DIVIDE -> a -> Reals.narrow(Doubles.divide((Float) a.get(0), (Float) a.get(1)));
            default -> null;
        };
    }

    private static Body onDoubles(Op op) {
        return switch (op) {
            case NEGATE -> a -> -a.real(0);
            case ABS -> a -> Math.abs(a.real(0));
            case SIGN -> a -> a.real(0) > 0 ? 1.0 : a.real(0) < 0 ? -1.0 : 0.0;
            case CEIL -> a -> Math.ceil(a.real(0));
            case FLOOR -> a -> Math.floor(a.real(0));
            case ROUND -> a -> Math.rint(a.real(0));
            case TRUNC -> a -> a.real(0) < 0 ? Math.ceil(a.real(0)) : Math.floor(a.real(0));
            case POWER -> a -> Doubles.power(a.real(0), a.real(1));
            case SQRT -> a -> Doubles.sqrt(a.real(0));
            case CBRT -> a -> Math.cbrt(a.real(0));
            case EXP -> a -> Doubles.exp(a.real(0));
            case LN -> a -> Math.log(Doubles.checkLogarithm(a.real(0)));
            case LOG -> a -> Math.log10(Doubles.checkLogarithm(a.real(0)));
            case PI -> _ -> Math.PI;
            case DEGREES -> a -> Doubles.divide(a.real(0), RADIANS_PER_DEGREE);
            case RADIANS -> a -> Doubles.multiply(a.real(0), RADIANS_PER_DEGREE);
            case SIN -> a -> Math.sin(within(Double.MAX_VALUE, a.real(0)));
            case COS -> a -> Math.cos(within(Double.MAX_VALUE, a.real(0)));
            case TAN -> a -> Math.tan(within(Double.MAX_VALUE, a.real(0)));
            case ASIN -> a -> Math.asin(within(1, a.real(0)));
            case ACOS -> a -> Math.acos(within(1, a.real(0)));
            case ATAN -> a -> Math.atan(a.real(0));
            case ATAN2 -> a -> Math.atan2(a.real(0), a.real(1));
            default -> null;
        };
    }

    /** No numeric is infinite, or a negative zero. */
    private static double finite(double value) {
        if (!Double.isFinite(value) || Double.compare(value, -0.0) == 0) {
            throw ErrorCode.OUT_OF_RANGE.error("cannot convert ", value, " to numeric");
        }
        return value;
    }

    private static double within(double limit, double value) {
        if (Math.abs(value) > limit) {
            throw ErrorCode.OUT_OF_RANGE.error("input is out of range");
        }
        return value;
    }
}
