package io.cutline.tools.files;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.tools.client.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Makes a mapping of OpenSearch's into the nearest that a cluster takes. It asks the cluster about each part, and so keeps no list
 * of what that supports. A field that loses an option could match other documents here, so the mapping has searches of it refused.
 */
final class ImportedMapping {
    private static final String USUAL_SUB_FIELD = "keyword";

    /** An index that defines one of these analyzes text in its own way, although no field says so. */
    private static final List<String> IMPLICIT_ANALYZERS =
            List.of("default", "default_search", "default_search_quoted", "standard");

    private final JsonNode original;
    private final boolean hasImplicitAnalyzer;
    private final boolean ignoresMalformed;
    private final Predicate<JsonNode> accepted;
    private final Consumer<String> notes;

    /** The dotted names of fields and objects. */
    private final Set<String> mapped = new HashSet<>();

    private final Set<String> unsearchable = new TreeSet<>();
    private final Set<String> nested = new HashSet<>();
    private final Set<String> arrays = ConcurrentHashMap.newKeySet();

    /**
     * @param arrays fields and objects that are to hold arrays, whether or not they do now
     * @param accepted whether the cluster would take a mapping
     * @param notes is told of each thing that is left out or changed
     */
    ImportedMapping(
            OpenSearchIndex index, Collection<String> arrays, Predicate<JsonNode> accepted, Consumer<String> notes) {
        this.original = index.mappings();
        this.ignoresMalformed = index.settings().at("/mapping/ignore_malformed").asBoolean();
        this.accepted = accepted;
        this.notes = notes;
        addNames("", original);
        if (!mapped.containsAll(arrays)) {
            throw new IllegalStateException("--array names a field that the index does not map");
        }
        this.arrays.addAll(arrays);
        hasImplicitAnalyzer =
                IMPLICIT_ANALYZERS.stream().anyMatch(index.settings().at("/analysis/analyzer")::has);
        if (hasImplicitAnalyzer) {
            notes.accept("the index's own analyzer is left out, so searches of text fields are refused");
        }
    }

    private void addNames(String prefix, JsonNode object) {
        object.path("properties").forEachEntry((name, definition) -> {
            mapped.add(prefix + name);
            if (definition.path("type").asText().equals("nested")) {
                nested.add(prefix + name);
            }
            addNames(prefix + name + ".", definition);
        });
    }

    /** Notes where a document has arrays, which OpenSearch's mappings do not say. Any thread may call it. */
    void observe(String source) {
        try (JsonParser json = Json.WITH_COMMENTS.createParser(source)) {
            json.nextToken();
            observeMembers(json, "");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void observeMembers(JsonParser json, String prefix) throws IOException {
        for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
            json.nextToken();
            observeValue(json, prefix + key);
        }
    }

    private void observeValue(JsonParser json, String path) throws IOException {
        if (!json.currentToken().isStructStart() || !mapped.contains(path)) {
            json.skipChildren();
        } else if (json.hasToken(JsonToken.START_OBJECT)) {
            observeMembers(json, path + ".");
        } else if (nested.contains(path)) {
            while (json.nextToken() != JsonToken.END_ARRAY) {
                observeValue(json, path);
            }
        } else {
            arrays.add(path);
            json.skipChildren();
        }
    }

    ObjectNode build() {
        ObjectNode root = object("", original, false);
        original.path("derived").fieldNames().forEachRemaining(unsearchable::add);
        refuseTargetsOfCopies();
        if (hasImplicitAnalyzer || !unsearchable.isEmpty()) {
            ObjectNode refused = root.withObjectProperty("_meta").putObject("refuse_searches");
            unsearchable.forEach(refused.putArray("fields")::add);
            if (hasImplicitAnalyzer) {
                refused.put("all_text", true);
            }
        }
        // Unless told otherwise, OpenSearch maps new fields.
        return root.has("dynamic") ? root : root.put("dynamic", true);
    }

    /** There they and their sub-fields have the values of other fields too. */
    private void refuseTargetsOfCopies() {
        Map<String, ObjectNode> fields = RemoteIndex.fieldsOf(original);
        Set<String> targets = new TreeSet<>();
        fields.values().forEach(field -> field.path("copy_to").forEach(target -> targets.add(target.asText())));
        for (String target : targets) {
            note(target, "gets no values by copy_to, so searches of it are refused");
            unsearchable.add(target);
            if (fields.containsKey(target)) {
                fields.get(target).path("fields").forEachEntry((sub, _) -> unsearchable.add(target + "." + sub));
            } else {
                unsearchable.add(target + "." + USUAL_SUB_FIELD);
            }
        }
    }

    private ObjectNode object(String path, JsonNode definition, boolean inArray) {
        ObjectNode kept = Json.MAPPER.createObjectNode();
        boolean unsureOfNewFields = false;
        for (var option : definition.properties()) {
            String key = option.getKey();
            if (key.equals("properties") || key.equals("type")) {
                continue;
            }
            if (accepted.test(only(key, option.getValue()))) {
                kept.set(key, option.getValue());
            } else {
                boolean typesNewFields = key.startsWith("dynamic") || key.endsWith("_detection");
                unsureOfNewFields |= typesNewFields;
                note(
                        path,
                        key + " is left out"
                                + (typesNewFields ? ", so new fields stay in _source until you map them" : ""));
            }
        }
        if (unsureOfNewFields && !kept.path("dynamic").asText().equals("strict")) {
            kept.put("dynamic", false);
        }
        ObjectNode properties = kept.putObject("properties");
        definition.path("properties").forEachEntry((name, child) -> {
            String childPath = path.isEmpty() ? name : path + "." + name;
            properties.set(name, property(childPath, child, inArray || arrays.contains(childPath)));
        });
        return kept;
    }

    private ObjectNode property(String path, JsonNode definition, boolean isArray) {
        String type = definition.path("type").asText("object");
        if (type.equals("nested")) {
            return object(path, definition, false).put("type", type);
        } else if (type.equals("object")) {
            return object(path, definition, isArray);
        }
        ObjectNode field = field(path, definition);
        if (field == null) {
            return Json.MAPPER.createObjectNode().put("enabled", false);
        }
        // A search takes this one for missing if it is not mapped, so it comes before any that may be too many.
        ObjectNode subFields = Json.MAPPER.createObjectNode();
        definition.path("fields").optional(USUAL_SUB_FIELD).ifPresent(sub -> subFields.set(USUAL_SUB_FIELD, sub));
        definition.path("fields").forEachEntry(subFields::set);
        subFields.forEachEntry((name, sub) -> {
            ObjectNode kept = field(path + "." + name, sub);
            if (kept == null && name.equals(USUAL_SUB_FIELD)) {
                throw new IllegalStateException(
                        "%s.%s can have no column, and searches of it would find nothing; create the index yourself first"
                                .formatted(path, name));
            } else if (kept != null) {
                field.withObjectProperty("fields").set(name, kept);
                if (!acceptsField(field)) {
                    field.withObjectProperty("fields").remove(name);
                    note(path + "." + name, "no column, since its field has too many sub-fields");
                }
            }
        });
        if (isArray) {
            note(path, "an array");
            field.putObject("meta").put("array", "true");
        }
        return field;
    }

    /** Without sub-fields. Null if it can have no column. */
    private ObjectNode field(String path, JsonNode definition) {
        ObjectNode whole = ((ObjectNode) definition).deepCopy().without(List.of("fields", "copy_to"));
        if (ignoresMalformed && !whole.has("ignore_malformed")) {
            whole.put("ignore_malformed", true);
        }
        SavedMappings.roundAsDouble(whole);
        if (acceptsField(whole)) {
            return whole;
        }
        // Without these its values could not be read at all.
        ObjectNode kept = whole.deepCopy().retain(List.of("type", "format", "scaling_factor"));
        if (!acceptsField(kept)) {
            note(path, "no column, since " + kept + " is not supported; it stays in _source");
            return null;
        }
        whole.forEachEntry((key, value) -> {
            if (acceptsField(kept.deepCopy().set(key, value))) {
                kept.set(key, value);
            } else {
                note(path, key + " " + value + " is left out, so searches of it are refused");
                unsearchable.add(path);
            }
        });
        return kept;
    }

    private boolean acceptsField(JsonNode definition) {
        return accepted.test(only("properties", only("field", definition)));
    }

    private static JsonNode only(String key, JsonNode value) {
        return Json.MAPPER.createObjectNode().set(key, value);
    }

    private void note(String path, String text) {
        notes.accept(path.isEmpty() ? text : path + ": " + text);
    }
}
