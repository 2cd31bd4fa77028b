package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cutline.tools.client.Login;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A user with few rights learns nothing beyond them, and what it tries is on record. */
@ExtendWith(SecuredCluster.Shared.class)
class DiscretionTest {
    private static SecuredCluster cluster;
    private static Login ana;

    @BeforeAll
    static void makeUser(SecuredCluster shared) {
        cluster = shared;
        ana = cluster.user("ana", "'ana_*': 'admin'");
        cluster.send(cluster.admin, "PUT /payroll/_alias/ana_feed", "").require();
        cluster.send(ana, "PUT /ana_own", "{'mappings': {'dynamic': true}}").require();
        sql(cluster.admin, "CREATE VIEW ana_view AS TABLE payroll");
    }

    private static String sql(Login login, String query) {
        return cluster.send(login, "POST /_sql", "{'query': '" + query + "'}").body();
    }

    private static Path inDataFolder(String name) {
        return Path.of(cluster.nodes.node(0).data(), name);
    }

    private static List<String> audit(String file) throws IOException {
        return Files.readAllLines(inDataFolder("audit/" + file));
    }

    @Test
    void anAliasDoesNotTellItsHiddenIndex() {
        for (String request : List.of(
                "GET /ana_feed/_count",
                "GET /ana_feed/_search",
                "GET /ana_feed/_doc/1",
                "DELETE /ana_feed/_doc/1",
                "GET /ana_feed/_mapping",
                "POST /ana_feed/_refresh")) {
            assertThat(cluster.send(ana, request, "").body())
                    .as(request)
                    .contains("403")
                    .doesNotContain("payroll");
        }
    }

    @Test
    void aHiddenViewDoesNotTellItsColumns() {
        assertThat(sql(ana, "CREATE OR REPLACE VIEW ana_view AS SELECT 1 AS x"))
                .contains("already exists")
                .doesNotContain("payroll");
    }

    @Test
    void aNewUserDoesNotInheritTheQueriesOfItsName() {
        Login first = cluster.user("sam", "");
        sql(first, "SELECT 987654");
        assertThat(cluster.send(first, "GET /_cat/recent_queries", "").body()).contains("987654");
        sql(cluster.admin, "DROP USER sam");

        assertThat(cluster.send(cluster.user("sam", ""), "GET /_cat/recent_queries?format=json", "")
                        .require())
                .isEmpty();
    }

    @Test
    void aRevokedUserFetchesNoMoreRows() throws SQLException {
        try (Connection connection = cluster.connect(cluster.user("leaver", "'sales': 'read'"));
                Statement statement = connection.createStatement()) {
            statement.execute("BEGIN; DECLARE c CURSOR FOR SELECT * FROM sales, generate_series(1, 3); FETCH 1 FROM c");
            sql(cluster.admin, "REVOKE SELECT ON sales FROM leaver");

            assertThatThrownBy(() -> statement.execute("FETCH 1 FROM c")).hasMessageContaining("lacks the read right");
        }
    }

    @Test
    void aDeletionThroughAnAliasEndsWithTheRightToThat() {
        // At four a second these outlast both waits many times over, so only the lost right can end the deletion.
        int documents = 4000;
        Duration patience = Duration.ofMinutes(1);
        Login sweeper = cluster.user("sweeper", "'swept': 'write', 'swept_alias': 'write'");
        cluster.send(cluster.admin, "PUT /swept", "{'aliases': {'swept_alias': {}}}")
                .require();
        cluster.send(cluster.admin, "POST /swept/_bulk?refresh=true", "{'index': {}}\n{}\n".repeat(documents))
                .require();
        var deletion = CompletableFuture.supplyAsync(
                () -> cluster.send(
                        sweeper,
                        "POST /swept_alias/_delete_by_query?scroll_size=1&requests_per_second=4",
                        "{'query': {'match_all': {}}}"),
                Thread::startVirtualThread);
        await().atMost(patience).until(() -> unswept() < documents);

        sql(cluster.admin, "REVOKE WRITE ON swept_alias FROM sweeper");
        int whenRevoked = unswept();

        assertThat(deletion).succeedsWithin(patience);
        assertThat(deletion.join().body()).contains("stopped after", "lacks the write right on [swept_alias]");
        assertThat(whenRevoked - unswept())
                .as("only one delete can have been under way")
                .isBetween(0, 1);
        cluster.send(cluster.admin, "DELETE /swept", "").require();
    }

    private static int unswept() {
        return cluster.send(cluster.admin, "GET /swept/_count", "")
                .require()
                .path("count")
                .asInt();
    }

    @Test
    void newFieldsAndPaddedChangesAreAudited() throws IOException {
        String action = "{'add': {'index': 'ana_own', 'alias': 'ana_%s'}}".formatted("long".repeat(50));
        cluster.send(ana, "PUT /ana_own/_doc/1", "{'colour': 'crimson'}").require();
        cluster.send(ana, "PUT /ana_padded", "{'aliases': {'ana_blanks': {}" + " ".repeat(17_000) + "}}")
                .require();
        cluster.send(ana, "POST /_aliases", "{'actions': " + Collections.nCopies(90, action) + "}")
                .require();

        assertThat(String.join("", audit("changes.log")))
                .contains("colour", "ana_blanks", "ana_long")
                .doesNotContain("crimson");
    }

    @Test
    void denialsOfHiddenIndicesAreAudited() throws IOException {
        Login prier = cluster.user("prier", "'prier_*': 'admin'");
        sql(prier, "CREATE VIEW prier_view AS TABLE payroll");
        assertThat(cluster.send(prier, "GET /payroll/_alias", "").status()).isEqualTo(403);

        assertThat(audit("access.log"))
                .filteredOn(line -> line.contains("prier") && line.contains("denied"))
                .hasSize(2);
    }

    @Test
    void aNodesFilesAreClosedToOtherAccounts() throws IOException {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(inDataFolder("state"))))
                .isEqualTo("rw-------");
    }
}
