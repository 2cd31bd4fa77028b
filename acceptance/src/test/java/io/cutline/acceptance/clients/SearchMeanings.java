package io.cutline.acceptance.clients;

import static io.cutline.acceptance.clients.SearchTwins.json;

import io.cutline.acceptance.Visibility;
import io.cutline.tools.client.RestClient;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** For each type of field, values near the edges of its rules, and searches whose answers show how those are read. The field is {@code f}. */
record SearchMeanings(String name, String mappings, List<String> values, List<String> searches) {
    private static final String DATES =
            "'2023-12-31T23:00:00Z' '2024-01-01T03:00:00Z' '2024-01-01T12:00:00Z' '2024-02-15' '2024-03-01T02:00:00Z'"
                    + " '2024-03-01T12:00:00.500Z' '2024-03-31T22:30:00Z' '2024-06-30T21:30:00Z' '2024-06-30T23:30:00Z' null";

    static Stream<SearchMeanings> all() {
        SearchMeanings dates = of("dates", "'date'", DATES).comparing("'2024-03' 2024 '2024-03-01T12' 1709294400500");
        for (String zone : List.of("America/New_York", "CET", "EET", "WET", "MET", "+05:30", "GMT+3", "EST5EDT")) {
            String inZone = ", 'time_zone': '" + zone + "'";
            dates.ranges("'2024-03||/M' '2024||/y' '2024-03' '2024'", inZone)
                    .aggregating("date_histogram", ", 'calendar_interval': 'month', 'missing': '2023-11'" + inZone);
        }
        return Stream.of(
                dates.aggregating("min", ", 'missing': '1960-02-01', 'format': 'yyyy-dd-MM'"),
                of(
                                "skipped-day",
                                "'date'",
                                "'2011-12-29T09:00:00Z' '2011-12-30T09:00:00Z' '2011-12-30T11:00:00Z' '2011-12-31T11:00:00Z'")
                        .ranges(
                                "'2011-12-29' '2011-12-30' '2011-12-30||/d' '2011-12-29||/d' '2011-12-31||-1d/d' '2011-12-30T12'",
                                ", 'time_zone': 'Pacific/Apia'")
                        .aggregating("date_histogram", ", 'calendar_interval': 'day', 'time_zone': 'Pacific/Apia'"),
                of(
                                "nanos",
                                "'date_nanos'",
                                "'2024-03-01T12:00:00.0001Z' '2024-03-01T12:00:00.0005Z' '2024-03-01T12:00:00.001Z'")
                        .comparing("1709294400000 '2024-03-01T12:00:00.0005Z'")
                        .aggregating("terms", "")
                        .aggregating("cardinality", ""),
                of("cents", "'scaled_float', 'scaling_factor': 100", "3.29 3.3000000000000003 3.31 19.999 -3.3")
                        .comparing("3.3000000000000003 3.304 3.296 -3.304 19.999"),
                of("quarters", "'scaled_float', 'scaling_factor': 4", "3 3.3 3.5")
                        .comparing("3.3 3.2"),
                of(
                                "floats",
                                "'float'",
                                "3.3 3.3000000000000003 3.3000002 0.10000000149011612 -0.1 0 1 16777217 16777219 1e-45")
                        .comparing("3.3 0.1 -0.10000000149011612 0 0.99999999 16777216 16777220 1.4e-45"),
                of("halves", "'half_float'", "3.3 3.301 3.302 2049 -2.5 0.00001")
                        .comparing("3.3 3.301 2048 -2.5 0.00001001"),
                of("wholes", "'long'", "-1 0 1 9007199254740993").comparing("0.5 -0.5 '1.0' '9007199254740993'"),
                of("keywords", "'keyword'", "'1.1' '1.10' 'a'")
                        .asking("{'term': {'f': 1.10}}")
                        .asking("{'bool': {'must_not': {'term': {'f': 'a'}}, 'minimum_should_match': 1}}")
                        .asking("{'bool': {'filter': {'term': {'f': 'a'}}, 'minimum_should_match': 1}}"),
                of(
                                "addresses",
                                "'ip'",
                                "'10.0.0.1' '::ffff:10.0.0.1' '0:0:0:0:0000:FFFF:0a00:0001' '::10.0.0.1' '::ffff:a00:0' '10.0.0.2'")
                        .asking("{'term': {'f': '10.0.0.1'}}")
                        .asking("{'terms': {'f': ['10.0.0.0', '10.0.0.2']}}"),
                of("any-case", "'wildcard'", "'Ärger' 'ärger' 'ÄRGER'")
                        .asking("{'term': {'f': {'value': 'ärger', 'case_insensitive': true}}}")
                        .asking("{'prefix': {'f': {'value': 'ärg', 'case_insensitive': true}}}")
                        .asking("{'wildcard': {'f': {'value': 'ä*', 'case_insensitive': true}}}"),
                ordered(),
                of("flags", "'boolean', 'meta': {'array': 'true'}", "[true] [true,false] [false]")
                        .searching("{'_source': false, 'sort': ['f', '_id']}")
                        .searching("{'_source': false, 'sort': [{'f': 'desc'}, {'_id': 'desc'}]}"),
                of("days", "'date'", DATES + " '1969-12-31T23:59:59.999Z' '2024-02-15T23:59:59.999Z' '2024-02-16'")
                        .asking(
                                "{'terms': {'f': ['2024-01-01', '2024-02-15', '1969-12-31', '2024-03-01T02', '2024-06-30T23']}}"),
                halfHours("calendar_interval", "1h"),
                halfHours("fixed_interval", "1h"),
                halfHours("fixed_interval", "20m"),
                of(
                                "quarter-to",
                                "'date'",
                                "'2024-04-06T13:20Z' '2024-04-06T14:05Z' '2024-04-06T14:20Z' '2024-09-28T13:50Z' '2024-09-28T14:05Z'")
                        .aggregating("date_histogram", ", 'fixed_interval': '3h', 'time_zone': 'Pacific/Chatham'"),
                of("odd-hour", "'date'", "'1950-01-01T11:20Z' '1950-01-01T11:40Z' '1950-01-01T12:10Z'")
                        .aggregating("date_histogram", ", 'calendar_interval': '1h', 'time_zone': 'Pacific/Apia'"),
                of("odd-minute", "'date'", "'1972-01-07T00:44:20Z' '1972-01-07T00:44:40Z'")
                        .aggregating("date_histogram", ", 'calendar_interval': '1m', 'time_zone': 'Africa/Monrovia'"),
                of("empty-whole", "'long', 'null_value': 7", "'' null 1").comparing("7"),
                of("empty-cents", "'scaled_float', 'scaling_factor': 100, 'null_value': 7", "'' null 1")
                        .comparing("7"),
                of("empty-elements", "'double', 'null_value': 7, 'meta': {'array': 'true'}", "'' ['',1] [1]")
                        .comparing("7"),
                of("quoted-null", "'long', 'null_value': '7', 'coerce': false", "null 1")
                        .comparing("7"),
                of(
                                "quoted-null-lax",
                                "'long', 'null_value': '7', 'coerce': false, 'ignore_malformed': true",
                                "'' null 1")
                        .comparing("7"),
                of(
                                "spelled-addresses",
                                "'ip'",
                                "'2001:DB8::1' '2001:db8:0::1' '10.0.0.1' '::FFFF:a00:1' '::ffff:10.0.0.1' '9.0.0.1' '255.0.0.16' '::'"
                                        + " '::1.2.3.4' '::102:304' '1:2:3:4:5:6:7::' '::2:3:4:5:6:7:8' '1:2:3:4:5:6:1.2.3.4' '00001::'"
                                        + " '1:0:0:2:0:0:3:4' null")
                        .aggregating("terms", ", 'size': 20, 'missing': '0::0'")
                        .aggregating("cardinality", "")
                        .searching(
                                "{'size': 0, 'aggs': {'a': {'terms': {'field': 'f', 'size': 4}, 'aggs': {'b': {'terms': {'field': 'f'}}}}}}"),
                of("arrays-of-addresses", "'ip', 'meta': {'array': 'true'}", "['10.0.0.1','::ffff:a00:1'] ['9.0.0.1']")
                        .aggregating("terms", ""),
                of(
                                "ordered-addresses",
                                "'ip'",
                                "'10.0.0.1' '9.0.0.1' '10.0.0.12' '10.0.0.2' '::1' '2001:db8::1' '2001:db8:1::' '2001:db8::a:1' 'fe80::'")
                        .aggregating("terms", ", 'order': {'_key': 'asc'}")
                        .aggregating("terms", ", 'order': {'_key': 'desc'}, 'size': 5"),
                dynamic("month", "'2024-03'"),
                dynamic("comma", "'2024-03-01T10:00:00,123Z'"),
                dynamic("region", "'2024-03-01T10:00:00Europe/Paris'"),
                dynamic("day-with-zone", "'2024-03-01Z'"));
    }

    private static SearchMeanings of(String name, String type, String values) {
        return new SearchMeanings(
                name, "{'properties': {'f': {'type': " + type + "}}}", words(values), new ArrayList<>());
    }

    /** The clocks go back by half an hour, and later forward. */
    private static SearchMeanings halfHours(String interval, String length) {
        String hourly = ", '" + interval + "': '" + length + "', 'time_zone': 'Australia/Lord_Howe'";
        return of(
                        "half-hours-" + interval + length,
                        "'date'",
                        "'2024-04-06T13:10Z' '2024-04-06T14:40Z' '2024-04-06T15:10Z' '2024-04-06T15:40Z'"
                                + " '2024-10-05T15:10Z' '2024-10-05T15:40Z' '2024-10-05T16:10Z'")
                .aggregating("date_histogram", hourly)
                .aggregating("date_histogram", hourly + ", 'min_doc_count': 1");
    }

    /** One bucket has no number to be ordered by. */
    private static SearchMeanings ordered() {
        SearchMeanings buckets = of(
                "ordered",
                "'object', 'properties': {'k': {'type': 'keyword'}, 'n': {'type': 'long'}}",
                "{'k':'a','n':1} {'k':'b'} {'k':'c','n':-2}");
        for (String by : words("min:m max:m avg:m sum:m stats:m.min stats:m.max stats:m.avg")) {
            for (String way : words("asc desc")) {
                List<String> metric = List.of(by.split(":", -1));
                buckets.searching("""
                        {'size': 0, 'aggs': {'a': {'terms': {'field': 'f.k', 'size': 2, 'order': {'%s': '%s'}},
                          'aggs': {'m': {'%s': {'field': 'f.n'}}}}}}""".formatted(metric.getLast(), way, metric.getFirst()));
            }
        }
        return buckets;
    }

    private static SearchMeanings dynamic(String name, String value) {
        return new SearchMeanings(name, "{'dynamic': true}", List.of(value), new ArrayList<>())
                .asking("{'term': {'f': " + value + "}}");
    }

    private static List<String> words(String text) {
        return List.of(text.split(" ", -1));
    }

    private SearchMeanings searching(String search) {
        searches.add(search);
        return this;
    }

    private SearchMeanings asking(String query) {
        return searching("{'size': 50, '_source': false, 'sort': '_id', 'query': " + query + "}");
    }

    private SearchMeanings comparing(String terms) {
        words(terms).forEach(term -> asking("{'term': {'f': " + term + "}}"));
        return asking("{'terms': {'f': " + words(terms) + "}}").ranges(terms, "");
    }

    private SearchMeanings ranges(String bounds, String options) {
        for (String side : List.of("gt", "gte", "lt", "lte")) {
            words(bounds).forEach(bound -> asking("{'range': {'f': {'%s': %s%s}}}".formatted(side, bound, options)));
        }
        return this;
    }

    private SearchMeanings aggregating(String kind, String options) {
        return searching("{'size': 0, 'aggs': {'a': {'%s': {'field': 'f'%s}}}}".formatted(kind, options));
    }

    List<String> differences(RestClient ours, RestClient theirs) {
        SearchTwins twins = new SearchTwins(ours, theirs, "meaning-" + name);
        StringBuilder bulk = new StringBuilder();
        for (int id = 0; id < values.size(); id++) {
            bulk.append("{'index': {'_id': '%d'}}\n{'f': %s}\n".formatted(id, values.get(id)));
        }
        for (RestClient rest : List.of(ours, theirs)) {
            rest.put("/" + twins.prefix(), json("{'mappings': " + mappings + "}"))
                    .require();
            rest.post("/" + twins.prefix() + "/_bulk?refresh=true", json(bulk.toString()))
                    .require();
        }
        Visibility.awaitOf(ours, twins.prefix());
        return searches.stream()
                .flatMap(search -> twins.compare("", search).stream())
                .toList();
    }

    @Override
    public String toString() {
        return name;
    }
}
