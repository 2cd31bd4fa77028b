package io.cutline.tools.files;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.tools.client.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Gives a restored index the mapping of its backup, step by step, so that each table's columns come in the order that they had. */
final class GrowingMapping {
    /** What a field is first mapped without. */
    private static final List<String> LATER = List.of("fields", "properties", "dynamic", "always_dynamic");

    private final Manifest.Index index;
    private final UnfinishedIndex remote;
    private final Map<String, ObjectNode> definitions;
    private final List<String> nested;
    private int width;

    GrowingMapping(Manifest.Index index, UnfinishedIndex remote) {
        this.index = index;
        this.remote = remote;
        if (index.mappings() == null) {
            definitions = RemoteIndex.fieldsOf(RemoteIndex.mapping(index.fields()));
            definitions.values().forEach(field -> field.put("coerce", false));
        } else {
            definitions = RemoteIndex.fieldsOf(index.mappings());
        }
        nested = index.nestedFields() == null ? nestedByMapping() : index.nestedFields();
    }

    /** An earlier format has only the order of the mapping's JSON. */
    private List<String> nestedByMapping() {
        List<String> prefixes = new ArrayList<>();
        List<String> names = new ArrayList<>();
        definitions.forEach((name, definition) -> {
            if (definition.path("type").asText().equals("nested")) {
                prefixes.add(name + ".");
            }
            if (prefixes.stream().anyMatch((name + ".")::startsWith)) {
                names.add(name);
                definition.path("fields").forEachEntry((sub, _) -> names.add(name + "." + sub));
            }
        });
        return names;
    }

    boolean hasNested() {
        return !nested.isEmpty();
    }

    /** Maps the nested fields, and those in them. */
    void addNested() {
        add(nested);
    }

    /** Maps so many of the documents' own fields. */
    void widenTo(int count) {
        add(List.copyOf(index.fields().keySet()).subList(width, count));
        width = count;
    }

    /** For after the documents, since one may be older than the rule for unmapped fields. From here on the index is read. */
    void complete() {
        widenTo(index.fields().size());
        addNested();
        ObjectNode whole = Json.MAPPER.createObjectNode();
        whole.putObject("_meta");
        remote.putMapping(index.mappings() == null ? whole : whole.setAll((ObjectNode) index.mappings()));
    }

    private void add(List<String> names) {
        ObjectNode mappings = Json.MAPPER.createObjectNode();
        ObjectNode properties = mappings.putObject("properties");
        String last = "";
        for (String name : names) {
            String field = definitions.containsKey(name) ? name : name.substring(0, name.lastIndexOf('.'));
            if (properties.has(field) && !field.equals(last)) {
                // In one request a sub-field would come straight after its parent.
                remote.putMapping(mappings);
                properties.removeAll();
            }
            last = field;
            properties.putIfAbsent(field, definitions.get(field).deepCopy().without(LATER));
            if (!field.equals(name)) {
                String sub = name.substring(field.length() + 1);
                // It has none if there was no room for it.
                definitions
                        .get(field)
                        .path("fields")
                        .optional(sub)
                        .ifPresent(own -> properties
                                .withObjectProperty(field)
                                .withObjectProperty("fields")
                                .set(sub, own));
            }
        }
        if (!properties.isEmpty()) {
            remote.putMapping(mappings);
        }
    }
}
