package io.cutline.tools.files;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.cutline.core.data.DynamicTemplate;
import io.cutline.tools.client.Json;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Foresees how an index would map a field that it lacks. */
final class NewFields {
    private static final int MOST_REMEMBERED = 10_000;

    private final JsonNode mappings;
    private final boolean isDynamic;
    private final List<JsonNode> rules;
    private final Map<List<String>, JsonNode> byPathAndKind = new HashMap<>();

    NewFields(JsonNode mappings) {
        this.mappings = mappings;
        isDynamic = mappings.findValues("dynamic").stream().anyMatch(JsonNode::asBoolean);
        rules = mappings.path("dynamic_templates")
                .valueStream()
                .flatMap(JsonNode::valueStream)
                .toList();
    }

    boolean areMapped() {
        return isDynamic;
    }

    static NewFields none() {
        return new NewFields(MissingNode.getInstance());
    }

    /** The field's definition if this were its first value, or a missing node. */
    JsonNode definition(String path, JsonToken token, String text) {
        if (!isDynamic) {
            return MissingNode.getInstance();
        } else if (byPathAndKind.size() >= MOST_REMEMBERED) {
            byPathAndKind.clear();
        }
        String kind = switch (token) {
            case VALUE_NUMBER_FLOAT -> "double";
            case VALUE_NUMBER_INT -> "long";
            case VALUE_TRUE, VALUE_FALSE -> "boolean";
            default -> DateSpelling.isIso(text) && !text.contains(" ") ? "date" : "string";
        };
        return byPathAndKind.computeIfAbsent(
                List.of(path, kind),
                _ -> rules.stream()
                        .filter(rule -> applies(rule, path, kind))
                        .map(rule -> rule.path("mapping"))
                        .findFirst()
                        .orElseGet(() -> Json.MAPPER.createObjectNode().put("type", kind)));
    }

    /** Whether the path has come to a mapped object that says more than which fields it has, such as what becomes of new ones. */
    boolean isInObjectWithOwnRule(String path) {
        JsonNode object = mappings;
        for (String key : path.split("\\.", -1)) {
            object = object.path("properties").path(key);
            if (object.size() > (object.has("properties") ? 1 : 0)) {
                return true;
            }
        }
        return false;
    }

    boolean hasTemplateForStrings(String path) {
        return rules.stream().anyMatch(rule -> applies(rule, path, "string"));
    }

    private static boolean applies(JsonNode rule, String path, String kind) {
        return DynamicTemplate.of("", key -> patterns(rule.path(key)), List.of())
                .appliesTo(path, kind);
    }

    private static List<String> patterns(JsonNode given) {
        return given.isTextual()
                ? List.of(given.asText())
                : given.valueStream().map(JsonNode::asText).toList();
    }
}
