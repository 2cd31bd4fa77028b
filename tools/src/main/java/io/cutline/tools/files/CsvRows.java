package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.tools.client.Json;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;

/** CSV as documents. */
record CsvRows(CsvLines lines, Map<String, CsvColumn> columns, Ids ids) implements Rows {
    @Override
    public Optional<Row> next() throws IOException {
        return lines.next().map(line -> row(line, columns, ids));
    }

    static Row row(CsvLines.Line line, Map<String, CsvColumn> columns, Ids ids) {
        if (line.fault().isPresent()) {
            return new Row.Rejected(line.number(), line.fault().get());
        }
        try {
            ObjectNode source = Json.MAPPER.createObjectNode();
            line.cells()
                    .forEach((name, cell) -> source.set(name, columns.get(name).toJson(cell)));
            source.removeIf(JsonNode::isMissingNode);
            String text = source.toString();
            return new Row.Document(line.number(), ids.of(line.number(), () -> Json.parse(text)), text);
        } catch (IllegalArgumentException e) {
            return new Row.Rejected(line.number(), e.getMessage());
        }
    }

    @Override
    public void close() throws IOException {
        lines.close();
    }
}
