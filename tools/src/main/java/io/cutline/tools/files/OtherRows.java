package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.tools.client.RestClient;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Looks for documents whose ids were not made as a load makes its own. Any of them may be a row of its file from before an edit, which
 * would then count twice. Their values cannot tell: a correction can have the very bytes of the next day's file.
 */
final class OtherRows {
    private OtherRows() {}

    static boolean hasAnyRow(Table table) {
        return looking(() -> first(table, "true")).isPresent();
    }

    /** The id of one. */
    static Optional<String> findIn(Table table, JsonNode mappings, Ids ids) {
        return looking(() -> switch (ids) {
            // A load that has been let begin may be run again.
            case Ids.ByLine(String hash) ->
                first(table, "_id NOT LIKE '" + hash + "-%'")
                        .filter(_ -> first(table, "_id LIKE '" + hash + "-%'").isEmpty());
            case Ids.ByField(String field) -> withAnotherId(table, mappings, field);
        });
    }

    private static Optional<String> looking(Supplier<Optional<String>> query) {
        try {
            return query.get();
        } catch (RestClient.Failure e) {
            // Such a node answers 503 for ever.
            if (e.mayPass() && !e.getMessage().contains("--no-queries")) {
                throw e;
            }
            throw new IllegalStateException(
                    "cannot look whether these rows were loaded before; --append loads them without that: "
                            + e.getMessage(),
                    e);
        }
    }

    private static Optional<String> withAnotherId(Table table, JsonNode mappings, String field) {
        // A column is far cheaper to read than the sources, but may spell a value otherwise, or lack it.
        if (mappings.path("properties").path(field).path("type").asText().matches("keyword|long|integer")
                && first(table, "_id IS DISTINCT FROM " + CutReader.quote(field) + "::text")
                        .isEmpty()) {
            return Optional.empty();
        }
        String key = "'" + field.replace("'", "''") + "'";
        return first(
                table,
                "_id IS DISTINCT FROM coalesce(_source ->> %s, _source #>> ARRAY[%s])"
                        .formatted(key, key.replace(".", "', '")));
    }

    private static Optional<String> first(Table table, String condition) {
        return table
                .column("SELECT _id FROM %s WHERE %s LIMIT 1".formatted(table.name(), condition), List.of())
                .stream()
                .findFirst();
    }
}
