package io.cutline.tools.files;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.tools.client.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringWriter;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** One JSON object a line, which is stored as it was written. Blank lines are skipped. */
final class JsonRows implements Rows {
    private final TextFile file;
    private final BufferedReader reader;
    private final Ids ids;
    private final boolean isEscaped;
    private long line;

    /** @param isEscaped whether it is {@link CopiedJson} */
    JsonRows(TextFile file, Ids ids, boolean isEscaped) throws IOException {
        this.isEscaped = isEscaped;
        this.file = file;
        this.reader = file.open();
        this.ids = ids;
    }

    @Override
    public Optional<Row> next() throws IOException {
        for (String text = reader.readLine(); text != null; text = reader.readLine()) {
            line++;
            if (!text.isBlank()) {
                Optional<String> json = isEscaped ? CopiedJson.unescaped(text) : Optional.of(text);
                return json.map(source -> row(line, source, file, ids))
                        .or(() -> Optional.of(new Row.Rejected(line, "a backslash begins no escape of COPY")));
            }
        }
        return Optional.empty();
    }

    /** The object with null in place of each value that stands for none. If it has no such value, it stays as it was written. */
    static String withNulls(String source, Set<String> nulls) throws IOException {
        if (nulls.isEmpty()) {
            return source;
        }
        Set<String> found = new HashSet<>();
        Leaves.forEach(source, (_, _, text) -> found.add(text));
        if (Collections.disjoint(found, nulls)) {
            return source;
        }
        try (JsonParser parser = Json.MAPPER.createParser(source)) {
            parser.nextToken();
            return copy(parser, nulls);
        }
    }

    /** Each member of an object, as {@link #copy} gives it. */
    static Map<String, String> members(String object) throws IOException {
        Map<String, String> members = new LinkedHashMap<>();
        try (JsonParser parser = Json.MAPPER.createParser(object)) {
            parser.nextToken();
            for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
                parser.nextToken();
                members.put(key, copy(parser, Set.of()));
            }
        }
        return members;
    }

    /** The value at which the parser stands, on one line, with every digit of its numbers, and with null for any of the nulls. */
    static String copy(JsonParser parser, Set<String> nulls) throws IOException {
        StringWriter text = new StringWriter();
        try (JsonGenerator out = Json.MAPPER.createGenerator(text)) {
            int open = 0;
            do {
                JsonToken token = open == 0 ? parser.currentToken() : parser.nextToken();
                open += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
                if (token.isScalarValue() && nulls.contains(parser.getText())) {
                    out.writeNull();
                } else if (token.isNumeric()) {
                    out.writeNumber(parser.getText());
                } else {
                    out.copyCurrentEvent(parser);
                }
            } while (open > 0);
        }
        return text.toString();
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
