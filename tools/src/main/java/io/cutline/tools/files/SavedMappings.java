package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.core.data.Mapping;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Spells out what a mapping left unsaid where it came from, and what a new index would otherwise take differently. */
final class SavedMappings {
    private static final int EMPTY_TAKES_NULL_VALUE_SINCE = 8;
    private static final int RESHAPES_SINCE = 9;

    private SavedMappings() {}

    /** Changes one of a backup's mappings in place. */
    static void spellOut(JsonNode mappings, Manifest backup) {
        int format = backup.format();
        parts(mappings).toList().forEach(part -> {
            if (backup.wireLevel() < EMPTY_TAKES_NULL_VALUE_SINCE && part.has("null_value")) {
                part.put("empty_takes_null_value", false);
            }
            spellOutSubFields(part, backup);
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

    /**
     * A reshape at wire level 9 could leave a sub-field an array while its parent was not, or the reverse. It could also make one a field of
     * its own, below a value.
     */
    private static void spellOutSubFields(ObjectNode field, Manifest backup) {
        if (backup.wireLevel() < RESHAPES_SINCE || !field.has("type")) {
            return;
        }
        if (field.has("properties") && !field.path("type").asText().equals("nested")) {
            field.withObjectProperty("fields").setAll((ObjectNode) field.remove("properties"));
        }
        field.path("fields")
                .valueStream()
                .filter(sub -> sub.has("meta") != field.has("meta"))
                .forEach(sub -> ((ObjectNode) sub).put("array_as_parent", false));
    }

    /**
     * Such a reshape could also leave more sub-fields than an index may have. This takes the last ones out, which loses no data, and gives
     * their names. Dates stay, since a restore compares them.
     */
    static List<String> dropExcessSubFields(JsonNode mappings) {
        Map<String, ObjectNode> fields = RemoteIndex.fieldsOf(mappings);
        int count = fields.values().stream()
                .mapToInt(field -> 1 + field.path("fields").size())
                .sum();
        List<String> dropped = new ArrayList<>();
        // First for each field's own limit, and then for that of the index.
        for (int most : List.of(Integer.MAX_VALUE, Mapping.MAX_FIELDS)) {
            for (String name : List.copyOf(fields.keySet()).reversed()) {
                if (fields.get(name).path("fields") instanceof ObjectNode subFields) {
                    for (var sub : List.copyOf(subFields.properties()).reversed()) {
                        if ((subFields.size() > Mapping.MAX_SUB_FIELDS || count - dropped.size() > most)
                                && !sub.getValue().path("type").asText().startsWith("date")) {
                            dropped.add(name + "." + sub.getKey());
                            subFields.remove(sub.getKey());
                        }
                    }
                }
            }
        }
        return dropped;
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
