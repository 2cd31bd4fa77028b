package io.cutline.server.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Longs;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.server.http.Json;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** One object of a request, whose keys are all known and whose values are read strictly. */
record Options(ObjectNode json) {
    static Options of(JsonNode node, String name, String... keys) {
        ObjectNode json = Json.asObject(node, name);
        Json.allowOnly(json, name, keys);
        return new Options(json);
    }

    /** The only key of an object, such as a query's kind or its field, and its value. */
    static Map.Entry<String, JsonNode> single(JsonNode node, String name) {
        if (!node.isObject() || node.size() != 1) {
            throw ErrorCode.BAD_REQUEST.error(name, " must be an object with one key");
        }
        return node.properties().iterator().next();
    }

    static String scalar(JsonNode value, String name) {
        if (!value.isValueNode() || value.isNull()) {
            throw ErrorCode.BAD_REQUEST.error("[", name, "] needs a string, a number or a boolean");
        }
        return Json.text(value);
    }

    static CutlineException unsupported(String what, String instead) {
        return ErrorCode.UNSUPPORTED.error(what, " is not supported: ", instead);
    }

    boolean has(String key) {
        return json.hasNonNull(key);
    }

    /** A missing node if it is absent. */
    JsonNode get(String key) {
        return json.path(key);
    }

    String required(String key) {
        return scalar(get(key), key);
    }

    Optional<String> text(String key) {
        return has(key) ? Optional.of(required(key)) : Optional.empty();
    }

    /** In lower case. The first choice is the default. */
    String oneOf(String key, String... choices) {
        String given = text(key).orElse(choices[0]).toLowerCase(Locale.ROOT);
        if (!List.of(choices).contains(given)) {
            throw unsupported("[" + key + ": " + given + "]", "it may be " + String.join(" or ", choices));
        }
        return given;
    }

    boolean flag(String key, boolean otherwise) {
        return Boolean.parseBoolean(oneOf(key, Boolean.toString(otherwise), Boolean.toString(!otherwise)));
    }

    long whole(String key, long otherwise, long least, long most) {
        Long given = has(key) ? Longs.tryParse(required(key)) : Long.valueOf(otherwise);
        if (given == null || given < least || given > most) {
            throw ErrorCode.BAD_REQUEST.error("[", key, "] must be a whole number from ", least, " to ", most);
        }
        return given;
    }
}
