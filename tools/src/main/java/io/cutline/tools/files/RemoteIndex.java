package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One index of a running cluster, which need not exist yet. */
record RemoteIndex(RestClient rest, String name) {
    private static final int BAD_REQUEST = 400;
    private static final int FORBIDDEN = 403;
    private static final int NOT_FOUND = 404;
    private static final int UNAVAILABLE = 503;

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

    /** @param types as {@link FieldSpec} spells them */
    static ObjectNode mapping(Map<String, String> types) {
        ObjectNode mapping = Json.MAPPER.createObjectNode();
        ObjectNode properties = mapping.putObject("properties");
        types.forEach((field, type) -> properties.set(field, FieldSpec.of(type).definition()));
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

    /** The source of each of these documents that exists. Empty if this user may not read them. */
    Optional<List<Optional<JsonNode>>> sources(List<String> ids) {
        RestClient.Response response = rest.post(path() + "/_mget", Json.write(Map.of("ids", ids)));
        if (response.status() == FORBIDDEN) {
            return Optional.empty();
        }
        List<Optional<JsonNode>> sources = new ArrayList<>();
        for (JsonNode document : response.requireExactly().required("docs")) {
            if (document.at("/error/type").asText().equals("security_exception")) {
                return Optional.empty();
            } else if (document.has("error")) {
                new RestClient.Response(UNAVAILABLE, document.get("error").toString()).require();
            }
            sources.add(Optional.ofNullable(document.get("_source")));
        }
        return Optional.of(sources);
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
