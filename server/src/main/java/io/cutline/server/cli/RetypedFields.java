package io.cutline.server.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.server.http.Json;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The definitions that give some fields other types, and change nothing else. */
final class RetypedFields {
    /** The options that only some types take. */
    private static final Map<String, List<String>> TAKEN_BY = Map.of(
            "format", List.of("date", "date_nanos"),
            "ignore_above", List.of("keyword", "wildcard"),
            "scaling_factor", List.of("scaled_float"),
            "round_by_digits", List.of("scaled_float"));

    /** Each type takes all the values of those before it. */
    private static final List<List<String>> WIDENINGS = List.of(
            List.of("byte", "short", "integer", "long"),
            List.of("half_float", "float", "double"),
            List.of("date", "date_nanos"),
            List.of("keyword", "wildcard", "text", "match_only_text"));

    /** @param parent the field in whose definition it stands, which is itself unless it is a sub-field */
    private record Place(ObjectNode definition, String parent) {}

    private final Map<String, Place> places = new HashMap<>();

    private RetypedFields() {}

    /**
     * @param mappings an index's, which this changes
     * @param types by the names of fields or sub-fields
     */
    static ObjectNode of(JsonNode mappings, Map<String, String> types) {
        RetypedFields fields = new RetypedFields();
        fields.collect("", mappings);
        ObjectNode properties = Json.object();
        types.forEach((name, type) -> {
            Place place = fields.places.get(name);
            if (place == null) {
                throw new IllegalArgumentException("the index has no field [" + name + "]");
            }
            retype(name, place.definition(), type);
            properties.set(place.parent(), fields.places.get(place.parent()).definition());
        });
        return properties;
    }

    private void collect(String prefix, JsonNode object) {
        object.path("properties").forEachEntry((key, definition) -> {
            String name = prefix + key;
            if (definition.has("type")) {
                places.put(name, new Place((ObjectNode) definition, name));
            }
            definition
                    .path("fields")
                    .forEachEntry((sub, own) -> places.put(name + "." + sub, new Place((ObjectNode) own, name)));
            collect(name + ".", definition);
        });
    }

    private static void retype(String name, ObjectNode definition, String type) {
        String old = definition.path("type").asText();
        boolean widens =
                WIDENINGS.stream().anyMatch(types -> types.contains(old) && types.indexOf(old) <= types.indexOf(type));
        TAKEN_BY.forEach((option, takers) -> {
            if (!takers.contains(type)) {
                definition.remove(option);
            }
        });
        definition.put("type", type);
        for (String option : List.of("ignore_malformed", "coerce")) {
            if (!widens && definition.path(option).asBoolean()) {
                throw new IllegalArgumentException(
                        ("field [%s] has %s, so a value that does not fit the new type would change, and not be listed. "
                                        + "POST its definition to _reshape, with or without that option: %s")
                                .formatted(name, option, definition));
            }
        }
    }
}
