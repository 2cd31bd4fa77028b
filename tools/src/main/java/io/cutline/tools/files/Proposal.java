package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Guesses a mapping under which the documents that it was shown can be loaded. */
final class Proposal {
    /** A longer string is taken for prose, which is searched by its words and seldom joined on. */
    static final int LONGEST_KEYWORD = 256;

    /** Later lines can only widen a type. One that fits none is refused, and does not cost the others their column. */
    private static final int SAMPLE_LINES = 10_000;

    private static final int MOST_PLACES = 18;
    private static final BigDecimal MOST_UNITS = BigDecimal.valueOf(Long.MAX_VALUE);

    private static final String UNMAPPED = "";
    private static final String NESTED = "nested";

    /** The kind of an array that holds nothing, and so fits a nested field. */
    private static final String EMPTY = "[]";

    // As far as a cluster takes nested fields.
    private static final int MOST_ELEMENTS = 10_000;
    private static final int MOST_DEPTH = 8;

    private static final Set<String> STRINGS = Set.of("date", "date_nanos", "keyword", "text");
    private static final Map<String, String> NARROWER =
            Map.of("double", "long", "text", "keyword", "date_nanos", "date", NESTED, EMPTY);

    /** As text, these do not compare with each other, or with a query's literal, as what they stand for does. */
    private static final Pattern MISORDERED =
            Pattern.compile("-?(0|[1-9]\\d*)\\.\\d\\d|(?!\\d{4}-\\d\\d-\\d\\d [\\d:.]+$)" + ColumnSurvey.SOME_DATE);

    private final Map<String, String> declared;
    private final Map<String, String> chosen;
    private final Map<String, Set<String>> seen = new LinkedHashMap<>();
    private final Map<String, BigDecimal> largest = new HashMap<>();
    private final Map<String, Integer> places = new HashMap<>();
    private final Map<String, Cell> firstMisordered = new HashMap<>();
    private final Set<String> withWords = new HashSet<>();

    /**
     * @param declared the types that the file gives, to which its rows may add
     * @param chosen those that the user gives
     */
    Proposal(Map<String, String> declared, Map<String, String> chosen) {
        this.declared = declared;
        this.chosen = chosen;
        declared.keySet().forEach(name -> seen.put(name, new HashSet<>()));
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
                if (line <= SAMPLE_LINES || declared.containsKey(name) || kinds.contains(NARROWER.get(kind))) {
                    kinds.add(kind);
                }
                if (kind.equals(NESTED)) {
                    value.forEach(element -> show(line, name + ".", element));
                }
                if (value.isTextual() && !declared.containsKey(name) && !withWords.contains(name)) {
                    showString(new Cell(line, name, value.asText()));
                }
                if (value.isNumber() && declared.getOrDefault(name, "").startsWith(RemoteIndex.DECIMAL)) {
                    largest.merge(name, value.decimalValue().abs(), BigDecimal::max);
                    places.merge(
                            name,
                            Math.max(
                                    0, value.decimalValue().stripTrailingZeros().scale()),
                            Math::max);
                }
            }
        }
    }

    private void showString(Cell cell) {
        if (MISORDERED.matcher(cell.text()).matches() && !DateSpelling.isIso(cell.text())) {
            firstMisordered.putIfAbsent(cell.column(), cell);
        } else if (!cell.text().isEmpty()
                && !ColumnSurvey.SOME_DATE.matcher(cell.text()).matches()
                && DecimalMark.POINT.read(cell.text()).isEmpty()) {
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
            if (!type.equals(UNMAPPED)) {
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
        return canBeField(name)
                ? chosen.getOrDefault(name, declared.containsKey(name) ? fitted(name) : widest(seen.get(name)))
                : UNMAPPED;
    }

    /** The declared type, or the nearest that holds the values. */
    private String fitted(String name) {
        String type = declared.get(name);
        if (type.startsWith(RemoteIndex.DECIMAL)) {
            BigDecimal most = largest.getOrDefault(name, BigDecimal.ZERO);
            return IntStream.of(
                            Integer.parseInt(type.substring(RemoteIndex.DECIMAL.length())),
                            places.getOrDefault(name, 0))
                    .filter(scale ->
                            scale <= MOST_PLACES && most.movePointRight(scale).compareTo(MOST_UNITS) <= 0)
                    .mapToObj(scale -> RemoteIndex.DECIMAL + scale)
                    .findFirst()
                    .orElse("double");
        }
        return seen.get(name).stream()
                .filter(kind -> type.equals(NARROWER.get(kind)))
                .findAny()
                .orElse(type);
    }

    private static String widest(Set<String> kinds) {
        if (kinds.contains(EMPTY)) {
            return kinds.equals(Set.of(EMPTY, NESTED)) ? NESTED : UNMAPPED;
        } else if (kinds.size() == 1) {
            return kinds.iterator().next();
        } else if (kinds.equals(Set.of("long", "double"))) {
            return "double";
        } else if (kinds.equals(Set.of("date", "date_nanos"))) {
            return "date_nanos";
        } else if (STRINGS.containsAll(kinds)) {
            return kinds.contains("text") ? "text" : "keyword";
        }
        return UNMAPPED;
    }

    private static String typeOf(JsonNode value) {
        if (value.isTextual()) {
            String plain = value.asText().length() > LONGEST_KEYWORD ? "text" : "keyword";
            if (!DateSpelling.isIso(value.asText())) {
                return plain;
            }
            return Digits.isFinerThanMilliseconds(value.asText()) ? "date_nanos" : "date";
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
