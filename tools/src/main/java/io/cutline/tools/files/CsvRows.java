package io.cutline.tools.files;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.tools.client.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.csv.QuoteMode;

/** CSV with a header. An empty cell is missing unless it is quoted. A blank line is such a cell if there is one column, and is otherwise skipped. */
final class CsvRows implements Rows {
    private final CSVParser parser;
    private final Iterator<CSVRecord> records;
    private final List<String> names;
    private final Map<String, String> types;
    private final Ids ids;

    /** @param types of the mapped fields. The other cells become strings */
    CsvRows(Path file, char delimiter, Map<String, String> types, Ids ids) throws IOException {
        this.parser = CSVFormat.RFC4180
                .builder()
                .setDelimiter(delimiter)
                .setQuoteMode(QuoteMode.ALL_NON_NULL)
                .get()
                .parse(TextFile.open(file));
        this.records = parser.iterator();
        this.names = records.hasNext() ? header(records.next()) : List.of();
        this.types = types;
        this.ids = ids;
    }

    private static List<String> header(CSVRecord cells) throws IOException {
        List<String> names = cells.toList();
        if (names.contains(null) || Set.copyOf(names).size() < names.size()) {
            throw new IOException("line 1 must give each column a name of its own");
        }
        try {
            return names.stream().map(TextFile::decode).toList();
        } catch (IllegalArgumentException e) {
            throw new IOException("line 1: " + e.getMessage(), e);
        }
    }

    @Override
    public Optional<Row> next() {
        for (long line = nextLine(); records.hasNext(); line = nextLine()) {
            CSVRecord cells = records.next();
            if (names.size() == 1 || cells.size() > 1 || cells.get(0) != null) {
                return Optional.of(parse(line, cells));
            }
        }
        return Optional.empty();
    }

    private long nextLine() {
        return parser.getCurrentLineNumber() + 1;
    }

    private Row parse(long line, CSVRecord cells) {
        if (cells.size() != names.size()) {
            return new Row.Rejected(line, "%d cells, where the header has %d".formatted(cells.size(), names.size()));
        }
        try {
            ObjectNode source = Json.MAPPER.createObjectNode();
            for (int i = 0; i < names.size(); i++) {
                if (cells.get(i) != null) {
                    String type = types.getOrDefault(names.get(i), "keyword");
                    source.set(names.get(i), Cells.toJson(TextFile.decode(cells.get(i)), type));
                }
            }
            String text = source.toString();
            return new Row.Document(line, ids.of(line, () -> Json.parse(text)), text);
        } catch (IllegalArgumentException e) {
            return new Row.Rejected(line, e.getMessage());
        }
    }

    @Override
    public void close() throws IOException {
        parser.close();
    }
}
