package io.cutline.harness.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Stores a whole document or deletes it, so what an id holds after a write does not depend on earlier ones.
 *
 * @param values one for each of the table's fields, null where missing, dates in milliseconds; none for a delete.
 *     No string needs escaping in JSON or CSV.
 */
public record Write(Table table, long id, List<Object> values) {

    static Write of(Table table, long id, Object... values) {
        return new Write(table, id, Arrays.asList(values));
    }

    public static Write delete(Table table, long id) {
        return new Write(table, id, List.of());
    }

    public boolean isDelete() {
        return values.isEmpty();
    }

    /** The same document with one field changed. */
    public Write with(String field, Object value) {
        List<Object> changed = new ArrayList<>(values);
        for (int i = 0; i < changed.size(); i++) {
            if (table.fields().get(i).name().equals(field)) {
                changed.set(i, value);
            }
        }
        return new Write(table, id, changed);
    }

    public String path() {
        return "/" + table.index() + "/_doc/" + id;
    }

    public String source() {
        var json = new StringBuilder();
        appendSource(json);
        return json.toString();
    }

    /** The body of a {@code _bulk} request. */
    public static String ndjson(List<Write> writes) {
        var body = new StringBuilder(256 * writes.size());
        for (Write write : writes) {
            body.append(write.isDelete() ? "{\"delete\"" : "{\"index\"");
            body.append(":{\"_index\":\"").append(write.table.index());
            body.append("\",\"_id\":\"").append(write.id).append("\"}}\n");
            if (!write.isDelete()) {
                write.appendSource(body);
                body.append('\n');
            }
        }
        return body.toString();
    }

    private void appendSource(StringBuilder json) {
        char separator = '{';
        for (int i = 0; i < values.size(); i++) {
            Object value = values.get(i);
            if (value != null) {
                String quote = value instanceof String ? "\"" : "";
                json.append(separator)
                        .append('"')
                        .append(table.fields().get(i).name())
                        .append("\":");
                json.append(quote).append(value).append(quote);
                separator = ',';
            }
        }
        json.append('}');
    }
}
