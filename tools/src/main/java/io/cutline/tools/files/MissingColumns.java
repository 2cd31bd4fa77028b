package io.cutline.tools.files;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;

/** Finds the values that an index would keep in their sources alone, where no query of a column counts them. */
final class MissingColumns {
    private static final int MOST_NAMED = 100;

    private final Map<String, ObjectNode> fields;
    private final Predicate<String> mayLack;
    private final Map<String, Cell> firsts = new LinkedHashMap<>();

    /** @param fields definitions by dotted name */
    MissingColumns(Map<String, ObjectNode> fields, Predicate<String> mayLack) {
        this.fields = fields;
        this.mayLack = mayLack;
    }

    void see(Cell cell) {
        String name = cell.column();
        if (!fields.containsKey(name) && firsts.size() < MOST_NAMED && !isInsideAField(name) && !mayLack.test(name)) {
            firsts.putIfAbsent(name, cell);
        }
    }

    /** Such a field takes a whole object as its value, or rejects it. */
    private boolean isInsideAField(String name) {
        for (int dot = name.indexOf('.'); dot >= 0; dot = name.indexOf('.', dot + 1)) {
            ObjectNode outer = fields.get(name.substring(0, dot));
            if (outer != null
                    && (!outer.path("type").asText().matches("nested|object")
                            || !outer.path("enabled").asBoolean(true))) {
                return true;
            }
        }
        return false;
    }

    void requireNone() throws Ambiguity {
        if (!firsts.isEmpty()) {
            throw new Ambiguity(
                    ("%s, which would be in no column. For a new index give a --type, such as 'keyword[]' for an array, and for "
                                    + "another add to its mapping; or give --unmapped '%s' to keep such fields in _source alone")
                            .formatted(firsts.values().iterator().next(), String.join(",", firsts.keySet())));
        }
    }
}
