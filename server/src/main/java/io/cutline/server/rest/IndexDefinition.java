package io.cutline.server.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.core.data.Mapping;
import io.cutline.net.state.AliasChange;
import io.cutline.net.state.IndexSettings;
import io.cutline.net.state.IndexTemplate;
import io.cutline.plan.algebra.Lists;
import io.cutline.server.http.Json;
import java.util.List;

/** What an index is created with. */
record IndexDefinition(IndexSettings settings, Mapping mapping, List<AliasChange> aliases) {
    static final String[] PARTS = {"settings", "mappings", "aliases"};

    /** What a request says, laid over the templates that apply to its index. */
    static IndexDefinition of(String index, List<IndexTemplate> templates, ObjectNode request) {
        ObjectNode settings = Json.object();
        ObjectNode mappings = Json.object();
        ObjectNode aliases = Json.object();
        for (ObjectNode layer : Lists.concat(Lists.map(templates, TemplateEndpoints::partsOf), List.of(request))) {
            Json.allowOnly(layer, "an index", PARTS);
            settings.setAll(SettingsJson.flat(layer.path("settings")));
            if (!layer.equals(request)) {
                SinkMappings.leaveOutPoints(layer.path("mappings"));
            }
            layOver(mappings, Json.asObject(layer.path("mappings"), "mappings"));
            Json.asObject(layer.path("aliases"), "aliases")
                    .forEachEntry((alias, options) ->
                            aliases.set(layer.equals(request) ? alias : alias.replace("{index}", index), options));
        }
        if (!templates.isEmpty()) {
            SinkMappings.adapt(mappings);
        }
        Mapping mapping = Mapping.EMPTY
                .with(MappingJson.parse(mappings, Mapping.EMPTY))
                .keepingDeletes(SettingsJson.keepDeletesMillis(settings).orElse(0))
                .asFirst();
        return new IndexDefinition(SettingsJson.parse(settings), mapping, AliasEndpoints.parse(index, aliases));
    }

    /** Objects merge, and a field replaces. A sink's mapping does not show arrays, so what is nested or an array below stays so. */
    private static void layOver(ObjectNode below, ObjectNode above) {
        above.forEachEntry((key, value) -> {
            if (!key.equals("properties")
                    && !(key.equals("type") && below.has(key) && value.asText().equals("object"))) {
                below.set(key, value);
            }
        });
        Json.asObject(above.path("properties"), "properties").forEachEntry((name, field) -> {
            ObjectNode fields = Json.asObject(below.path("properties"), "properties");
            below.set("properties", fields);
            if (isObject(fields.path(name)) && isObject(field)) {
                layOver((ObjectNode) fields.get(name), (ObjectNode) field);
            } else {
                if (field instanceof ObjectNode own
                        && !isObject(own)
                        && fields.path(name).has("meta")) {
                    own.putIfAbsent("meta", fields.get(name).get("meta"));
                }
                fields.set(name, field);
            }
        });
    }

    static boolean isObject(JsonNode field) {
        return field.isObject()
                && List.of("object", "nested").contains(field.path("type").asText("object"));
    }
}
