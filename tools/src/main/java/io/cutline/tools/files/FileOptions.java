package io.cutline.tools.files;

import io.cutline.core.CutlineException;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** What a user can say of a file. None is needed unless {@code load} finds the file ambiguous, and asks for it. */
final class FileOptions {
    @Option(
            names = "--type",
            paramLabel = "FIELD=TYPE",
            showDefaultValue = Visibility.NEVER,
            description = "The type of a field in a new index, in place of the guess. TYPE[] is an array.")
    Map<String, String> types = new LinkedHashMap<>();

    @Option(names = "--encoding", paramLabel = "NAME", description = "Of text that has no byte order mark.")
    Charset encoding = StandardCharsets.UTF_8;

    @Option(
            names = "--delimiter",
            paramLabel = "CHAR",
            converter = Delimiter.class,
            showDefaultValue = Visibility.NEVER,
            description = "Reads CSV with this between cells. Or tab, or space, which stands for one or more.")
    Optional<Character> delimiter = Optional.empty();

    @Option(
            names = "--quotes",
            negatable = true,
            showDefaultValue = Visibility.NEVER,
            description = "Whether quotes enclose cells, or are text like any other.")
    Optional<Boolean> quotes = Optional.empty();

    @Option(
            names = "--backslashes",
            negatable = true,
            showDefaultValue = Visibility.NEVER,
            description = "Whether a backslash begins an escape, as in a database's text, or is text like any other.")
    Optional<Boolean> backslashes = Optional.empty();

    @Option(names = "--skip", paramLabel = "N", description = "Lines above the header.")
    int skip;

    /**
     * Loads a file whose header is in doubt. It is off because a file without one would lose its first row. Turn it on
     * when the refusal names it, and the line is a header. See journal/loading-files.md.
     */
    @Option(names = "--header", description = "The first line is the header, though it looks like a row.")
    boolean header;

    @Option(
            names = "--columns",
            split = ",",
            paramLabel = "NAME",
            showDefaultValue = Visibility.NEVER,
            description = "For a file with no header. With --skip 1, in place of its header.")
    List<String> columns = new ArrayList<>();

    @Option(
            names = "--null",
            paramLabel = "TEXT",
            showDefaultValue = Visibility.NEVER,
            description = "A cell, or a value in JSON, that stands for no value, such as #N/A.")
    Set<String> nulls = new HashSet<>();

    @Option(
            names = "--decimal",
            paramLabel = "point|comma",
            showDefaultValue = Visibility.NEVER,
            description = "The mark before a number's fraction. The other one parts thousands.")
    Optional<DecimalMark> decimal = Optional.empty();

    @Option(
            names = "--date-format",
            paramLabel = "[COLUMN=]PATTERN",
            converter = DatePattern.class,
            showDefaultValue = Visibility.NEVER,
            description =
                    "Of days that are not ISO 8601, such as d/M/yyyy. A time may follow. Or epoch_millis, epoch_second, or a spreadsheet's serial_day.")
    List<DateOption> dates = new ArrayList<>();

    @Option(
            names = "--empty-rows",
            paramLabel = "load|skip",
            showDefaultValue = Visibility.NEVER,
            description = "For a row whose cells are all empty: a database's row of NULLs, or a spreadsheet's gap.")
    Optional<Fate> emptyRows = Optional.empty();

    @Option(
            names = "--header-rows",
            paramLabel = "load|skip",
            showDefaultValue = Visibility.NEVER,
            description = "For a row that repeats the header.")
    Optional<Fate> headerRows = Optional.empty();

    /**
     * Loads a file with a row that only looks like a total. It is off because a real total would count twice. Turn it
     * on when the refusal names a row that is none. See journal/bugs/209-load-still-doubles-or-rounds.md.
     */
    @Option(names = "--no-totals", description = "No row is a total of the others, though one looks so.")
    boolean noTotals;

    @Option(
            names = "--round",
            split = ",",
            paramLabel = "FIELD",
            showDefaultValue = Visibility.NEVER,
            description = "Lets these columns drop the digits that their types cannot keep. _source has them all.")
    Set<String> rounded = new HashSet<>();

    @Option(
            names = "--unmapped",
            split = ",",
            paramLabel = "FIELD",
            showDefaultValue = Visibility.NEVER,
            description =
                    "Lets these fields, and those inside them, have no column. _source has them. '*' is all that get none.")
    Set<String> unmapped = new HashSet<>();

    /**
     * Loads documents that look like a bulk's actions. It is off because real actions would become documents. Turn it
     * on for such a file. See journal/bugs/n10-load-succeeds-with-less-than-the-file.md.
     */
    @Option(
            names = "--no-actions",
            description = "Every object of the JSON is a document, and none is a bulk's action.")
    boolean noActions;

    @Option(
            names = "--bytes",
            paramLabel = "text|base64",
            showDefaultValue = Visibility.NEVER,
            description = "For bytes that Parquet does not mark as a string. A binary field always gets Base64.")
    Optional<Bytes> bytes = Optional.empty();

    enum Fate {
        LOAD,
        SKIP
    }

    enum Bytes {
        TEXT,
        BASE64
    }

    /** The one that names the column. */
    Optional<DateSpelling> dateFormatOf(String column) {
        return dates.stream()
                .filter(each -> each.column().filter(column::equals).isPresent())
                .map(DateOption::spelling)
                .findFirst();
    }

    /** Those that name no column. */
    List<DateSpelling> dateFormatsOfFile() {
        return dates.stream()
                .filter(each -> each.column().isEmpty())
                .map(DateOption::spelling)
                .toList();
    }

    boolean mayRound(String field) {
        return rounded.contains(field) || "double".equals(types.get(field));
    }

    /** Whether the user has named the field, or an object around it. */
    boolean isLeftUnmapped(String field) {
        return unmapped.stream().anyMatch(named -> (field + ".").startsWith(named + "."));
    }

    boolean mayLackColumn(String field) {
        return unmapped.contains("*") || isLeftUnmapped(field);
    }

    /** Refuses the options that say how to read a cell of CSV, which would otherwise do nothing. */
    void requireNoneForCells(String format, boolean takesNulls) throws IOException {
        if (skip > 0
                || !columns.isEmpty()
                || decimal.isPresent()
                || !dates.isEmpty()
                || (!takesNulls && !nulls.isEmpty())) {
            throw new IOException("it is %s, to which --skip, --columns, --decimal%s do not apply"
                    .formatted(format, takesNulls ? " and --date-format" : ", --date-format and --null"));
        }
    }

    boolean anyIsGiven() {
        return skip > 0
                || noActions
                || !encoding.equals(StandardCharsets.UTF_8)
                || Stream.of(delimiter, quotes, backslashes, decimal, bytes).anyMatch(Optional::isPresent)
                || !Stream.of(types.keySet(), columns, nulls, dates).allMatch(Collection::isEmpty);
    }

    static final class Delimiter implements ITypeConverter<Character> {
        @Override
        public Character convert(String name) {
            String mark = Map.of("space", " ", "tab", "\t").getOrDefault(name, name);
            if (mark.length() != 1) {
                throw new TypeConversionException("'" + name + "' is not one character");
            }
            return mark.charAt(0);
        }
    }

    static final class DatePattern implements ITypeConverter<DateOption> {
        @Override
        public DateOption convert(String given) {
            try {
                return DateOption.of(given);
            } catch (CutlineException e) {
                throw new TypeConversionException(e.getMessage());
            }
        }
    }
}
