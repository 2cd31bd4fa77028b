package io.cutline.server.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.InetAddresses;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.date.DateText;
import io.cutline.shard.document.ScaledFloats;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Locale;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** A field as one scope has it, and how a request spells its values. */
record Field(Mapping.Field mapped, Sql sql) {
    /** Rounding takes time in proportion to the exponent, and no field's numbers go so far. */
    private static final int MOST_DIGITS = 400;

    enum Kind {
        KEYWORD,
        WORDS,
        WHOLE,
        FRACTION,
        BOOLEAN,
        DATE
    }

    String name() {
        return mapped.name();
    }

    boolean isArray() {
        return mapped.has(FieldOption.ARRAY);
    }

    /** Of one value. */
    Type type() {
        return mapped.sqlType().scalar();
    }

    Kind kind() {
        return switch (type()) {
            case TEXT -> mapped.type().isFullText() ? Kind.WORDS : Kind.KEYWORD;
            case BOOLEAN -> Kind.BOOLEAN;
            case TIMESTAMPTZ -> Kind.DATE;
            case DOUBLE, NUMERIC -> Kind.FRACTION;
            default -> Kind.WHOLE;
        };
    }

    /** True where the test is, for the value or for any element. */
    Sql anyValue(UnaryOperator<Sql> test) {
        return isArray()
                ? Sql.of("EXISTS (SELECT 1 FROM unnest(?) e(v) WHERE ?)", sql, test.apply(Sql.of("e.v")))
                : test.apply(sql);
    }

    /** An address is kept as it was written, so it has no order. */
    void requireOrder() {
        if (mapped.type() == FieldType.IP || kind() == Kind.WORDS) {
            throw Options.unsupported(
                    "a range, a prefix or an order of the " + typeName() + " field [" + name() + "]", "use a keyword");
        }
    }

    /** The boxed value, or empty if it is a number that the field cannot have. */
    Optional<Object> exactly(String text, Instant now) {
        return switch (kind()) {
            case KEYWORD, WORDS -> {
                if (mapped.type() == FieldType.IP && text.contains("/")) {
                    requireOrder();
                } else if (mapped.type() == FieldType.IP
                        && (text.contains("%") || !InetAddresses.isInetAddress(text))) {
                    throw misfit(text);
                }
                yield Optional.of(text);
            }
            case BOOLEAN -> Optional.of(flag(text));
            case DATE ->
                Optional.of(dates(Optional.empty(), Optional.empty(), now).micros(text, false));
            case FRACTION ->
                Optional.of(
                        type() == Type.NUMERIC
                                ? number(text)
                                : (Object) number(text).doubleValue());
            case WHOLE -> {
                BigDecimal number = number(text);
                int bits = type() == Type.BIGINT ? Long.SIZE : type() == Type.INTEGER ? Integer.SIZE : Short.SIZE;
                boolean fits = number.stripTrailingZeros().scale() <= 0
                        && number.toBigInteger().bitLength() < bits;
                yield fits ? Optional.of(number.longValue()) : Optional.empty();
            }
        };
    }

    /** A term or a bound of a {@code scaled_float} is rounded as its values are. */
    String asStored(String text) {
        return mapped.type() == FieldType.SCALED_FLOAT
                ? ScaledFloats.rounded(mapped, number(text)).toString()
                : text;
    }

    /** OpenSearch reads a query's 1.10 as a double, so to a text it is "1.1". */
    String spelling(JsonNode term) {
        return type() == Type.TEXT && term.isFloatingPointNumber()
                ? Double.toString(term.asDouble())
                : Options.scalar(term, name());
    }

    /** As {@link #exactly}, for a value that has to fit. */
    Sql value(String text, Instant now) {
        return Sql.value(type(), exactly(text, now).orElseThrow(() -> misfit(text)));
    }

    BigDecimal number(String text) {
        try {
            BigDecimal number = text.length() <= MOST_DIGITS ? new BigDecimal(text.strip()) : null;
            if (number != null && Math.abs((long) number.scale()) <= MOST_DIGITS) {
                return number;
            }
        } catch (NumberFormatException _) {
            // Refused below.
        }
        throw misfit(text);
    }

    private boolean flag(String text) {
        if (!text.equals("true") && !text.equals("false")) {
            throw misfit(text);
        }
        return text.equals("true");
    }

    /** @param format in place of the mapping's */
    Dates dates(Optional<String> format, Optional<String> zone, Instant now) {
        return Dates.of(
                format.orElse(mapped.options().getOrDefault(FieldOption.FORMAT, DateText.USUAL_FORMAT)), zone, now);
    }

    CutlineException misfit(String text) {
        return ErrorCode.BAD_REQUEST.error("[", text, "] is no value for the ", typeName(), " field [", name(), "]");
    }

    private String typeName() {
        return mapped.type().name().toLowerCase(Locale.ROOT);
    }
}
