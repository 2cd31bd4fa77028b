package io.cutline.tools.files;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.tools.client.Json;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * An action of a file in the form of a bulk.
 *
 * @param metadata what its line says, such as {@code _id} and {@code version}
 * @param body the line after it, which is empty for a delete
 */
record BulkAction(String verb, ObjectNode metadata, String body) {
    private static final Pattern BEGINNING = Pattern.compile("\\s*\\{\\s*\"(index|create|update|delete)\"\\s*:\\s*\\{");

    private static final Set<String> METADATA = Set.of(
            "_index",
            "_id",
            "_type",
            "routing",
            "_routing",
            "pipeline",
            "version",
            "version_type",
            "if_seq_no",
            "if_primary_term",
            "retry_on_conflict",
            "require_alias");

    private static final Set<String> OF_A_HIT = Set.of(
            "_index",
            "_type",
            "_id",
            "_score",
            "_source",
            "_routing",
            "_version",
            "_seq_no",
            "_primary_term",
            "_ignored",
            "sort");

    /** The action that a line of JSON is, still without its body. */
    static Optional<BulkAction> of(String line) {
        if (!BEGINNING.matcher(line).lookingAt()) {
            return Optional.empty();
        }
        JsonNode json = Json.parseExactly(line);
        String verb = json.fieldNames().next();
        return json.size() == 1
                        && json.get(verb) instanceof ObjectNode metadata
                        && (metadata.isEmpty() || METADATA.stream().anyMatch(metadata::has))
                ? Optional.of(new BulkAction(verb, metadata, ""))
                : Optional.empty();
    }

    /** The action that stores a search's hit, if the line is one, as elasticdump writes it. */
    static Optional<BulkAction> ofHit(String line) throws IOException {
        if (!line.contains("\"_source\"")
                || !(Json.parseExactly(line) instanceof ObjectNode hit)
                || !hit.path("_source").isObject()
                || !hit.has("_id")
                || !hit.propertyStream().allMatch(member -> OF_A_HIT.contains(member.getKey()))) {
            return Optional.empty();
        }
        try (JsonParser parser = Json.MAPPER.createParser(line)) {
            parser.nextToken();
            while (!parser.nextFieldName().equals("_source")) {
                parser.nextToken();
                parser.skipChildren();
            }
            parser.nextToken();
            return Optional.of(
                    new BulkAction("index", hit.retain("_index", "_id", "_routing"), JsonRows.copy(parser, Set.of())));
        }
    }

    BulkAction withBody(String line) {
        return new BulkAction(verb, metadata, line);
    }

    /** What it says beside its index, its id, and the type that old files name. */
    ObjectNode conditions() {
        return metadata.deepCopy().without(Set.of("_index", "_id", "_type"));
    }

    /** The values that it writes, as a JSON object, or {@link Row.Document#DELETED}. */
    String source() {
        if (!verb.equals("update")) {
            return body;
        }
        JsonNode update = Json.parseExactly(body);
        ObjectNode values = Json.MAPPER.createObjectNode();
        update.path("upsert").forEachEntry(values::set);
        update.path("doc").forEachEntry(values::set);
        return values.toString();
    }

    /** As lines of a request. */
    String lines(String index, String id) {
        String action =
                Json.write(Map.of(verb, conditions().put("_index", index).put("_id", id)));
        return action + "\n" + (body.isEmpty() ? "" : body + "\n");
    }
}
