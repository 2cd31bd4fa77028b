package io.cutline.tools.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The one JSON mapper, without checked exceptions. */
public final class Json {
    /** A document's keys may collide, and an index takes it all the same. */
    public static final ObjectMapper MAPPER = new ObjectMapper(JsonFactory.builder()
            .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
            .build());

    /** It keeps trailing zeros too: to a keyword, 1.10 is not 1.1. */
    public static final ObjectReader EXACT = MAPPER.reader(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES);

    /** For sources from OpenSearch, which keeps comments. The cluster will reject such a document. */
    public static final ObjectReader WITH_COMMENTS = EXACT.with(JsonReadFeature.ALLOW_JAVA_COMMENTS);

    private Json() {}

    /** Numbers with a fraction or an exponent become doubles. */
    public static JsonNode parse(String text) {
        return parse(MAPPER.reader(), text);
    }

    /** No number loses a digit. */
    public static JsonNode parseExactly(String text) {
        return parse(EXACT, text);
    }

    public static JsonNode parse(ObjectReader reader, String text) {
        try {
            return reader.readTree(text);
        } catch (IOException e) {
            throw new UncheckedIOException("not JSON: " + text, e);
        }
    }

    public static String write(Object value) {
        return value instanceof String text
                ? '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"'
                : MAPPER.valueToTree(value).toString();
    }
}
