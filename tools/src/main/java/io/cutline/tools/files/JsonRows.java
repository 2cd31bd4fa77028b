package io.cutline.tools.files;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.tools.client.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.Optional;

/** One JSON object a line, which is stored as it was written. Blank lines are skipped. */
final class JsonRows implements Rows {
    private final TextFile file;
    private final BufferedReader reader;
    private final Ids ids;
    private long line;

    JsonRows(TextFile file, Ids ids) throws IOException {
        this.file = file;
        this.reader = file.open();
        this.ids = ids;
    }

    @Override
    public Optional<Row> next() throws IOException {
        for (String text = reader.readLine(); text != null; text = reader.readLine()) {
            line++;
            if (!text.isBlank()) {
                return Optional.of(row(line, text, file, ids));
            }
        }
        return Optional.empty();
    }

    static Row row(long line, String source, TextFile file, Ids ids) {
        try {
            return row(line, file.checked(source), ids);
        } catch (IllegalArgumentException e) {
            return new Row.Rejected(line, e.getMessage());
        }
    }

    static Row row(long line, String source, Ids ids) {
        try {
            JsonNode json = Json.MAPPER.readTree(source);
            return json.isObject()
                    ? new Row.Document(line, ids.of(line, () -> json), source)
                    : new Row.Rejected(line, "not a JSON object");
        } catch (JsonProcessingException e) {
            return new Row.Rejected(line, "not JSON: " + e.getOriginalMessage());
        } catch (IllegalArgumentException e) {
            return new Row.Rejected(line, e.getMessage());
        }
    }

    @Override
    public void close() throws IOException {
        reader.close();
    }
}
