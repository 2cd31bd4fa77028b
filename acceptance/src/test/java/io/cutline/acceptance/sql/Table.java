package io.cutline.acceptance.sql;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Rows to load into both systems. A document's id is the position of its row.
 *
 * @param fields each column's name and mapping type, in order
 * @param rows values as JSON has them, with times as ISO 8601 text
 */
record Table(String name, SequencedMap<String, String> fields, List<List<Object>> rows) {
    /** @param fields such as {@code "id integer, name keyword"} */
    static Table of(String name, String fields, List<List<Object>> rows) {
        SequencedMap<String, String> types = new LinkedHashMap<>();
        for (String field : fields.split(",\\s*")) {
            types.put(field.split(" ")[0], field.split(" ")[1]);
        }
        return new Table(name, types, rows);
    }

    Map<String, Object> document(int row) {
        Map<String, Object> document = new LinkedHashMap<>();
        fields.keySet().forEach(field -> document.put(field, rows.get(row).get(document.size())));
        return document;
    }
}
