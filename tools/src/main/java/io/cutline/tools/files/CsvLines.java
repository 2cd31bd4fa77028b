package io.cutline.tools.files;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** The rows of CSV as text. A row with nothing in it, or the header again, is passed over, unless the file has one column. */
final class CsvLines implements Closeable {
    /** The name of a first column that has none, as pandas and R write it. */
    static final String ROW_LABEL = "row_label";

    private final CsvLayout layout;
    private final List<String> header;
    private final Set<String> nulls;
    private final CSVParser parser;
    private final Iterator<CSVRecord> records;

    /** Empty for a column that has none. */
    private final List<String> names = new ArrayList<>();

    /**
     * @param cells by their columns' names, without those that are missing
     * @param fault why it is no row
     */
    record Line(long number, Map<String, String> cells, Optional<String> fault) {}

    /** @param fields of the index. A column takes the name of the one that differs from it only in case and in spaces around it */
    CsvLines(CsvLayout layout, FileOptions options, Set<String> fields) throws IOException {
        this.layout = layout;
        this.nulls = options.nulls;
        this.parser = layout.open();
        this.records = parser.iterator();
        this.header = options.columns.isEmpty() && hasNext() ? layout.cellsOf(records.next()) : options.columns;
        try {
            for (String cell : header) {
                names.add(cell == null ? "" : fieldFor(layout.file().checked(cell), fields));
            }
            if (names.size() > 1 && names.lastIndexOf("") == 0 && !names.contains(ROW_LABEL)) {
                names.set(0, ROW_LABEL);
            }
            if (options.columns.isEmpty() && layout.headerLacksLastCell()) {
                names.add("");
            }
            if (names().size() > Set.copyOf(names()).size()) {
                throw new IllegalArgumentException(
                        "it must give each column a name of its own. If it is not the header, give --skip or --columns");
            }
        } catch (IllegalArgumentException e) {
            parser.close();
            throw new IOException("line %d: %s".formatted(layout.skip() + 1, e.getMessage()), e);
        }
    }

    private static String fieldFor(String name, Set<String> fields) {
        if (fields.contains(name)) {
            return name;
        }
        List<String> alike = fields.stream()
                .filter(field -> field.strip().equalsIgnoreCase(name.strip()))
                .toList();
        return alike.size() == 1 ? alike.getFirst() : name.strip();
    }

    List<String> names() {
        return names.stream().filter(name -> !name.isEmpty()).toList();
    }

    Optional<Line> next() throws IOException {
        for (long line = nextLine(); hasNext(); line = nextLine()) {
            List<String> cells = layout.cellsOf(records.next());
            if (names.size() == 1 || isRow(cells)) {
                try {
                    return Optional.of(new Line(line, byName(line, cells), Optional.empty()));
                } catch (IllegalArgumentException e) {
                    return Optional.of(new Line(line, Map.of(), Optional.of(e.getMessage())));
                }
            }
        }
        return Optional.empty();
    }

    private boolean isRow(List<String> cells) {
        return !cells.equals(header)
                && cells.stream()
                        .anyMatch(cell -> cell == null ? !layout.missing().isEmpty() : !cell.isBlank());
    }

    private boolean hasNext() throws IOException {
        try {
            return records.hasNext();
        } catch (UncheckedIOException e) {
            CsvLayout.requireBadQuoting(e);
            throw new IOException(
                    e.getCause().getMessage()
                            + "; if its quotes are text give --no-quotes, or if it writes one as \\\" give --backslashes",
                    e);
        }
    }

    private long nextLine() {
        return layout.skip() + parser.getCurrentLineNumber() + 1;
    }

    private Map<String, String> byName(long line, List<String> cells) throws Ambiguity {
        if (cells.size() != names.size()) {
            throw new IllegalArgumentException(
                    "%d cells, where the header has %d".formatted(cells.size(), names.size()));
        }
        Map<String, String> found = LinkedHashMap.newLinkedHashMap(names.size());
        for (int i = 0; i < names.size(); i++) {
            String cell = cells.get(i);
            if (cell == null || nulls.contains(cell.strip())) {
                continue;
            }
            if (!names.get(i).isEmpty()) {
                found.put(names.get(i), layout.file().checked(cell));
            } else if (!cell.isBlank()) {
                throw new Ambiguity(
                        "%s, to which line %d gives no name; name them all with --columns, or give --skip with the number of lines above the header"
                                .formatted(new Cell(line, "column " + (i + 1), cell), layout.skip() + 1));
            }
        }
        return found;
    }

    @Override
    public void close() throws IOException {
        parser.close();
    }
}
