package io.cutline.server.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.cluster.meta.IndexRules;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Column;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.server.http.Json;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** A mapping as JSON, where objects nest and a {@link Mapping} has dotted names. */
final class MappingJson {
    private static final int MAX_NAME_LENGTH = 255;

    /** Options that may be given, and the values that describe what happens anyway. */
    private static final Map<String, List<String>> OPTIONS = Map.of(
            "dynamic", List.of("false"),
            "analyzer", List.of("standard"),
            "format", List.of("strict_date_optional_time", "epoch_millis", "strict_date_optional_time||epoch_millis"),
            "coerce", List.of("false"),
            "index", List.of("true", "false"),
            "doc_values", List.of("true", "false"),
            "store", List.of("true", "false"),
            "norms", List.of("true", "false"));

    private MappingJson() {}

    static List<Mapping.Field> parse(JsonNode mappings) {
        List<Mapping.Field> fields = new ArrayList<>();
        addObject("", Json.asObject(mappings, "mappings"), fields);
        return fields;
    }

    static ObjectNode render(Mapping mapping) {
        ObjectNode root = Json.object();
        for (Mapping.Field field : mapping.fields()) {
            ObjectNode node = root;
            for (String part : field.name().split("\\.")) {
                node = node.withObjectProperty("properties").withObjectProperty(part);
            }
            node.put("type", name(field.type()));
        }
        return root;
    }

    private static void addObject(String prefix, ObjectNode object, List<Mapping.Field> fields) {
        checkOptions(object, prefix.isEmpty() ? "mappings" : prefix + "*", "properties");
        for (var property :
                Json.asObject(object.path("properties"), "properties").properties()) {
            String name = checkedName(prefix + property.getKey());
            ObjectNode definition = Json.asObject(property.getValue(), "field [" + name + "]");
            String type = definition.path("type").asText(definition.has("properties") ? "object" : "");
            if (type.equals("object")) {
                addObject(name + ".", definition.without("type"), fields);
            } else {
                fields.add(new Mapping.Field(name, type(name, type)));
                checkOptions(definition, name, "type");
            }
            if (fields.size() > IndexRules.MAX_FIELDS) {
                throw ErrorCode.BAD_DOCUMENT.error("a mapping may have at most ", IndexRules.MAX_FIELDS, " fields");
            }
        }
    }

    private static void checkOptions(ObjectNode definition, String owner, String mainKey) {
        for (var option : definition.properties()) {
            List<String> accepted = OPTIONS.getOrDefault(option.getKey(), List.of());
            if (!option.getKey().equals(mainKey)
                    && !accepted.contains(option.getValue().asText())) {
                throw ErrorCode.BAD_DOCUMENT.error(
                        "[", option.getKey(), ": ", option.getValue(), "] is not supported in [", owner, "]");
            }
        }
    }

    private static String checkedName(String name) {
        if (name.length() > MAX_NAME_LENGTH) {
            throw ErrorCode.BAD_DOCUMENT.error("a field's name may have at most ", MAX_NAME_LENGTH, " characters");
        }
        boolean unprintable = name.codePoints()
                .anyMatch(c -> Character.isISOControl(c) || Character.getType(c) == Character.SURROGATE);
        if (unprintable || Arrays.stream(name.split("\\.", -1)).anyMatch(String::isBlank)) {
            throw ErrorCode.BAD_DOCUMENT.error("field name [", name, "] has an empty part or an unprintable character");
        }
        if (Column.HIDDEN.stream().anyMatch(column -> column.name().equals(name))) {
            throw ErrorCode.BAD_DOCUMENT.error("field name [", name, "] is reserved");
        }
        return name;
    }

    private static FieldType type(String field, String name) {
        List<FieldType> types = List.of(FieldType.values());
        List<String> names = types.stream().map(MappingJson::name).toList();
        if (!names.contains(name)) {
            throw ErrorCode.BAD_DOCUMENT.error(
                    "field [", field, "] has type [", name, "], which is not one of ", names);
        }
        return types.get(names.indexOf(name));
    }

    private static String name(FieldType type) {
        return type.name().toLowerCase(Locale.ROOT);
    }
}
