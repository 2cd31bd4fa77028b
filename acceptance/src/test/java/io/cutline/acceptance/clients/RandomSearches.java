package io.cutline.acceptance.clients;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Seeded documents and searches, which between them use every query, sort and aggregation. JSON is written with single quotes. */
final class RandomSearches {
    static final String MAPPING = """
            {'settings': {'number_of_shards': 3}, 'mappings': {'dynamic': false, 'properties': {
              'k': {'type': 'keyword'}, 'n': {'type': '%s'}, 'x': {'type': 'double'}, 'b': {'type': 'boolean'},
              'money': {'type': 'scaled_float', 'scaling_factor': 100}, 'at': {'type': 'date'}, 'day': {'type': 'date', 'format': 'dd.MM.yyyy'},
              't': {'type': 'text', 'fields': {'raw': {'type': 'keyword'}}},
              'tags': {'type': 'keyword', 'meta': {'array': 'true'}}, 'sizes': {'type': 'short', 'meta': {'array': 'true'}},
              'lines': {'type': 'nested', 'properties': {'sku': {'type': 'keyword'}, 'n': {'type': 'long'},
                'lots': {'type': 'nested', 'properties': {'n': {'type': 'long'}}}}},
              'o': {'dynamic': 'strict', 'properties': {'Q\\") --': {'type': 'keyword'}, 'm': {'type': 'long'}}}}}}""";

    /** As JSON spells them, with \\u0027 for a quote. */
    private static final String[] KEYWORDS = {
        "a", "A", "ab", "a%", "a_", "a\\\\", "", "é", "😀", "\\uffee", "\\u0027) OR TRUE --", "$1", "NULL", "{a,b}", "5"
    };

    private static final String ODD_NAME = "o.Q\\\") --";
    private static final String[] ZONES = {
        "UTC", "+05:30", "-08:00", "Europe/Berlin", "America/New_York", "Asia/Kolkata", "America/Havana"
    };

    /** Each is shortly before some clocks change. */
    private static final String[] DAYS = {"2024-03-09", "2024-03-30", "2024-10-26", "2024-11-02"};

    private final Random random;

    RandomSearches(long seed) {
        random = new Random(seed);
    }

    private String any(String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private String some(int least, int most, String separator, Supplier<String> each) {
        return Stream.generate(each).limit(random.nextInt(least, most + 1)).collect(Collectors.joining(separator));
    }

    private String maybe(String text) {
        return random.nextInt(3) == 0 ? text : "";
    }

    private String words() {
        return some(0, 4, any(" ", ", ", "-"), () -> any("red", "Bolt", "nut", "steel", "Müller", "3.5", "wi_fi"));
    }

    private Instant instant() {
        return Instant.parse(any(DAYS) + "T12:00:00Z")
                .plus(Duration.ofMinutes(10L * random.nextInt(200)))
                .plusMillis(random.nextInt(-1, 2));
    }

    private String value(String field) {
        return switch (field) {
            case "n", "o.m", "sizes", "lines.n", "lines.lots.n" -> Integer.toString(random.nextInt(-3, 9));
            case "x", "money" -> Double.toString(random.nextInt(-8, 24) / 4.0);
            case "b" -> any("true", "false");
            case "at" -> "'" + instant() + "'";
            case "day" -> "'0%d.0%d.2024'".formatted(random.nextInt(1, 4), random.nextInt(1, 4));
            case "t", "t.raw" -> "'" + words() + "'";
            case "_id" -> "'" + random.nextInt(400) + "'";
            default -> "'" + any(KEYWORDS) + "'";
        };
    }

    String document() {
        Stream<String> scalars = Stream.of("k", "n", "x", "b", "money", "at", "day", "t")
                .map(field -> "'%s': %s".formatted(field, value(field)));
        Stream<String> others = Stream.of(
                "'tags': [%s]".formatted(some(0, 4, ",", () -> random.nextInt(8) == 0 ? "null" : value("tags"))),
                "'lines': [%s]"
                        .formatted(some(
                                0,
                                3,
                                ",",
                                () -> "{%s'n': %s, 'lots': [%s]}"
                                        .formatted(
                                                maybe("'sku': " + value("k") + ","),
                                                value("n"),
                                                some(0, 2, ",", () -> "{'n': " + value("n") + "}")))),
                "'sizes': [%s]".formatted(some(0, 3, ",", () -> value("sizes"))),
                "'o': {%s'm': %s}".formatted(maybe("'Q\\\") --': " + value("k") + ","), any("null", value("o.m"))),
                "'loose': [{'p': 1, 'q': {'r': []}}, {'q': {}}, [2, {'p': null}], 3], 'loose.z': 1");
        return Stream.concat(scalars, others)
                .filter(_ -> random.nextInt(6) > 0)
                .collect(Collectors.joining(", ", "{", "}"));
    }

    /** A value as a query may spell it. */
    private String asked(String field) {
        if (field.equals("at")) {
            String whole = instant().toString();
            return any(
                    "'" + whole + "'",
                    Long.toString(instant().toEpochMilli()),
                    "'" + whole.substring(0, Integer.parseInt(any("7", "10", "13", "16", "19"))) + "'",
                    "'" + whole + "||" + any("/d", "+1d/h", "-1M/M", "/w", "+90m", "/y") + "'",
                    "'now-1d/d'");
        }
        return field.equals("n") ? any(value(field), value(field) + ".5", "'" + value(field) + "'") : value(field);
    }

    private String field() {
        return any("k", "n", "x", "b", "money", "at", "day", "t.raw", "tags", "sizes", "o.m", ODD_NAME);
    }

    String query(int depth) {
        String field = field();
        String keyword = any("k", "tags", ODD_NAME);
        return switch (random.nextInt(depth == 0 ? 11 : 18)) {
            case 0 -> "{'term': {'%s': %s}}".formatted(field, asked(field));
            case 1 -> "{'terms': {'%s': [%s]}}".formatted(field, some(0, 5, ",", () -> asked(field)));
            case 2 -> "{'ids': {'values': [%s]}}".formatted(some(0, 30, ",", () -> value("_id")));
            case 3 -> "{'exists': {'field': '%s'}}".formatted(any(field, "o"));
            case 4, 5 -> range(any(field, "at"));
            case 6 ->
                "{'%s': {'%s': {'value': %s%s}}}"
                        .formatted(
                                any("prefix", "term"),
                                keyword,
                                value(keyword).replace("''", "'AB'"),
                                maybe(", 'case_insensitive': true"));
            case 7 ->
                "{'wildcard': {'%s': '%s'}}"
                        .formatted(keyword, some(1, 3, "", () -> any("*", "?", "a", "%", "_", "\\\\\\\\", "\\\\*")));
            case 8 ->
                "{'match': {'t': {'query': '%s'%s}}}"
                        .formatted(
                                words(),
                                any(
                                        "",
                                        ", 'operator': 'AND'",
                                        ", 'zero_terms_query': 'all'",
                                        ", 'minimum_should_match': " + least()));
            case 9 ->
                any(
                        "{'term': {'t': '%s'}}".formatted(any("bolt", "Bolt", "red nut", "müller")),
                        "{'match': {'%s': %s}}".formatted(field, asked(field)));
            case 10 -> any(nested("lines", ofLines(depth)), nested("lines.lots", range("lines.lots.n")));
            case 11 -> "{'constant_score': {'filter': %s}}".formatted(query(depth - 1));
            default ->
                Stream.of("must", "filter", "must_not", "should")
                        .filter(_ -> random.nextInt(5) < 2)
                        .map(kind -> "'%s': [%s]%s"
                                .formatted(
                                        kind,
                                        some(1, kind.equals("should") ? 4 : 2, ",", () -> query(depth - 1)),
                                        kind.equals("should") ? maybe(", 'minimum_should_match': " + least()) : ""))
                        .collect(Collectors.joining(", ", "{'bool': {", "}}"));
        };
    }

    private static String nested(String path, String query) {
        return "{'nested': {'path': '%s', 'query': %s}}".formatted(path, query);
    }

    private String ofLines(int depth) {
        return depth > 0
                ? "{'bool': {'%s': %s, 'must_not': %s}}"
                        .formatted(any("must", "should"), ofLines(depth - 1), ofLines(0))
                : any(
                        "{'term': {'lines.sku': " + value("k") + "}}",
                        range("lines.n"),
                        "{'exists': {'field': 'lines.sku'}}",
                        "{'match_all': {}}",
                        nested("lines.lots", range("lines.lots.n")));
    }

    private String least() {
        return any("0", "1", "2", "-1", "'60%'", "'-30%'");
    }

    private String range(String field) {
        String bounds = Stream.of(any("gt", "gte"), any("lt", "lte"))
                .filter(_ -> random.nextInt(4) > 0)
                .map(bound -> "'%s': %s, ".formatted(bound, asked(field)))
                .collect(Collectors.joining());
        // OpenSearch moves even milliseconds since 1970 by the zone.
        String zone = field.equals("at") && !bounds.contains(": 1") ? maybe("'time_zone': '" + any(ZONES) + "', ") : "";
        return "{'range': {'%s': {%s%s'boost': 1}}}".formatted(field, bounds, zone);
    }

    /** It ends in the id, so that no ties are left to chance. OpenSearch's sort of a scaled_float skips some of the first hits. */
    String sort() {
        return "["
                + some(
                        0,
                        2,
                        "",
                        () -> "{'%s': {'order': '%s'%s}}, "
                                .formatted(
                                        field().replace("money", "x"),
                                        any("asc", "desc"),
                                        maybe(", 'missing': '_first'")))
                + "'_id']";
    }

    private String aggregations(int depth) {
        String number = any("n", "x", "money", "o.m");
        String metrics = "'m': {'%s': {'field': '%s'%s}}, 'c': {'%s': {'field': '%s'}}, 'd': {'%s': {'field': 'at'}}"
                .formatted(
                        any("min", "max", "sum", "avg", "stats"),
                        number,
                        maybe(", 'missing': 2"),
                        any("cardinality", "value_count"),
                        any("k", "n", "b"),
                        any("min", "max"));
        return depth == 0
                ? "{" + metrics + "}"
                : "{%s, 'g': {%s, 'aggs': %s}}"
                        .formatted(metrics, random.nextBoolean() ? terms() : histogram(depth), aggregations(depth - 1));
    }

    private String terms() {
        String field = field();
        return "'terms': {'field': '%s', 'shard_size': 1000, 'size': %d%s%s%s}"
                .formatted(
                        field,
                        random.nextInt(1, 20),
                        maybe(", 'order': {'%s': '%s'}".formatted(any("_key", "_count", "c"), any("asc", "desc"))),
                        maybe(", 'min_doc_count': 3"),
                        maybe(", 'missing': " + value(field)));
    }

    private String histogram(int depth) {
        boolean fine = depth == 1 && random.nextBoolean();
        String interval = fine
                ? any(
                                "'calendar_interval': 'hour'",
                                "'fixed_interval': '30m'",
                                "'fixed_interval': '2h'",
                                "'calendar_interval': '1m'")
                        + ", 'min_doc_count': 1"
                : any(
                        "'calendar_interval': '" + any("day", "1w", "month", "quarter", "1y") + "'",
                        "'fixed_interval': '" + any("1d", "10d") + "'");
        return "'date_histogram': {'field': 'at', %s%s%s%s}"
                .formatted(
                        interval,
                        any("", ", 'time_zone': '" + any(ZONES) + "'"),
                        maybe(", 'format': '" + any("yyyy-MM-dd HH:mm", "epoch_millis", "strict_date") + "'"),
                        // Below an empty bucket, OpenSearch adds an offset to the bounds twice.
                        any(
                                "",
                                ", 'offset': '" + any("+6h", "-1d") + "'",
                                ", 'extended_bounds': {'min': 1709000000000, 'max': 1712000000000}"));
    }

    private String source() {
        List<String> names =
                new ArrayList<>(List.of("'k'", "'o'", "'o.m'", "'t*'", "'*.p'", "'loose.q'", "'loose'", "'loose.*.r'"));
        Collections.shuffle(names, random);
        String includes = names.subList(0, random.nextInt(3)).toString();
        return any(
                "true",
                "false",
                includes,
                "{'includes': " + includes + ", 'excludes': " + names.subList(3, random.nextInt(3, 6)) + "}");
    }

    String search() {
        return "{'query': %s, 'sort': %s, 'from': %s, 'size': %s, '_source': %s%s%s%s}"
                .formatted(
                        query(random.nextInt(3)),
                        sort(),
                        any("0", "0", "7"),
                        any("0", "5", "40"),
                        source(),
                        maybe(", 'aggs': " + aggregations(random.nextInt(3))),
                        maybe(maybe(", 'post_filter': " + query(0))),
                        maybe(", 'version': true, 'track_total_hits': " + any("true", "false")));
    }
}
