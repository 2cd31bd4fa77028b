package io.cutline.shard.document;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.date.DateFormats;
import io.cutline.core.expr.value.PinnedZones;
import io.cutline.core.expr.value.ZoneEdition;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.net.Inet6Address;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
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

    /** A string with a zero or a plus in front, or such as 1E5 in a whole number, is more likely a code than a number. */
    private static final Pattern WHOLE = Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?");

    private static final Pattern FRACTION = Pattern.compile("-?(0|[1-9]\\d*)?(\\.\\d+)?([eE][-+]?\\d+)?");
    private static final Pattern DIGITS = Pattern.compile("-?\\d+");

    /** A string of so many digits is more likely 20240106, or seconds, than milliseconds. */
    private static final Pattern DOUBTFUL_MILLIS = Pattern.compile("(\\d{5,10}|\\d{14,})(\\.\\d+)?");

    private static final double FIRST_INEXACT_DOUBLE = 0x1p53;

    private final Mapping.Field field;
    private final boolean isArray;
    private final boolean coerces;
    private final boolean mayLose;
    private final boolean emptyIsNull;
    private final boolean ignoresMalformed;
    private final int ignoreAbove;
    private final double scalingFactor;
    private final OptionalInt scale;
    private final boolean byShippedRules;
    /** Null unless the mapping names some. */
    private final DateFormats formats;

    /** The same field with {@code "coerce": true}, which tells a malformed value from one that would only lose something. Or null. */
    private final FieldValues withLoss;

    /** By the shipped rules, if it is a date that names a region. Null if a null is missing. */
    private final Object nullValue;

    FieldValues(Mapping.Field field) {
        this.field = field;
        isArray = field.has(FieldOption.ARRAY);
        coerces = field.has(FieldOption.COERCE);
        mayLose = field.has(FieldOption.COERCE_WITH_LOSS);
        emptyIsNull = coerces && field.has(FieldOption.EMPTY_TAKES_NULL_VALUE);
        ignoresMalformed = field.has(FieldOption.IGNORE_MALFORMED);
        String above = field.options().get(FieldOption.IGNORE_ABOVE);
        ignoreAbove = above == null ? Integer.MAX_VALUE : Integer.parseInt(above);
        scalingFactor = Double.parseDouble(field.options().getOrDefault(FieldOption.SCALING_FACTOR, "1"));
        scale = field.scale();
        formats =
                field.has(FieldOption.FORMAT) ? new DateFormats(field.options().get(FieldOption.FORMAT)) : null;
        withLoss = ignoresMalformed && coerces && !mayLose ? with(FieldOption.COERCE_WITH_LOSS) : null;
        byShippedRules = RereadDates.goesByShippedRules(field);
        nullValue = field.has(FieldOption.NULL_VALUE) ? ZoneEdition.SHIPPED.call(this::readNullValue) : null;
    }

    private FieldValues with(FieldOption option) {
        Map<FieldOption, String> options = new EnumMap<>(field.options());
        options.put(option, "");
        return new FieldValues(new Mapping.Field(field.name(), field.type(), options));
    }

    private Object readNullValue() {
        if (!coerces && field.has(FieldOption.EMPTY_TAKES_NULL_VALUE)) {
            return with(FieldOption.COERCE).readNullValue();
        }
        String object = "{\"\":" + field.options().get(FieldOption.NULL_VALUE) + "}";
        return Json.readObject(object.getBytes(StandardCharsets.UTF_8), json -> {
            json.nextToken();
            json.nextToken();
            Object value = read(json, false);
            json.nextToken();
            return value;
        });
    }

    String name() {
        return field.name();
    }

    String path() {
        return field.path();
    }

    boolean isArray() {
        return isArray;
    }

    boolean coerces() {
        return coerces;
    }

    boolean mayLose() {
        return mayLose;
    }

    /** Of one value. */
    Type sqlType() {
        return field.storedType();
    }

    /** The value at the current token, or null if that counts as missing. The parser does not move. */
    Object read(JsonParser json) throws IOException {
        return read(json, true);
    }

    /** @param isNew false for a value that has been stored before, here or elsewhere. It may be a date that is ambiguous */
    Object read(JsonParser json, boolean isNew) throws IOException {
        JsonToken token = json.currentToken();
        if (token == JsonToken.VALUE_NULL
                || (emptyIsNull && token == JsonToken.VALUE_STRING && json.getTextLength() == 0)) {
            // It is null while it is being read. An earlier row's goes by its own shard's rules, and many shards share
            // this.
            boolean goesByShard =
                    nullValue != null && ZoneEdition.current() == ZoneEdition.JDK && RereadDates.holdsDates(field);
            return goesByShard ? readNullValue() : nullValue;
        }
        if (token == JsonToken.START_ARRAY) {
            throw foundArray();
        }
        require(token.isScalarValue(), "found an object");
        // Such a value is well formed, so it is never passed over.
        require(
                field.type() != FieldType.UNSIGNED_LONG || !needsAll64Bits(json),
                "above 2^63 - 1, where a bigint ends");
        if (!ignoresMalformed) {
            return convert(json, token, isNew);
        }
        Json.text(json);
        try {
            return convert(json, token, isNew);
        } catch (CutlineException refusal) {
            if ((isNew && read(json, false) != null) || (withLoss != null && withLoss.read(json, false) != null)) {
                throw refusal;
            }
            return null;
        }
    }

    /** Whether {@link #read} of its one token is all that there is to a value. */
    boolean isScalar() {
        return !isArray && field.type() != FieldType.NESTED;
    }

    /**
     * As {@link #read}, for the usual values, and with no parser. False if this is no usual value.
     *
     * @param from of a word, or of a string that is ASCII and has no escape
     */
    boolean readPlain(byte[] json, int from, int to, Cells into, int position) {
        FieldType type = field.type();
        boolean string = json[from] == '"';
        switch (type) {
            case KEYWORD, WILDCARD, TEXT, MATCH_ONLY_TEXT -> {
                int length = to - from - 2;
                if (string && length <= ignoreAbove && (type.isFullText() || length <= IndexWriter.MAX_TERM_LENGTH)) {
                    into.setText(position, from + 1, to - 1);
                }
            }
            case LONG, INTEGER -> {
                long number = Scalars.whole(json, from, to);
                if (number != Scalars.DECLINED && (type == FieldType.LONG || number == (int) number)) {
                    into.set(position, Cells.LONG, number);
                }
            }
            case DOUBLE, FLOAT -> {
                double number = Scalars.fraction(json, from, to);
                if (!Double.isNaN(number)) {
                    into.setDouble(position, number);
                }
            }
            case BOOLEAN -> {
                if (Scalars.spells(json, from, to, "true") || Scalars.spells(json, from, to, "false")) {
                    into.set(position, Cells.BOOLEAN, json[from] == 't' ? 1 : 0);
                }
            }
            case DATE, DATE_NANOS -> {
                long millis = string ? Scalars.epochMillis(json, from, to) : Scalars.whole(json, from, to);
                if (formats == null
                        && to - from != "2024".length()
                        && FIRST.toEpochMilli() <= millis
                        && millis <= LAST.toEpochMilli()) {
                    into.set(position, Cells.LONG, 1000 * millis);
                }
            }
            default -> {}
        }
        return into.kind(position) != Cells.NONE || (nullValue == null && Scalars.spells(json, from, to, "null"));
    }

    private static boolean needsAll64Bits(JsonParser json) throws IOException {
        return json.getTextLength() <= DIGITS_OF_A_LONG + 1
                && DIGITS.matcher(json.getText()).matches()
                && new BigInteger(json.getText()).shiftRight(Long.SIZE - 1).equals(BigInteger.ONE);
    }

    private Object convert(JsonParser json, JsonToken token, boolean isNew) throws IOException {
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
            case SCALED_FLOAT -> field.has(FieldOption.DECIMAL) ? units(json) : scaled(json);
            case NESTED -> throw refusal("expected an object, or an array of objects");
            case BOOLEAN -> flag(json);
            case DATE -> 1000 * instant(json, isNew).toEpochMilli();
            case DATE_NANOS -> {
                Instant instant = instant(json, isNew);
                yield 1_000_000 * instant.getEpochSecond() + instant.getNano() / 1000;
            }
        };
    }

    /** Halves are rounded away from zero, as in PostgreSQL. */
    private Long units(JsonParser json) throws IOException {
        if (isCoerced(json) && json.getTextLength() == 0) {
            return null;
        }
        try {
            return rounded(decimal(json, FRACTION).scaleByPowerOfTen(scale.getAsInt()), RoundingMode.HALF_UP)
                    .longValueExact();
        } catch (ArithmeticException _) {
            throw refusal("out of range");
        }
    }

    private Object scaled(JsonParser json) throws IOException {
        Double number = fraction(json, Long.MAX_VALUE / scalingFactor);
        if (number == null) {
            return null;
        }
        long nearest = Math.round(number * scalingFactor);
        if (scale.isEmpty()) {
            return nearest / scalingFactor;
        }
        try {
            return new BigDecimal(json.getText().strip())
                    .scaleByPowerOfTen(scale.getAsInt())
                    .longValueExact();
        } catch (ArithmeticException | NumberFormatException _) {
            return nearest;
        }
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
        require(
                coerces && (text.equals("true") || text.equals("false") || (mayLose && text.isEmpty())),
                "expected true or false");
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
        double number = coerced ? decimal(json, FRACTION).doubleValue() : json.getDoubleValue();
        require(Math.abs(number) <= largest, "out of range");
        boolean mustBeExact = !mayLose && (coerced || field.type() != FieldType.DOUBLE);
        require(!mustBeExact || keepsDigits(number, json), "a whole number with more digits than the type keeps");
        return number;
    }

    private static boolean keepsDigits(double number, JsonParser json) throws IOException {
        if (Math.abs(number) < FIRST_INEXACT_DOUBLE
                || !DIGITS.matcher(json.getText().strip()).matches()) {
            return true;
        }
        BigDecimal sent = new BigDecimal(json.getText().strip());
        return Double.isFinite(number)
                && (sent.compareTo(new BigDecimal(number)) == 0 || sent.compareTo(BigDecimal.valueOf(number)) == 0);
    }

    private Long whole(JsonParser json, long min, long max) throws IOException {
        if (isCoerced(json) && json.getTextLength() == 0) {
            return null;
        }
        boolean plain = json.currentToken() == JsonToken.VALUE_NUMBER_INT
                && json.getNumberType() != JsonParser.NumberType.BIG_INTEGER;
        try {
            long value = plain
                    ? json.getLongValue()
                    : truncated(decimal(json, WHOLE)).longValueExact();
            require(min <= value && value <= max, "out of range");
            return value;
        } catch (ArithmeticException _) {
            throw refusal("not a whole number, or out of range");
        }
    }

    private BigDecimal truncated(BigDecimal number) {
        return mayLose ? rounded(number, RoundingMode.DOWN) : number;
    }

    /** Rounding takes time in proportion to the exponent, so only a number of a long's size is rounded. */
    private static BigDecimal rounded(BigDecimal number, RoundingMode mode) {
        long digits = (long) number.precision() - number.scale();
        if (digits > DIGITS_OF_A_LONG) {
            return number;
        }
        return digits < 0 ? BigDecimal.ZERO : number.setScale(0, mode);
    }

    /** @param spelling that a string must have, unless the value may change */
    private BigDecimal decimal(JsonParser json, Pattern spelling) throws IOException {
        boolean isNumber = json.currentToken().isNumeric();
        require(isNumber || json.getTextLength() <= LONGEST_NUMBER, "expected a number");
        String text = json.getText().strip();
        try {
            BigDecimal number = new BigDecimal(text);
            require(
                    isNumber || mayLose || spelling.matcher(text).matches(),
                    "as a number the string would lose its zeros, sign or letter");
            return number;
        } catch (NumberFormatException _) {
            throw refusal("not a number, or out of range");
        }
    }

    private Instant instant(JsonParser json, boolean isNew) throws IOException {
        boolean string = json.hasToken(JsonToken.VALUE_STRING);
        boolean surelyMillis = json.hasToken(JsonToken.VALUE_NUMBER_INT) && json.getTextLength() != "2024".length();
        if (formats == null && !string && (surelyMillis || !coerces)) {
            return Instant.ofEpochMilli(whole(json, FIRST.toEpochMilli(), LAST.toEpochMilli()));
        }
        String text = json.hasToken(JsonToken.VALUE_NUMBER_FLOAT) ? withoutExponent(json) : json.getText();
        if (formats == null
                && string
                && coerces
                && !mayLose
                && DOUBTFUL_MILLIS.matcher(text).matches()) {
            throw refusal("these digits may be a date, seconds or milliseconds; give the field a format");
        }
        DateFormats usual = coerces ? DateFormats.DEFAULT : DateFormats.ISO;
        DateFormats own = formats == null ? usual : formats;
        Instant instant = (byShippedRules ? PinnedZones.SHIPPED.call(() -> own.parse(text)) : own.parse(text))
                .or(() -> isNew
                        ? Optional.empty()
                        : PinnedZones.SHIPPED.call(() -> ZoneEdition.JDK.call(() -> own.parse(text))))
                .orElseThrow(() -> refusal(
                        formats == null
                                ? "not an ISO 8601 date"
                                : "not a date of the format " + field.options().get(FieldOption.FORMAT)));
        require(!instant.isBefore(FIRST) && !instant.isAfter(LAST), "out of range");
        return instant;
    }

    private String withoutExponent(JsonParser json) throws IOException {
        BigDecimal number = decimal(json, FRACTION);
        require(Math.abs((long) number.scale()) <= LONGEST_NUMBER, "out of range");
        return number.toPlainString();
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
