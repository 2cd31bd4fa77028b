package io.cutline.core.expr.value;

import io.cutline.core.data.Interval;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import java.math.BigDecimal;

/** Conversions between types. */
public final class Casts {
    private Casts() {}

    public static boolean exists(Type from, Type to) {
        if (from.isArray() && to.isArray()) {
            return exists(from.scalar(), to.scalar());
        }
        return isImplicit(from, to)
                || isImplicit(to, from)
                || from == Type.TEXT
                || to == Type.TEXT
                || (from.isJson() && to.isJson())
                || (from == Type.JSONB && (to == Type.BOOLEAN || (to.isNumber() && to != Type.OID)))
                || (to == Type.TIME && (from.isTimestamp() || from == Type.INTERVAL))
                || (from == Type.TIME && to == Type.INTERVAL)
                || (from == Type.INTEGER && to == Type.BOOLEAN)
                || (from == Type.BOOLEAN && to == Type.INTEGER);
    }

    /** Numbers and times convert, unasked, to the types of their kind that are declared after them. */
    public static boolean isImplicit(Type from, Type to) {
        if (from.isArray() && to.isArray()) {
            return isImplicit(from.scalar(), to.scalar());
        }
        boolean alike =
                (from.isNumber() && to.isNumber()) || ((from == Type.DATE || from.isTimestamp()) && to.isTimestamp());
        return from == to || from == Type.UNKNOWN || (alike && from.compareTo(to) < 0);
    }

    /** A cast to or from {@code timestamptz}, in a zone. */
    public static Object cast(Object value, Type from, Type to, Zone zone) {
        if (from.isArray() && to.isArray()) {
            return ((SqlArray) value).map(to.scalar(), element -> cast(element, from.scalar(), to.scalar(), zone));
        } else if (from.isArray() || to.isArray()) {
            return value instanceof String text
                    ? TextFormat.parse(to, text, zone)
                    : TextFormat.format(from, value, zone);
        }
        if (to == Type.TIMESTAMPTZ) {
            return value instanceof String text
                    ? TextFormat.parse(to, text, zone)
                    : zone.toInstant((Long) cast(value, from, Type.TIMESTAMP));
        }
        long instant = (Long) value;
        return switch (to) {
            case TEXT -> TextFormat.format(from, value, zone);
            case DATE ->
                Times.day(instant)
                        + Times.day(Times.timeOfDay(instant) + zone.offsetSeconds(instant) * Intervals.SECOND);
            case TIME -> Times.timeOfDay(zone.toLocal(instant));
            default -> zone.toLocal(instant);
        };
    }

    /** Converts a boxed value that is not null, by a cast that {@link #exists}. The zone is UTC. */
    public static Object cast(Object value, Type from, Type to) {
        if (from == Type.JSONB && (to == Type.BOOLEAN || to.isNumber())) {
            return Jsonb.scalar((String) value, to);
        } else if (value instanceof String text) {
            return TextFormat.parse(to, text);
        }
        if (from == to) {
            return value;
        }
        if (value instanceof Float number && to != Type.TEXT) {
            return to == Type.NUMERIC ? Reals.toNumeric(number) : cast(number.doubleValue(), Type.DOUBLE, to);
        }
        return switch (to) {
            case TEXT -> from == Type.BOOLEAN ? value.toString() : TextFormat.format(from, value);
            case BOOLEAN -> (Long) value != 0;
            case SMALLINT, INTEGER, OID, BIGINT -> toInteger(value, to);
            case NUMERIC -> value instanceof Double number ? Numerics.of(number) : BigDecimal.valueOf((Long) value);
            case DOUBLE ->
                value instanceof BigDecimal number ? Numerics.toDouble(number) : ((Long) value).doubleValue();
            case DATE -> Times.day((Long) value);
            case TIMESTAMP, TIMESTAMPTZ -> from == Type.DATE ? Times.timestamp((Long) value, 0) : value;
            case REAL ->
                switch (value) {
                    case Double number -> Reals.narrow(number);
                    case BigDecimal number -> Reals.of(number);
                    default -> ((Long) value).floatValue();
                };
            case TIME -> Times.timeOfDay(value instanceof Interval interval ? interval.micros() : (Long) value);
            case INTERVAL -> new Interval(0, 0, (Long) value);
            case UNKNOWN, JSON, JSONB -> throw new IllegalArgumentException("no cast from " + from + " to " + to);
            default -> {
                DigitCount digits = new DigitCount();
                yield ((SqlArray) value)
                        .map(
                                to.scalar(),
                                element -> digits.add(cast(
                                        element instanceof Long n
                                                ? (Object) Numerics.unsignedIfOid(n, to.scalar())
                                                : element,
                                        from.scalar(),
                                        to.scalar())));
            }
        };
    }

    private static long toInteger(Object value, Type type) {
        return switch (value) {
            case Boolean flag -> flag ? 1 : 0;
            case Double number -> Doubles.toInteger(number, type);
            case BigDecimal number -> Numerics.toInteger(number, type);
            default -> Numerics.checkRange((Long) value, type);
        };
    }
}
