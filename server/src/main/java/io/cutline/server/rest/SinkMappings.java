package io.cutline.server.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.core.data.Mapping;
import io.cutline.server.http.Json;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A sink installs a template that its user cannot edit, and drops events if that is refused. So what such templates say, and a mapping
 * cannot, is put in other words. See journal/templates.md.
 */
final class SinkMappings {
    private static final String PROPERTIES = "properties";
    private static final String DYNAMIC = "dynamic";
    private static final String KINDS = "match_mapping_type";

    private SinkMappings() {}

    /** A point is merely no column. */
    static void leaveOutPoints(JsonNode object) {
        for (JsonNode property : object.path(PROPERTIES)) {
            if (property instanceof ObjectNode field
                    && field.path("type").asText().equals("geo_point")) {
                field.removeAll().put("enabled", false);
            }
            leaveOutPoints(property);
        }
    }

    /** What is malformed is left for {@link MappingJson} to refuse. */
    static void adapt(ObjectNode mappings) {
        JsonNode given = mappings.path(MappingJson.TEMPLATES);
        if (!given.isArray() && !given.isMissingNode()) {
            return;
        }
        boolean isDynamic = isDynamic(mappings, !given.isEmpty());
        ArrayNode rules = mappings.arrayNode();
        if (countFields(mappings) > Mapping.MAX_FIELDS) {
            Map<JsonNode, List<String>> byDefinition = new LinkedHashMap<>();
            takeFields(mappings, "", isDynamic, byDefinition);
            byDefinition.forEach((definition, paths) -> {
                ObjectNode rule = rules.addObject().putObject("declared_" + rules.size());
                paths.forEach(rule.putArray("path_match")::add);
                rule.set("mapping", definition);
            });
        }
        given.forEach(rules::add);
        if (mappings.path("date_detection").asText().equals("false")) {
            mappings.remove("date_detection");
            takeDatesForStrings(rules);
        }
        if (!rules.isEmpty()) {
            mappings.set(MappingJson.TEMPLATES, rules);
            mappings.putIfAbsent(DYNAMIC, mappings.booleanNode(isDynamic));
        }
    }

    private static boolean isDynamic(JsonNode object, boolean inherited) {
        return object.has(DYNAMIC) ? object.get(DYNAMIC).asText().equals("true") : inherited;
    }

    private static int countFields(JsonNode field) {
        return IndexDefinition.isObject(field)
                ? field.path(PROPERTIES)
                                .valueStream()
                                .mapToInt(SinkMappings::countFields)
                                .sum()
                        + (field.path("type").asText().equals("nested") ? 1 : 0)
                : 1 + field.path("fields").size();
    }

    /** Takes out the fields that can be mapped when a document first has them. */
    private static void takeFields(
            JsonNode object, String prefix, boolean isDynamic, Map<JsonNode, List<String>> byDefinition) {
        for (var properties = object.path(PROPERTIES).properties().iterator(); properties.hasNext(); ) {
            var property = properties.next();
            String path = Mapping.checkedName(prefix + property.getKey());
            if (property.getValue() instanceof ObjectNode inner && IndexDefinition.isObject(inner)) {
                if (isDynamic && prefix.isEmpty()) {
                    // It then stays an object, so that one stray "host": "a" does not shut out every "host.name".
                    inner.putIfAbsent(DYNAMIC, inner.booleanNode(true));
                }
                takeFields(inner, path + ".", isDynamic(inner, isDynamic), byDefinition);
            } else if (isDynamic && !path.contains("*")) {
                byDefinition
                        .computeIfAbsent(property.getValue(), _ -> new ArrayList<>())
                        .add(path);
                properties.remove();
            }
        }
    }

    private static void takeDatesForStrings(ArrayNode rules) {
        rules.removeIf(
                named -> named.valueStream().anyMatch(rule -> kindsOf(rule).equals(List.of("date"))));
        rules.valueStream().flatMap(JsonNode::valueStream).forEach(rule -> {
            List<String> kinds = kindsOf(rule);
            if (!kinds.isEmpty()) {
                ArrayNode changed = ((ObjectNode) rule).putArray(KINDS);
                kinds.stream().filter(kind -> !kind.equals("date")).forEach(changed::add);
                if (kinds.contains("string")) {
                    changed.add("date");
                }
            }
        });
        ObjectNode text = rules.addObject()
                .putObject("no_date_detection")
                .put(KINDS, "date")
                .putObject("mapping");
        text.put("type", "text")
                .putObject("fields")
                .putObject("keyword")
                .put("type", "keyword")
                .put("ignore_above", 256);
    }

    private static List<String> kindsOf(JsonNode rule) {
        return Json.texts(rule.path(KINDS), KINDS);
    }
}
