package io.cutline.acceptance.clients;

import static io.cutline.acceptance.Needs.needs;
import static io.cutline.acceptance.clients.SearchTwins.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.RestClient;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** What views do beyond {@code views.txt}, which compares them with PostgreSQL's. */
@ExtendWith(SharedCluster.class)
class SavedViewsTest {
    private final LocalCluster cluster;
    private final RestClient rest;

    SavedViewsTest(LocalCluster cluster) {
        this.cluster = cluster;
        rest = cluster.rest(0);
    }

    private void create(String index, String properties, String document) {
        rest.put(
                        "/" + index,
                        json("{'settings': {'number_of_shards': 1}, 'mappings': {'properties': {" + properties + "}}}"))
                .require();
        rest.put("/" + index + "/_doc/1?refresh=true", json(document)).require();
    }

    /** The rows or the error, from another node. */
    private String answer(String query) {
        JsonNode reply = cluster.rest(2).sql(query).json();
        return reply.has("rows")
                ? reply.get("rows").toString()
                : reply.at("/error/reason").asText();
    }

    private static String run(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            return statement.execute(sql) && statement.getResultSet().next()
                    ? statement.getResultSet().getString(1)
                    : "";
        }
    }

    @Test
    void aLaterFieldChangesNeitherAStarNorWhatANameMeans() {
        create("grown", "'a': {'type': 'long'}", "{'a': 1, 'n': 7}");
        rest.sql("CREATE VIEW grown_all AS SELECT * FROM grown").require();
        rest.sql("CREATE VIEW grown_parts AS SELECT n FROM parts WHERE EXISTS (SELECT FROM grown WHERE a = n)")
                .require();
        rest.put("/grown/_mapping", json("{'properties': {'n': {'type': 'long'}}}"))
                .require();

        assertThat(answer("TABLE grown")).isEqualTo("[[1,7]]");
        assertThat(answer("TABLE grown_all")).isEqualTo("[[1]]");
        assertThat(answer("TABLE grown_parts")).isEqualTo("[[1]]");
        rest.sql("CREATE OR REPLACE VIEW grown_all AS SELECT * FROM grown").require();
        assertThat(answer("TABLE grown_all")).isEqualTo("[[1,7]]");
    }

    @Test
    void itOutlivesItsIndexAndFollowsTheName() {
        create(
                "gen",
                "'a': {'type': 'long'}, 'b': {'type': 'long'}, 'c': {'type': 'long'}",
                "{'a': 1, 'b': 2, 'c': 3}");
        rest.sql("CREATE VIEW over_gen AS TABLE gen").require();
        assertThat(answer("SELECT a FROM over_gen")).isEqualTo("[[1]]");
        rest.delete("/gen").require();
        assertThat(answer("SELECT a FROM over_gen")).isEqualTo("relation \"gen\" does not exist, in view \"over_gen\"");

        create("gen2", "'c': {'type': 'double'}, 'a': {'type': 'long'}", "{'a': 4, 'c': 0.5}");
        rest.post("/_aliases", json("{'actions': [{'add': {'index': 'gen2', 'alias': 'gen'}}]}"))
                .require();
        assertThat(answer("SELECT a FROM over_gen")).isEqualTo("[[4]]");
        assertThat(answer("SELECT a FROM over_gen WHERE b IS NULL")).contains("needs a column \"b\" of type bigint");
        assertThat(answer("SELECT sum(c) FROM over_gen")).contains("needs a column \"c\" of type bigint");
    }

    @Test
    void noTwoTablesShareAName() {
        create("owner", "'l': {'type': 'nested'}", "{}");
        rest.sql("CREATE VIEW \"owner.v\" AS SELECT 1").require();
        String alias = "{'actions': [{'add': {'index': 'owner', 'alias': '%s'}}]}";
        rest.post("/_aliases", json(alias.formatted("owned"))).require();

        assertThat(Stream.of(
                        rest.put("/owner.v", "{}"),
                        rest.post("/_aliases", json(alias.formatted("owner.v"))),
                        rest.put("/owner/_mapping", json("{'properties': {'v': {'type': 'nested'}}}"))))
                .allSatisfy(refused -> assertThat(refused.body()).contains("already exists as view"));
        assertThat(answer("CREATE VIEW owned AS SELECT 1")).contains("already exists");
        assertThat(answer("CREATE VIEW \"owned.l\" AS SELECT 1")).contains("already exists");
    }

    @Test
    void othersSeeAChangeOnceItCommitsUnlessTheyHoldACut() throws SQLException {
        String version = "CREATE OR REPLACE VIEW edition AS SELECT DISTINCT %d AS v FROM makers";
        rest.sql(version.formatted(1)).require();
        try (Connection author = cluster.connect(0);
                Connection holder = cluster.connect(1)) {
            run(holder, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM makers");
            run(author, "BEGIN; " + version.formatted(2));
            assertThat(run(author, "TABLE edition")).isEqualTo("2");
            assertThat(rest.sql("TABLE edition").require().get("rows")).hasToString("[[1]]");
            run(author, "COMMIT");
            assertThat(answer("TABLE edition")).isEqualTo("[[2]]");
            assertThat(run(holder, "TABLE edition")).isEqualTo("1");
            run(holder, "COMMIT");
            assertThat(run(holder, "TABLE edition")).isEqualTo("2");
        }
    }

    @Test
    void twoTransactionsCannotCloseACycleBetweenThem() throws SQLException {
        try (Connection late = cluster.connect(1)) {
            run(late, "CREATE VIEW hen AS SELECT 1 AS x; CREATE VIEW egg AS SELECT 2 AS x");
            run(late, "BEGIN; CREATE VIEW bystander AS SELECT 1; CREATE OR REPLACE VIEW hen AS TABLE egg");
            rest.sql("CREATE OR REPLACE VIEW egg AS TABLE hen").require();

            assertThatThrownBy(() -> run(late, "COMMIT")).hasMessageContaining("infinite recursion");
            assertThat(run(late, "TABLE egg")).isEqualTo("1");
            assertThat(answer("TABLE bystander")).contains("does not exist");
        }
    }

    @Test
    void jdbcAndPsqlDescribeIt() throws SQLException, IOException {
        rest.sql("CREATE VIEW described AS SELECT maker, added::date AS day\nFROM parts")
                .require();
        try (Connection connection = cluster.connect(1);
                ResultSet views = connection.getMetaData().getTables(null, null, "descr%", new String[] {"VIEW"});
                ResultSet columns = connection.getMetaData().getColumns(null, null, "described", "day")) {
            assertThat(views.next() && columns.next()).isTrue();
            assertThat(views.getString("TABLE_NAME")).isEqualTo("described");
            assertThat(columns.getString("TYPE_NAME")).isEqualTo("date");
        }
        needs(Program.isInstalled("psql"), "psql");
        String url = "postgresql://cutline@" + cluster.node(2).sql() + "/cutline";
        assertThat(Program.run(
                                Map.of(),
                                "psql",
                                "-XA",
                                url,
                                "-c",
                                "\\dv",
                                "-c",
                                "\\d+ described",
                                "-c",
                                "\\sv described")
                        .require())
                .doesNotContain("ERROR")
                .containsSubsequence(
                        "public|described|view|cutline",
                        "View \"public.described\"",
                        "day|date|",
                        "View definition:\n SELECT maker, added::date AS day\nFROM parts;",
                        "CREATE OR REPLACE VIEW public.described AS\n SELECT maker");
    }
}
