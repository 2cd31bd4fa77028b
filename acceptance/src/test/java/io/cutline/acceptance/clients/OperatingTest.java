package io.cutline.acceptance.clients;

import static io.cutline.acceptance.Needs.needs;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.Login;
import io.cutline.tools.client.RestClient.Response;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Roles and their limits, the lists of queries, the audit log, metrics and readiness, on three secured nodes. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OperatingTest {
    private static final String ENDLESS = "select max(a.n + b.n * c.n) from parts a, parts b, parts c";
    private static final ObjectMapper JSON = new ObjectMapper();

    @AutoClose
    private static SecuredCluster cluster;

    private static Login admin;

    @BeforeAll
    static void start() throws IOException {
        cluster = new SecuredCluster(LocalCluster.ofNodes(3).property("cutline.audit", "statements"));
        admin = cluster.admin;
        put("/parts", "{'settings': {'number_of_shards': 6}, 'mappings': {'properties': {'n': {'type': 'long'}}}}");
        String parts = IntStream.range(0, 3000)
                .mapToObj(n -> "{'index': {}}\n{'n': " + n + "}\n")
                .collect(Collectors.joining());
        put("/parts/_bulk", parts);
        cluster.awaitVisible();
    }

    @Test
    void aRolesCutKeyNeverTakesAConnectionBackAndHidesNoNewIndex() throws SQLException {
        put("/keyed", "{}");
        put("/keyed/_doc/1?refresh=wait_for", "{'n': 1}");
        Login kim = member("kim", "keyed", "'rights': {'keyed*': 'read'}, 'limits': {'cut_key': 'board'}");
        try (Connection connection = cluster.connect(kim);
                Connection other = cluster.connect(kim);
                Connection repeatable = cluster.connect(kim)) {
            rows(connection, "set cutline.cut_window = '15s'");
            assertThat(rows(connection, "select count(*) from keyed")).containsExactly("1");
            put("/keyed/_doc/2", "{'n': 2}");
            rows(connection, "set cutline.freshness = latest");
            assertThat(rows(connection, "select count(*) from keyed")).containsExactly("2");
            rows(connection, "reset cutline.freshness");
            assertThat(rows(connection, "select count(*) from keyed")).containsExactly("2");

            put("/keyed_later", "{}");
            put("/keyed_later/_doc/1?refresh=wait_for", "{'n': 1}");
            assertThat(rows(other, "select count(*) from keyed_later")).containsExactly("1");

            rows(repeatable, "begin isolation level repeatable read");
            rows(repeatable, "select count(*) from keyed");
            assertThat(rows(repeatable, "select count(*) from keyed_later")).containsExactly("1");
        } finally {
            cluster.send(admin, "DELETE /_security/user/kim", "").require();
            cluster.send(admin, "DELETE /_security/role/keyed", "").require();
            List.of("keyed", "keyed_later").forEach(index -> cluster.send(admin, "DELETE /" + index, ""));
        }
    }

    @Test
    void aRolesRightsReachItsMembersOpenConnections() throws SQLException {
        Login ann = member("ann", "readers", "'rights': {'sales': 'read'}");
        try (Connection connection = cluster.connect(ann)) {
            assertThat(rows(connection, "select count(*) from sales")).containsExactly("1");
            assertFails(connection, "select * from payroll", "42P01", "payroll");
            put("/_security/role/readers", "{'rights': {'pay*': 'read'}}");
            assertThat(rows(connection, "select count(*) from payroll")).containsExactly("1");
            assertFails(connection, "select * from sales", "42P01", "sales");
            cluster.send(admin, "DELETE /_security/role/readers", "").require();
            assertFails(connection, "select * from payroll", "42P01", "payroll");
        }
        put("/_security/role/readers", "{}");
        assertThat(cluster.send(admin, "GET /_security/user", "").require().at("/ann/roles"))
                .isEmpty();
    }

    @Test
    void badInputIsRefusedAndLeavesNothing() throws SQLException {
        Login bea = member("bea", "plain", "");
        String before = usersAndRoles();
        Map.ofEntries(
                        entry("role/new {'rights': {'*': 'read'}, 'limits': {'query_memory': '10%'}}", "at least 4mb"),
                        entry("role/new {'limits': {'statement_timeout': -1}}", "such as 500ms"),
                        entry("role/new {'limits': {'concurrent_queries': 1.5}}", "a whole number"),
                        entry("role/new {'limits': {'cores': 1}}", "not [cores]"),
                        entry("role/new {'password': 'not for roles'}", "password"),
                        entry("role/a%20b {}", "letters, digits"),
                        entry("role/bea {}", "is a user"),
                        entry("role/admin {}", "first user"),
                        entry("user/plain {'password': 'long enough', 'rights': {}}", "already exists"),
                        entry("user/new {'password': 'long enough', 'roles': ['plain', 'nil']}", "no such role [nil]"),
                        entry("user/bea {'roles': 'plain'}", "an array"))
                .forEach((request, reason) -> {
                    String[] parts = request.split(" ", 2);
                    Response reply = cluster.send(admin, "PUT /_security/" + parts[0], parts[1]);
                    assertThat(reply.status()).as(request).isIn(400, 404);
                    assertThat(reply.body()).contains(reason);
                });
        try (Connection all = cluster.connect(admin);
                Connection own = cluster.connect(bea)) {
            assertFails(all, "grant select on sales to plain, nil", "42704", "[nil]");
            assertFails(all, "create role plain", "42710", "already exists");
            assertFails(all, "grant insert on sales to plain", "0A000", "INSERT");
            assertFails(all, "create role new superuser", "0A000", "an option");
            assertFails(all, "alter role nil set query_memory = '8MB'", "42704", "[nil]");
            assertFails(all, "alter user bea password 'SCRAM-SHA-256$4096:a$b:c'", "0A000", "hash");
            assertFails(own, "alter role plain reset all", "42501", "admin right");
            all.setAutoCommit(false);
            assertFails(all, "drop role plain", "25001", "transaction block");
        }
        assertThat(cluster.send(bea, "PUT /_security/_password", "{'roles': []}")
                        .status())
                .isEqualTo(400);
        assertThat(cluster.send(bea, "PUT /_security/role/plain", "{}").status())
                .isEqualTo(403);
        assertThat(usersAndRoles()).isEqualTo(before);
    }

    @Test
    void psqlManagesRolesAndListsThem() throws IOException, SQLException {
        needs(Program.isInstalled("psql"), "psql");
        assertThat(psql(
                        "CREATE ROLE clerks",
                        "GRANT ALL ON sales, \"pay*\" TO clerks",
                        "REVOKE WRITE ON sales FROM clerks",
                        "REVOKE SELECT ON \"pay*\" FROM clerks",
                        "ALTER ROLE clerks SET statement_timeout = '1h'",
                        "ALTER ROLE clerks SET query_memory TO '64MB'",
                        "ALTER ROLE clerks SET cpu_share = 3",
                        "CREATE USER cy PASSWORD 'pass:word one'",
                        "ALTER USER cy WITH PASSWORD 'pass:word two'",
                        "GRANT clerks TO cy",
                        "\\du"))
                .containsPattern("clerks +\\| Cannot login")
                .containsPattern("cy +\\| +\\| \\{clerks}");
        assertThat(cluster.send(admin, "GET /_security/role", "")
                        .require()
                        .get("clerks")
                        .toString()
                        .replace('"', '\''))
                .isEqualTo(
                        "{'rights':{'sales':'read'},'limits':{'statement_timeout':'3600s','query_memory':'64mb','cpu_share':'3'}}");
        try (Connection cy = cluster.connect(new Login(admin.authority(), "cy", "pass:word two"))) {
            assertThat(rows(cy, "show statement_timeout")).containsExactly("1h");
            assertThat(rows(cy, "select rolname, rolconfig from pg_roles order by 1"))
                    .containsExactly(
                            "clerks {statement_timeout=3600s,query_memory=64mb,cpu_share=3}",
                            "cutline null",
                            "cy null");
            psql("REVOKE clerks FROM cy");
            assertFails(cy, "select * from sales", "42P01", "sales");
        }
        psql("DROP USER cy", "DROP ROLE clerks");
        assertThat(usersAndRoles()).doesNotContain("clerks", "\"cy\"");
    }

    @Test
    void nothingRaisesTheLimitOnTime() throws SQLException {
        Login dan = member("dan", "hasty", "'rights': {'parts': 'read'}, 'limits': {'statement_timeout': '300ms'}");
        put("/_security/role/patient", "{'limits': {'statement_timeout': '1h'}}");
        put("/_security/user/dan", "{'roles': ['hasty', 'patient']}");
        String named = "the statement_timeout of role [hasty] (300ms)";
        assertThat(cluster.send(dan, "POST /_sql", "{'query': '" + ENDLESS + "', 'statement_timeout': '20s'}")
                        .body())
                .contains("57014", named);
        try (Connection connection = SecuredCluster.connect(
                cluster.nodes.node(0).sql(),
                SecuredCluster.parameters(dan) + "&options=-c%20statement_timeout%3D20s")) {
            assertFails(connection, ENDLESS, "57014", named);
            rows(connection, "set statement_timeout = 0");
            assertThat(rows(connection, "show statement_timeout")).containsExactly("300ms");
            assertFails(connection, ENDLESS, "57014", named);

            // A cursor's query works between its fetches too.
            rows(connection, "declare open cursor with hold for select n from parts");
            await().pollInterval(Duration.ofMillis(100))
                    .untilAsserted(() -> assertFails(connection, "fetch 100 from open", "57014", named));

            rows(connection, "set statement_timeout = 50");
            assertFails(connection, ENDLESS, "57014", "(statement_timeout)");
        }
    }

    @Test
    void aQuerySpillsUnderItsRolesMemoryOrFailsAndNamesIt() throws SQLException {
        Login eve = member("eve", "frugal", "'rights': {'parts': 'read'}, 'limits': {'query_memory': '4mb'}");
        String groups =
                "select count(*), sum(c) from (select a.n * 3000 + b.n, count(*) c from parts a, parts b where b.n < 100 group by 1) g";
        String onCoordinator = "select length(string_agg(repeat('x', 4000) || n, '' order by n)) from parts";
        String onWorkers = "select count(*) from parts where n < 3 and length(repeat('x', 6000000 + n::int)) > 0";
        try (Connection limited = cluster.connect(eve);
                Connection free = cluster.connect(admin)) {
            rows(limited, "set cutline.cache = off");
            assertThat(rows(limited, groups)).containsExactly("300000 300000");
            for (String query : List.of(onCoordinator, onWorkers)) {
                assertFails(limited, query, "53200", "the query_memory of role [frugal] (4mb)");
                assertThat(rows(free, query)).hasSize(1);
            }
        }
    }

    @Test
    void concurrentQueriesAreCountedForEachUserOnEachNode() throws SQLException {
        Login fay = member("fay", "single", "'rights': {'parts': 'read'}, 'limits': {'concurrent_queries': 1}");
        Login gil = member("gil", "single", "");
        String query = "{'query': 'select 1'}";
        try (Connection first = cluster.connect(fay);
                Connection second = cluster.connect(fay)) {
            assertFails(first, "select 1 / (n - n) from parts", "22012", "zero");
            rows(first, "declare open cursor with hold for select n from parts");
            assertFails(second, "select 1", "53400", "the concurrent_queries of role [single] (1)");
            assertThat(cluster.send(fay, "POST /_sql", query).status()).isEqualTo(429);
            cluster.send(gil, "POST /_sql", query).require();
            cluster.send(cluster.nodes.node(1).http(), fay, "POST /_sql", query).require();
            rows(first, "close open");
            for (int i = 0; i < 50; i++) {
                rows(i % 2 == 0 ? first : second, "select 1");
            }
        }
    }

    @Test
    void anyNodeListsOnesOwnQueriesAndAnAdminsListsAll() throws SQLException {
        Login hal = cluster.user("hal", "'parts': 'read'");
        Login ida = cluster.user("ida", "'*': 'read'");
        try (Connection far = SecuredCluster.connect(cluster.nodes.node(2).sql(), SecuredCluster.parameters(hal))) {
            assertFails(far, "select nil as hals from parts", "42703", "nil");
            rows(far, "select 1 as hals");
            rows(far, "declare open cursor with hold for select n as hals from parts");
            for (Login viewer : List.of(hal, admin, ida)) {
                try (Connection near = cluster.connect(viewer)) {
                    assertThat(
                                    rows(
                                            near,
                                            "select node, state from pg_stat_activity where usename = 'hal' and node <> 'n0' union all "
                                                    + "select node, state || ' ' || sqlstate from cutline.recent_queries where user_name = 'hal' and node <> 'n0' order by 2"))
                            .isEqualTo(
                                    viewer.equals(ida)
                                            ? List.of()
                                            : List.of("n2 active", "n2 failed 42703", "n2 finished 00000"));
                }
                for (String listing : List.of("GET /_cat/activity", "GET /_cat/recent_queries?format=json")) {
                    assertThat(cluster.send(viewer, listing, "").body().contains("hals"))
                            .isEqualTo(!viewer.equals(ida));
                }
            }
        }
    }

    @Test
    void theAuditLogHasALineForEachEventAndNoPassword() throws IOException, SQLException {
        Login jo = member("jo", "audited", "'rights': {'sales': 'read'}");
        String forged = "x\n{\"event\":\"forged\"}\u2028\u001b[2J";
        for (Login wrong :
                List.of(new Login(jo.authority(), "jo", "hunter2 wrong"), new Login(jo.authority(), "hunter2", "jo"))) {
            cluster.send(wrong, "GET /", "");
            assertThatThrownBy(() -> cluster.connect(wrong)).isInstanceOf(SQLException.class);
        }
        cluster.send(jo, "DELETE /" + URLEncoder.encode(forged, StandardCharsets.UTF_8), "");
        cluster.send(jo, "POST /_bulk", "{'delete': {'_index': 'sales', '_id': '1'}}\n");
        cluster.send(admin, "PUT /_security/user/kim", "{'password': hunter2}");
        put("/_security/user/kim", "{'password': 'hunter2 right', 'roles': ['audited']}");
        put("/sales/_settings", "{'gc_deletes': '5m'}");
        try (Connection own = cluster.connect(jo);
                Connection all = cluster.connect(admin)) {
            assertFails(own, "select * from payroll", "42P01", "payroll");
            rows(own, "select '" + forged + "'");
            rows(all, "alter user kim password 'hunter2 again'");
            assertFails(all, "select 1 create user lee password 'hunter2 again'", "42601", "syntax");
        }
        assertThat(audit("access.log", "event", "user", "protocol", "request", "index"))
                .contains(
                        "login_failed jo http",
                        "login_failed jo sql",
                        "login_failed null http",
                        "login_failed null sql",
                        "login jo http",
                        "login jo sql",
                        "denied jo http DELETE /" + forged + " " + forged,
                        "denied jo http POST /_bulk sales",
                        "denied jo sql payroll");
        assertThat(audit("changes.log", "user", "request", "status", "body", "sql"))
                .contains(
                        "admin PUT /_security/user/kim 400",
                                "admin PUT /_security/user/kim 200 {\"password\":\"***\",\"roles\":[\"audited\"]}",
                        "admin PUT /sales/_settings 200 {\"gc_deletes\":\"5m\"}", "admin alter user kim password '***'")
                .anyMatch(line -> line.startsWith("admin PUT /parts 200"))
                .anyMatch(line -> line.startsWith("admin PUT /_security/role/audited 200"));
        assertThat(audit("statements.log", "user", "sqlstate", "sql"))
                .contains("jo 00000 select '" + forged + "'", "jo 42P01 select * from payroll");
        assertThat(Program.run(
                                Map.of(),
                                "grep",
                                "-rls",
                                "hunter2\\|pass:w",
                                cluster.nodes.dir().toString())
                        .output())
                .isEmpty();
    }

    @Test
    void aMonitorReadsMetricsThatPromtoolAcceptsAndNoData(@TempDir Path dir) throws IOException {
        Login prometheus = cluster.user("prometheus", "'*': 'monitor'");
        for (String request :
                List.of("GET /sales/_doc/1", "GET /sales/_mapping", "GET /_security/role", "DELETE /sales")) {
            assertThat(cluster.send(prometheus, request, "").status())
                    .as(request)
                    .isEqualTo(403);
        }
        assertThat(cluster.send(prometheus, "POST /_sql", "{'query': 'table sales'}")
                        .status())
                .isEqualTo(404);
        assertThat(cluster.send(prometheus, "GET /_cat/indices", "").body()).contains("payroll");
        assertThat(cluster.send(prometheus, "GET /_cluster/health?wait_for_status=green", "")
                        .require()
                        .has("problems"))
                .isTrue();
        String metrics = await().atMost(Duration.ofMinutes(1))
                .until(
                        () -> cluster.send(prometheus, "GET /metrics", "").body(),
                        text -> text.contains("cutline_health{status=\"green\"} 1.0"));
        assertThat(metrics)
                .contains("cutline_index_documents{index=\"parts\"} 3000.0", "cutline_ready 1.0")
                .containsPattern("cutline_queries_failed_total\\{cause=\"statement\"} [1-9]")
                .containsPattern("cutline_disk_free_bytes [1-9]");
        Path alerts = Program.HOME.resolve("docs/operating/alerts.yml");
        assertThat(Pattern.compile("cutline_\\w+")
                        .matcher(Files.readString(alerts))
                        .results()
                        .map(MatchResult::group))
                .isNotEmpty()
                .allSatisfy(name -> assertThat(metrics).containsPattern("\n" + name + "[ {]"));

        needs(Program.isInstalled("promtool"), "promtool");
        Program.run(
                        Map.of(),
                        "sh",
                        "-c",
                        "promtool check metrics < " + Files.writeString(dir.resolve("metrics"), metrics))
                .require();
        Program.run(Map.of(), "promtool", "check", "rules", alerts.toString()).require();
    }

    /** It takes two of the nodes away. */
    @Test
    @Order(Integer.MAX_VALUE)
    void listsSayWhichNodeIsDownAndANodeLeftAloneIsNotReady() throws SQLException {
        assertThat(cluster.send(null, "GET /_ready", "")).isEqualTo(new Response(200, "{\"ready\":true}"));
        for (String request : List.of("GET /metrics", "POST /_ready", "GET /_ready/_doc/1", "GET /nowhere")) {
            assertThat(cluster.send(null, request, "").status()).as(request).isEqualTo(401);
        }
        cluster.nodes.kill(2);
        await().atMost(Duration.ofMinutes(1))
                .until(() ->
                        cluster.send(admin, "GET /metrics", "").body().contains("cutline_nodes{state=\"down\"} 1.0"));
        try (Connection connection = cluster.connect(admin)) {
            for (String table : List.of("pg_stat_activity", "cutline.recent_queries")) {
                assertThat(rows(connection, "select node, state from " + table + " where pid is null"))
                        .containsExactly("n2 node does not answer");
            }
        }
        cluster.send(null, "GET /_ready", "").require();

        cluster.nodes.kill(1);
        await().atMost(Duration.ofMinutes(1))
                .until(() -> cluster.send(null, "GET /_ready", "").equals(new Response(503, "{\"ready\":false}")));
        assertThat(cluster.send(admin, "GET /metrics", "").body()).contains("cutline_health{status=\"red\"} 1.0");
        assertThat(cluster.send(admin, "GET /_cat/recent_queries", "").body())
                .contains("pg_stat_activity")
                .containsPattern("n1 +node does not answer");
    }

    private static Login member(String user, String role, String definition) {
        Login login = cluster.login(user);
        put("/_security/role/" + role, "{" + definition + "}");
        cluster.send(
                        cluster.nodes.node(1).http(),
                        admin,
                        "PUT /_security/user/" + user,
                        "{'password': '%s', 'roles': ['%s']}".formatted(login.password(), role))
                .require();
        return login;
    }

    private static void put(String path, String body) {
        cluster.send(admin, "PUT " + path, body).require();
    }

    private static String usersAndRoles() {
        return cluster.send(admin, "GET /_security/user", "").body()
                + cluster.send(admin, "GET /_security/role", "").body();
    }

    /** Of each line, those of these fields that it has. */
    private static List<String> audit(String file, String... fields) throws IOException {
        List<String> lines = new ArrayList<>();
        for (String line : Files.readAllLines(Path.of(cluster.nodes.node(0).data(), "audit", file))) {
            assertThat(line).isPrintable();
            JsonNode json = JSON.readTree(line);
            lines.add(Arrays.stream(fields)
                    .filter(json::has)
                    .map(json::get)
                    .map(value -> value.isObject() ? value.toString() : value.asText())
                    .collect(Collectors.joining(" ")));
        }
        return lines;
    }

    private static List<String> rows(Connection connection, String sql) throws SQLException {
        List<String> rows = new ArrayList<>();
        try (Statement statement = connection.createStatement()) {
            if (statement.execute(sql)) {
                for (ResultSet result = statement.getResultSet(); result.next(); ) {
                    rows.add(result.getString(1)
                            + (result.getMetaData().getColumnCount() > 1 ? " " + result.getString(2) : ""));
                }
            }
        }
        return rows;
    }

    private static void assertFails(Connection connection, String sql, String state, String words) {
        assertThatThrownBy(() -> rows(connection, sql), sql)
                .hasMessageContaining(words)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        e -> assertThat(e.getSQLState()).as(sql).isEqualTo(state));
    }

    private static String psql(String... commands) throws IOException {
        String target = "postgresql://admin@%s/cutline?sslmode=verify-full&sslrootcert=%s"
                .formatted(cluster.nodes.node(0).sql(), admin.authority());
        Stream<String> each = Arrays.stream(commands).map(command -> "--command=" + command);
        return Program.run(
                        Map.of("PGPASSWORD", admin.password()),
                        Stream.concat(Stream.of("psql", "-X", "-vON_ERROR_STOP=1", target), each)
                                .toArray(String[]::new))
                .require();
    }
}
