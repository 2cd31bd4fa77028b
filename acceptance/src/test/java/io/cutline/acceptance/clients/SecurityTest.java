package io.cutline.acceptance.clients;

import static io.cutline.acceptance.Needs.needs;
import static io.cutline.acceptance.clients.SecuredCluster.SECRET;
import static io.cutline.acceptance.clients.SecuredCluster.cutline;
import static io.cutline.acceptance.clients.SecuredCluster.parameters;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.tools.client.Login;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.client.RestClient.Response;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** The doors of a secured cluster, tried with real clients. */
@ExtendWith(SecuredCluster.Shared.class)
class SecurityTest {
    private static final String PAYROLL = "SELECT payroll_note FROM payroll";

    private final SecuredCluster cluster;
    private final Login admin;
    private final String http;
    private final String sql;

    SecurityTest(SecuredCluster cluster) {
        this.cluster = cluster;
        admin = cluster.admin;
        http = cluster.nodes.node(0).http();
        sql = cluster.nodes.node(0).sql();
    }

    @Test
    void offLoopbackANodeNeedsSecurityOrAFlag(@TempDir Path dir) throws IOException {
        String[] node = {"node", "--name=a", "--data=" + dir, "--seeds=127.0.0.1:" + port(http), "--bind=0.0.0.0"};
        assertThat(cutline(Map.of(), node).output()).contains("--security DIR", "--insecure");
        assertThat(dir).isEmptyDirectory();
        // The port is taken, which ends a node that got past the check.
        String[] insecure =
                Stream.concat(Arrays.stream(node), Stream.of("--insecure")).toArray(String[]::new);
        assertThat(cutline(Map.of(), insecure).output()).contains("cannot listen");
    }

    @Test
    void httpNeedsTlsAndTheRightPassword() throws IOException {
        assertThatThrownBy(() -> new RestClient(http).get("/")).isInstanceOf(UncheckedIOException.class);
        cluster.send(admin, "GET /", "").require();
        for (Login wrong : wrongLogins()) {
            assertThat(cluster.send(wrong, "GET /", "").status()).isEqualTo(401);
        }
        needs(Program.isInstalled("curl"), "curl");
        assertThat(curl("/payroll/_doc/1")).contains(" 401 ", "Basic realm").doesNotContain(SECRET);
        assertThat(curl("/payroll/_doc/1", "-H", "Authorization: " + admin.authorization()))
                .contains(SECRET);
        assertThat(curl(
                        "/payroll/_doc/1",
                        "-H",
                        "Authorization: " + admin.authorization(),
                        "-H",
                        "Origin: https://evil.example"))
                .contains(" 403 ");
    }

    @Test
    void jdbcNeedsTlsAndTheRightPassword() throws SQLException {
        assertState("28000", () -> SecuredCluster.connect(sql, parameters(admin).replace("verify-full", "disable")));
        assertState("28P01", () -> cluster.connect(wrongLogins().get(0)));
        assertState("28P01", () -> cluster.connect(wrongLogins().get(1)));
        for (String binding : List.of("require", "disable")) {
            try (Connection connection =
                    SecuredCluster.connect(sql, parameters(admin) + "&channelBinding=" + binding)) {
                assertThat(first(connection.prepareStatement(PAYROLL))).isEqualTo(SECRET);
            }
        }
    }

    @Test
    void psqlNeedsTlsAndTheRightPassword() throws IOException {
        needs(Program.isInstalled("psql"), "psql");
        assertThat(psql(admin.password(), "sslmode=verify-full channel_binding=require")
                        .require())
                .contains(SECRET);
        assertThat(psql("not the password", "sslmode=verify-full").output()).contains("password authentication failed");
        assertThat(psql(admin.password(), "sslmode=disable").output()).contains("requires TLS");
    }

    @Test
    void clearBytesBehindARequestForTlsAreNotTakenAsEncrypted() throws IOException {
        byte[] startup = "user\0admin\0\0".getBytes(StandardCharsets.US_ASCII);
        ByteBuffer both = ByteBuffer.allocate(16 + startup.length)
                .putInt(8)
                .putInt(80877103)
                .putInt(8 + startup.length)
                .putInt(3 << 16)
                .put(startup);
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port(sql))) {
            socket.getOutputStream().write(both.array());
            assertThat(socket.getInputStream().read()).isEqualTo('S');
            var tls = (SSLSocket) admin.tls().getSocketFactory().createSocket(socket, "localhost", port(sql), true);
            assertThatThrownBy(tls::startHandshake).isInstanceOf(IOException.class);
        }
    }

    @Test
    void nothingCrossesAClientPortInClear() throws Exception {
        try (Wiretap sqlTap = new Wiretap(port(sql));
                Wiretap httpTap = new Wiretap(port(http));
                Connection connection = SecuredCluster.connect(sqlTap.address(), parameters(admin))) {
            assertThat(first(connection.prepareStatement(PAYROLL))).isEqualTo(SECRET);
            assertThat(cluster.send(httpTap.address(), admin, "GET /payroll/_doc/1", "")
                            .body())
                    .contains(SECRET);
            for (Wiretap tap : List.of(sqlTap, httpTap)) {
                assertThat(tap.heard()).isNotEmpty().doesNotContain(SECRET, "payroll", "SCRAM", "Basic");
            }
        }
    }

    @Test
    void eachEndpointNeedsItsRight() {
        Login reader = cluster.user("reader", "'sal*': 'read'");
        Login writer = cluster.user("writer", "'sales': 'write'");
        Login owner = cluster.user("owner", "'sales': 'admin', 'own_*': 'admin'");
        for (String read : List.of("", "/_mapping", "/_settings", "/_doc/1", "/_count", "/_refresh")) {
            cluster.send(reader, "GET /sales" + read, "").require();
            assertForbidden(owner, "GET /payroll" + read, "GET /no_such_index" + read);
        }
        assertForbidden(
                owner,
                "GET /sales,payroll/_count",
                "GET /_cat/shards/payroll",
                "GET /metrics",
                "GET /%70ayroll/_doc/1");
        assertForbidden(
                reader,
                "PUT /sales/_doc/2",
                "POST /sales/_doc",
                "PUT /sales/_create/2",
                "POST /sales/_update/1",
                "DELETE /sales/_doc/1");
        assertForbidden(writer, "PUT /sales", "DELETE /sales", "PUT /sales/_mapping", "POST /sales/_accept_data_loss");
        assertForbidden(
                owner,
                "DELETE /payroll",
                "PUT /_nodes/n0/_drain",
                "DELETE /_nodes/n0",
                "POST /_cluster/_init",
                "POST /_cluster/_accept_metadata_loss",
                "POST /_cluster/_rejoin",
                "POST /_cluster/_confirm_alone",
                "POST /_cluster/_finish_upgrade",
                "GET /_security/user",
                "PUT /_security/user/owner",
                "DELETE /_security/user/reader");
        cluster.send(owner, "PUT /own_1", "").require();
        cluster.send(owner, "DELETE /own_1", "").require();
        for (String listing : List.of("GET /_cat/indices", "GET /_cat/shards")) {
            assertThat(cluster.send(reader, listing, "").body())
                    .contains("sales")
                    .doesNotContain("payroll");
        }
        assertThat(cluster.send(reader, "GET /_all/_count", "").body())
                .isEqualTo(cluster.send(reader, "GET /sales/_count", "").body());
    }

    @Test
    void eachItemOfABulkNeedsItsRight() {
        Login shipper = cluster.user("shipper", "'sales': 'write', 'payroll': 'read'");
        Response reply = cluster.send(
                shipper, "POST /sales/_bulk", "{'index': {}}\n{}\n{'delete': {'_index': 'payroll', '_id': '1'}}\n");
        assertThat(reply.require().findValuesAsText("status")).containsExactly("201", "403");
        cluster.send(admin, "GET /payroll/_doc/1", "").require();
    }

    @Test
    void anotherUsersCachedPlansAndAnswersAreOutOfReach() throws SQLException {
        Login analyst = cluster.user("analyst", "'sales': 'read'");
        try (Connection all = cluster.connect(admin);
                Connection some = cluster.connect(analyst)) {
            assertThat(first(some.prepareStatement("SELECT max(sales_note) FROM sales")))
                    .isEqualTo(SECRET);
            for (String query : List.of(
                    PAYROLL, "EXPLAIN " + PAYROLL, "SELECT 1 FROM sales WHERE sales_note IN (" + PAYROLL + ")")) {
                for (int i = 0; i < 3; i++) {
                    first(all.prepareStatement(query));
                }
                assertState("42P01", () -> first(some.prepareStatement(query)));
                assertThat(cluster.send(analyst, "POST /_sql", "{'query': '" + query + "'}")
                                .status())
                        .isEqualTo(404);
            }
            assertThatThrownBy(() -> first(some.prepareStatement("SELECT payroll_not FROM payroll")))
                    .hasMessageNotContaining("payroll_note");
        }
    }

    @Test
    void aNestedTableHasTheRightsOfItsIndex() throws SQLException {
        cluster.send(
                        admin,
                        "PUT /bonuses",
                        "{'settings': {'number_of_replicas': 0}, 'mappings': {'properties': {'lines': {'type': 'nested'}}}}")
                .require();
        String lines = "SELECT count(*) FROM \"bonuses.lines\"";
        String listed = "SELECT count(*) FROM information_schema.tables WHERE table_name = 'bonuses.lines'";
        try (Connection reader = cluster.connect(cluster.user("of_index", "'bonuses': 'read'"));
                Connection other = cluster.connect(cluster.user("of_name", "'bonuses.l*': 'read'"))) {
            assertThatThrownBy(() -> cluster.user("of_exact_name", "'bonuses.lines': 'read'"))
                    .hasMessageContaining("a nested table is used by the rights on its indices");
            assertThat(first(reader.prepareStatement(lines))).isEqualTo("0");
            assertThat(first(reader.prepareStatement(listed))).isEqualTo("1");
            assertState("42P01", () -> first(other.prepareStatement(lines)));
            assertThat(first(other.prepareStatement(listed))).isEqualTo("0");
        } finally {
            cluster.send(admin, "DELETE /bonuses", "").require();
        }
    }

    @Test
    void theCatalogListsOnlyWhatMayBeRead() throws SQLException {
        Login browser = cluster.user("browser", "'sales': 'read'");
        try (Connection all = cluster.connect(admin);
                Connection some = cluster.connect(browser)) {
            for (String listing : List.of(
                    "SELECT min(table_name) FROM information_schema.columns WHERE table_name IN ('payroll', 'sales')",
                    "SELECT min(index_name) FROM cutline.cuts")) {
                assertThat(first(all.prepareStatement(listing))).isEqualTo("payroll");
                assertThat(first(some.prepareStatement(listing))).isEqualTo("sales");
            }
        }
    }

    @Test
    void aChangeToAUserReachesOpenConnectionsAndRememberedPasswords() throws SQLException {
        Login temp = cluster.user("temp", "'payroll': 'read'");
        try (Connection connection = SecuredCluster.connect(sql, parameters(temp) + "&prepareThreshold=1")) {
            PreparedStatement prepared = connection.prepareStatement(PAYROLL);
            assertThat(first(prepared)).isEqualTo(SECRET);
            cluster.send(admin, "PUT /_security/user/temp", "{'rights': {}}").require();
            assertState("42P01", () -> first(prepared));
            cluster.send(admin, "PUT /_security/user/temp", "{'rights': {'*': 'read'}}")
                    .require();
            assertThat(first(prepared)).isEqualTo(SECRET);

            assertThat(cluster.send(temp, "PUT /_security/_password", "{'rights': {'*': 'admin'}}")
                            .status())
                    .isEqualTo(400);
            cluster.send(temp, "PUT /_security/_password", "{'password': 'a newer one'}")
                    .require();
            assertState("42P01", () -> first(prepared));
        }
        Login renewed = new Login(temp.authority(), "temp", "a newer one");
        assertThat(cluster.send(temp, "GET /", "").status()).isEqualTo(401);
        cluster.send(renewed, "GET /", "").require();
        cluster.send(admin, "DELETE /_security/user/temp", "").require();
        assertThat(cluster.send(renewed, "GET /", "").status()).isEqualTo(401);
    }

    @Test
    void aRequestIsJudgedAgainWhenItsBodyHasCome() throws IOException {
        Login deleted = cluster.user("deleted", "'*': 'admin'");
        Login demoted = cluster.user("demoted", "'sales': 'write'");
        try (Socket deletion = begin(deleted, "DELETE /payroll/_doc/1");
                Socket write = begin(demoted, "PUT /sales/_doc/late")) {
            cluster.send(admin, "DELETE /_security/user/deleted", "").require();
            cluster.send(admin, "PUT /_security/user/demoted", "{'rights': {'sales': 'read'}}")
                    .require();
            assertThat(finish(write)).contains(" 403 ");
            assertThat(finish(deletion)).contains(" 401 ");
        }
    }

    @Test
    void aConnectionWithAnOldPasswordSeesNoneOfItsUsersQueries() throws SQLException {
        Login leaked = cluster.user("leaked", "");
        String count = "SELECT count(*) FROM pg_stat_activity";
        try (Connection old = cluster.connect(leaked)) {
            cluster.send(admin, "PUT /_security/user/leaked", "{'password': 'a newer one'}")
                    .require();
            try (Connection renewed = cluster.connect(new Login(leaked.authority(), "leaked", "a newer one"))) {
                renewed.setAutoCommit(false);
                PreparedStatement open = renewed.prepareStatement("SELECT * FROM (VALUES (1), (2), (3)) v");
                open.setFetchSize(1);
                open.executeQuery();
                assertThat(first(renewed.prepareStatement(count))).isNotEqualTo("0");
                assertThat(first(old.prepareStatement(count))).isEqualTo("0");
            }
        }
    }

    @Test
    void usersAndSecurityOutliveARestartAndNoFileHoldsAPassword() throws IOException {
        Login kept = cluster.user("kept", "'sales': 'read'");
        String dir = "--dir=" + cluster.nodes.dir();
        cluster.nodes.killAll();
        assertThat(cutline(Map.of(), "cluster", "start", dir).output()).contains("set CUTLINE_PASSWORD");
        cluster.nodes.startAll();
        cluster.send(kept, "GET /sales/_doc/1", "").require();
        cutline(cluster.environment, "admin", "undrain", "n0", "--http=" + http).require();

        String[] search = {
            "grep",
            "-rls",
            "--",
            "rd of kept\\|rd of admin",
            cluster.nodes.dir().toString(),
            cluster.folder.toString()
        };
        assertThat(Program.run(Map.of(), search).output()).isEmpty();
        assertThat(cluster.send(admin, "GET /_security/user", "").body())
                .contains("kept")
                .doesNotContain("SCRAM");
    }

    @Test
    void aBackupLeavesOutWhatItsUserMayNotSeeOnlyIfTold(@TempDir Path dir) throws IOException {
        for (String pattern : List.of("sales", "*")) {
            String user = pattern.equals("*") ? "archivist" : "clerk";
            cluster.send(
                            admin,
                            "PUT /_security/user/" + user,
                            "{'password': 'a long password', 'rights': {'%s': 'read'}}".formatted(pattern))
                    .require();
            Map<String, String> login = new HashMap<>(cluster.environment);
            login.putAll(Map.of("CUTLINE_USER", user, "CUTLINE_PASSWORD", "a long password"));
            Path folder = dir.resolve(user);
            Program run = cutline(login, "backup", folder.toString(), "sales", "--http=" + http, "--sql=" + sql);
            if (pattern.equals("*")) {
                run.require();
            } else {
                assertThat(run.output()).contains("--readable-only");
                assertThat(run.exitCode()).isEqualTo(4);
                assertThat(folder).doesNotExist();
                cutline(
                                login,
                                "backup",
                                folder.toString(),
                                "sales",
                                "--http=" + http,
                                "--sql=" + sql,
                                "--readable-only")
                        .require();
            }
        }
    }

    @Test
    void aToolLogsInAndQuotesNoPasswordWhenAnAddressIsMistyped(@TempDir Path dir) throws IOException {
        cutline(cluster.environment, "backup", dir + "/good", "sales", "--http=" + http, "--sql=" + sql)
                .require();
        Program mistyped =
                cutline(cluster.environment, "backup", dir + "/bad", "sales", "--http=" + http, "--sql=localhost:544O");
        assertThat(mistyped.exitCode()).isNotZero();
        assertThat(mistyped.output()).doesNotContain("word+of+admin", admin.password());
    }

    @Test
    void theCurrentUserOverHttpIsTheOneWhoAsks() {
        for (String name : List.of("asker", "other")) {
            assertThat(cluster.send(cluster.user(name, ""), "POST /_sql", "{'query': 'SELECT current_user'}")
                            .body())
                    .contains("[[\"" + name + "\"]]");
        }
    }

    @Test
    void aNodeRefusesAllJavaDeserialization() throws IOException {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        assertThat(Program.run(
                                Map.of(),
                                jcmd,
                                String.valueOf(cluster.nodes.node(0).pid()),
                                "VM.system_properties")
                        .require())
                .contains("jdk.serialFilter=\\!*");
    }

    /** Returns once the node has allowed the request, and asked for its body. */
    private Socket begin(Login login, String request) throws IOException {
        Socket socket = login.tls().getSocketFactory().createSocket("localhost", port(http));
        String head = "%s HTTP/1.1\r\nAuthorization: %s\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n"
                .formatted(request, login.authorization());
        socket.getOutputStream().write(head.getBytes(StandardCharsets.US_ASCII));
        assertThat(replyHead(socket)).contains(" 100 ");
        return socket;
    }

    private static String finish(Socket socket) throws IOException {
        socket.getOutputStream().write(new byte[] {'{', '}'});
        return replyHead(socket);
    }

    private static String replyHead(Socket socket) throws IOException {
        StringBuilder head = new StringBuilder();
        while (head.indexOf("\r\n\r\n") < 0) {
            head.append((char) new DataInputStream(socket.getInputStream()).readUnsignedByte());
        }
        return head.toString();
    }

    private List<Login> wrongLogins() {
        return List.of(
                new Login(admin.authority(), "admin", "not the password"),
                new Login(admin.authority(), "nobody", admin.password()),
                new Login(admin.authority(), "admin", ""));
    }

    private void assertForbidden(Login login, String... requests) {
        for (String request : requests) {
            assertThat(cluster.send(login, request, "{}").status()).as(request).isEqualTo(403);
        }
    }

    private static void assertState(String state, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        e -> assertThat(e.getSQLState()).as(e.toString()).isEqualTo(state));
    }

    private static String first(PreparedStatement statement) throws SQLException {
        try (ResultSet rows = statement.executeQuery()) {
            rows.next();
            return rows.getString(1);
        }
    }

    private String curl(String path, String... options) throws IOException {
        Stream<String> command = Stream.of(
                "curl", "-si", "--noproxy", "*", "--cacert", admin.authority().toString(), "https://" + http + path);
        return Program.run(
                        Map.of(), Stream.concat(command, Arrays.stream(options)).toArray(String[]::new))
                .require();
    }

    private Program psql(String password, String options) throws IOException {
        String target = "host=127.0.0.1 port=%s user=admin dbname=cutline sslrootcert=%s %s"
                .formatted(port(sql), admin.authority(), options);
        return Program.run(Map.of("PGPASSWORD", password), "psql", "-X", target, "-c", PAYROLL);
    }

    private static int port(String address) {
        return Integer.parseInt(address.replaceFirst(".*:", ""));
    }
}
