package io.cutline.tools.files;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** The rows of CSV as text. A blank line is none, unless the file has one column. */
final class CsvLines implements Closeable {
    /** The name of a first column that has none, as pandas and R write it. */
    static final String ROW_LABEL = "row_label";

    private static final String BYTE_ORDER_MARK = "\ufeff";

    private final CsvLayout layout;
    private final List<String> header;
    private final Set<String> headerCells;
    private final FileOptions options;
    private final CSVParser parser;
    private final Iterator<CSVRecord> records;

    /** Empty for a column that has none. */
    private final List<String> names = new ArrayList<>();

    private Optional<Line> repeatedHeader = Optional.empty();
    private OptionalLong emptyRow = OptionalLong.empty();

    /**
     * @param cells by their columns' names, without those that are missing
     * @param fault why it is no row
     */
    record Line(long number, Map<String, String> cells, Optional<String> fault) {}

    /** @param fields of the index. A column takes the name of the one that differs from it only in case and in spaces around it */
    CsvLines(CsvLayout layout, FileOptions options, Set<String> fields) throws IOException {
        this.layout = layout;
        this.options = options;
        this.parser = layout.open();
        this.records = parser.iterator();
        this.header = options.columns.isEmpty() && hasNext() ? layout.cellsOf(records.next()) : options.columns;
        this.headerCells = new HashSet<>(header);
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

    /** The first line that was passed over as a repetition of the header, without the user's word or the file's for that. */
    Optional<Line> repeatedHeader() {
        return repeatedHeader;
    }

    /** Call it at the end. What else is wrong, such as a title above an empty row, then comes first. */
    void requireNoEmptyRowInDoubt() throws Ambiguity {
        if (emptyRow.isPresent()) {
            throw new Ambiguity(
                    "line %d has only empty cells, as a row of NULLs has and a gap in a spreadsheet; give --empty-rows load or --empty-rows skip"
                            .formatted(emptyRow.getAsLong()));
        }
    }

    Optional<Line> next() throws IOException {
        for (long line = nextLine(); hasNext(); line = nextLine()) {
            List<String> cells = layout.cellsOf(records.next());
            if (!cells.isEmpty() && cells.getFirst() != null && cells.getFirst().startsWith(BYTE_ORDER_MARK)) {
                cells = new ArrayList<>(cells);
                cells.set(0, layout.cellOf(cells.getFirst().substring(1)));
                if (cells.equals(header)) {
                    continue;
                } else if (options.columns.isEmpty() || options.skip > 0) {
                    throw new IOException(
                            "line %d has a byte order mark, and so begins another file, but not with the same header; load each by itself"
                                    .formatted(line));
                }
            }
            if (isRow(line, cells)) {
                return Optional.of(toLine(line, cells));
            }
        }
        return Optional.empty();
    }

    private Line toLine(long line, List<String> cells) throws Ambiguity {
        try {
            return new Line(line, byName(line, cells), Optional.empty());
        } catch (IllegalArgumentException e) {
            return new Line(line, Map.of(), Optional.of(e.getMessage()));
        }
    }

    private boolean isRow(long line, List<String> cells) throws Ambiguity {
        if (cells.stream().allMatch(cell -> cell == null ? layout.missing().isEmpty() : cell.isBlank())) {
            return names.size() == 1 || (cells.size() == names.size() && loadsEmptyRow(line));
        }
        List<String> named = cells.size() == names.size() ? cells.subList(0, header.size()) : cells;
        if (!headerCells.containsAll(named)
                || !headerCells.equals(new HashSet<>(named))
                || options.headerRows.equals(Optional.of(FileOptions.Fate.LOAD))) {
            return true;
        } else if (!named.equals(header)) {
            throw new Ambiguity(
                    "line %d has the header's names in another order; load each table by itself, or give --header-rows load if it is a row"
                            .formatted(line));
        } else if (repeatedHeader.isEmpty() && options.headerRows.isEmpty()) {
            repeatedHeader = Optional.of(toLine(line, cells));
        }
        return false;
    }

    private boolean loadsEmptyRow(long line) {
        if (options.emptyRows.isEmpty() && emptyRow.isEmpty()) {
            emptyRow = OptionalLong.of(line);
        }
        return options.emptyRows.equals(Optional.of(FileOptions.Fate.LOAD));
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
            String spelled = cell == null ? layout.missing() : cell;
            if (i == header.size() && !spelled.isBlank()) {
                throw layout.unnamedCell();
            } else if (cell == null || options.nulls.contains(cell.strip())) {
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
