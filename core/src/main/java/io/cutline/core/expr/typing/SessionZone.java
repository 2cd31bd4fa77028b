package io.cutline.core.expr.typing;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.eval.Folding;
import io.cutline.core.expr.value.Casts;
import io.cutline.core.expr.value.TextFormat;
import io.cutline.core.expr.value.Zone;
import io.cutline.core.expr.value.Zones;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Writes the session's time zone into each call that depends on it, as a last argument. So an expression means the same on
 * any node and in any cache. A call without that argument works in UTC.
 */
final class SessionZone {
    private final Zone zone;
    private boolean used;

    /** Present while the text in hand was written in another session. */
    private Optional<Zone> ofLiterals = Optional.empty();

    SessionZone(Zone zone) {
        this.zone = zone;
    }

    /** Whether any expression so far would be another in some other zone. */
    boolean isUsed() {
        return used;
    }

    <T> T readingLiteralsIn(Zone written, Supplier<T> work) {
        Optional<Zone> outer = ofLiterals;
        ofLiterals = Optional.of(written);
        try {
            return work.get();
        } finally {
            ofLiterals = outer;
        }
    }

    /** As {@link Coercion#convert}, but in this zone. */
    Expr convert(Expr expr, Type type) {
        if (expr.type() == Type.UNKNOWN && ofLiterals.isPresent()) {
            return new SessionZone(ofLiterals.get()).convert(expr, type);
        }
        if (expr.type() == Type.TIMESTAMPTZ && type == Type.TIME) {
            return convert(convert(expr, Type.TIMESTAMP), type);
        }
        boolean depends = dependsOnZone(expr, type);
        used |= depends;
        if (!depends || zone.isUtc()) {
            return Coercion.convert(expr, type);
        } else if (expr.type() != Type.UNKNOWN) {
            return Folding.foldRoot(Exprs.call(Op.CAST_IN_ZONE, type, expr, argument()));
        }
        if (expr instanceof Expr.Literal literal
                && literal.value() instanceof String text
                && Typing.isReadLate(type, text)) {
            return Exprs.call(Op.CAST_IN_ZONE, type, new Expr.Literal(Type.TEXT, text), argument());
        }
        return expr instanceof Expr.Literal literal && literal.value() instanceof String text
                ? new Expr.Literal(type, TextFormat.parse(type, text, zone))
                : Coercion.convert(expr, type);
    }

    private static boolean dependsOnZone(Expr expr, Type type) {
        boolean isReadWhenBound = expr instanceof Expr.Param && expr.type() == Type.UNKNOWN;
        return (expr.type().scalar() == Type.TIMESTAMPTZ) != (type.scalar() == Type.TIMESTAMPTZ)
                && Casts.exists(expr.type(), type)
                && !isReadWhenBound;
    }

    /** Takes a call that one of the {@link Builtins} has just made. */
    Expr applyTo(Expr expr) {
        if (!(expr instanceof Expr.Call call)) {
            return expr;
        }
        return switch (call.op()) {
            case CAST -> convert(call.arg(0), call.type());
            case ARRAY_TO_STRING ->
                call.arg(0).type() == Type.TIMESTAMPTZ_ARRAY
                        ? new Expr.Call(
                                call.op(),
                                call.type(),
                                call.args().stream()
                                        .map(arg -> arg.type().isArray() ? convert(arg, Type.TEXT_ARRAY) : arg)
                                        .toList())
                        : call;
            case TO_CHAR, AGE -> call.arg(0).type() == Type.TIMESTAMPTZ ? withZone(call) : call;
            case ADD, SUBTRACT, GENERATE_SERIES, PARSE_TIME -> call.type() == Type.TIMESTAMPTZ ? withZone(call) : call;
            case DATE_TRUNC, EXTRACT -> call.args().getLast().type() == Type.TIMESTAMPTZ ? withZone(call) : call;
            default -> call;
        };
    }

    private Expr withZone(Expr.Call call) {
        used = true;
        if (zone.isUtc()) {
            return call;
        }
        List<Expr> args = new ArrayList<>(call.args());
        args.add(argument());
        return new Expr.Call(call.op(), call.type(), args);
    }

    private Expr argument() {
        return new Expr.Literal(Type.TEXT, Zones.unambiguousName(zone));
    }
}
