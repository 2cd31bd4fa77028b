package io.cutline.tools.files;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.cutline.core.date.DateFormats;
import io.cutline.tools.client.Json;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

/** Typed tables, written in many spellings, come back equal or are refused. {@code -Dload.seed} gives other tables. */
class SpelledTablesTest {
    private static final long SEED = Long.getLong("load.seed", 1);
    private static final int TABLES = Integer.getInteger("load.tables", 1_000);

    private static final List<String> DAYS = List.of(
            "yyyy-MM-dd",
            "yyyy-dd-MM",
            "d/M/yyyy",
            "M/d/yyyy",
            "dd.MM.yyyy",
            "d-MMM-yy",
            "MMMM d, yyyy",
            "yyyy/MM/dd",
            "M/d/yy",
            "yyyyMMdd");

    private static final List<String> TIMES = List.of(
            "yyyy-MM-dd HH:mm:ssX",
            "yyyy-MM-dd'T'HH:mm:ssXXX'['VV']'",
            "yyyy-MM-dd HH:mm:ss Z z",
            "dd/MMM/yyyy:HH:mm:ss Z",
            "EEE MMM dd HH:mm:ss zzz yyyy",
            "d/M/yyyy H:mm:ss XXX",
            "M/d/yyyy h:mm:ss a",
            "epoch_second",
            "epoch_millis");

    private static final List<String> ZONES = List.of("UTC", "Europe/London", "Europe/Berlin", "America/New_York");

    private static final List<String> WORDS = List.of(
            "red",
            "Müller",
            "a,b",
            "a;b",
            "7\" pipe",
            "two\nlines",
            "a\tb",
            "C:\\new",
            " padded ",
            "{x",
            "NULL",
            "",
            "\\N",
            "\\.",
            "a\rb",
            "\u000b\b\f",
            "\ufeffa",
            "Total",
            "😀");

    @TempDir
    Path dir;

    /**
     * @param values with each date as its instant
     * @param options that say how it is spelled
     * @param showsType false if its cells alone are just those of a column of another type
     */
    private record Column(String type, List<?> values, List<String> cells, List<String> options, boolean showsType) {}

    static LongStream seeds() {
        return new Random(SEED).longs(TABLES, 0, Long.MAX_VALUE);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aTableComesBackEqualOrIsRefusedUntilItsSpellingsAreNamed(long seed) throws IOException {
        Random random = new Random(seed);
        int rows = 1 + random.nextInt(random.nextBoolean() ? 3 : 30);
        Locale locale = pick(random, List.of(Locale.US, Locale.GERMANY));
        Map<String, Column> table = new LinkedHashMap<>();
        for (String name : List.of("p", "q", "r", "s").subList(0, 1 + random.nextInt(4))) {
            table.put(name, column(name, rows, locale, random));
        }
        String delimiter = pick(random, List.of(",", ";", "|"));
        var text = new StringBuilder("id" + delimiter + String.join(delimiter, table.keySet()) + "\r\n");
        List<List<Object>> expected = new ArrayList<>();
        for (int row = 0; row < rows; row++) {
            text.append("row").append(100 + row);
            expected.add(new ArrayList<>());
            for (Column column : table.values()) {
                text.append(delimiter).append(quoted(column.cells().get(row)));
                expected.getLast().add(column.values().get(row));
            }
            text.append("\r\n");
        }
        Path file = Files.writeString(dir.resolve("table.csv"), text);

        List<String> plain = new ArrayList<>(List.of("--header"));
        List<String> named = new ArrayList<>(List.of("--header", "--no-totals"));
        boolean givesFormats = random.nextBoolean();
        table.forEach((name, column) -> {
            String type = "--type=" + name + "=" + column.type();
            named.addAll(column.options());
            named.add(type);
            plain.addAll(column.showsType() && random.nextBoolean() ? List.of() : List.of(type));
            column.options().stream()
                    .filter(option -> givesFormats && option.startsWith("--date-format"))
                    .forEach(option -> plain.add(option.replace("=" + name + "=", "=")));
        });
        JsonNode found;
        String story = text + " with " + plain;
        try {
            found = read(file, plain, table);
        } catch (Ambiguity _) {
            story = text + " with " + named;
            found = read(file, named, table);
        }
        assertThat(found.equals(SpelledTablesTest::compare, Json.parseExactly(Json.write(expected))))
                .as("%s gives %s for %s", story, found, expected)
                .isTrue();
    }

    /** The rows as a node would read them into the proposed fields. */
    private static JsonNode read(Path file, List<String> words, Map<String, Column> table) throws IOException {
        var options = CommandLine.populateCommand(
                new FileOptions(), words.stream().distinct().toArray(String[]::new));
        DataFile data = DataFile.of(file, file.toString(), options, Optional.empty());
        Map<String, String> types = data.propose().types();
        ArrayNode found = Json.MAPPER.createArrayNode();
        try (Rows rows = data.open(new Ids.ByLine(""))) {
            for (var row = rows.next(); row.isPresent(); row = rows.next()) {
                assertThat(row.get())
                        .as("%s with %s", Files.readString(file), words)
                        .isInstanceOf(Row.Document.class);
                JsonNode source = Json.parseExactly(((Row.Document) row.get()).source());
                ArrayNode values = found.addArray();
                for (String name : table.keySet()) {
                    JsonNode value = source.get(name);
                    if (value != null && types.get(name).equals("date")) {
                        value = TextNode.valueOf(DateFormats.DEFAULT
                                .parse(value.asText())
                                .orElseThrow()
                                .toString());
                    }
                    values.add(value);
                }
            }
        }
        return found;
    }

    private static int compare(JsonNode one, JsonNode other) {
        return one.isNumber() && other.isNumber()
                ? one.decimalValue().compareTo(other.decimalValue())
                : Boolean.compare(true, one.equals(other));
    }

    private static Column column(String name, int rows, Locale locale, Random random) {
        return switch (random.nextInt(7)) {
            case 0 -> numbers(rows, locale, random);
            case 1 -> {
                List<String> words = some(rows, random, () -> pick(random, WORDS));
                yield new Column("keyword", words, words, List.of(), words.contains("red"));
            }
            case 2 -> {
                List<List<String>> lists = some(rows, random, () -> words(random));
                yield new Column("keyword[]", lists, map(lists, SpelledTablesTest::asArray), List.of(), true);
            }
            default -> dates(name, rows, random);
        };
    }

    private static Column numbers(int rows, Locale locale, Random random) {
        int places = random.nextInt(4);
        var format = new DecimalFormat(
                (random.nextBoolean() ? "#,##0" : "0") + (places == 0 ? "" : "." + "0".repeat(places)),
                DecimalFormatSymbols.getInstance(locale));
        int most = pick(random, List.of(100, 9_000, 90_000_000));
        List<BigDecimal> values = some(rows, random, () -> BigDecimal.valueOf(random.nextInt(-most, most), places));
        String mark = "--decimal=" + (locale.equals(Locale.US) ? "POINT" : "COMMA");
        return new Column(places == 0 ? "long" : "double", values, map(values, format::format), List.of(mark), true);
    }

    private static Column dates(String name, int rows, Random random) {
        boolean hasTimes = random.nextBoolean();
        String pattern = pick(random, hasTimes ? TIMES : DAYS);
        ZoneId zone = ZoneId.of(pattern.matches(".*[XZz].*") ? pick(random, ZONES) : "UTC");
        // Early in a month, a day fits the month's place too.
        int days = pattern.equals("yyyy-dd-MM") || random.nextBoolean() ? 28 : 12;
        List<Instant> instants = some(
                rows,
                random,
                () -> Instant.parse("%d-%02d-%02dT00:00:00Z"
                                .formatted(
                                        random.nextInt(1990, 2030), random.nextInt(1, 13), random.nextInt(1, days + 1)))
                        .plus(hasTimes ? random.nextInt(86_400) : 0, ChronoUnit.SECONDS));
        if (pattern.equals("yyyy-dd-MM")) {
            // Or it would have the very bytes of ISO 8601.
            instants.set(0, Instant.parse("2024-01-31T00:00:00Z"));
        }
        Function<Instant, String> spelling = switch (pattern) {
            case "epoch_second" -> instant -> Long.toString(instant.getEpochSecond());
            case "epoch_millis" -> instant -> Long.toString(instant.toEpochMilli());
            default -> DateTimeFormatter.ofPattern(pattern, Locale.US).withZone(zone)::format;
        };
        return new Column(
                "date",
                map(instants, Instant::toString),
                map(instants, spelling),
                List.of("--date-format=" + name + "=" + pattern),
                !pattern.matches("epoch.*|yyyyMMdd"));
    }

    /** The first is never NULL. */
    private static <T> List<T> some(int rows, Random random, Supplier<T> value) {
        return new ArrayList<>(IntStream.range(0, rows)
                .mapToObj(row -> row > 0 && random.nextInt(8) == 0 ? null : value.get())
                .toList());
    }

    private static <T> List<String> map(List<T> values, Function<T, String> spelling) {
        return values.stream()
                .map(value -> value == null ? null : spelling.apply(value))
                .toList();
    }

    private static <T> T pick(Random random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static List<String> words(Random random) {
        return Stream.generate(() -> pick(random, WORDS))
                .limit(random.nextInt(4))
                .toList();
    }

    private static String asArray(List<String> words) {
        return words.stream()
                .map(word -> '"' + word.replace("\\", "\\\\").replace("\"", "\\\"") + '"')
                .collect(Collectors.joining(",", "{", "}"));
    }

    private static String quoted(String cell) {
        if (cell == null) {
            return "";
        }
        return cell.matches("[^,;|\"\r\n]+") ? cell : '"' + cell.replace("\"", "\"\"") + '"';
    }
}
