package io.cutline.tools.files;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.cutline.tools.client.Json;
import java.io.IOException;
import java.io.StringWriter;
import java.util.Optional;

/** One JSON array of objects, which is never in memory as a whole. A fault in its syntax ends the reading. */
final class JsonArrayRows implements Rows {
    private final TextFile file;
    private final JsonParser parser;
    private final Ids ids;
    private long position;

    JsonArrayRows(TextFile file, Ids ids) throws IOException {
        this.file = file;
        this.parser = Json.MAPPER.createParser(file.open());
        this.ids = ids;
        parser.nextToken();
    }

    @Override
    public Optional<Row> next() throws IOException {
        try {
            if (parser.getParsingContext().inRoot() || parser.nextToken() == JsonToken.END_ARRAY) {
                if (parser.nextToken() != null) {
                    throw new IOException("there is more after the JSON array, on line "
                            + parser.currentLocation().getLineNr());
                }
                return Optional.empty();
            }
            return Optional.of(JsonRows.row(++position, element(), file, ids));
        } catch (JsonProcessingException e) {
            throw new IOException(
                    "not JSON, on line " + parser.currentLocation().getLineNr() + ": " + e.getOriginalMessage(), e);
        }
    }

    /** On one line, with every digit of its numbers. */
    private String element() throws IOException {
        StringWriter text = new StringWriter();
        try (JsonGenerator out = Json.MAPPER.createGenerator(text)) {
            int open = 0;
            do {
                JsonToken token = open == 0 ? parser.currentToken() : parser.nextToken();
                open += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
                if (token.isNumeric()) {
                    out.writeNumber(parser.getText());
                } else {
                    out.copyCurrentEvent(parser);
                }
            } while (open > 0);
        }
        return text.toString();
    }

    @Override
    public void close() throws IOException {
        parser.close();
    }
}
