package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.tools.client.Login;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Searches, deletes by query and templates grant nothing that the user lacks. */
@ExtendWith(SecuredCluster.Shared.class)
class SearchRightsTest {
    private static final String ALL = "{'query': {'exists': {'field': '_id'}}}";

    @Test
    void aReaderSearchesOnlyItsOwnAndDeletesNothing(SecuredCluster cluster) {
        Login reader = cluster.user("searcher", "'sales': 'read'");
        for (String request : List.of(
                "/payroll/_search",
                "/sales,payroll/_count",
                "/absent/_search",
                "/sales/_delete_by_query",
                "/*/_delete_by_query")) {
            assertThat(cluster.send(reader, "POST " + request, ALL).status())
                    .as(request)
                    .isEqualTo(403);
        }
        assertThat(cluster.send(reader, "POST /_search?explain_cut", ALL).body())
                .contains("sales_note")
                .doesNotContain("payroll");
        assertThat(cluster.send(reader, "POST /_msearch", "{'index': 'payroll'}\n{}\n{}\n{}\n")
                        .require()
                        .findValuesAsText("status"))
                .containsExactly("403", "200");
    }

    @Test
    void deletingThroughAnAliasTakesTheRightToWriteToItsName(SecuredCluster cluster) {
        Login writer = cluster.user("expirer", "'expiring-1': 'write', 'expiring': 'read'");
        cluster.send(cluster.admin, "PUT /expiring-1", "{'aliases': {'expiring': {}}}")
                .require();
        int status =
                cluster.send(writer, "POST /expiring/_delete_by_query", ALL).status();
        cluster.send(cluster.admin, "DELETE /expiring-1", "").require();
        assertThat(status).isEqualTo(403);
    }

    @Test
    void aWriterCreatesOnlyWhatAnAdminsTemplateAndItsOwnRightsAllow(SecuredCluster cluster) {
        Login writer = cluster.user("feeder", "'fed-own*': 'write'");
        assertThat(cluster.send(writer, "PUT /_index_template/fed", "{'index_patterns': 'fed-own*'}")
                        .status())
                .isEqualTo(403);
        cluster.send(cluster.admin, "PUT /_index_template/fed", "{'index_patterns': 'fed-*'}")
                .require();

        assertThat(cluster.send(writer, "GET /_index_template/fed", "").status())
                .isEqualTo(404);
        assertThat(cluster.send(
                                writer,
                                "POST /_bulk",
                                "{'index': {'_index': 'fed-own'}}\n{}\n{'index': {'_index': 'fed-other'}}\n{}\n")
                        .require()
                        .findValuesAsText("status"))
                .containsExactly("201", "403");
        assertThat(cluster.send(cluster.admin, "GET /fed-other", "").status()).isEqualTo(404);
        cluster.send(cluster.admin, "DELETE /fed-own", "").require();
    }
}
