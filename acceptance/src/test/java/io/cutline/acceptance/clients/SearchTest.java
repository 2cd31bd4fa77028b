package io.cutline.acceptance.clients;

import static io.cutline.acceptance.clients.SearchTwins.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.RestClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hc.core5.http.HttpHost;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.opensearch.client.json.jackson.JacksonJsonpMapper;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.opensearch._types.FieldValue;
import org.opensearch.client.opensearch._types.SortOrder;
import org.opensearch.client.opensearch._types.aggregations.CalendarInterval;
import org.opensearch.client.opensearch._types.query_dsl.Query;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;

/** Searches, beside a real OpenSearch. {@code -Dtests.searches} and {@code -Dtests.seed} give a longer or another run. */
@ExtendWith(SharedCluster.class)
class SearchTest {
    private static final long SEED = Long.getLong("tests.seed", 1);

    @TempDir
    static Path dir;

    private static RealOpenSearch openSearch;
    private static SearchTwins twins;
    private static RestClient rest;

    private final RandomSearches random = new RandomSearches(SEED);

    @BeforeAll
    static void start(LocalCluster cluster) throws IOException, InterruptedException {
        openSearch = RealOpenSearch.start(dir);
        rest = cluster.rest(0);
        twins = new SearchTwins(rest, openSearch.rest(), "twin-");
        twins.load(new RandomSearches(SEED));
    }

    @AfterAll
    static void stop() {
        openSearch.close();
    }

    @Test
    void randomSearchesGetOpenSearchsAnswers() {
        assertThat(IntStream.range(0, Integer.getInteger("tests.searches", 250))
                        .boxed()
                        .flatMap(i -> twins.compare(i % 3 == 0 ? "*" : "0", random.search()).stream()))
                .isEmpty();
    }

    @ParameterizedTest
    @MethodSource("io.cutline.acceptance.clients.SearchMeanings#all")
    void valuesMeanWhatTheyDoInOpenSearch(SearchMeanings meanings) {
        assertThat(meanings.differences(rest, openSearch.rest())).isEmpty();
    }

    /** OpenSearch ignores the minus in each of these, and so would delete what the request spares. */
    @ParameterizedTest
    @ValueSource(strings = {"spared-*,-on-hold", "spared-1,spared-2,-spared-1*", "spared-2*,on-hold,-spared-1"})
    void aMinusTakesAwayEveryIndexOfThatName(String names) {
        rest.put("/spared-1", json("{'aliases': {'on-hold': {}}}"));
        rest.put("/spared-2", "{}");
        rest.put("/spared-1/_doc/1", "{}").require();
        rest.put("/spared-2/_doc/1", "{}").require();

        rest.post("/" + names + "/_delete_by_query", json("{'query': {'match_all': {}}}"))
                .require();

        assertThat(rest.get("/spared-1/_doc/1").status()).isEqualTo(200);
        assertThat(rest.get("/spared-2/_doc/1").status()).isEqualTo(404);
    }

    @ParameterizedTest
    @CsvSource({"_template, layered-old", "_index_template, layered-new"})
    void mappingsAreLaidOverTemplatesAsInOpenSearch(String endpoint, String index) {
        String lower = """
                'mappings': {'_meta': {'a': 1}, 'properties': {'k': {'type': 'keyword', 'ignore_above': 5}}, 'dynamic_templates': [
                  {'same': {'match': 's*', 'mapping': {'type': 'keyword', 'ignore_above': 7}}},
                  {'strings': {'match_mapping_type': 'string', 'mapping': {'type': 'keyword'}}}]}""";
        String upper = """
                {'mappings': {'_meta': {'b': 2}, 'properties': {'k': {'type': 'keyword'}}, 'dynamic_templates': [
                  {'same': {'match': 's*', 'mapping': {'type': 'keyword'}}},
                  {'amounts': {'match': '*_amount', 'mapping': {'type': 'double'}}}]}}""";
        List<JsonNode> made = new ArrayList<>();
        for (RestClient each : List.of(rest, openSearch.rest())) {
            String parts = endpoint.equals("_template") ? lower : "'template': {" + lower + "}";
            each.put("/" + endpoint + "/" + index, json("{'index_patterns': ['" + index + "'], " + parts + "}"))
                    .require();
            each.put("/" + index, json(upper)).require();
            each.put("/" + index + "/_doc/1", json("{'code': 'A-B', 'sku': 'a', 'net_amount': 1, 'due_amount': '2'}"))
                    .require();
            made.add(each.get("/" + index + "/_mapping").require().path(index).path("mappings"));
        }
        for (String part : List.of("properties", "_meta", "dynamic_templates")) {
            assertThat(made.getFirst().get(part)).isEqualTo(made.getLast().get(part));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            /unheard                                      | {'settings': {'index.hidden': true}}                           | [hidden]
            /unheard                                      | {'aliases': {'unheard-of': {'is_hidden': true}}}               | [is_hidden]
            /unheard                                      | {'settings': {'search.default_pipeline': 'mine'}}              | default_pipeline
            /unheard                                      | {'settings': {'analysis.analyzer.standard.type': 'keyword'}}   | analyzer.standard
            /unheard                                      | {'settings': {'routing.allocation.require.zone': 'eu'}}        | require.zone
            /unheard                                      | {'settings': {'mapping.total_fields.limit': 10}}               | total_fields
            /unheard                                      | {'settings': {'number_of_replicas': 0, 'auto_expand_replicas': '0-all'}} | auto_expand
            /_template/unheard                            | {'index_patterns': 'unheard', 'settings': {'hidden': true}}    | [hidden]
            /twin-0/_delete_by_query?preference=_shards:0 | {'query': {'match_none': {}}}                                  | [preference]
            /twin-0/_delete_by_query                      | {'query': {'match_none': {}}, 'size': 1}                       | [max_docs]
            /twin-0/_delete_by_query                      | {'query': {'match_none': {}}, 'size': 2, '_source': false}     | [max_docs]
            /twin-*/_search?expand_wildcards=open,none    | {}                                                             | [expand_wildcards]
            /twin-0/_search                               | {'query': {'prefix': {'k': {'value': 'a', 'rewrite': 'top_terms_1'}}}} | rewrite
            """)
    void refusesWhatItCannotSafelyIgnore(String path, String body, String reason) {
        RestClient.Response refused = path.contains("twin") ? rest.post(path, json(body)) : rest.put(path, json(body));
        assertThat(refused.body()).contains(reason);
        assertThat(refused.status()).isEqualTo(400);
    }

    @Test
    void aTemplateThatWasStoredWithSuchValuesStillCreatesIndices() {
        rest.put("/_template/veteran?from_backup=true", json("""
                {'index_patterns': 'veteran-*', 'settings': {'index': {'hidden': true}}, 'aliases': {'veterans': {'is_hidden': true}},
                 'mappings': {'properties': {'k': {'type': 'keyword', 'split_queries_on_whitespace': false}}}}""")).require();
        assertThat(rest.put("/veteran-1/_doc/1?refresh=wait_for", "{}").status())
                .isEqualTo(201);
        try {
            String all = json("{'query': {'match_all': {}}}");
            for (String path : List.of("/veteran-*/_delete_by_query", "/veterans*/_search", "/vet*/_count")) {
                assertThat(rest.post(path, all).body()).as(path).contains("the template [veteran] hides");
            }
            assertThat(rest.get("/vet*/_count").body()).contains("the template [veteran] hides");
            for (String names : List.of("veteran-1", "veterans", "vet*,veteran-1")) {
                assertThat(rest.post("/" + names + "/_count", all)
                                .require()
                                .get("count")
                                .asInt())
                        .isOne();
            }
            rest.post("/vet*,-veteran-1/_search", all).require();
        } finally {
            rest.delete("/veteran-1").require();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'settings': {'index.search.default_pipeline': 'mine'}",
                "'settings': {'analysis.analyzer.standard.stopwords': '_english_'}",
                "'settings': {'query.parse.allow_unmapped_fields': false}",
                "'mappings': {'properties': {'k': {'type': 'keyword', 'split_queries_on_whitespace': true}}}"
            })
    void aStoredOptionThatWouldChangeTheMatchesStopsSearchesAndNoWrite(String option) {
        rest.put("/_template/unheeded?from_backup=true", json("{'index_patterns': 'unheeded-*', " + option + "}"))
                .require();
        rest.put("/unheeded-1/_doc/1?refresh=wait_for", "{}").require();
        try {
            String all = json("{'query': {'ids': {'values': ['1']}}}");
            for (String path : List.of("/unheeded-1/_delete_by_query", "/unheeded-1/_search", "/unhee*/_count")) {
                assertThat(rest.post(path, all).body()).as(path).contains("matches the template [unheeded]");
            }
            rest.put("/_template/unheeded", json("{'index_patterns': 'unheeded-*'}"))
                    .require();
            assertThat(rest.post("/unheeded-1/_count", all)
                            .require()
                            .get("count")
                            .asInt())
                    .isOne();
        } finally {
            rest.delete("/unheeded-1").require();
            rest.delete("/_template/unheeded").require();
        }
    }

    @Test
    void aPatternIgnoresTheCaseOfAsciiLettersOnly() {
        rest.put("/cased", json("{'mappings': {'properties': {'k': {'type': 'keyword'}}}}"))
                .require();
        try {
            rest.put("/cased/_doc/1?refresh=wait_for", json("{'k': 'ÖL'}")).require();
            String search = json("{'query': {'prefix': {'k': {'value': '%s', 'case_insensitive': true}}}}");
            assertThat(Stream.of("Öl", "öl")
                            .map(value -> rest.post("/cased/_count", search.replace("%s", value))
                                    .require()
                                    .get("count")
                                    .asInt()))
                    .containsExactly(1, 0);
        } finally {
            rest.delete("/cased").require();
        }
    }

    @Test
    void pagesAfterOneAnotherAddUpToTheWhole() {
        for (int i = 0; i < 20; i++) {
            String sort = i % 2 == 0
                    ? random.sort()
                    : random.sort().replace("'_id'", i % 4 == 1 ? "'_doc'" : "{'_doc': 'desc'}");
            String search = "{'_source': false, 'sort': " + sort + ", 'size': ";
            List<JsonNode> paged = new ArrayList<>();
            for (int page = 0; page < 7; page++) {
                String after = paged.isEmpty()
                        ? ""
                        : ", \"search_after\": " + paged.getLast().get("sort");
                rest.post("/twin-*/_search", json(search) + 70 + after + "}")
                        .require()
                        .at("/hits/hits")
                        .forEach(paged::add);
            }
            assertThat(paged)
                    .as(sort)
                    .hasSize(400)
                    .containsExactlyElementsOf(rest.post("/twin-*/_search", json(search + "400}"))
                            .require()
                            .at("/hits/hits"));
        }
    }

    @Test
    void openSearchsClientReadsTheSameFromBoth(LocalCluster cluster) throws IOException {
        assertThat(readByClient(cluster.node(1).http()))
                .hasSizeGreaterThan(20)
                .isEqualTo(readByClient(openSearch.address()));
    }

    private static List<Object> readByClient(String address) throws IOException {
        try (var transport = ApacheHttpClient5TransportBuilder.builder(HttpHost.create(URI.create("http://" + address)))
                .setMapper(new JacksonJsonpMapper())
                .build()) {
            OpenSearchClient client = new OpenSearchClient(transport);
            Query bolts =
                    Query.of(query -> query.match(match -> match.field("t").query(FieldValue.of("bolt"))));
            var found = client.search(
                    search -> search.index("twin-0", "twin-1")
                            .query(bolts)
                            .sort(sort -> sort.field(field -> field.field("at").order(SortOrder.Desc)))
                            .sort(sort -> sort.field(field -> field.field("_id")))
                            .aggregations(
                                    "k",
                                    by -> by.terms(terms -> terms.field("k"))
                                            .aggregations("x", of -> of.stats(stats -> stats.field("x"))))
                            .aggregations(
                                    "at",
                                    by -> by.dateHistogram(
                                            days -> days.field("at").calendarInterval(CalendarInterval.Month))),
                    JsonNode.class);
            List<Object> read = new ArrayList<>(List.of(
                    found.hits().total().value(),
                    client.count(count -> count.index("twin-1").query(bolts)).count()));
            found.hits()
                    .hits()
                    .forEach(hit -> read.add(List.of(
                            hit.index(),
                            hit.id(),
                            hit.source(),
                            hit.sort().getFirst().longValue())));
            found.aggregations()
                    .get("k")
                    .sterms()
                    .buckets()
                    .array()
                    .forEach(bucket -> read.add(List.of(
                            bucket.key(),
                            bucket.docCount(),
                            bucket.aggregations().get("x").stats().sum())));
            found.aggregations()
                    .get("at")
                    .dateHistogram()
                    .buckets()
                    .array()
                    .forEach(bucket -> read.add(List.of(bucket.keyAsString(), bucket.docCount())));
            client.msearch(
                            many -> many.searches(one -> one.header(header -> header.index("twin-0"))
                                            .body(body -> body.query(bolts).size(0)))
                                    .searches(one -> one.header(header -> header.index("twin-none"))
                                            .body(body -> body)),
                            JsonNode.class)
                    .responses()
                    .forEach(each -> read.add(
                            each.isResult()
                                    ? each.result().hits().total().value()
                                    : each.failure().error().type()));
            return read;
        }
    }

    @Test
    void searchesReadOneCutWhichCanBeReadAgain(LocalCluster cluster) {
        rest.put("/searched", json("{'mappings': {'dynamic': true}, 'aliases': {'sought': {}}}"))
                .require();
        rest.put("/searched/_doc/1?refresh=true", json("{'n': 1, 'price': 1.10}"))
                .require();
        String cut = rest.get("/sought/_search").require().at("/cut/id").asText();
        rest.put("/searched/_doc/1?refresh=true", json("{'n': 2}")).require();

        RestClient.Response many = cluster.rest(2).post("/sought/_msearch?cut=" + cut, json("""
                {}
                {'_source': 'pr*'}

                {'aggs': {'a': {'terms': {'field': 'n', 'order': {'none': 'asc'}}}}}
                {'index': 'nothing-*'}
                {}
                {}
                {'query': {'term': {'unseen': 1}}}
                """));
        assertThat(many.require().findValuesAsText("status")).containsExactly("200", "400", "200", "200");
        assertThat(many.json().findValuesAsText("value")).containsExactly("1", "0", "0");
        assertThat(many.body()).contains(json("'_source':{'price':1.10}"));
        assertThat(rest.get("/searched/_doc/1?_source_excludes=n").require().get("_source"))
                .hasToString("{}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'query': {'match': {'t': 'bolt'}}}                                              | relevance
            {'query': {'function_score': {}}}                                                | relevance
            {'sort': '_score'}                                                               | relevance
            {'query': {'match_phrase': {'t': 'red bolt'}}}                                   | [match_phrase]
            {'query': {'match': {'t': {'query': 'a', 'fuzziness': 1}}}}                      | [fuzziness]
            {'query': {'prefix': {'t': 'bo'}}}                                               | text field [t]
            {'query': {'bool': {'must_not': {'exists': {'field': 'loose'}}}}}                | [loose] is not mapped
            {'query': {'term': {'n': 1e999999999}}}                                          | field [n]
            {'query': {'term': {'k': '\\ud800'}}}                                            | surrogate
            {'query': {'range': {'at': {'lt': 'now+999999999y'}}}}                           | is no date
            {'query': {'term': {'lines.sku': 'a'}}}                                          | [nested] query
            {'query': {}}                                                                    | one key
            {'from': 9999, 'size': 2}                                                        | search_after
            {'highlight': {}}                                                                | [highlight]
            {'aggs': {'a': {'percentiles': {'field': 'n'}}}}                                 | [percentiles]
            {'aggs': {'a': {'date_histogram': {'field': 'at', 'fixed_interval': '1ms'}}}}    | too many buckets
            """)
    void refusesByName(String search, String reason) {
        RestClient.Response refused = rest.post("/twin-0/_search", json(search));
        assertThat(refused.body()).contains(reason);
        assertThat(refused.status()).isEqualTo(400);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            overruled-1 | 'scaled_float', 'scaling_factor': 100          | 'double'     | 'double'
            overruled-2 | 'keyword', 'ignore_above': 5                   | 'long'       | 'long'
            overruled-3 | 'keyword', 'null_value': 'none'                | 'long'       | 'long'
            overruled-4 | 'date', 'format': 'epoch_second'               | 'date_nanos' | 'date_nanos', 'format': 'epoch_second'
            """)
    void anotherTypeKeepsOnlyTheLegacyDefaultsThatItTakes(String index, String lower, String upper, String kept) {
        String template = """
                {'index_patterns': '%1$s', 'order': %2$d, 'mappings': {'properties': {'listed': {'type': %3$s}},
                  'dynamic_templates': [{'same': {'match': 'found', 'mapping': {'type': %3$s}}}]}}""";
        rest.put("/_template/lower-" + index, json(template.formatted(index, 0, lower)))
                .require();
        rest.put("/_template/upper-" + index, json(template.formatted(index, 1, upper)))
                .require();
        rest.put("/" + index + "/_doc/1", json("{'listed': 1, 'found': 1}")).require();
        assertThat(rest.get("/" + index + "/_mapping").require().findPath("properties"))
                .extracting(JsonNode::toString)
                .hasSize(2)
                .containsOnly(json("{'type': " + kept + "}").replace(" ", ""));
    }

    @Test
    void theVersionOfTheHighLevelClientsCreateMeansAbsent() {
        rest.put("/made-once", "{}").require();
        assertThat(Stream.of(
                                "_create/1?",
                                "_create/1?",
                                "_doc/2?op_type=create&version_type=internal&",
                                "_doc/1?",
                                "_create/3?version_type=external&")
                        .map(path -> rest.put("/made-once/" + path + "version=-4", "{}")
                                .status()))
                .containsExactly(201, 409, 201, 400, 400);
        String bulk = "{'create': {'_id': '4', 'version': -4}}\n{}\n{'index': {'_id': '4', 'version': -4}}\n{}\n";
        assertThat(rest.post("/made-once/_bulk", json(bulk)).require().findValuesAsText("status"))
                .containsExactly("201", "400");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "typo-*",
                "twin-0,typo-*",
                "twin-*,-typo*",
                "twin-*,-twin-0",
                "twin-*,-twin-*",
                "twin-0,typo",
                "typo"
            })
    void namesThatMustMatchFailAsInOpenSearch(String names) {
        for (String endpoint : List.of("_count", "_search")) {
            String path = "/" + names + "/" + endpoint + "?allow_no_indices=false&ignore_unavailable=true";
            assertThat(rest.get(path).status())
                    .as(path)
                    .isEqualTo(openSearch.rest().get(path).status());
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'preference': '_shards:0'                                            | 400
            'expand_wildcards': ['closed']                                       | 400
            'allow_no_indices': false                                            | 404
            'preference': 17, 'expand_wildcards': ['open', 'hidden'], 'ignore_throttled': true | 200
            """)
    void aHeaderIsHonouredOrRefused(String options, String status) {
        String lines = json("{'index': 'twin-0,typo-*', " + options + "}\n{}\n{}\n{}\n");
        assertThat(rest.post("/twin-0/_msearch", lines).require().get("responses"))
                .extracting(answer -> answer.get("status").asText())
                .containsExactly(status, "200");
    }

    @Test
    void asManyDaysAsAnyOtherTermsAreServed() {
        rest.put("/many-days", json("{'mappings': {'properties': {'at': {'type': 'date'}}}}"))
                .require();
        rest.put("/many-days/_doc/1?refresh=true", json("{'at': '2024-03-01T12:00:00Z'}"))
                .require();
        String days = IntStream.range(0, 40_000)
                .mapToObj(day -> "'" + LocalDate.ofEpochDay(day) + "'")
                .toList()
                .toString();

        assertThat(rest.post("/many-days/_count", json("{'query': {'terms': {'at': " + days + "}}}"))
                        .require()
                        .get("count")
                        .asInt())
                .isOne();
    }

    @Test
    void aDocumentsOwnFilterOverrulesThatOfItsMget() {
        rest.put("/got-in-part", "{}").require();
        rest.put("/got-in-part/_doc/1", json("{'a': 1, 'b': 2}")).require();
        String docs = json("{'docs': [{'_id': '1', '_source': ['a']}, {'_id': '1'}]}");

        assertThat(rest.post("/got-in-part/_mget?_source=false", docs).require().findValues("_source"))
                .hasToString(json("[{'a':1}]"));
    }

    @Test
    void aSearchOfNoIndexStillNeedsItsCut() {
        assertThat(rest.get("/typo-*/_search?cut=nosuch").body()).contains("no cut is named [nosuch]");
    }

    @Test
    void aCountWithoutAQueryIsOfThePresent() {
        rest.put("/counted-1", "{}").require();
        rest.put("/counted-2", "{}").require();
        rest.put("/counted-2/_doc/1", "{}").require();
        int written = 0;
        for (int round = 0; round < 5; round++) {
            for (String path : List.of(
                    "/counted-1,typo/_count?ignore_unavailable=true",
                    "/counted-*,-counted-2/_count",
                    "/counted-1/_count?explain_cut")) {
                rest.put("/counted-1/_doc/" + ++written, "{}").require();
                assertThat(rest.get(path).require().get("count").asInt())
                        .as(path)
                        .isEqualTo(written);
            }
        }
    }

    @Test
    void aSearchOfAPatternOutlastsTheDeletionOfItsIndices() {
        List<String> doomed = List.of("/rolled-1", "/rolled-2");
        doomed.forEach(index -> rest.put(index, "{}").require());
        rest.put("/rolled-3", "{}").require();

        CompletableFuture<Void> deleted = CompletableFuture.runAsync(
                () -> doomed.forEach(index -> rest.delete(index).require()), Thread::startVirtualThread);
        do {
            assertThat(rest.get("/rolled-*/_search?freshness=latest").status()).isEqualTo(200);
        } while (!deleted.isDone());
        deleted.join();
    }

    @Test
    void aSearchOfAnUnmappedFieldFailsAlone() {
        rest.put("/no-colour", json("{'mappings': {'dynamic': false}}")).require();
        String lines = json("{}\n{}\n{}\n{'query': {'term': {'colour': 'red'}}}\n");
        assertThat(rest.post("/no-colour/_msearch", lines).require().get("responses"))
                .extracting(answer -> answer.get("status").asInt())
                .containsExactly(200, 400);
    }

    @Test
    void theDefaultsOfTheHighLevelClientsGetsAskForTheWholeSource() {
        rest.put("/got-whole", "{}").require();
        rest.put("/got-whole/_doc/1", json("{'n': 1}")).require();
        String docs = """
                {'docs': [{'_id': '1', 'routing': null, 'stored_fields': null, 'version': -3, 'version_type': 'internal', '_source': null}]}""";
        assertThat(rest.post("/got-whole/_mget", json(docs))
                        .require()
                        .at("/docs/0/_source/n")
                        .asInt())
                .isOne();
    }
}
