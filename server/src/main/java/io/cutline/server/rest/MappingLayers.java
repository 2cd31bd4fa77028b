package io.cutline.server.rest;

import static io.cutline.server.rest.IndexDefinition.isObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.core.CutlineException;
import io.cutline.core.data.Mapping;
import io.cutline.server.http.Json;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Lays one mapping over another, as OpenSearch does. What is malformed is left for {@link MappingJson} to refuse.
 *
 * @param legacy whether the templates are, which give defaults for each option. Otherwise a field or a rule is replaced whole
 */
record MappingLayers(boolean legacy) {
    /** A sink's mapping does not show arrays, so what is nested or an array below stays so. */
    void layOver(ObjectNode below, ObjectNode above) {
        above.forEachEntry((key, value) -> {
            switch (key) {
                case "properties" ->
                    Json.asObject(value, key).forEachEntry((name, field) -> {
                        ObjectNode fields = Json.asObject(below.path(key), key);
                        below.set(key, fields.set(name, field(fields.path(name), field)));
                    });
                case MappingJson.TEMPLATES -> below.set(key, rules(below.path(key), value));
                case "_meta" -> below.set(key, withDefaults(value, below.path(key)));
                case "type" ->
                    below.set(key, below.has(key) && value.asText().equals("object") ? below.get(key) : value);
                default -> below.set(key, value);
            }
        });
    }

    private JsonNode field(JsonNode below, JsonNode above) {
        if (isObject(below) && isObject(above)) {
            layOver((ObjectNode) below, (ObjectNode) above);
            return below;
        } else if (below instanceof ObjectNode lower && above instanceof ObjectNode own && !isObject(own)) {
            if (legacy) {
                withDefaults(own, optionsFor(own, lower));
            } else if (lower.has("meta")) {
                own.putIfAbsent("meta", lower.get("meta"));
            }
        }
        return above;
    }

    /** The first rule that fits counts. Those of a legacy template come last, and those of the other kind first. */
    private JsonNode rules(JsonNode below, JsonNode above) {
        if (!areRules(below) || !areRules(above)) {
            return above;
        }
        Map<String, JsonNode> byName = new LinkedHashMap<>();
        (legacy ? above : below)
                .forEach(rule -> byName.putIfAbsent(rule.fieldNames().next(), rule));
        (legacy ? below : above)
                .forEach(rule -> byName.merge(
                        rule.fieldNames().next(),
                        rule,
                        (first, second) -> legacy ? legacyRule(second, first) : second));
        return Json.MAPPER.createArrayNode().addAll(byName.values());
    }

    private static JsonNode legacyRule(JsonNode below, JsonNode above) {
        if (below.elements().next() instanceof ObjectNode lower
                && lower.get("mapping") instanceof ObjectNode options
                && above.elements().next().get("mapping") instanceof ObjectNode own) {
            lower.set("mapping", optionsFor(own, options));
        }
        return withDefaults(above, below);
    }

    /** A field of another type gets only the options that it takes. With any other no index could be made, and sinks would drop their writes. */
    private static ObjectNode optionsFor(ObjectNode own, ObjectNode lower) {
        if (own.has("type") && !own.get("type").equals(lower.get("type"))) {
            ObjectNode bare = own.deepCopy().retain("type", "scaling_factor", "format");
            lower.properties()
                    .removeIf(option ->
                            !isField(Json.object().<ObjectNode>setAll(bare).set(option.getKey(), option.getValue())));
        }
        return lower;
    }

    private static boolean isField(JsonNode definition) {
        try {
            MappingJson.parse(Json.object().set("properties", Json.object().set("field", definition)), Mapping.EMPTY);
            return true;
        } catch (CutlineException _) {
            return false;
        }
    }

    private static boolean areRules(JsonNode list) {
        return list.isArray() && list.valueStream().allMatch(rule -> rule.isObject() && rule.size() == 1);
    }

    private static JsonNode withDefaults(JsonNode given, JsonNode defaults) {
        if (given instanceof ObjectNode own) {
            defaults.forEachEntry(
                    (key, value) -> own.set(key, own.has(key) ? withDefaults(own.get(key), value) : value));
        }
        return given;
    }
}
