package io.cutline.tools.files;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the numbers and times of which a column would keep fewer digits than a file has. */
final class Digits {
    private static final int ALWAYS_IN_A_DOUBLE = 15;
    private static final int MILLI = 3;
    private static final int MICRO = 6;
    private static final Pattern PART_OF_A_SECOND = Pattern.compile("\\d\\d:?\\d\\d[.,](\\d{0,20}[1-9])");
    private static final Pattern COUNT = Pattern.compile("-?\\d+\\.(\\d*[1-9])0*");

    private final Map<String, ObjectNode> fields;
    private final NewFields newFields;
    private final Predicate<String> mayRound;
    private final Map<String, String> firstLosses = new LinkedHashMap<>();

    /** @param fields definitions by dotted name */
    Digits(Map<String, ObjectNode> fields, NewFields newFields, Predicate<String> mayRound) {
        this.fields = fields;
        this.newFields = newFields;
        this.mayRound = mayRound;
    }

    static boolean isFinerThanMilliseconds(String time) {
        return placesOfSecond(time) > MILLI;
    }

    private static int placesOfSecond(String time) {
        if (time.indexOf('.') < 0 && time.indexOf(',') < 0) {
            return 0;
        }
        Matcher part = PART_OF_A_SECOND.matcher(time);
        return part.find() ? part.group(1).length() : 0;
    }

    void see(Row.Document row) {
        Leaves.forEach(row.source(), (name, token, text) -> see(new Cell(row.line(), name, text), token));
    }

    void see(Cell cell, JsonToken token) {
        String name = cell.column();
        if (firstLosses.containsKey(name) || mayRound.test(name)) {
            return;
        }
        JsonNode field = fields.containsKey(name) ? fields.get(name) : newFields.definition(name, token, cell.text());
        String type = field.path("type").asText();
        if (drops(type, field, cell.text())) {
            firstLosses.put(name, "%s, with more digits than its %s keeps".formatted(cell, type));
        }
    }

    Set<String> fieldsThatLose() {
        return firstLosses.keySet();
    }

    void requireAllKept() throws Ambiguity {
        if (!firstLosses.isEmpty()) {
            throw new Ambiguity(
                    "%s; give a new field another --type, such as keyword, or give --round '%s' to drop them"
                            .formatted(
                                    String.join("\n", firstLosses.values()), String.join(",", firstLosses.keySet())));
        }
    }

    /** False for a value that is not of the type at all, which the index will reject. */
    private static boolean drops(String type, JsonNode field, String text) {
        try {
            return switch (type) {
                case "date" -> placesOfSecond(field, text) > MILLI;
                case "date_nanos" -> placesOfSecond(field, text) > MICRO;
                case "double", "float", "half_float" -> isRoundedByDouble(text);
                case "scaled_float" ->
                    hasFraction(number(text)
                            .multiply(number(field.path("scaling_factor").asText())));
                case "long", "unsigned_long", "integer", "short", "byte" ->
                    field.path("coerce").asBoolean() && hasFraction(number(text));
                default -> false;
            };
        } catch (NumberFormatException | ArithmeticException _) {
            return false;
        }
    }

    private static int placesOfSecond(JsonNode field, String text) {
        Matcher count = COUNT.matcher(text);
        String format = field.path("format").asText("epoch_millis");
        return count.matches()
                ? count.group(1).length() + (format.contains("epoch_millis") ? MILLI : 0)
                : placesOfSecond(text);
    }

    private static BigDecimal number(String text) {
        if (text.length() > StreamReadConstraints.DEFAULT_MAX_NUM_LEN) {
            throw new NumberFormatException("too long");
        }
        return new BigDecimal(text.strip()).stripTrailingZeros();
    }

    private static boolean hasFraction(BigDecimal number) {
        return number.stripTrailingZeros().scale() > 0;
    }

    /** A double may have been written with any number of its digits, as 0.1 and as 0.10000000000000001. */
    private static boolean isRoundedByDouble(String text) {
        if (text.length() <= ALWAYS_IN_A_DOUBLE && text.indexOf('e') < 0 && text.indexOf('E') < 0) {
            return false;
        }
        BigDecimal number = number(text);
        double near = number.doubleValue();
        return Double.isFinite(near)
                && BigDecimal.valueOf(near).compareTo(number) != 0
                && new BigDecimal(near)
                                .round(new MathContext(number.precision()))
                                .compareTo(number)
                        != 0;
    }
}
