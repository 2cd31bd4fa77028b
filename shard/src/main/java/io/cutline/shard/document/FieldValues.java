package io.cutline.shard.document;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.net.Inet6Address;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Locale;
import java.util.regex.Pattern;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.util.UnicodeUtil;

/** Reads single JSON values as one field's type, boxed as its column is. */
final class FieldValues {
    private static final Instant FIRST = Instant.parse("0001-01-01T00:00:00Z");
    private static final Instant LAST = Instant.parse("9999-12-31T23:59:59.999999999Z");
    /** As it is written, which is a little more than it is. */
    private static final double LARGEST_FLOAT = 3.4028235e38;

    private static final double LARGEST_HALF_FLOAT = 65_504;
    private static final int LONGEST_NUMBER = 1000;
    private static final int DIGITS_OF_A_LONG = 19;
    private static final Pattern IPV4 =
            Pattern.compile("((25[0-5]|2[0-4]\\d|1\\d\\d|[1-9]?\\d)\\.){3}(25[0-5]|2[0-4]\\d|1\\d\\d|[1-9]?\\d)");

    private final Mapping.Field field;
    private final boolean isArray;
    private final boolean coerces;
    private final boolean ignoresMalformed;
    private final int ignoreAbove;
    private final double scalingFactor;
    /** Null unless the mapping names some. */
    private final DateFormats formats;

    private final Object nullValue;

    FieldValues(Mapping.Field field) {
        this.field = field;
        isArray = field.has(FieldOption.ARRAY);
        coerces = field.has(FieldOption.COERCE);
        ignoresMalformed = field.has(FieldOption.IGNORE_MALFORMED);
        String above = field.options().get(FieldOption.IGNORE_ABOVE);
        ignoreAbove = above == null ? Integer.MAX_VALUE : Integer.parseInt(above);
        scalingFactor = Double.parseDouble(field.options().getOrDefault(FieldOption.SCALING_FACTOR, "1"));
        formats =
                field.has(FieldOption.FORMAT) ? new DateFormats(field.options().get(FieldOption.FORMAT)) : null;
        nullValue = field.has(FieldOption.NULL_VALUE) ? readNullValue() : null;
    }

    private Object readNullValue() {
        String object = "{\"\":" + field.options().get(FieldOption.NULL_VALUE) + "}";
        return Json.readObject(object.getBytes(StandardCharsets.UTF_8), json -> {
            json.nextToken();
            json.nextToken();
            Object value = read(json);
            json.nextToken();
            return value;
        });
    }

    boolean isArray() {
        return isArray;
    }

    boolean coerces() {
        return coerces;
    }

    /** Of one value. */
    Type sqlType() {
        return field.type().sqlType();
    }

    /** The value at the current token, or null if that counts as missing. The parser does not move. */
    Object read(JsonParser json) throws IOException {
        JsonToken token = json.currentToken();
        if (token == JsonToken.VALUE_NULL) {
            return nullValue;
        }
        if (token == JsonToken.START_ARRAY) {
            throw foundArray();
        }
        require(token.isScalarValue(), "found an object");
        if (!ignoresMalformed) {
            return convert(json, token);
        }
        Json.text(json);
        try {
            return convert(json, token);
        } catch (CutlineException _) {
            return null;
        }
    }

    private Object convert(JsonParser json, JsonToken token) throws IOException {
        boolean string = token == JsonToken.VALUE_STRING;
        return switch (field.type()) {
            case KEYWORD, WILDCARD, TEXT, MATCH_ONLY_TEXT -> {
                require(string || coerces, "expected a string");
                yield text(Json.text(json));
            }
            case IP -> address(Json.text(json));
            case LONG -> whole(json, Long.MIN_VALUE, Long.MAX_VALUE);
            case UNSIGNED_LONG -> whole(json, 0, Long.MAX_VALUE);
            case INTEGER -> whole(json, Integer.MIN_VALUE, Integer.MAX_VALUE);
            case SHORT -> whole(json, Short.MIN_VALUE, Short.MAX_VALUE);
            case BYTE -> whole(json, Byte.MIN_VALUE, Byte.MAX_VALUE);
            case DOUBLE -> fraction(json, Double.MAX_VALUE);
            case FLOAT -> fraction(json, LARGEST_FLOAT);
            case HALF_FLOAT -> fraction(json, LARGEST_HALF_FLOAT);
            case SCALED_FLOAT -> {
                Double number = fraction(json, Long.MAX_VALUE / scalingFactor);
                yield number == null ? null : (Object) (Math.round(number * scalingFactor) / scalingFactor);
            }
            case BOOLEAN -> flag(json);
            case DATE -> 1000 * instant(json).toEpochMilli();
            case DATE_NANOS -> {
                Instant instant = instant(json);
                yield 1_000_000 * instant.getEpochSecond() + instant.getNano() / 1000;
            }
        };
    }

    private String text(String text) {
        if (text.length() > ignoreAbove) {
            return null;
        }
        if (!field.type().isFullText()) {
            int bytes = UnicodeUtil.calcUTF16toUTF8Length(text, 0, text.length());
            require(bytes <= IndexWriter.MAX_TERM_LENGTH, "longer than " + IndexWriter.MAX_TERM_LENGTH + " bytes");
        }
        return text;
    }

    private String address(String text) {
        if (!IPV4.matcher(text).matches()) {
            // A zone would be looked up among this machine's interfaces, and replicas could disagree.
            require(text.length() <= LONGEST_NUMBER && text.indexOf('%') < 0, "not an IP address");
            try {
                Inet6Address.ofLiteral(text);
            } catch (IllegalArgumentException _) {
                throw refusal("not an IP address");
            }
        }
        return text;
    }

    private boolean flag(JsonParser json) throws IOException {
        if (json.currentToken().isBoolean()) {
            return json.getBooleanValue();
        }
        String text = json.getText();
        require(coerces && (text.equals("true") || text.equals("false") || text.isEmpty()), "expected true or false");
        return text.equals("true");
    }

    /** Whether a string stands for a number here. */
    private boolean isCoerced(JsonParser json) {
        boolean coerced = coerces && json.hasToken(JsonToken.VALUE_STRING);
        require(coerced || json.currentToken().isNumeric(), "expected a number");
        return coerced;
    }

    private Double fraction(JsonParser json, double largest) throws IOException {
        boolean coerced = isCoerced(json);
        if (coerced && json.getTextLength() == 0) {
            return null;
        }
        double number = coerced ? decimal(json).doubleValue() : json.getDoubleValue();
        require(Math.abs(number) <= largest, "out of range");
        return number;
    }

    private Long whole(JsonParser json, long min, long max) throws IOException {
        if (isCoerced(json) && json.getTextLength() == 0) {
            return null;
        }
        boolean plain = json.currentToken() == JsonToken.VALUE_NUMBER_INT
                && json.getNumberType() != JsonParser.NumberType.BIG_INTEGER;
        try {
            long value = plain ? json.getLongValue() : truncated(decimal(json)).longValueExact();
            require(min <= value && value <= max, "out of range");
            return value;
        } catch (ArithmeticException _) {
            throw refusal("not a whole number, or out of range");
        }
    }

    /** Rounding takes time in proportion to the exponent, so only a number of a long's size is rounded. */
    private BigDecimal truncated(BigDecimal number) {
        long digits = (long) number.precision() - number.scale();
        if (!coerces || digits > DIGITS_OF_A_LONG) {
            return number;
        }
        return digits <= 0 ? BigDecimal.ZERO : number.setScale(0, RoundingMode.DOWN);
    }

    private BigDecimal decimal(JsonParser json) throws IOException {
        require(json.currentToken().isNumeric() || json.getTextLength() <= LONGEST_NUMBER, "expected a number");
        try {
            return new BigDecimal(json.getText().strip());
        } catch (NumberFormatException _) {
            throw refusal("not a number, or out of range");
        }
    }

    private Instant instant(JsonParser json) throws IOException {
        if (formats == null && !json.hasToken(JsonToken.VALUE_STRING)) {
            return Instant.ofEpochMilli(whole(json, FIRST.toEpochMilli(), LAST.toEpochMilli()));
        }
        DateFormats usual = coerces ? DateFormats.DEFAULT : DateFormats.ISO;
        Instant instant = (formats == null ? usual : formats)
                .parse(json.getText())
                .orElseThrow(() -> refusal(
                        formats == null
                                ? "not an ISO 8601 date"
                                : "not a date of the format " + field.options().get(FieldOption.FORMAT)));
        require(!instant.isBefore(FIRST) && !instant.isAfter(LAST), "out of range");
        return instant;
    }

    private void require(boolean holds, String reason) {
        if (!holds) {
            throw refusal(reason);
        }
    }

    CutlineException foundArray() {
        return refusal("found an array, which needs \"meta\": {\"array\": \"true\"} in the field's mapping");
    }

    CutlineException givenTwice() {
        return refusal("given twice, by a dotted name and by nesting");
    }

    CutlineException refusal(String reason) {
        FieldType type = field.type();
        return ErrorCode.BAD_DOCUMENT.error(
                "failed to parse field [",
                field.name(),
                "] of type [",
                type.name().toLowerCase(Locale.ROOT),
                "]: ",
                reason);
    }
}
