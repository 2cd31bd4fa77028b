package io.cutline.tools.files;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.cutline.tools.client.Json;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;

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
            return Optional.of(JsonRows.row(++position, JsonRows.copy(parser, Set.of()), file, ids));
        } catch (JsonProcessingException e) {
            throw new IOException(
                    "not JSON, on line " + parser.currentLocation().getLineNr() + ": " + e.getOriginalMessage(), e);
        }
    }

    @Override
    public void close() throws IOException {
        parser.close();
    }
}
