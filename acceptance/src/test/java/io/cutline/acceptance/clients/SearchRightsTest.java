package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.tools.client.Login;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Searches, deletes by query, templates and views grant nothing that the user lacks. */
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

    private static String sql(SecuredCluster cluster, Login login, String query) {
        return cluster.send(login, "POST /_sql", "{'query': '" + query + "'}").body();
    }

    @Test
    void aViewNeedsTheRightsToAllThatItReads(SecuredCluster cluster) {
        Login analyst = cluster.user("viewer", "'sales': 'read', 'own_*': 'admin'");
        sql(cluster, cluster.admin, "CREATE VIEW open_sales AS TABLE sales");
        sql(cluster, cluster.admin, "CREATE VIEW own_pay AS TABLE payroll");
        sql(cluster, analyst, "CREATE VIEW own_sales AS TABLE open_sales");
        sql(cluster, cluster.admin, "CREATE VIEW own_mix AS SELECT * FROM own_sales, own_pay");
        try {
            assertThat(sql(cluster, cluster.admin, "TABLE own_mix")).contains(SecuredCluster.SECRET);
            assertThat(sql(cluster, analyst, "TABLE own_sales")).contains(SecuredCluster.SECRET);
            for (String query :
                    List.of("TABLE own_mix", "EXPLAIN TABLE own_pay", "CREATE VIEW own_copy AS TABLE own_pay")) {
                assertThat(sql(cluster, analyst, query))
                        .contains("does not exist")
                        .doesNotContain("payroll");
            }
            for (String table : List.of("pg_views", "information_schema.columns", "cutline.views")) {
                assertThat(sql(cluster, analyst, "TABLE " + table))
                        .contains("open_sales")
                        .doesNotContain("pay", "own_mix");
            }
            for (String change : List.of("CREATE VIEW other AS SELECT 1", "DROP VIEW open_sales CASCADE")) {
                assertThat(sql(cluster, analyst, change)).contains("lacks the admin right");
            }
            assertThat(sql(cluster, analyst, "DROP VIEW own_sales CASCADE"))
                    .contains("other views depend")
                    .doesNotContain("own_mix");
        } finally {
            sql(cluster, cluster.admin, "DROP VIEW open_sales, own_pay CASCADE");
        }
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
