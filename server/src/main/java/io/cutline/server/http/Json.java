package io.cutline.server.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** The one configuration of Jackson. It is strict, since guessing at a client's meaning could give a wrong answer. */
public final class Json {
    public static final ObjectMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .disable(JsonFactory.Feature.CHARSET_DETECTION)
                    .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .build())
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(com.fasterxml.jackson.databind.cfg.JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build();

    /** Its parsers keep none of the keys that they pass over, which would take ten times their size. */
    public static final JsonFactory SKIMMERS = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .build();

    private Json() {}

    /** For reading one request. A factory keeps every key that its parsers have met, so clients must not share one. */
    public static JsonFactory newParsers() {
        return MAPPER.getFactory().copy();
    }

    public static ObjectNode object() {
        return MAPPER.createObjectNode();
    }

    /** No text at all is an empty object. */
    public static ObjectNode parse(byte[] text, String name) {
        try (JsonParser parser = newParsers().createParser(text)) {
            JsonNode tree = MAPPER.readTree(parser);
            return tree == null ? object() : asObject(tree, name);
        } catch (IOException e) {
            throw malformed(e);
        } catch (NumberFormatException _) {
            throw ErrorCode.MALFORMED_JSON.error("malformed JSON: the exponent of a number is out of range");
        }
    }

    /** The elements of an array, or the one value in its place, or none if it is absent. */
    public static List<JsonNode> oneOrMany(JsonNode node) {
        return node.isArray() || node.isMissingNode() ? node.valueStream().toList() : List.of(node);
    }

    /** As {@link #oneOrMany}, where each must be a string. */
    public static List<String> texts(JsonNode node, String name) {
        if (!oneOrMany(node).stream().allMatch(JsonNode::isTextual)) {
            throw ErrorCode.BAD_REQUEST.error("[", name, "] must be a string, or an array of strings");
        }
        return oneOrMany(node).stream().map(Json::text).toList();
    }

    /** The node as an object, where an absent one is empty. */
    public static ObjectNode asObject(JsonNode node, String name) {
        if (node instanceof ObjectNode object) {
            return object;
        }
        if (node.isMissingNode()) {
            return object();
        }
        throw ErrorCode.BAD_REQUEST.error(name, " must be a JSON object");
    }

    /** An escape can spell half a surrogate pair, which would reach other nodes as a question mark, and match one. */
    public static String text(JsonNode value) {
        String text = value.asText();
        if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
            throw ErrorCode.INVALID_ENCODING.error("a string holds half of a surrogate pair");
        }
        return text;
    }

    /** Refuses keys that would otherwise be ignored in silence. */
    public static void allowOnly(ObjectNode object, String name, String... keys) {
        List<String> allowed = List.of(keys);
        for (var property : object.properties()) {
            if (!allowed.contains(property.getKey())) {
                throw ErrorCode.BAD_REQUEST.error(
                        "[", property.getKey(), "] is not supported in ", name, ", which may hold ", allowed);
            }
        }
    }

    /** The client's error for what a parser threw. Parsers here read from memory, so the fault is always the text's. */
    public static CutlineException malformed(IOException failure) {
        String reason =
                failure instanceof JsonProcessingException json ? json.getOriginalMessage() : failure.getMessage();
        return ErrorCode.MALFORMED_JSON.error("malformed JSON: ", reason);
    }
}
