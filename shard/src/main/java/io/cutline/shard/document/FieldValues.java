package io.cutline.shard.document;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Locale;
import java.util.Objects;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.util.UnicodeUtil;

/** Reads one JSON value as a field's type, boxed as its column is. Nothing is coerced from another kind of value. */
final class FieldValues {
    private static final long FIRST_MILLIS =
            Instant.parse("0001-01-01T00:00:00Z").toEpochMilli();
    private static final long LAST_MILLIS =
            Instant.parse("9999-12-31T23:59:59.999Z").toEpochMilli();

    private static final DateTimeFormatter ISO_8601 = new DateTimeFormatterBuilder()
            .append(DateTimeFormatter.ISO_LOCAL_DATE)
            .optionalStart()
            .appendPattern("'T'HH[:mm[:ss")
            .optionalStart()
            .appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, true)
            .optionalEnd()
            .appendPattern("]]")
            .optionalEnd()
            .appendPattern("[XXX][X]")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    private FieldValues() {}

    static Object read(Mapping.Field field, JsonParser json) throws IOException {
        JsonToken token = json.currentToken();
        boolean string = token == JsonToken.VALUE_STRING;
        return switch (field.type()) {
            case KEYWORD, TEXT -> {
                require(string, field, "expected a string");
                yield text(field, Json.text(json));
            }
            case LONG -> whole(field, json, Long.MIN_VALUE, Long.MAX_VALUE);
            case INTEGER -> whole(field, json, Integer.MIN_VALUE, Integer.MAX_VALUE);
            case DOUBLE -> {
                require(token.isNumeric(), field, "expected a number");
                require(Double.isFinite(json.getDoubleValue()), field, "out of range");
                yield json.getDoubleValue();
            }
            case BOOLEAN -> {
                require(token.isBoolean(), field, "expected true or false");
                yield json.getBooleanValue();
            }
            case DATE ->
                1000 * (string ? isoMillis(field, json.getText()) : whole(field, json, FIRST_MILLIS, LAST_MILLIS));
        };
    }

    private static String text(Mapping.Field field, String text) {
        if (field.type() == FieldType.KEYWORD) {
            int bytes = UnicodeUtil.calcUTF16toUTF8Length(text, 0, text.length());
            require(
                    bytes <= IndexWriter.MAX_TERM_LENGTH,
                    field,
                    "longer than " + IndexWriter.MAX_TERM_LENGTH + " bytes");
        }
        return text;
    }

    private static long whole(Mapping.Field field, JsonParser json, long min, long max) throws IOException {
        require(json.currentToken().isNumeric(), field, "expected a number");
        try {
            boolean plain = json.currentToken() == JsonToken.VALUE_NUMBER_INT
                    && json.getNumberType() != JsonParser.NumberType.BIG_INTEGER;
            long value = plain ? json.getLongValue() : new BigDecimal(json.getText()).longValueExact();
            require(min <= value && value <= max, field, "out of range");
            return value;
        } catch (ArithmeticException | NumberFormatException _) {
            throw refusal(field, "not a whole number, or out of range");
        }
    }

    private static long isoMillis(Mapping.Field field, String text) {
        try {
            TemporalAccessor parsed = ISO_8601.parse(text);
            long millis = LocalDate.from(parsed)
                    .atTime(Objects.requireNonNullElse(parsed.query(TemporalQueries.localTime()), LocalTime.MIDNIGHT))
                    .toInstant(Objects.requireNonNullElse(parsed.query(TemporalQueries.offset()), ZoneOffset.UTC))
                    .toEpochMilli();
            require(FIRST_MILLIS <= millis && millis <= LAST_MILLIS, field, "out of range");
            return millis;
        } catch (DateTimeException | ArithmeticException _) {
            throw refusal(field, "not an ISO 8601 date");
        }
    }

    private static void require(boolean holds, Mapping.Field field, String reason) {
        if (!holds) {
            throw refusal(field, reason);
        }
    }

    static CutlineException refusal(Mapping.Field field, String reason) {
        String type = field.type().name().toLowerCase(Locale.ROOT);
        return ErrorCode.BAD_DOCUMENT.error(
                "failed to parse field [", field.name(), "] of type [", type, "]: ", reason);
    }
}
