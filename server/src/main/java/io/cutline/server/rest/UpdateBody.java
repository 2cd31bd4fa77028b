package io.cutline.server.rest;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.cutline.core.ErrorCode;
import io.cutline.server.http.Json;
import io.cutline.shard.Write;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** The envelope of an update: {@code doc}, and perhaps {@code upsert} or {@code doc_as_upsert}. The shard counts the documents' keys, and finds duplicates and faults of encoding. */
final class UpdateBody {
    private UpdateBody() {}

    static Write.Update parse(String id, byte[] body, Optional<Write.Expected> expected) {
        byte[] doc = null;
        byte[] upsert = null;
        boolean docAsUpsert = false;
        boolean detectNoop = true;
        Set<String> given = new HashSet<>();
        // A character for each byte, so that the parser's offsets are the body's.
        Reader bytes = new InputStreamReader(new ByteArrayInputStream(body), StandardCharsets.ISO_8859_1);
        try (JsonParser parser = Json.SKIMMERS.createParser(bytes)) {
            require(parser.nextToken() == JsonToken.START_OBJECT, "an update must be a JSON object");
            for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
                require(given.add(key), "an update has the same key twice");
                JsonToken value = parser.nextToken();
                switch (key) {
                    case "doc" -> doc = slice(parser, body);
                    case "upsert" -> upsert = slice(parser, body);
                    case "doc_as_upsert" -> docAsUpsert = parser.getBooleanValue();
                    case "detect_noop" -> {
                        require(value.isBoolean(), "detect_noop must be true or false");
                        detectNoop = parser.getBooleanValue();
                    }
                    case "_source" -> require(value == JsonToken.VALUE_FALSE, "an update cannot return _source");
                    default ->
                        throw ErrorCode.BAD_REQUEST.error(
                                "[",
                                new String(key.getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.UTF_8),
                                "] is not supported in an update, which takes doc, upsert and doc_as_upsert");
                }
            }
            require(parser.nextToken() == null, "there is text after the update");
        } catch (IOException e) {
            throw Json.malformed(e);
        }
        require(doc != null, "an update needs a doc");
        // doc_as_upsert saves sending the document twice, which was not measured and has no entry in the journal. It is
        // off so that an update of a missing document fails. Use it where the update should create that.
        Optional<byte[]> otherwise = Optional.ofNullable(docAsUpsert ? doc : upsert);
        require(otherwise.isEmpty() || expected.isEmpty(), "if_seq_no cannot be used with an upsert");
        return new Write.Update(id, doc, otherwise, expected, detectNoop);
    }

    /** The client's own bytes for the object that the parser is at, so that no number is rounded on the way. */
    private static byte[] slice(JsonParser parser, byte[] body) throws IOException {
        require(parser.isExpectedStartObjectToken(), "doc and upsert must be JSON objects");
        int start = (int) parser.currentLocation().getCharOffset() - 1;
        parser.skipChildren();
        return Arrays.copyOfRange(body, start, (int) parser.currentLocation().getCharOffset());
    }

    private static void require(boolean holds, String rule) {
        if (!holds) {
            throw ErrorCode.BAD_REQUEST.error(rule);
        }
    }
}
