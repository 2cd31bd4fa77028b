package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import java.math.BigInteger;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** One index of a running cluster, which need not exist yet. */
record RemoteIndex(RestClient rest, String name) {
    private static final int BAD_REQUEST = 400;
    private static final int FORBIDDEN = 403;
    /** With a number of decimal places after it, this stands for the {@code scaled_float} that keeps so many. */
    static final String DECIMAL = "decimal:";

    /** After a type, this stands for an array of it. */
    private static final String ARRAY = "[]";

    private static final int NOT_FOUND = 404;

    /** @param types by dotted name, with the sub-fields */
    record Description(JsonNode settings, JsonNode mappings, JsonNode aliases, Map<String, String> types) {
        /** Refuses a {@code --shards} that could have no effect. */
        void requireShards(Optional<Integer> given) {
            int own = settings.path("number_of_shards").asInt();
            if (given.orElse(own) != own) {
                throw new IllegalStateException(
                        "--shards differs from the %d of the index, which exists".formatted(own));
            }
        }

        boolean isDynamic() {
            return mappings.path("dynamic").asBoolean();
        }
    }

    Optional<Description> describe() {
        RestClient.Response response = rest.get(path());
        if (response.status() == NOT_FOUND) {
            return Optional.empty();
        }
        JsonNode indices = response.requireExactly();
        if (indices.size() > 1) {
            throw new IllegalArgumentException("alias [" + name + "] has more than one index");
        }
        JsonNode index = indices.elements().next();
        Map<String, String> types = new LinkedHashMap<>();
        fieldsOf(index.path("mappings")).forEach((field, definition) -> {
            types.put(field, definition.path("type").asText());
            definition
                    .path("fields")
                    .forEachEntry((sub, own) ->
                            types.put(field + "." + sub, own.path("type").asText()));
        });
        return Optional.of(
                new Description(index.at("/settings/index"), index.path("mappings"), index.path("aliases"), types));
    }

    /** The definitions of a mapping's fields, by dotted name. A sub-field is inside its parent's. */
    static Map<String, ObjectNode> fieldsOf(JsonNode mappings) {
        Map<String, ObjectNode> fields = new LinkedHashMap<>();
        flatten("", mappings, fields);
        return fields;
    }

    private static void flatten(String prefix, JsonNode object, Map<String, ObjectNode> fields) {
        for (var field : object.path("properties").properties()) {
            if (field.getValue().has("type")) {
                fields.put(prefix + field.getKey(), (ObjectNode) field.getValue());
            }
            flatten(prefix + field.getKey() + ".", field.getValue(), fields);
        }
    }

    /** The body that creates an index. */
    static ObjectNode definition(Object settings, Map<String, String> types) {
        ObjectNode body = Json.MAPPER.createObjectNode();
        body.set("settings", Json.MAPPER.valueToTree(settings));
        return body.set("mappings", mapping(types));
    }

    /** What a mapping calls a type. */
    static String inMapping(String type) {
        String element = type.replace(ARRAY, "");
        return element.matches(DECIMAL + "\\d\\d?") ? "scaled_float" : element;
    }

    static ObjectNode mapping(Map<String, String> types) {
        ObjectNode mapping = Json.MAPPER.createObjectNode();
        ObjectNode properties = mapping.putObject("properties");
        types.forEach((field, type) -> {
            ObjectNode definition = properties.putObject(field).put("type", inMapping(type));
            String element = type.replace(ARRAY, "");
            if (!element.equals(type)) {
                definition.putObject("meta").put("array", "true");
            }
            if (!inMapping(type).equals(element)) {
                definition.put(
                        "scaling_factor", BigInteger.TEN.pow(Integer.parseInt(element.substring(DECIMAL.length()))));
            }
        });
        return mapping;
    }

    void create(ObjectNode definition) {
        rest.put(path(), definition.toString()).require();
    }

    int wireLevel() {
        return rest.get("/_cluster/health").require().path("wire_level").asInt();
    }

    /** It has only what the definition says, whatever templates match its name. */
    JsonNode createCopy(ObjectNode definition) {
        return rest.put(path() + "?ignore_templates=true", definition.toString())
                .require();
    }

    /** Whether an index of this name could be created with that mapping. */
    boolean wouldTake(JsonNode mappings) {
        RestClient.Response response =
                rest.put(path() + "?dry_run=true&ignore_templates=true", Json.write(Map.of("mappings", mappings)));
        if (response.status() == BAD_REQUEST) {
            return false;
        }
        response.require();
        return true;
    }

    JsonNode putSettings(Map<String, String> settings) {
        return rest.put(path() + "/_settings", Json.write(settings)).require();
    }

    void putMapping(JsonNode mappings) {
        rest.put(path() + "/_mapping", mappings.toString()).require();
    }

    /** The source of the document with that id, with every digit. Empty if the node does not give one just now. */
    Optional<JsonNode> source(String id) {
        RestClient.Response response = rest.attempt("GET", path() + "/_doc/" + escape(id), "");
        if (response.status() == FORBIDDEN) {
            throw new IllegalStateException(
                    "the id " + id + " is in use, and this user may not read its document to compare; give --replace");
        }
        return Optional.of(response)
                .filter(RestClient.Response::ok)
                .map(found -> Json.parseExactly(found.body()).path("_source"));
    }

    JsonNode tombstones(int shard, long fromSeqNo) {
        return rest.get(path() + "/_tombstones/" + shard + "?from_seq_no=" + fromSeqNo)
                .require();
    }

    long count() {
        return rest.get(path() + "/_count").require().required("count").asLong();
    }

    /** Waits until SQL sees what has been written. */
    JsonNode refresh() {
        return rest.post(path() + "/_refresh", "").require();
    }

    String path() {
        return "/" + escape(name);
    }

    static String escape(String segment) {
        return URLEncoder.encode(segment, StandardCharsets.UTF_8).replace("+", "%20");
    }
}
