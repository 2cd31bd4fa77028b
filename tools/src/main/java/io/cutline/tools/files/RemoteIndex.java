package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** One index of a running cluster, which need not exist yet. */
record RemoteIndex(RestClient rest, String name) {
    private static final int NOT_FOUND = 404;

    /** @param types by dotted name */
    record Description(JsonNode settings, Map<String, String> types) {}

    Optional<Description> describe() {
        RestClient.Response response = rest.get(path());
        if (response.status() == NOT_FOUND) {
            return Optional.empty();
        }
        JsonNode index = response.require().required(name);
        Map<String, String> types = new LinkedHashMap<>();
        flatten("", index.path("mappings"), types);
        return Optional.of(new Description(index.at("/settings/index"), types));
    }

    private static void flatten(String prefix, JsonNode object, Map<String, String> types) {
        for (var field : object.path("properties").properties()) {
            if (field.getValue().has("type")) {
                types.put(prefix + field.getKey(), field.getValue().get("type").asText());
            }
            flatten(prefix + field.getKey() + ".", field.getValue(), types);
        }
    }

    /** The body that creates an index. */
    static ObjectNode definition(Object settings, Map<String, String> types) {
        ObjectNode body = Json.MAPPER.createObjectNode();
        body.set("settings", Json.MAPPER.valueToTree(settings));
        return body.set("mappings", mapping(types));
    }

    private static ObjectNode mapping(Map<String, String> types) {
        ObjectNode mapping = Json.MAPPER.createObjectNode();
        ObjectNode properties = mapping.putObject("properties");
        types.forEach((field, type) -> properties.putObject(field).put("type", type));
        return mapping;
    }

    void create(ObjectNode definition) {
        rest.put(path(), definition.toString()).require();
    }

    void addFields(Map<String, String> types) {
        rest.put(path() + "/_mapping", mapping(types).toString()).require();
    }

    /** The source of the document with that id, with every digit. Empty if the node does not give one just now. */
    Optional<JsonNode> source(String id) {
        return Optional.of(rest.attempt("GET", path() + "/_doc/" + escape(id), ""))
                .filter(RestClient.Response::ok)
                .map(found -> Json.parseExactly(found.body()).path("_source"));
    }

    /** Waits until SQL sees what has been written. */
    JsonNode refresh() {
        return rest.post(path() + "/_refresh", "").require();
    }

    private String path() {
        return "/" + escape(name);
    }

    private static String escape(String segment) {
        return URLEncoder.encode(segment, StandardCharsets.UTF_8).replace("+", "%20");
    }
}
