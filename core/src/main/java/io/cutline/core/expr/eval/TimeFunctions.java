package io.cutline.core.expr.eval;

import io.cutline.core.data.Interval;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.eval.RowFunction.Body;
import io.cutline.core.expr.value.Casts;
import io.cutline.core.expr.value.Intervals;
import io.cutline.core.expr.value.TimeFields;
import io.cutline.core.expr.value.TimePrinter;
import io.cutline.core.expr.value.TimeReader;
import io.cutline.core.expr.value.TimeTemplate;
import io.cutline.core.expr.value.Times;
import io.cutline.core.expr.value.Unit;
import io.cutline.core.expr.value.Zone;
import io.cutline.core.expr.value.Zones;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;

/** The functions and operators on dates, timestamps and intervals. */
final class TimeFunctions {
    private TimeFunctions() {}

    static Optional<Body> find(Expr.Call call) {
        Body body = switch (call.op()) {
            case DATE_TRUNC -> truncate(call);
            case EXTRACT -> {
                Body field = extract(call);
                yield a -> Casts.cast(field.apply(a), Type.NUMERIC, call.type());
            }
            case TIMEZONE ->
                call.type() == Type.TIMESTAMP
                        ? withZone(call, 0, zone -> a -> zone.toLocal(a.whole(1)))
                        : withZone(call, 0, zone -> a -> zone.toInstant(a.whole(1)));
            case CAST_IN_ZONE ->
                withZone(call, 1, zone -> a -> Casts.cast(a.get(0), call.arg(0).type(), call.type(), zone));
            case DATE_BIN ->
                call.args().size() == 4
                        ? withZone(call, 3, zone -> a -> zone.bin(a.interval(0), a.whole(1), a.whole(2)))
                        : a -> Times.bin(a.interval(0), a.whole(1), a.whole(2));
            case AGE -> inZone(call, zone -> a -> Times.age(a.whole(0), a.whole(1), zone));
            case PARSE_TIME -> inZone(call, zone -> a -> TimeReader.read(template(a), a.text(0), call.type(), zone));
            case TO_CHAR ->
                switch (call.arg(0).type()) {
                    case TIMESTAMP -> a -> TimePrinter.print(template(a), a.whole(0), null);
                    case TIMESTAMPTZ -> inZone(call, zone -> a -> TimePrinter.print(template(a), a.whole(0), zone));
                    case INTERVAL -> a -> TimePrinter.print(template(a), a.interval(0));
                    default -> null;
                };
            case TIME_OF_DAY -> a -> Times.timeOfDay(a.whole(0));
            case FIT_TIMESTAMP -> a -> Times.round(a.whole(0), (int) a.whole(1));
            case TO_TIMESTAMP -> a -> Times.fromEpochSeconds(a.real(0));
            case MAKE_DATE -> a -> Times.makeDate(a.whole(0), a.whole(1), a.whole(2));
            case ADD, SUBTRACT, MULTIPLY, DIVIDE, NEGATE -> call.arg(0).type().isNumber() ? null : operator(call);
            default -> null;
        };
        return Optional.ofNullable(body);
    }

    private static Body truncate(Expr.Call call) {
        if (hasZone(call)) {
            return withZone(call, 2, zone -> withUnit(call, (unit, a) -> zone.truncate(unit, a.whole(1))));
        }
        return call.type() == Type.INTERVAL
                ? withUnit(call, (unit, a) -> Times.truncate(unit, a.interval(1)))
                : withUnit(call, (unit, a) -> Times.truncate(unit, a.whole(1)));
    }

    private static Body extract(Expr.Call call) {
        return hasZone(call)
                ? withZone(call, 2, zone -> withUnit(call, (unit, a) -> TimeFields.extract(unit, a.whole(1), zone)))
                : withUnit(
                        call, (unit, a) -> TimeFields.extract(unit, call.arg(1).type(), a.get(1)));
    }

    private static TimeTemplate template(Args a) {
        return a.prepared(a.text(1), TimeTemplate.class, TimeTemplate::of);
    }

    private static Body inZone(Expr.Call call, Function<Zone, Body> body) {
        return hasZone(call) ? withZone(call, 2, body) : body.apply(Zone.UTC);
    }

    private static boolean hasZone(Expr.Call call) {
        return call.args().size() == 3;
    }

    /** The argument at this position is a zone, which is looked up only once if it is a literal that names one. */
    private static Body withZone(Expr.Call call, int position, Function<Zone, Body> body) {
        if (call.arg(position).type() == Type.INTERVAL) {
            return a -> body.apply(Zones.of(a.interval(position))).apply(a);
        }
        Optional<Zone> constant =
                call.arg(position) instanceof Expr.Literal literal && literal.value() instanceof String name
                        ? Zones.find(name)
                        : Optional.empty();
        return constant.map(body)
                .orElse(a -> body.apply(Zones.named(a.text(position))).apply(a));
    }

    /** The first argument names a unit, which is looked up only once if it is a literal. */
    private static Body withUnit(Expr.Call call, BiFunction<Unit, Args, Object> body) {
        Optional<Unit> constant = call.arg(0) instanceof Expr.Literal literal && literal.value() instanceof String name
                ? Unit.find(name)
                : Optional.empty();
        return a -> body.apply(constant.isPresent() ? constant.get() : Unit.named(a.text(0)), a);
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
        if (hasZone(call)) {
            return withZone(call, 2, zone -> a -> zone.add(a.whole(0), added.apply(a)));
        }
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
