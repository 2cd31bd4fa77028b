package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.tools.client.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Notices a table that was saved as one JSON object, as pandas does by default and as services wrap their replies. */
final class JsonTable {
    private JsonTable() {}

    static void requireNone(TextFile file) throws IOException {
        try (Rows rows = new JsonRows(file, new Ids.ByLine(""), false)) {
            if (rows.next().orElse(null) instanceof Row.Document only
                    && rows.next().isEmpty()
                    && BulkAction.of(only.source()).isEmpty()
                    && isTable(Json.parse(only.source()))) {
                throw new Ambiguity(
                        "its one object may be a document or a whole table; save a table as an array of rows (orient=\"records\" in pandas), or put a document in [ ]");
            }
        }
    }

    private static boolean isTable(JsonNode object) {
        List<JsonNode> members = object.valueStream().toList();
        if (members.size() == 1) {
            return isRows(members.getFirst()) || members.getFirst().has("0");
        }
        return Stream.of("data", "rows", "records", "results").map(object::path).anyMatch(JsonTable::isRows)
                || (members.stream().allMatch(member -> member.size() > 0)
                        && members.stream().map(JsonTable::labels).distinct().count() == 1);
    }

    private static boolean isRows(JsonNode value) {
        return value.isArray() && value.path(0).isContainerNode();
    }

    /** What the columns of one table have in common, or its rows. */
    private static Object labels(JsonNode series) {
        return series.isArray()
                ? series.size()
                : series.propertyStream().map(Map.Entry::getKey).toList();
    }
}
