package io.cutline.shard.document;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import io.cutline.core.ErrorCode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.UnicodeUtil;

/** Strict reading of one JSON object in UTF-8. */
final class Json {
    private static final int MAX_DEPTH = 100;

    /** A key that is kept, if only to find duplicates, takes ten times the memory of its text. */
    static final int MAX_KEYS = 100_000;

    private static final int KEYS_BETWEEN_COUNTS = 1024;

    /** A longer source is decoded as it is read, since the whole as a string takes several times its size to make. */
    private static final int MOST_BYTES_DECODED_WHOLE = 32 << 10;

    // The table of canonical names refuses collisions by a random seed, so replicas could disagree.
    static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
            .streamReadConstraints(
                    StreamReadConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
            .build();

    /** What a value is, or what its arrays hold. */
    enum Content {
        /** Nulls at most. */
        NOTHING,
        SCALARS,
        /** At least one. */
        OBJECTS
    }

    private Json() {}

    /** Runs {@code body} from the object's opening brace to its closing one, and refuses anything else in the source. */
    static <T> T readObject(byte[] source, IOFunction<JsonParser, T> body) {
        try (JsonParser json = parserOf(source, 0, source.length)) {
            if (json.nextToken() != JsonToken.START_OBJECT) {
                throw ErrorCode.BAD_DOCUMENT.error("a document must be a JSON object");
            }
            T result = body.apply(json);
            if (json.nextToken() != null) {
                throw ErrorCode.BAD_DOCUMENT.error("unexpected text after the document");
            }
            return result;
        } catch (CharacterCodingException _) {
            throw ErrorCode.BAD_DOCUMENT.error("the document is not valid UTF-8");
        } catch (JsonProcessingException e) {
            throw ErrorCode.BAD_DOCUMENT.error("malformed JSON: ", e.getOriginalMessage());
        } catch (IOException e) {
            throw ErrorCode.BAD_DOCUMENT.error("malformed JSON: ", e.getMessage());
        }
    }

    /** Runs {@code body} at the one scalar that these bytes are, and refuses anything else. */
    static <T> T readScalar(byte[] source, int from, int to, IOFunction<JsonParser, T> body) {
        try (JsonParser json = parserOf(source, from, to - from)) {
            json.nextToken();
            T result = body.apply(json);
            if (json.nextToken() == null) {
                return result;
            }
        } catch (IOException _) {
            // Only the whole source tells the reason well.
        }
        throw ErrorCode.BAD_DOCUMENT.error("malformed JSON");
    }

    /** The current name or string. An escape can spell half a surrogate pair, which UTF-8 cannot hold. */
    static String text(JsonParser json) throws IOException {
        String text = json.getText();
        if (!UnicodeUtil.validUTF16String(text)) {
            throw ErrorCode.BAD_DOCUMENT.error("a string holds an unpaired surrogate");
        }
        if (json.hasToken(JsonToken.FIELD_NAME)
                && json.getParsingContext().getEntryCount() % KEYS_BETWEEN_COUNTS == 0) {
            checkKeys(json.getParsingContext());
        }
        return text;
    }

    private static void checkKeys(JsonStreamContext object) {
        int keys = 0;
        for (JsonStreamContext each = object; each != null; each = each.getParent()) {
            keys += each.inObject() ? each.getEntryCount() : 0;
        }
        if (keys > MAX_KEYS) {
            throw ErrorCode.TOO_LARGE.error("an object and those around it may have at most ", MAX_KEYS, " keys");
        }
    }

    private static JsonParser parserOf(byte[] source, int from, int length) throws IOException {
        if (length <= MOST_BYTES_DECODED_WHOLE) {
            String text = new String(source, from, length, StandardCharsets.UTF_8);
            // The fast decoder hides damage behind this character, which may also have been sent on purpose.
            if (text.indexOf(0xFFFD) < 0) {
                return FACTORY.createParser(text);
            }
        }
        return FACTORY.createParser(new InputStreamReader(
                new ByteArrayInputStream(source, from, length), StandardCharsets.UTF_8.newDecoder()));
    }

    /**
     * Passes over a value.
     *
     * @param checksStrings for a new source, so that a later update can always read it. Not for a stored one, since that takes
     *     several times their size, and queries parse sources on every core
     */
    static void skip(JsonParser json, boolean checksStrings) throws IOException {
        pass(json, () -> {
            if (json.hasToken(JsonToken.FIELD_NAME) || (checksStrings && json.hasToken(JsonToken.VALUE_STRING))) {
                text(json);
            }
        });
    }

    /** Copies the value that the parser is at. Numbers keep their digits. */
    static Content copy(JsonParser json, JsonGenerator out) throws IOException {
        return pass(json, () -> {
            switch (json.currentToken()) {
                case FIELD_NAME -> out.writeFieldName(text(json));
                case VALUE_STRING -> out.writeString(text(json));
                case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> out.writeRawValue(json.getText());
                default -> out.copyCurrentEvent(json);
            }
        });
    }

    /** Moves to the last token of the value that the parser is at. */
    static Content pass(JsonParser json, IORunnable atEachToken) throws IOException {
        Content content = Content.NOTHING;
        int depth = 0;
        for (JsonToken token = json.currentToken(); ; token = json.nextToken()) {
            atEachToken.run();
            if (token == JsonToken.START_OBJECT) {
                content = Content.OBJECTS;
            } else if (content == Content.NOTHING && token.isScalarValue() && token != JsonToken.VALUE_NULL) {
                content = Content.SCALARS;
            }
            depth += token.isStructStart() ? 1 : 0;
            depth -= token.isStructEnd() ? 1 : 0;
            if (depth == 0) {
                return content;
            }
        }
    }

    /** Of their current tokens. Strings are made only if they are equally long. */
    static boolean haveSameText(JsonParser one, JsonParser other) throws IOException {
        return one.getTextLength() == other.getTextLength() && one.getText().equals(other.getText());
    }
}
