package io.cutline.core.expr.eval;

import io.cutline.core.data.Interval;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.eval.RowFunction.Body;
import io.cutline.core.expr.value.Casts;
import io.cutline.core.expr.value.Intervals;
import io.cutline.core.expr.value.TimeFields;
import io.cutline.core.expr.value.Times;
import io.cutline.core.expr.value.Unit;
import java.util.Optional;
import java.util.function.Function;

/** The functions and operators on dates, timestamps and intervals. */
final class TimeFunctions {
    private TimeFunctions() {}

    static Optional<Body> find(Expr.Call call) {
        Body body = switch (call.op()) {
            case DATE_TRUNC ->
                call.type() == Type.INTERVAL
                        ? a -> Times.truncate(Unit.named(a.text(0)), a.interval(1))
                        : a -> Times.truncate(Unit.named(a.text(0)), a.whole(1));
            case EXTRACT -> extract(call.arg(1).type(), call.type());
            case TO_TIMESTAMP -> a -> Times.fromEpochSeconds(a.real(0));
            case MAKE_DATE -> a -> Times.makeDate(a.whole(0), a.whole(1), a.whole(2));
            case ADD, SUBTRACT, MULTIPLY, DIVIDE, NEGATE -> call.arg(0).type().isNumber() ? null : operator(call);
            default -> null;
        };
        return Optional.ofNullable(body);
    }

    private static Body extract(Type from, Type result) {
        return a -> Casts.cast(TimeFields.extract(Unit.named(a.text(0)), from, a.get(1)), Type.NUMERIC, result);
    }

    private static Body operator(Expr.Call call) {
        return switch (call.op()) {
            case NEGATE -> a -> Intervals.negate(a.interval(0));
            case MULTIPLY -> a -> Intervals.multiply(a.interval(0), a.real(1));
            case DIVIDE -> a -> Intervals.divide(a.interval(0), a.real(1));
            default -> addOrSubtract(call, call.op() == Op.SUBTRACT);
        };
    }

    private static Body addOrSubtract(Expr.Call call, boolean subtract) {
        Function<Args, Interval> added = a -> subtract ? Intervals.negate(a.interval(1)) : a.interval(1);
        return switch (call.arg(1).type()) {
            case INTERVAL ->
                call.type() == Type.INTERVAL
                        ? a -> Intervals.add(a.interval(0), added.apply(a))
                        : a -> Times.add(a.whole(0), added.apply(a));
            case INTEGER -> a -> Times.checkDate(a.whole(0) + (subtract ? -a.whole(1) : a.whole(1)));
            case DATE -> a -> a.whole(0) - a.whole(1);
            default -> a -> Intervals.between(a.whole(1), a.whole(0));
        };
    }
}
