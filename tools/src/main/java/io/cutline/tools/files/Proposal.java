package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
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
    private static final Pattern DATE =
            Pattern.compile("\\d{4}-\\d\\d-\\d\\d(T\\d\\d:\\d\\d(:\\d\\d(\\.\\d{1,9})?)?(Z|[-+]\\d\\d(:\\d\\d)?)?)?");

    /** A longer string is taken for prose, which is searched by its words and seldom joined on. */
    private static final int LONGEST_KEYWORD = 256;

    private static final String UNMAPPED = "";
    private static final Set<String> STRINGS = Set.of("date", "keyword", "text");

    private final boolean fromCells;
    private final Map<String, String> declared = new HashMap<>();
    private final Map<String, Set<String>> seen = new LinkedHashMap<>();

    /** @param fromCells whether every value was text in the file, and so may be a string if nothing else fits */
    Proposal(boolean fromCells) {
        this.fromCells = fromCells;
    }

    static boolean isDate(String text) {
        return DATE.matcher(text).matches();
    }

    void show(JsonNode document) {
        show("", document);
    }

    private void show(String prefix, JsonNode object) {
        for (var property : object.properties()) {
            String name = prefix + property.getKey();
            JsonNode value = fromCells ? Cells.guess(property.getValue().asText()) : property.getValue();
            boolean blankCell = fromCells && value.asText().isEmpty();
            if (value.isObject()) {
                show(name + ".", value);
            } else if (!value.isNull() && !blankCell) {
                seen.computeIfAbsent(name, _ -> new HashSet<>()).add(typeOf(value));
            }
        }
    }

    /** Takes a file's word for these fields' types. Call it before {@link #show}. */
    void declare(Map<String, String> types) {
        declared.putAll(types);
        types.keySet().forEach(name -> seen.put(name, new HashSet<>()));
    }

    /** Types by dotted name, in the order first seen. */
    Map<String, String> types() {
        Map<String, String> types = new LinkedHashMap<>();
        seen.forEach((name, kinds) -> types.put(name, canBeField(name) ? typeOfField(name, kinds) : UNMAPPED));
        types.values().removeIf(UNMAPPED::equals);
        return types;
    }

    List<String> unmapped() {
        Set<String> mapped = types().keySet();
        return seen.keySet().stream().filter(name -> !mapped.contains(name)).toList();
    }

    private boolean canBeField(String name) {
        boolean alsoAnObject =
                seen.keySet().stream().anyMatch(other -> other.startsWith(name + ".") || name.startsWith(other + "."));
        // An underscore begins the names of the hidden columns.
        return !alsoAnObject
                && !name.startsWith("_")
                && Arrays.stream(name.split("\\.", -1)).noneMatch(String::isBlank);
    }

    private String typeOfField(String name, Set<String> kinds) {
        String type = declared.getOrDefault(name, widest(kinds));
        return type.equals("keyword") && kinds.contains("text") ? "text" : type;
    }

    private String widest(Set<String> kinds) {
        if (kinds.size() == 1 && !kinds.contains(UNMAPPED)) {
            return kinds.iterator().next();
        } else if (kinds.equals(Set.of("long", "double"))) {
            return "double";
        } else if (fromCells || STRINGS.containsAll(kinds)) {
            return kinds.contains("text") ? "text" : "keyword";
        }
        return UNMAPPED;
    }

    private static String typeOf(JsonNode value) {
        if (value.isTextual()) {
            String plain = value.asText().length() > LONGEST_KEYWORD ? "text" : "keyword";
            return isDate(value.asText()) ? "date" : plain;
        } else if (value.isIntegralNumber()) {
            return value.canConvertToLong() ? "long" : UNMAPPED;
        } else if (value.isNumber()) {
            return "double";
        }
        return value.isBoolean() ? "boolean" : UNMAPPED;
    }
}
