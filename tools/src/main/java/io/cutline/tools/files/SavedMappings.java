package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.stream.Stream;

/** Spells out what a mapping left unsaid where it came from, and what a new index would otherwise take differently. */
final class SavedMappings {
    private static final int EMPTY_TAKES_NULL_VALUE_SINCE = 8;

    private SavedMappings() {}

    /** Changes one of a backup's mappings in place. */
    static void spellOut(JsonNode mappings, Manifest backup) {
        int format = backup.format();
        parts(mappings).toList().forEach(part -> {
            if (backup.wireLevel() < EMPTY_TAKES_NULL_VALUE_SINCE && part.has("null_value")) {
                part.put("empty_takes_null_value", false);
            }
            if (format == 2) {
                roundAsDouble(part);
            } else if (part.has("dynamic") && !part.has("always_dynamic")) {
                // The restore itself sets the rule only after the documents.
                part.put("always_dynamic", true);
            }
        });
        // A rule keeps the text that it was given, and earlier builds ignored this option, where a node now refuses it.
        mappings.path("dynamic_templates")
                .valueStream()
                .flatMap(JsonNode::valueStream)
                .flatMap(rule -> parts(rule.required("mapping")))
                .toList()
                .forEach(field -> field.remove("split_queries_on_whitespace"));
    }

    /** As OpenSearch does, and the builds that wrote backups of format 2: 1.005 is 1.00. */
    static void roundAsDouble(ObjectNode field) {
        if (field.path("type").asText().equals("scaled_float")) {
            field.put("round_by_digits", false);
        }
    }

    /** Itself, and its objects, fields and sub-fields at any depth. */
    private static Stream<ObjectNode> parts(JsonNode definition) {
        Stream<JsonNode> inner =
                Stream.of("properties", "fields").map(definition::path).flatMap(JsonNode::valueStream);
        return Stream.concat(Stream.of((ObjectNode) definition), inner.flatMap(SavedMappings::parts));
    }
}
