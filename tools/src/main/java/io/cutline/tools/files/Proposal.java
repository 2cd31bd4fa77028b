package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Guesses a mapping under which the documents that it was shown can be loaded. */
final class Proposal {
    /** A longer string is taken for prose, which is searched by its words and seldom joined on. */
    static final int LONGEST_KEYWORD = 256;

    /** An index has no more, and a file has many more only if its keys are data. */
    private static final int MOST_FIELDS = 1_000;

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
    private static final Set<String> DATES = Set.of("date", "date_nanos");
    private static final Map<String, String> NARROWER =
            Map.of("double", "long", "text", "keyword", "date_nanos", "date", NESTED, EMPTY);

    /** A dynamic index takes this for a date too. */
    private static final Pattern SLASHED = Pattern.compile("\\d{4}/\\d\\d/\\d\\d( \\d\\d:\\d\\d:\\d\\d)?");

    private static final Pattern FRACTION = Pattern.compile("-?(0|[1-9]\\d*)\\.\\d+");

    /** ISO 8601 with a T or a space, as {@link DateSpelling#isIso} takes it. JSON is stored as it was written, so its field must read both. */
    private static final String SPACED_FORMAT = "strict_date_optional_time||yyyy-MM-dd HH:mm[:ss"
            + IntStream.iterate(9, places -> places > 0, places -> places - 1)
                    .mapToObj(places -> "[." + "S".repeat(places) + "]")
                    .collect(Collectors.joining())
            + "][XXX][X]";

    private final Map<String, String> declared;
    private final Map<String, String> chosen;
    private final Predicate<String> isLeftUnmapped;

    /** For each field, the first value of each kind. */
    private final Map<String, Map<String, Cell>> seen = new LinkedHashMap<>();

    private final Map<String, BigDecimal> largest = new HashMap<>();
    private final Map<String, Integer> places = new HashMap<>();
    private final Map<String, Lookalikes> misordered = new HashMap<>();
    private final Map<String, Lookalikes> dates = new HashMap<>();

    /** The fields that have a space between a day and its time. */
    private final Set<String> spaced = new HashSet<>();

    /**
     * @param declared the types that the file gives, to which its rows may add
     * @param chosen those that the user gives
     */
    Proposal(Map<String, String> declared, Map<String, String> chosen, Predicate<String> isLeftUnmapped) {
        this.declared = declared;
        this.chosen = chosen;
        this.isLeftUnmapped = isLeftUnmapped;
        declared.keySet().stream()
                .filter(isLeftUnmapped.negate())
                .forEach(name -> seen.put(name, new LinkedHashMap<>()));
    }

    void show(long line, JsonNode document) throws Ambiguity {
        show(line, "", document);
    }

    private void show(long line, String prefix, JsonNode object) throws Ambiguity {
        for (var property : object.properties()) {
            String name = prefix + property.getKey();
            JsonNode value = property.getValue();
            if (value.isObject()) {
                show(line, name + ".", value);
            } else if (!value.isNull() && !isLeftUnmapped.test(name)) {
                String kind = typeOf(value);
                seen.computeIfAbsent(name, _ -> new LinkedHashMap<>())
                        .computeIfAbsent(
                                kind, _ -> new Cell(line, name, value.isTextual() ? value.asText() : value.toString()));
                if (seen.size() > MOST_FIELDS) {
                    throw new Ambiguity(
                            "with %s in line %d it has over %,d fields; give --unmapped with the object whose keys are data"
                                    .formatted(name, line, MOST_FIELDS));
                }
                if (kind.equals(NESTED)) {
                    for (JsonNode element : value) {
                        show(line, name + ".", element);
                    }
                }
                if (value.isTextual() && !declared.containsKey(name)) {
                    showString(new Cell(line, name, value.asText()));
                }
                for (JsonNode each : value.isArray() ? value : List.of(value)) {
                    if (each.isTextual() && each.asText().contains(" ") && DateSpelling.isIso(each.asText())) {
                        spaced.add(name);
                    }
                }
                if (value.isNumber() && declared.getOrDefault(name, "").startsWith(FieldSpec.DECIMAL)) {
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
        String text = cell.text();
        dates.computeIfAbsent(cell.column(), _ -> new Lookalikes(DateSpelling::isIso))
                .add(cell);
        boolean provesNothing = text.isEmpty()
                || DateSpelling.isIso(text)
                || (DecimalMark.POINT.read(text).isPresent()
                        && !FRACTION.matcher(text).matches());
        if (!provesNothing) {
            misordered
                    .computeIfAbsent(
                            cell.column(),
                            _ -> new Lookalikes(FRACTION.asMatchPredicate().or(DateSigns::areIn)))
                    .add(cell);
        }
    }

    /** What the user must settle before the field gets a type. */
    private Optional<String> doubtAbout(String name) {
        Map<String, Cell> kinds = seen.get(name);
        String type = typeOfField(name);
        Optional<Cell> word = Optional.ofNullable(kinds.get("keyword"));
        if (type.equals("keyword")) {
            return Optional.ofNullable(misordered.get(name))
                    .flatMap(Lookalikes::first)
                    .map(cell ->
                            "%s, a string that may stand for an amount or a date; give %s, or double, or that date's format as in --type '%s=date:dd/MM/yyyy'"
                                    .formatted(cell, cell.asText(), name))
                    .or(() -> word.filter(_ -> dates.get(name).first().isPresent())
                            .map(cell -> ColumnSurvey.missingOrText(cell, "among dates")
                                    .getMessage()));
        }
        return word.filter(_ -> type.equals(UNMAPPED) && canBeField(name) && !kinds.containsKey(UNMAPPED))
                .map(cell -> ColumnSurvey.missingOrText(cell, "among values of another kind")
                                .getMessage() + " or --unmapped '" + name + "'");
    }

    /** Types by dotted name, in the order first seen. */
    Map<String, String> types() throws Ambiguity {
        for (String name : chosen.keySet()) {
            if (!seen.containsKey(name)) {
                throw new Ambiguity("--type names " + name + ", and it has no such field");
            }
        }
        requireNoDoubt(name -> !chosen.containsKey(name) && !declared.containsKey(name));
        Map<String, String> types = new LinkedHashMap<>();
        for (String name : seen.keySet()) {
            String type = typeOfField(name);
            if (!type.equals(UNMAPPED)) {
                types.put(name, withFormat(name, type));
            }
        }
        return types;
    }

    /** For a dynamic index, which would take any string for text that is not ISO 8601 to the letter. It settles the other kinds itself. */
    Map<String, String> typesOfStrings() throws Ambiguity {
        requireNoDoubt(name -> typeOfField(name).equals("keyword")
                && !SLASHED.matcher(seen.get(name).get("keyword").text()).matches());
        Map<String, String> types = new LinkedHashMap<>();
        seen.keySet().stream()
                .filter(name -> spaced.contains(name) && DATES.contains(typeOfField(name)))
                .forEach(name -> types.put(
                        name, withFormat(name, typeOfField(name) + (isInAnArray(name) ? FieldSpec.ARRAY : ""))));
        return types;
    }

    /** A dynamic index makes no nested fields. */
    private boolean isInAnArray(String name) {
        return seen.keySet().stream().anyMatch(outer -> name.startsWith(outer + "."));
    }

    private void requireNoDoubt(Predicate<String> isGuessed) throws Ambiguity {
        List<String> doubts = seen.keySet().stream()
                .filter(isGuessed)
                .flatMap(name -> doubtAbout(name).stream())
                .toList();
        if (!doubts.isEmpty()) {
            throw new Ambiguity(String.join("\n", doubts));
        }
    }

    private String withFormat(String name, String type) {
        FieldSpec field = FieldSpec.of(type);
        return spaced.contains(name) && field.isDate() && field.format().isEmpty()
                ? field.name() + ":" + SPACED_FORMAT + (field.isArray() ? FieldSpec.ARRAY : "")
                : type;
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
        return widest(seen.get(name).keySet()).equals(NESTED);
    }

    private String typeOfField(String name) {
        return canBeField(name)
                ? chosen.getOrDefault(
                        name,
                        declared.containsKey(name)
                                ? fitted(name)
                                : widest(seen.get(name).keySet()))
                : UNMAPPED;
    }

    /** The declared type, or the nearest that holds the values. */
    private String fitted(String name) {
        String type = declared.get(name);
        if (type.startsWith(FieldSpec.DECIMAL)) {
            BigDecimal most = largest.getOrDefault(name, BigDecimal.ZERO);
            return IntStream.of(
                            Integer.parseInt(type.substring(FieldSpec.DECIMAL.length())), places.getOrDefault(name, 0))
                    .filter(scale ->
                            scale <= MOST_PLACES && most.movePointRight(scale).compareTo(MOST_UNITS) <= 0)
                    .mapToObj(scale -> FieldSpec.DECIMAL + scale)
                    .findFirst()
                    .orElse("double");
        }
        return seen.get(name).keySet().stream()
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
        } else if (kinds.equals(DATES)) {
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
