package io.cutline.core.expr.value;

import com.fasterxml.jackson.core.io.NumberInput;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Interval;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import java.util.function.DoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** PostgreSQL's text for each type, as the wire protocol, literals and casts use it. */
public final class TextFormat {
    private static final Pattern INTEGER = Pattern.compile("[+-]?\\d++");
    private static final Pattern DECIMAL = Pattern.compile("[+-]?(\\d++\\.?+\\d*+|\\.\\d++)(?:[eE][+-]?\\d++)?");
    private static final Pattern NOT_FINITE = Pattern.compile("[+-]?(?:nan|inf|infinity)", Pattern.CASE_INSENSITIVE);
    private static final Pattern HEXADECIMAL = Pattern.compile("[+-]?0[xX]\\.?\\p{XDigit}");
    private static final String SPACE = " \t\n\r\f\u000B";
    /** Longer than any numeric. Reading digits takes quadratic time, so their count must be bounded first. */
    private static final int MAX_NUMERIC_LENGTH = 150_000;

    private TextFormat() {}

    /** In UTC. */
    public static String format(Type type, Object value) {
        return format(type, value, Zone.UTC);
    }

    /** The text of a boxed value that is not null. Only a {@code timestamptz} depends on the zone. */
    public static String format(Type type, Object value, Zone zone) {
        Values.spendOn(value);
        return switch (type) {
            case BOOLEAN -> (Boolean) value ? "t" : "f";
            case SMALLINT, INTEGER, OID, BIGINT, TEXT, UNKNOWN, JSON, JSONB -> value.toString();
            case TIME -> ClockText.format((Long) value);
            case NUMERIC -> ((BigDecimal) value).toPlainString();
            case DOUBLE -> formatFloating((Double) value, TextFormat::shortestDouble, 15);
            case REAL -> formatFloating((Float) value, real -> shortestReal((float) real), 6);
            case DATE, TIMESTAMP, TIMESTAMPTZ -> TimeText.format(type, (Long) value, zone);
            case INTERVAL -> IntervalText.format((Interval) value);
            default -> ArrayText.format((SqlArray) value, zone);
        };
    }

    /** In UTC. */
    public static Object parse(Type type, String text) {
        return parse(type, text, Zone.UTC);
    }

    /** The boxed value, or the error that PostgreSQL gives. The zone is that of a {@code timestamptz} that names none. */
    public static Object parse(Type type, String text, Zone zone) {
        Effort.spend(text.length());
        String bare = Strings.trim(text, SPACE, true, true);
        return switch (type) {
            case TEXT, UNKNOWN -> text;
            case BOOLEAN -> parseBoolean(bare);
            case SMALLINT, INTEGER, OID, BIGINT -> parseInteger(type, bare);
            case NUMERIC -> parseNumeric(bare);
            case DOUBLE -> parseDouble(bare);
            case DATE, TIMESTAMP, TIMESTAMPTZ -> TimeText.parse(type, bare, zone);
            case INTERVAL -> IntervalText.parse(bare);
            case REAL -> {
                double wide = parseDouble(bare);
                yield Reals.checked(
                        Double.isFinite(wide) ? Float.parseFloat(bare) : (float) wide,
                        Double.isInfinite(wide),
                        wide == 0);
            }
            case JSON -> JsonText.checked(text);
            case JSONB -> Jsonb.normalized(text);
            case TIME -> ClockText.parse(bare);
            default -> ArrayText.parse(type.scalar(), bare, zone);
        };
    }

    /** @param digits gives the shortest that read back as the same double or real */
    private static String formatFloating(double value, DoubleFunction<BigDecimal> digits, int leastWithExponent) {
        if (!Double.isFinite(value)) {
            return Double.toString(value);
        }
        String sign = Math.copySign(1, value) < 0 ? "-" : "";
        BigDecimal shortest = digits.apply(Math.abs(value)).stripTrailingZeros();
        int exponent = shortest.precision() - shortest.scale() - 1;
        if (exponent >= -4 && exponent < leastWithExponent) {
            return sign + shortest.toPlainString();
        }
        return sign
                + shortest.scaleByPowerOfTen(-exponent).toPlainString()
                + (exponent < 0 ? "e-" : "e+")
                + (Math.abs(exponent) < 10 ? "0" : "")
                + Math.abs(exponent);
    }

    /**
     * The JDK gives at least two digits, which shows in the very least doubles. And it may give a number that is half way to the
     * next double, which can be short only beyond 2^53. PostgreSQL does neither.
     */
    private static BigDecimal shortestDouble(double value) {
        BigDecimal usual = BigDecimal.valueOf(value);
        boolean tiny = value > 0 && value < 1e-320;
        if (!tiny && value < 0x1p53) {
            return usual;
        }
        int leastDigits = tiny ? 1 : usual.stripTrailingZeros().precision();
        return shortest(value, Math.nextDown(value), Math.ulp(value), leastDigits);
    }

    private static BigDecimal shortestReal(float value) {
        return value == 0 ? BigDecimal.ZERO : shortest(value, Math.nextDown(value), Math.ulp(value), 1);
    }

    /** The fewest digits that are nearer to the value than to either of its neighbours. */
    private static BigDecimal shortest(double value, double below, double stepUp, int leastDigits) {
        BigDecimal exact = new BigDecimal(value);
        BigDecimal low = exact.add(new BigDecimal(below)).divide(BigDecimal.TWO);
        BigDecimal high = exact.add(new BigDecimal(stepUp).divide(BigDecimal.TWO));
        for (int digits = leastDigits; ; digits++) {
            for (RoundingMode mode : List.of(RoundingMode.HALF_EVEN, RoundingMode.UP, RoundingMode.DOWN)) {
                BigDecimal rounded = exact.round(new MathContext(digits, mode));
                if (rounded.compareTo(low) > 0 && rounded.compareTo(high) < 0) {
                    return rounded;
                }
            }
        }
    }

    private static boolean parseBoolean(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> true;
            case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> false;
            default -> throw invalid(Type.BOOLEAN, text);
        };
    }

    private static long parseInteger(Type type, String text) {
        if (!INTEGER.matcher(text).matches()) {
            throw invalid(type, text);
        }
        try {
            return Numerics.unsignedIfOid(Numerics.checkRange(Long.parseLong(text), type), type);
        } catch (NumberFormatException _) {
            throw Numerics.outOfRange(type);
        }
    }

    private static BigDecimal parseNumeric(String text) {
        if (NOT_FINITE.matcher(text).matches()) {
            return Numerics.of(parseDouble(text));
        }
        if (!DECIMAL.matcher(text).matches()) {
            throw invalid(Type.NUMERIC, text);
        }
        return Numerics.of(decimal(text));
    }

    /** Of a number that is well formed. It is within the range of a numeric, but its exponent is not yet written out. */
    static BigDecimal decimal(String text) {
        if (text.length() > MAX_NUMERIC_LENGTH) {
            throw Numerics.overflow();
        }
        try {
            BigDecimal value = NumberInput.parseBigDecimal(text, /* useFastParser= */ true);
            Numerics.checkDigits(value);
            return value;
        } catch (NumberFormatException _) {
            throw Numerics.overflow();
        }
    }

    private static double parseDouble(String text) {
        if (NOT_FINITE.matcher(text).matches()) {
            if (text.toLowerCase(Locale.ROOT).endsWith("nan")) {
                return Double.NaN;
            }
            return text.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
        }
        Matcher decimal = DECIMAL.matcher(text);
        if (HEXADECIMAL.matcher(text).lookingAt()) {
            throw ErrorCode.UNSUPPORTED.error("the hexadecimal number \"", text, "\" is not supported");
        } else if (!decimal.matches()) {
            throw invalid(Type.DOUBLE, text);
        }
        double value = Double.parseDouble(text);
        if (Double.isInfinite(value) || (value == 0 && decimal.group(1).chars().anyMatch(c -> c > '0'))) {
            throw Numerics.outOfRange(Type.DOUBLE);
        }
        return value;
    }

    private static CutlineException invalid(Type type, String text) {
        return ErrorCode.INVALID_TEXT.error("invalid input syntax for type ", type.sqlName(), ": \"", text, "\"");
    }
}
