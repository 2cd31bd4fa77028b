package io.cutline.tools.files;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.csv.QuoteMode;

/**
 * How a file's text falls into cells. It is found by parsing the file in each way, so that a file which two ways fit is noticed.
 *
 * @param skip lines above the header
 * @param padded whether spaces follow each delimiter, and so are no part of the cells
 * @param escaped whether a backslash begins an escape
 * @param missing what a cell with no value holds, without quotes
 */
record CsvLayout(
        TextFile file, int skip, char delimiter, boolean quoted, boolean padded, boolean escaped, String missing) {
    private static final String MISSING_IN_R = "NA";
    private static final Pattern BARE_IN_R = Pattern.compile("-?(\\d.*|Inf)|TRUE|FALSE|NaN|NA|\"");
    private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
    private static final int SAMPLE_ROWS = 1_000;
    private static final Pattern EXCEL_HINT = Pattern.compile("\"?sep=(.)\"?");
    private static final Pattern ENCLOSED = Pattern.compile("\"(?:[^\"]++|\"\")*+\"");

    private CsvLayout(TextFile file, int skip, char delimiter, boolean quoted, boolean padded) {
        this(file, skip, delimiter, quoted, padded, false, "");
    }

    /** @param usual the delimiter of a file with one column */
    static CsvLayout of(TextFile file, FileOptions options, char usual) throws IOException {
        Optional<Character> named = options.delimiter;
        int skip = 0;
        String header;
        try (BufferedReader lines = file.open()) {
            for (header = lines.readLine(); header != null; header = lines.readLine(), skip++) {
                Matcher hint = EXCEL_HINT.matcher(header);
                if (hint.matches()) {
                    named = Optional.of(named.orElse(hint.group(1).charAt(0)));
                } else if (skip >= options.skip && !header.isBlank()) {
                    break;
                }
            }
        }
        char delimiter = named.isPresent() ? named.get() : findDelimiter(file, skip, header, usual);
        boolean padded = header != null
                && !Character.isWhitespace(delimiter)
                && header.indexOf(delimiter) >= 0
                && header.replace(delimiter + " ", "").indexOf(delimiter) < 0;
        return new CsvLayout(file, skip, delimiter, false, padded)
                .withEscapes(options)
                .withQuotes(options, header);
    }

    private CsvLayout withEscapes(FileOptions options) throws IOException {
        if (!options.backslashes.orElse(delimiter == '\t')) {
            return this;
        }
        Backslashes found = Backslashes.in(file, delimiter);
        if (options.backslashes.isEmpty() && !found.areEscapes()) {
            return this;
        }
        found.requireReadable();
        return new CsvLayout(
                file,
                skip,
                delimiter,
                false,
                padded,
                true,
                found.hasNull() || delimiter == '\t' ? Backslashes.NULL : "");
    }

    private CsvLayout withQuotes(FileOptions options, String header) throws IOException {
        boolean inHeader = header != null && header.startsWith("\"");
        boolean encloses = options.quotes.isPresent()
                ? options.quotes.get()
                : delimiter != '\t' || (escaped ? inHeader : hasQuotedCells());
        return new CsvLayout(
                file,
                skip,
                delimiter,
                encloses,
                padded,
                escaped,
                encloses && inHeader && isFromR() ? MISSING_IN_R : missing);
    }

    /** Whether all text is in quotes, and no cell is empty. Then NA without quotes is no text. */
    private boolean isFromR() throws IOException {
        boolean inLine = false;
        boolean inQuotes = false;
        StringBuilder bare = new StringBuilder();
        try (BufferedReader text = textFromHeader()) {
            for (int next = text.read(); next >= 0; next = text.read()) {
                if (escaped && next == '\\') {
                    text.read();
                } else if (next == '"') {
                    inQuotes = !inQuotes;
                    bare.replace(0, bare.length(), "\"");
                } else if (!inQuotes && (next == delimiter || next == '\n')) {
                    if (!BARE_IN_R.matcher(bare).matches()) {
                        return false;
                    }
                    inLine = next == delimiter;
                    bare.setLength(0);
                } else if (!inQuotes && next != '\r') {
                    bare.append((char) next);
                }
            }
        }
        return bare.isEmpty() ? !inLine : BARE_IN_R.matcher(bare).matches();
    }

    private BufferedReader textFromHeader() throws IOException {
        BufferedReader reader = file.open();
        for (int i = 0; i < skip; i++) {
            reader.readLine();
        }
        return reader;
    }

    /** A cell with no value is null. */
    CSVParser open() throws IOException {
        CSVFormat.Builder format = CSVFormat.RFC4180
                .builder()
                .setDelimiter(delimiter)
                .setIgnoreSurroundingSpaces(padded)
                .setEscape(escaped ? Character.valueOf('\\') : null)
                .setNullString(missing);
        return (quoted ? format.setQuoteMode(QuoteMode.ALL_NON_NULL) : format.setQuote(null))
                .get()
                .parse(escaped ? new RareEscapes(textFromHeader()) : textFromHeader());
    }

    /** Whether each of the first rows has one cell more than the header, as when only they end with a delimiter. */
    boolean headerLacksLastCell() throws IOException {
        List<Integer> widths = firstWidths();
        boolean lacksOne = widths.size() > 2
                && widths.getFirst() > 1
                && widths.stream().skip(1).allMatch(width -> width == widths.getFirst() + 1);
        if (lacksOne) {
            try (BufferedReader text = textFromHeader()) {
                if (text.lines().limit(2).allMatch(line -> line.startsWith("\""))) {
                    throw unnamedCell();
                }
            }
        }
        return lacksOne;
    }

    Ambiguity unnamedCell() {
        return new Ambiguity(
                "line %d gives no name to one cell of each row, which may be the last or, as R writes it, the first; name them all with --columns, and give --skip %d"
                        .formatted(skip + 1, skip + 1));
    }

    /** For a cell whose quotes the parser took for text, since something came before them. */
    String cellOf(String spelled) {
        if (quoted && ENCLOSED.matcher(spelled).matches()) {
            return spelled.substring(1, spelled.length() - 1).replace("\"\"", "\"");
        }
        return spelled.equals(missing) ? null : spelled;
    }

    static boolean isBlankLine(CSVRecord cells) {
        return cells.size() == 1 && (cells.get(0) == null || cells.get(0).isBlank());
    }

    private static char findDelimiter(TextFile file, int skip, String firstLine, char usual) throws IOException {
        List<Character> inHeader = new ArrayList<>();
        List<Character> fitting = new ArrayList<>();
        List<Character> belowHeader = new ArrayList<>();
        for (char each : DELIMITERS) {
            List<Integer> widths = new CsvLayout(file, skip, each, each != '\t', each != '\t').firstWidths();
            int header = widths.isEmpty() ? 1 : widths.getFirst();
            if (header > 1) {
                inHeader.add(each);
                if (2 * widths.stream().filter(width -> width == header).count() > widths.size()) {
                    fitting.add(each);
                }
            } else if (isMostlyOfSeveral(widths)) {
                belowHeader.add(each);
            }
        }
        List<Character> likely = fitting.isEmpty() ? inHeader : fitting;
        if (likely.size() > 1) {
            throw new Ambiguity("both '%s' and '%s' could part its cells; give --delimiter"
                    .formatted(likely.get(0), likely.get(1)));
        } else if (likely.isEmpty() && !belowHeader.isEmpty()) {
            throw new Ambiguity(
                    "line %d names one column, but '%s' parts the lines below it; give --skip with the number of lines above the header, or --delimiter"
                            .formatted(skip + 1, belowHeader.getFirst()));
        } else if (likely.isEmpty() && firstLine != null && mayBePartedBySpaces(file, skip, firstLine)) {
            throw new Ambiguity(
                    "spaces may part its cells or belong to its one column; give --delimiter space, or --delimiter , for one column");
        }
        return likely.isEmpty() ? usual : likely.getFirst();
    }

    private static boolean isMostlyOfSeveral(List<Integer> widths) {
        return widths.stream()
                .distinct()
                .anyMatch(width -> width > 1 && 2 * Collections.frequency(widths, width) > widths.size());
    }

    private static boolean mayBePartedBySpaces(TextFile file, int skip, String firstLine) throws IOException {
        List<Integer> widths = new CsvLayout(file, skip, ' ', true, false).firstWidths();
        return widths.size() > 1
                && widths.getFirst() > 1
                && (firstLine.contains("  ") || 2 * Collections.frequency(widths, widths.getFirst()) > widths.size());
    }

    /** Where spaces part the cells, several are as one. */
    List<String> cellsOf(CSVRecord row) {
        List<String> cells = delimiter == ' ' && missing.isEmpty()
                ? row.stream().filter(Objects::nonNull).toList()
                : Arrays.asList(row.values());
        return escaped ? cells.stream().map(RareEscapes::restored).toList() : cells;
    }

    /** How many cells the first rows have, as far as they can be parsed. */
    private List<Integer> firstWidths() throws IOException {
        List<Integer> widths = new ArrayList<>();
        try (CSVParser rows = open()) {
            rows.stream()
                    .filter(row -> !isBlankLine(row))
                    .limit(SAMPLE_ROWS)
                    .forEach(row -> widths.add(cellsOf(row).size()));
        } catch (UncheckedIOException e) {
            requireBadQuoting(e);
        }
        return widths;
    }

    /** Between tabs, spreadsheets put some cells in quotes, and databases write a quote as any other character. */
    private boolean hasQuotedCells() throws IOException {
        Cell enclosed = null;
        Cell leftOpen = null;
        boolean needsQuotes = false;
        boolean even = true;
        int width = 0;
        try (CSVParser rows = open()) {
            for (CSVRecord row : rows) {
                width = width == 0 ? row.size() : width;
                even &= row.size() == width || isBlankLine(row);
                for (int i = 0; i < row.size(); i++) {
                    String text = row.get(i);
                    if (text == null || !text.startsWith("\"")) {
                        continue;
                    }
                    var cell = new Cell(skip + row.getRecordNumber(), "column " + (i + 1), text);
                    if (ENCLOSED.matcher(text).matches()) {
                        enclosed = enclosed == null ? cell : enclosed;
                        needsQuotes |= row.getRecordNumber() == 1 || text.contains("\"\"");
                    } else if (leftOpen == null) {
                        leftOpen = cell;
                    }
                }
            }
        }
        if (leftOpen == null && (enclosed == null || needsQuotes)) {
            return needsQuotes;
        } else if (leftOpen != null && even && width > 1 && !needsQuotes) {
            return false;
        } else if (leftOpen != null && !even && new CsvLayout(file, skip, delimiter, true, false).isEven()) {
            return true;
        }
        throw new Ambiguity((leftOpen == null ? enclosed : leftOpen)
                + ", whose quote may enclose the text or be part of it; give --quotes or --no-quotes");
    }

    /** Whether all rows are of one width, and no cell holds what looks like further rows. */
    private boolean isEven() throws IOException {
        try (CSVParser rows = open()) {
            return rows.stream()
                            .filter(row -> !isBlankLine(row))
                            .map(row -> row.stream().anyMatch(this::spansRows) ? -1 : row.size())
                            .distinct()
                            .count()
                    == 1;
        } catch (UncheckedIOException e) {
            requireBadQuoting(e);
            return false;
        }
    }

    private boolean spansRows(String cell) {
        return cell != null && cell.indexOf(delimiter) >= 0 && cell.lines().count() > 1;
    }

    static void requireBadQuoting(UncheckedIOException failure) throws IOException {
        if (!(failure.getCause() instanceof CSVException)) {
            throw failure.getCause();
        }
    }
}
