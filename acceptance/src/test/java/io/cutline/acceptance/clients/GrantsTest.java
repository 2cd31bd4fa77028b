package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.tools.client.Login;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A GRANT or a REVOKE that succeeds has the effect that it names. */
@ExtendWith(SecuredCluster.Shared.class)
class GrantsTest {
    private SecuredCluster cluster;

    @BeforeEach
    void use(SecuredCluster shared) {
        cluster = shared;
    }

    @Test
    void allTablesAreThoseThatExistAndEachCanBeRevoked() {
        Login user = cluster.user("everything", "");
        run("GRANT SELECT ON ALL TABLES IN SCHEMA public TO everything");
        cluster.send(cluster.admin, "PUT /made_later", "{}").require();
        try {
            assertThat(readable(user, "sales", "payroll", "made_later")).containsExactly("sales", "payroll");
            run("REVOKE SELECT ON payroll FROM everything");
            assertThat(readable(user, "sales", "payroll")).containsExactly("sales");
        } finally {
            cluster.send(cluster.admin, "DELETE /made_later", "").require();
        }
    }

    @Test
    void allPrivilegesOnAllTablesManageNoUsers() {
        Login user = cluster.user("owner", "");
        run("GRANT ALL ON ALL TABLES IN SCHEMA public TO owner");
        assertThat(cluster.send(user, "GET /_security/user", "").status()).isEqualTo(403);
    }

    /** Earlier builds stored a grant on all tables as a star. */
    @Test
    void aRevocationThatAWiderPatternDefeatsIsRefused() {
        Login user = cluster.user("starred", "'*': 'read', 'payroll': 'write'");
        assertThat(refusal("REVOKE SELECT ON payroll FROM starred")).contains("by its right on [*]");
        assertThat(refusal("REVOKE ALL ON \\\"pay*\\\" FROM starred")).contains("by its right on [*]");
        assertThat(rightsOf("starred")).isEqualTo("{'*':'read','payroll':'write'}");
        run("REVOKE WRITE ON payroll FROM starred");
        run("REVOKE SELECT ON \\\"*\\\", payroll FROM starred");
        assertThat(readable(user, "sales", "payroll")).isEmpty();
    }

    @Test
    void aRevokedPatternTakesTheNarrowerOnes() {
        Login user = cluster.user("patterned", "'payroll': 'read', 'payr*': 'write', 'sales': 'admin'");
        run("REVOKE SELECT ON \\\"pay*\\\" FROM patterned");
        assertThat(readable(user, "sales", "payroll")).containsExactly("sales");
        run("REVOKE SELECT ON ALL TABLES IN SCHEMA public FROM patterned");
        assertThat(rightsOf("patterned")).isEqualTo("{}");
    }

    @Test
    void aRevocationOnAMisspeltTableIsRefused() {
        cluster.user("misspelt", "'payroll': 'read', 'long_gone': 'read'");
        assertThat(refusal("REVOKE SELECT ON payrol FROM misspelt")).contains("does not exist");
        run("REVOKE SELECT ON long_gone FROM misspelt");
        assertThat(rightsOf("misspelt")).isEqualTo("{'payroll':'read'}");
    }

    @Test
    void whatGoesByItsIndicesIsGrantedAndRevokedOnlyWithThem() {
        cluster.send(
                        cluster.admin,
                        "PUT /wages",
                        "{'aliases': {'wages_now': {}}, 'mappings': {'properties': {'parts': {'type': 'nested'}}}}")
                .require();
        run("CREATE VIEW wages_view AS SELECT _id FROM wages_now");
        Login user = cluster.user("indirect", "");
        try {
            for (String table : List.of("wages_view", "wages_now", "\\\"wages.parts\\\"")) {
                assertThat(refusal("GRANT SELECT ON " + table + " TO indirect")).contains("SELECT on [wages] too");
                run("GRANT SELECT ON " + table + ", wages TO indirect");
                assertThat(readable(user, table)).isNotEmpty();
                assertThat(refusal("REVOKE SELECT ON " + table + " FROM indirect"))
                        .contains("revoke it on [wages]");
                run("REVOKE SELECT ON wages, " + table + " FROM indirect");
                assertThat(readable(user, table)).isEmpty();
            }
            assertThat(cluster.send(cluster.admin, "PUT /_security/user/indirect", "{'rights': {'wages_view': 'read'}}")
                            .body())
                    .contains("SELECT on [wages] too");
        } finally {
            run("DROP VIEW wages_view");
            cluster.send(cluster.admin, "DELETE /wages", "").require();
        }
    }

    @Test
    void aPatternCountsAsEachViewAliasAndNestedTableThatItCovers() {
        cluster.send(
                        cluster.admin,
                        "PUT /fees",
                        "{'aliases': {'al_fees': {}}, 'mappings': {'properties': {'parts': {'type': 'nested'}}}}")
                .require();
        run("CREATE VIEW hr_fees AS SELECT _id FROM fees");
        run("CREATE VIEW hr_constant AS SELECT 1 AS one");
        Login user = cluster.user("covered", "");
        try {
            for (String name : List.of("hr_fees", "al_fees", "fees.parts", "al_fees.parts")) {
                String table = "\\\"" + name + "\\\"";
                String pattern = "\\\"" + name.substring(0, name.length() - 4) + "*\\\"";
                run("GRANT SELECT ON \\\"fee*\\\" TO covered");
                assertThat(readable(user, table)).isNotEmpty();
                assertThat(refusal("REVOKE SELECT ON " + pattern + " FROM covered"))
                        .contains("[fee*]");
                run("REVOKE SELECT ON \\\"fee*\\\", " + pattern + " FROM covered");
                assertThat(readable(user, table)).isEmpty();

                assertThat(refusal("GRANT SELECT ON " + pattern + " TO covered"))
                        .contains("[" + name + "]", "SELECT on [fees] too");
                run("GRANT SELECT ON fees, " + pattern + " TO covered");
                assertThat(readable(user, table)).isNotEmpty();
                run("REVOKE SELECT ON ALL TABLES IN SCHEMA public FROM covered");
            }
            run("GRANT MONITOR ON \\\"*\\\" TO covered");
        } finally {
            run("DROP VIEW hr_fees, hr_constant");
            cluster.send(cluster.admin, "DELETE /fees", "").require();
        }
    }

    private void run(String statement) {
        cluster.send(cluster.admin, "POST /_sql", body(statement)).require();
    }

    private String refusal(String statement) {
        var reply = cluster.send(cluster.admin, "POST /_sql", body(statement));
        assertThat(reply.status()).as(statement).isBetween(400, 404);
        return reply.body();
    }

    private List<String> readable(Login user, String... tables) {
        return List.of(tables).stream()
                .filter(table -> cluster.send(user, "POST /_sql", body("SELECT count(*) FROM " + table))
                                .status()
                        == 200)
                .toList();
    }

    private String rightsOf(String user) {
        return cluster.send(cluster.admin, "GET /_security/user", "")
                .require()
                .at("/" + user + "/rights")
                .toString()
                .replace('"', '\'');
    }

    private static String body(String statement) {
        return "{'query': '" + statement + "'}";
    }
}
