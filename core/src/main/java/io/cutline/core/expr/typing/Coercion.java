package io.cutline.core.expr.typing;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.eval.Folding;
import io.cutline.core.expr.value.Casts;
import io.cutline.core.expr.value.TextFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Gives an expression another type. */
final class Coercion {
    private static final int MAX_PRECISION = 1000;

    private Coercion() {}

    static Type named(String name) {
        if (name.startsWith("_")) {
            return named(name.substring(1)).array();
        }
        return switch (name.toLowerCase(Locale.ROOT)) {
            case "real", "float4" -> Type.REAL;
            case "json" -> Type.JSON;
            case "jsonb" -> Type.JSONB;
            case "time", "time without time zone" -> Type.TIME;
            case "boolean", "bool" -> Type.BOOLEAN;
            case "smallint", "int2" -> Type.SMALLINT;
            case "integer", "int", "int4" -> Type.INTEGER;
            case "oid" -> Type.OID;
            case "bigint", "int8" -> Type.BIGINT;
            case "numeric", "decimal", "dec" -> Type.NUMERIC;
            case "double precision", "float8", "float" -> Type.DOUBLE;
            case "text", "name", "varchar", "character varying", "char varying" -> Type.TEXT;
            case "date" -> Type.DATE;
            case "timestamp", "timestamp without time zone" -> Type.TIMESTAMP;
            case "timestamptz", "timestamp with time zone" -> Type.TIMESTAMPTZ;
            case "interval" -> Type.INTERVAL;
            default -> throw ErrorCode.UNSUPPORTED.error("type ", name, " is not supported");
        };
    }

    /** The one of two types to which the other converts implicitly. */
    static Optional<Type> wider(Type a, Type b) {
        return Casts.isImplicit(a, b) ? Optional.of(b) : Casts.isImplicit(b, a) ? Optional.of(a) : Optional.empty();
    }

    /** Applies any cast there is. A literal is converted at once, so that a mistake in it is reported early. */
    static Expr convert(Expr expr, Type type) {
        if (expr.type() == type) {
            return expr;
        }
        if (expr instanceof Expr.Call call && call.op() == Op.RAISE) {
            return new Expr.Call(Op.RAISE, type, call.args());
        }
        if (!Casts.exists(expr.type(), type)) {
            throw ErrorCode.CANNOT_CAST.error("cannot cast type ", expr.type().sqlName(), " to ", type.sqlName());
        }
        if (expr instanceof Expr.Literal literal && expr.type() == Type.UNKNOWN) {
            if (literal.value() instanceof String text && Typing.isReadLate(type, text)) {
                return Exprs.call(Op.CAST, type, new Expr.Literal(Type.TEXT, text));
            }
            return literal.value() instanceof String text
                    ? Folding.ofText(text, type, TextFormat.parse(type, text))
                    : new Expr.Literal(type, null);
        }
        boolean isOfDay = type == Type.TIME && expr.type().isTimestamp();
        return Folding.foldRoot(Exprs.call(isOfDay ? Op.TIME_OF_DAY : Op.CAST, type, expr));
    }

    /** Applies the numbers in parentheses after a type's name, to an expression of that type. */
    static Expr constrain(Expr expr, String typeName, List<Integer> modifiers) {
        if (modifiers.isEmpty()) {
            return expr;
        }
        if (expr.type().isArray()) {
            throw ErrorCode.UNSUPPORTED.error("an array of a type with a length or precision is not supported");
        }
        int size = modifiers.getFirst();
        if (expr.type() == Type.NUMERIC && modifiers.size() <= 2) {
            int scale = modifiers.size() == 2 ? modifiers.getLast() : 0;
            if (size < 1 || size > MAX_PRECISION || Math.abs(scale) > MAX_PRECISION) {
                throw ErrorCode.BAD_REQUEST.error("NUMERIC precision and scale must be within ", MAX_PRECISION);
            }
            return Exprs.call(Op.FIT_NUMERIC, Type.NUMERIC, expr, integer(size), integer(scale));
        }
        if (expr.type() == Type.TEXT && modifiers.size() == 1) {
            if (size < 1) {
                throw ErrorCode.BAD_REQUEST.error("length for type varchar must be at least 1");
            }
            return Exprs.call(Op.LEFT, Type.TEXT, expr, integer(size));
        }
        if (expr.type().isTimestamp() && size >= 0 && size < 6) {
            return Exprs.call(Op.FIT_TIMESTAMP, expr.type(), expr, integer(size));
        }
        boolean fullPrecision = expr.type() == Type.DOUBLE
                ? size >= 25 && size <= 53
                : expr.type().isTimestamp() && size >= 6;
        if (!fullPrecision) {
            throw ErrorCode.UNSUPPORTED.error("type ", typeName, "(", size, ") is not supported");
        }
        return expr;
    }

    private static Expr integer(long value) {
        return new Expr.Literal(Type.INTEGER, value);
    }
}
