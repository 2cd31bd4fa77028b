package io.cutline.server.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.core.data.Mapping;
import io.cutline.ingest.TemplateReader;
import io.cutline.metadata.AliasChange;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.IndexTemplate;
import io.cutline.plan.algebra.Lists;
import io.cutline.server.http.Harmless;
import io.cutline.server.http.Json;
import java.util.List;

/** What an index is created with. */
public record IndexDefinition(IndexSettings settings, Mapping mapping, List<AliasChange> aliases) {
    static final String[] PARTS = {"settings", "mappings", "aliases"};
    private static final String SPLITTING = "split_queries_on_whitespace";

    /** What a request says, laid over the templates that apply to its index. */
    static IndexDefinition of(String index, List<IndexTemplate> templates, ObjectNode request) {
        return of(
                index,
                Lists.map(templates, IndexDefinition::storedParts),
                templates.stream().anyMatch(IndexTemplate::legacy),
                request);
    }

    /** As a {@link TemplateReader}. */
    public static TemplateReader.NewIndex fromTemplates(String index, List<IndexTemplate> templates) {
        IndexDefinition made = of(index, templates, Json.object());
        return new TemplateReader.NewIndex(made.settings(), made.mapping(), made.aliases());
    }

    /** What a template that is not yet stored would create. */
    static IndexDefinition ofNew(String index, IndexTemplate template) {
        return of(index, List.of(TemplateEndpoints.partsOf(template)), template.legacy(), Json.object());
    }

    /** A template may have been stored with values that a new one is refused for. The writes that rest on it must not fail. */
    private static ObjectNode storedParts(IndexTemplate template) {
        ObjectNode parts = TemplateEndpoints.partsOf(template);
        ObjectNode settings = SettingsJson.dotted(parts.path("settings"));
        settings.properties().removeIf(setting -> Harmless.SETTINGS.lists(setting.getKey()));
        parts.path("aliases")
                .forEach(alias -> alias.properties().removeIf(option -> Harmless.OF_AN_ALIAS.lists(option.getKey())));
        dropSplitting(parts.path("mappings"));
        return parts.set("settings", settings);
    }

    private static void dropSplitting(JsonNode mapping) {
        if (mapping instanceof ObjectNode field && field.path(SPLITTING).isValueNode()) {
            field.remove(SPLITTING);
        }
        mapping.forEach(IndexDefinition::dropSplitting);
    }

    private static IndexDefinition of(String index, List<ObjectNode> templates, boolean legacy, ObjectNode request) {
        ObjectNode settings = Json.object();
        ObjectNode mappings = Json.object();
        ObjectNode aliases = Json.object();
        for (ObjectNode layer : Lists.concat(templates, List.of(request))) {
            Json.allowOnly(layer, "an index", PARTS);
            settings.setAll(SettingsJson.flat(layer.path("settings")));
            if (!layer.equals(request)) {
                SinkMappings.leaveOutPoints(layer.path("mappings"));
            }
            new MappingLayers(legacy).layOver(mappings, Json.asObject(layer.path("mappings"), "mappings"));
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

    static boolean isObject(JsonNode field) {
        return field.isObject()
                && List.of("object", "nested").contains(field.path("type").asText("object"));
    }
}
