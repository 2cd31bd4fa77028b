package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Guesses a mapping under which the documents that it was shown can be loaded. */
final class Proposal {
    /** A longer string is taken for prose, which is searched by its words and seldom joined on. */
    static final int LONGEST_KEYWORD = 256;

    /** Later lines can only widen a type. One that fits none is refused, and does not cost the others their column. */
    private static final int SAMPLE_LINES = 10_000;

    /** A number with more places is a measure or a quotient, which was rounded before. */
    private static final int PLACES_OF_MONEY = 4;

    private static final String UNMAPPED = "";
    private static final String NESTED = "nested";

    /** The kind of an array that holds nothing, and so fits a nested field. */
    private static final String EMPTY = "[]";

    // As far as a cluster takes nested fields.
    private static final int MOST_ELEMENTS = 10_000;
    private static final int MOST_DEPTH = 8;

    private static final Set<String> STRINGS = Set.of("date", "keyword", "text");
    private static final Map<String, String> NARROWER = Map.of("double", "long", "text", "keyword", NESTED, EMPTY);

    /** As text, these do not compare with each other, or with a query's literal, as what they stand for does. */
    private static final Pattern MISORDERED =
            Pattern.compile("-?(0|[1-9]\\d*)\\.\\d\\d|(?!\\d{4}-\\d\\d-\\d\\d)" + ColumnSurvey.SOME_DATE);

    private final Map<String, String> declared;
    private final Map<String, String> chosen;
    private final Map<String, Set<String>> seen = new LinkedHashMap<>();
    private final Map<String, Cell> firstRounded = new HashMap<>();
    private final Map<String, Cell> firstMisordered = new HashMap<>();
    private final Set<String> withWords = new HashSet<>();

    /**
     * @param declared the types that the file gives
     * @param chosen those that the user gives
     */
    Proposal(Map<String, String> declared, Map<String, String> chosen) {
        this.declared = declared;
        this.chosen = chosen;
        declared.keySet().forEach(name -> seen.put(name, new HashSet<>()));
    }

    /** Whether it is a whole number or an amount that a {@code double} would show with other digits. */
    static boolean isRoundedByDouble(BigDecimal number) {
        double near = number.doubleValue();
        return Double.isInfinite(near)
                || (number.scale() <= PLACES_OF_MONEY
                        && new BigDecimal(near)
                                        .round(new MathContext(number.precision()))
                                        .compareTo(number)
                                != 0);
    }

    static Ambiguity rounded(Cell cell) {
        return new Ambiguity(
                "%s, with more digits than a double has; give --type '%s=double' to round it, or another type"
                        .formatted(cell, cell.column()));
    }

    void show(long line, JsonNode document) {
        show(line, "", document);
    }

    private void show(long line, String prefix, JsonNode object) {
        for (var property : object.properties()) {
            String name = prefix + property.getKey();
            JsonNode value = property.getValue();
            if (value.isObject()) {
                show(line, name + ".", value);
            } else if (!value.isNull()
                    && (line <= SAMPLE_LINES || seen.containsKey(name) || chosen.containsKey(name))) {
                Set<String> kinds = seen.computeIfAbsent(name, _ -> new HashSet<>());
                String kind = typeOf(value);
                if (line <= SAMPLE_LINES || kinds.contains(NARROWER.get(kind))) {
                    kinds.add(kind);
                }
                if (kind.equals(NESTED)) {
                    value.forEach(element -> show(line, name + ".", element));
                }
                if (value.isTextual() && !declared.containsKey(name) && !withWords.contains(name)) {
                    showString(new Cell(line, name, value.asText()));
                }
                // JSON with a point is a double already, which a decimal that a file declares is not.
                if ((declared.containsKey(name) ? value.isNumber() : value.isIntegralNumber())
                        && value.decimalValue().precision() > NumbersSeen.ALWAYS_EXACT_DIGITS
                        && !firstRounded.containsKey(name)
                        && isRoundedByDouble(value.decimalValue())) {
                    firstRounded.put(name, new Cell(line, name, value.asText()));
                }
            }
        }
    }

    private void showString(Cell cell) {
        if (MISORDERED.matcher(cell.text()).matches()) {
            firstMisordered.putIfAbsent(cell.column(), cell);
        } else if (!cell.text().isEmpty() && DecimalMark.POINT.read(cell.text()).isEmpty()) {
            withWords.add(cell.column());
            firstMisordered.remove(cell.column());
        }
    }

    /** Types by dotted name, in the order first seen. */
    Map<String, String> types() throws Ambiguity {
        for (String name : chosen.keySet()) {
            if (!seen.containsKey(name)) {
                throw new Ambiguity("--type names " + name + ", and it has no such field");
            }
        }
        List<String> doubts = seen.keySet().stream()
                .filter(name -> firstMisordered.containsKey(name)
                        && !chosen.containsKey(name)
                        && typeOfField(name).equals("keyword"))
                .map(firstMisordered::get)
                .map(cell ->
                        "%s, a string that may stand for an amount or a date; give %s, or double, or first create the index with that date's format"
                                .formatted(cell, cell.asText()))
                .toList();
        if (!doubts.isEmpty()) {
            throw new Ambiguity(String.join("\n", doubts));
        }
        Map<String, String> types = new LinkedHashMap<>();
        for (String name : seen.keySet()) {
            String type = typeOfField(name);
            if (type.equals("double") && !chosen.containsKey(name) && firstRounded.containsKey(name)) {
                throw rounded(firstRounded.get(name));
            } else if (!type.equals(UNMAPPED)) {
                types.put(name, type);
            }
        }
        return types;
    }

    List<String> unmapped() {
        return seen.keySet().stream()
                .filter(name -> typeOfField(name).equals(UNMAPPED))
                .toList();
    }

    private boolean canBeField(String name) {
        boolean alsoAnObject =
                !isNested(name) && seen.keySet().stream().anyMatch(other -> other.startsWith(name + "."));
        List<String> around = seen.keySet().stream()
                .filter(other -> name.startsWith(other + "."))
                .toList();
        // An underscore begins the names of the hidden columns.
        return !alsoAnObject
                && around.size() <= MOST_DEPTH
                && around.stream().allMatch(outer -> isNested(outer) && !name.startsWith(outer + "._"))
                && !name.startsWith("_")
                && Arrays.stream(name.split("\\.", -1)).noneMatch(String::isBlank);
    }

    private boolean isNested(String name) {
        return widest(seen.get(name)).equals(NESTED);
    }

    private String typeOfField(String name) {
        Set<String> kinds = seen.get(name);
        String type = declared.getOrDefault(name, widest(kinds));
        return canBeField(name)
                ? chosen.getOrDefault(name, type.equals("keyword") && kinds.contains("text") ? "text" : type)
                : UNMAPPED;
    }

    private static String widest(Set<String> kinds) {
        if (kinds.contains(EMPTY)) {
            return kinds.equals(Set.of(EMPTY, NESTED)) ? NESTED : UNMAPPED;
        } else if (kinds.size() == 1) {
            return kinds.iterator().next();
        } else if (kinds.equals(Set.of("long", "double"))) {
            return "double";
        } else if (STRINGS.containsAll(kinds)) {
            return kinds.contains("text") ? "text" : "keyword";
        }
        return UNMAPPED;
    }

    private static String typeOf(JsonNode value) {
        if (value.isTextual()) {
            String plain = value.asText().length() > LONGEST_KEYWORD ? "text" : "keyword";
            return DateSpelling.isIso(value.asText()) ? "date" : plain;
        } else if (value.isIntegralNumber()) {
            return value.canConvertToLong() ? "long" : UNMAPPED;
        } else if (value.isNumber()) {
            return "double";
        } else if (value.isArray()
                && value.size() <= MOST_ELEMENTS
                && value.valueStream().allMatch(each -> each.isObject() || each.isNull())) {
            return value.valueStream().anyMatch(JsonNode::isObject) ? NESTED : EMPTY;
        }
        return value.isBoolean() ? "boolean" : UNMAPPED;
    }
}
