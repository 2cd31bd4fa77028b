package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.tools.client.Login;
import io.cutline.tools.client.RestClient.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A later page means what the first one meant, or gets 409. */
@ExtendWith(SecuredCluster.Shared.class)
class ContinuationTest {
    private static final int DOCUMENTS = 6;
    private static SecuredCluster cluster;

    enum Paging {
        SCROLL,
        SEARCH_AFTER,
        SEARCH_AFTER_AN_ID;

        String name(String prefix) {
            return prefix + '_' + name().replace("_", "").toLowerCase(Locale.ROOT);
        }
    }

    /** One client's way through the hits of a search, two at a time. */
    private static final class Pages {
        private final Paging paging;
        private final Login login;
        private final String path;
        private final String body;
        private JsonNode page;

        Pages(Paging paging, Login login, String indices, String params, String body) {
            this.paging = paging;
            this.login = login;
            this.path = "POST /" + indices + "/_search?size=2&";
            this.body = paging == Paging.SEARCH_AFTER_AN_ID ? body.replace("'_doc'", "'_index', '_id'") : body;
            page = cluster.send(
                            login, path + (paging == Paging.SCROLL ? "scroll=1m&" : "") + params, "{" + this.body + "}")
                    .require();
        }

        Response next() {
            return paging == Paging.SCROLL
                    ? cluster.send(login, "POST /_search/scroll", "{'scroll_id': " + page.get("_scroll_id") + "}")
                    : cluster.send(
                            login,
                            path + "cut=" + page.at("/cut/id").asText(),
                            "{%s, 'search_after': %s}".formatted(body, page.at("/hits/hits/1/sort")));
        }

        List<String> toTheEnd() {
            List<String> hits = new ArrayList<>();
            for (; ; page = next().require()) {
                page.at("/hits/hits")
                        .forEach(hit -> hits.add(
                                hit.get("_index").asText() + hit.get("_id").asText()));
                if (page.at("/hits/hits").size() < 2) {
                    return hits;
                }
            }
        }
    }

    @BeforeAll
    static void keep(SecuredCluster shared) {
        cluster = shared;
    }

    private static JsonNode asAdmin(String request, String body) {
        return cluster.send(cluster.admin, request, body).require();
    }

    private static void create(String index, String mappings, IntFunction<String> source) {
        asAdmin("PUT /" + index, "{'settings': {'number_of_shards': 1}, 'mappings': {" + mappings + "}}");
        asAdmin(
                "POST /" + index + "/_bulk?refresh=true",
                IntStream.range(0, DOCUMENTS)
                        .mapToObj(id -> "{'index': {'_id': '%d'}}\n{%s}\n".formatted(id, source.apply(id)))
                        .collect(Collectors.joining()));
    }

    private static Pages pages(Paging paging, Login login, String indices, String body) {
        return new Pages(paging, login, indices, "freshness=latest", body);
    }

    @ParameterizedTest
    @EnumSource
    void aRightToAnotherIndexOfThePatternEndsIt(Paging paging) {
        String logs = paging.name("logs");
        List.of("_a", "_b", "_c").forEach(suffix -> create(logs + suffix, "", _ -> ""));
        Login user = cluster.user(logs, "'%1$s_b': 'read', '%1$s_c': 'read'".formatted(logs));
        for (String change : List.of("GRANT SELECT ON %s_a TO %1$s", "REVOKE SELECT ON %s_a FROM %1$s")) {
            Pages pages = pages(paging, user, logs + "_*", "'sort': ['_doc']");
            asAdmin("POST /_sql", "{'query': '" + change.formatted(logs) + "'}");
            assertThat(pages.next().status()).as(change).isEqualTo(409);
        }

        Pages pages = pages(paging, user, logs + "_*", "'sort': ['_doc']");
        asAdmin("POST /_sql", "{'query': 'GRANT SELECT ON sales TO " + logs + "'}");
        assertThat(pages.toTheEnd()).hasSize(2 * DOCUMENTS).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @EnumSource
    void aLateFieldOfItsSortEndsIt(Paging paging) {
        String index = paging.name("late");
        create(index, "", id -> "'rank': " + id);
        Pages pages = pages(paging, cluster.admin, index, "'sort': [{'rank': {'unmapped_type': 'long'}}, '_doc']");
        asAdmin("PUT /" + index + "/_mapping", "{'properties': {'other': {'type': 'long'}}}");
        assertThat(pages.next().status()).isEqualTo(200);
        asAdmin("PUT /" + index + "/_mapping", "{'properties': {'rank': {'type': 'long'}}}");
        assertThat(pages.next().status()).isEqualTo(409);
    }

    @ParameterizedTest
    @EnumSource
    void aLateSubFieldOfItsQueryEndsIt(Paging paging) {
        String index = paging.name("refined");
        create(index, "'dynamic': true, 'properties': {'tag': {'type': 'text'}}", _ -> "'tag': 'a'");
        Pages pages = pages(
                paging,
                cluster.admin,
                index,
                "'sort': ['_doc'], 'query': {'bool': {'must_not': {'term': {'tag.keyword': 'a'}}}}");
        asAdmin(
                "PUT /" + index + "/_mapping",
                "{'properties': {'tag': {'type': 'text', 'fields': {'keyword': {'type': 'keyword'}}}}}");
        assertThat(pages.next().status()).isEqualTo(409);
    }

    @ParameterizedTest
    @EnumSource
    void aFieldThatOnlyLaterDocumentsHaveChangesNothing(Paging paging) {
        String index = paging.name("growing");
        create(index, "'dynamic': true", _ -> "");
        Pages pages = pages(paging, cluster.admin, index, """
                'sort': [{'rank': {'unmapped_type': 'long'}}, '_doc'],
                'query': {'bool': {'must_not': [{'term': {'n': 1}}, {'term': {'tag.keyword': 'a'}}]}}""");
        asAdmin("PUT /" + index + "/_doc/new?refresh=true", "{'n': 1, 'tag': 'a', 'rank': 1}");
        assertThat(pages.toTheEnd()).hasSize(DOCUMENTS).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @EnumSource
    void decimalsThatAreOneDoubleAreEachGivenOnce(Paging paging) {
        String index = paging.name("amounts");
        create(
                index + "_exact",
                "'properties': {'v': {'type': 'scaled_float', 'scaling_factor': 100}}",
                id -> "'v': 12345678901234567.0" + (DOCUMENTS - id));
        create(index + "_near", "'properties': {'v': {'type': 'double'}}", id -> "'v': " + id);
        assertThat(pages(paging, cluster.admin, index + "_*", "'sort': ['v', '_doc']")
                        .toTheEnd())
                .hasSize(2 * DOCUMENTS)
                .doesNotHaveDuplicates();
    }

    @Test
    void aNameThatIsGivenToAnotherCutEndsAScroll() {
        create("nightly", "", _ -> "");
        asAdmin("PUT /_cuts/nightly", "{'indices': ['nightly']}");
        Pages pages = new Pages(Paging.SCROLL, cluster.admin, "nightly", "cut=nightly", "'sort': ['_doc']");
        asAdmin("PUT /nightly/_doc/0?refresh=true", "{}");
        assertThat(pages.next().status()).isEqualTo(200);
        asAdmin("DELETE /_cuts/nightly", "");
        asAdmin("PUT /_cuts/nightly", "{'indices': ['nightly']}");
        assertThat(pages.next().status()).isEqualTo(409);
    }

    @Test
    void aNumberWithAnExponentIsTheSameTermOnEveryPage() {
        create(
                "terms",
                "'properties': {'code': {'type': 'keyword'}}",
                id -> id % 2 == 0 ? "'code': '1.0'" : "'code': '1'");

        Pages pages = pages(Paging.SCROLL, cluster.admin, "terms", "'query': {'term': {'code': 1e0}}");

        assertThat(pages.toTheEnd()).containsExactlyInAnyOrder("terms0", "terms2", "terms4");
    }

    /** A cut that nobody keeps has gone after some 45 s. */
    @Test
    void aScrollLastsForAsLongAsItAsks() throws InterruptedException {
        create("patient", "", _ -> "");
        JsonNode page = asAdmin("POST /patient/_search?scroll=9m&size=2&freshness=latest", "");
        asAdmin("PUT /patient/_doc/2?refresh=true", "{}");
        Thread.sleep(Duration.ofSeconds(55));

        assertThat(asAdmin("POST /_search/scroll", "{'scroll_id': " + page.get("_scroll_id") + "}")
                        .get("hits")
                        .findValuesAsText("_id"))
                .containsExactly("2", "3");
    }

    @Test
    void theIdOfAScrollMayStandInThePath() {
        create("by_path", "", _ -> "");
        String path = "/_search/scroll/"
                + pages(Paging.SCROLL, cluster.admin, "by_path", "")
                        .page
                        .get("_scroll_id")
                        .asText();
        JsonNode hits =
                asAdmin("GET " + path + "?rest_total_hits_as_int=true", "").get("hits");
        assertThat(hits.findValuesAsText("_id")).containsExactly("2", "3");
        assertThat(hits.get("total").asInt()).isEqualTo(DOCUMENTS);
        assertThat(asAdmin("DELETE " + path, "").get("succeeded").asBoolean()).isTrue();
    }
}
