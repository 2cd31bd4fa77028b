package io.cutline.server.rest;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.cutline.core.ErrorCode;
import io.cutline.server.http.Json;
import io.cutline.shard.Write;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;

/** The envelope of an update: {@code doc}, and perhaps {@code upsert} or {@code doc_as_upsert}. */
final class UpdateBody {
    private UpdateBody() {}

    static Write.Update parse(String id, byte[] body, Optional<Write.Expected> expected) {
        byte[] doc = null;
        byte[] upsert = null;
        boolean docAsUpsert = false;
        try (JsonParser parser = Json.newParsers().createParser(body)) {
            require(parser.nextToken() == JsonToken.START_OBJECT, "an update must be a JSON object");
            for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
                JsonToken value = parser.nextToken();
                switch (key) {
                    case "doc" -> doc = slice(parser, body);
                    case "upsert" -> upsert = slice(parser, body);
                    case "doc_as_upsert" -> docAsUpsert = parser.getBooleanValue();
                    case "detect_noop" -> require(value.isBoolean(), "detect_noop must be true or false");
                    case "_source" -> require(value == JsonToken.VALUE_FALSE, "an update cannot return _source");
                    default ->
                        throw ErrorCode.BAD_REQUEST.error(
                                "[", key, "] is not supported in an update, which takes doc, upsert and doc_as_upsert");
                }
            }
            require(parser.nextToken() == null, "there is text after the update");
        } catch (IOException e) {
            throw Json.malformed(e);
        }
        require(doc != null, "an update needs a doc");
        Optional<byte[]> otherwise = Optional.ofNullable(docAsUpsert ? doc : upsert);
        require(otherwise.isEmpty() || expected.isEmpty(), "if_seq_no cannot be used with an upsert");
        return new Write.Update(id, doc, otherwise, expected);
    }

    /** The client's own bytes for the object that the parser is at, so that no number is rounded on the way. */
    private static byte[] slice(JsonParser parser, byte[] body) throws IOException {
        require(parser.isExpectedStartObjectToken(), "doc and upsert must be JSON objects");
        int start = (int) parser.currentLocation().getByteOffset() - 1;
        parser.skipChildren();
        return Arrays.copyOfRange(body, start, (int) parser.currentLocation().getByteOffset());
    }

    private static void require(boolean holds, String rule) {
        if (!holds) {
            throw ErrorCode.BAD_REQUEST.error(rule);
        }
    }
}
