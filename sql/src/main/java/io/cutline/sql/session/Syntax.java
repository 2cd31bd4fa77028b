package io.cutline.sql.session;

import io.cutline.core.ErrorCode;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The values that settings take. Each method gives a value's canonical form, or fails and says what it expected. */
final class Syntax {
    /** The search path of postgres_fdw, which writes out every schema. */
    static final String CATALOG_ONLY = "pg_catalog";

    private static final Pattern SCHEMA = Pattern.compile("(?:\"[^\"]*+\")++|[^,\\s]++");
    private static final Pattern DURATION = Pattern.compile(" *([0-9]{1,12}(?:\\.[0-9]{0,6})?) *+(d|h|min|s|ms|) *");
    private static final List<String> UNITS = List.of("d", "h", "min", "s", "ms", "");
    private static final long[] UNIT_MILLIS = {86_400_000, 3_600_000, 60_000, 1_000, 1, 1};

    private Syntax() {}

    static UnaryOperator<String> oneOf(String... choices) {
        return value -> Arrays.stream(choices)
                .filter(value::equalsIgnoreCase)
                .findFirst()
                .orElseThrow(() -> ErrorCode.BAD_REQUEST.error("expected one of ", String.join(", ", choices)));
    }

    /**
     * For a setting whose other values would change results.
     *
     * @param canonical null to keep the value as it is
     */
    static UnaryOperator<String> supported(String pattern, String canonical) {
        Pattern allowed = Pattern.compile(pattern, Pattern.CASE_INSENSITIVE);
        return value -> {
            if (!allowed.matcher(value).matches()) {
                throw ErrorCode.UNSUPPORTED.error("only the default is supported");
            }
            return canonical == null ? value : canonical;
        };
    }

    /** One of these languages, in any encoding. No name stands for the server's own, which is C. */
    static UnaryOperator<String> locale(String languages) {
        return supported("((" + languages + ")(\\.[\\w-]+)?)?", null);
    }

    static String noTimeout(String value) {
        return supported("0", null).apply(duration(value));
    }

    /** Bare names are looked up in {@code public} and {@code pg_catalog}. A schema that does not exist adds nothing to that. */
    static String searchPath(String value) {
        Predicate<String> lists = schema -> SCHEMA.matcher(value)
                .results()
                .anyMatch(listed -> listed.group().equalsIgnoreCase(schema)
                        || listed.group().equals('"' + schema + '"'));
        if (!(lists.test("public") || value.equals(CATALOG_ONLY))
                || lists.test("information_schema")
                || lists.test("cutline")) {
            throw ErrorCode.UNSUPPORTED.error(
                    "the path must be pg_catalog alone, or have public and neither information_schema nor cutline");
        }
        return value;
    }

    static String isolation(String value) {
        return oneOf("read uncommitted", "read committed", "repeatable read", "serializable")
                .apply(value);
    }

    static String bool(String value) {
        return switch (value.toLowerCase(Locale.ROOT)) {
            case "on", "true", "t", "yes", "y", "1" -> "on";
            case "off", "false", "f", "no", "n", "0" -> "off";
            default -> throw ErrorCode.BAD_REQUEST.error("expected on or off");
        };
    }

    static String cutId(String value) {
        if (!value.matches("[0-9]{0,19}") || new BigInteger("0" + value).bitLength() >= Long.SIZE) {
            throw ErrorCode.BAD_REQUEST.error("expected the id of a cut");
        }
        return value.isEmpty() ? "0" : value;
    }

    /** In the largest unit that holds it exactly. */
    static String duration(String value) {
        long millis = millis(value);
        int unit = 0;
        while (millis % UNIT_MILLIS[unit] != 0) {
            unit++;
        }
        return millis == 0 ? "0" : millis / UNIT_MILLIS[unit] + UNITS.get(unit);
    }

    static long millis(String value) {
        Matcher parts = DURATION.matcher(value);
        double millis =
                parts.matches() ? Double.parseDouble(parts.group(1)) * UNIT_MILLIS[UNITS.indexOf(parts.group(2))] : -1;
        if (millis < 0 || millis > Integer.MAX_VALUE) {
            throw ErrorCode.BAD_REQUEST.error("expected a time of up to 24 days, such as 500ms, 30s or 5min");
        }
        return Math.round(millis);
    }

    static String cutWindow(String value) {
        String canonical = duration(value);
        if (millis(canonical) < 1 || millis(canonical) > CutKeys.LONGEST_WINDOW.toMillis()) {
            throw ErrorCode.BAD_REQUEST.error("expected a time from 1ms to ", CutKeys.LONGEST_WINDOW.toSeconds(), "s");
        }
        return canonical;
    }

    static String fraction(String value) {
        if (!value.matches("0?\\.\\d{1,17}|[01](\\.0{0,17})?")) {
            throw ErrorCode.BAD_REQUEST.error("expected a number from 0 to 1");
        }
        return value;
    }
}
