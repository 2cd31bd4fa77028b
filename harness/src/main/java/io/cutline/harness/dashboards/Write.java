package io.cutline.harness.dashboards;

import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;

/** Puts or deletes a whole row. A delete has the values too, of which only the id matters. */
record Write(Table table, List<Object> values, boolean deletes) {
    String id() {
        return values.getFirst().toString();
    }

    /** Appends the row as a JSON object, from one of its columns on. */
    void appendJson(StringBuilder out, int firstColumn) {
        for (int i = firstColumn; i < values.size(); i++) {
            out.append(i == firstColumn ? "{\"" : ",\"")
                    .append(table.columns.get(i).name())
                    .append("\":");
            switch (values.get(i)) {
                case String text -> out.append('"').append(text).append('"');
                case LocalDateTime time ->
                    out.append('"').append(time.toInstant(ZoneOffset.UTC)).append('"');
                case null, default -> out.append(values.get(i));
            }
        }
        out.append('}');
    }
}
