package io.cutline.acceptance;

import static io.cutline.acceptance.Needs.needs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.acceptance.clients.SecuredCluster;
import io.cutline.harness.local.LocalCluster;
import io.cutline.harness.local.Ports;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.Login;
import io.cutline.tools.client.Node;
import io.cutline.tools.client.RestClient;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** This build beside earlier ones, which are built from the history. */
class OlderBuildTest {
    /** The last whose wire and disk versions were 3, which encoded enums by their order. */
    private static final String FORMAT_3 = "c8af770";

    private static final String FORMAT_4 = "f5f98ea";
    private static final String LAST_OF_FORMAT_4 = "ba9da66c";
    private static final String PASSWORD = "the same for all";
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final Path HOME = Path.of(System.getProperty("cutline.home"));

    @TempDir
    Path dir;

    /** The archive is the folder of a node of that commit, which was given one document and stopped. */
    @Test
    void aFolderOfTheOlderBuildIsRefusedUntouched() throws Exception {
        Path data = dir.resolve("data");
        try (InputStream archive = getClass().getResourceAsStream("/data-folder-of-format-3.zip");
                ZipInputStream zip = new ZipInputStream(archive)) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                Path file = data.resolve(entry.getName());
                Files.createDirectories(file.getParent());
                Files.copy(zip, file);
            }
        }
        assertRefusedUntouched(HOME, data, "has format 3, and this version of Cutline reads only format");
    }

    @Test
    void nodesAndFoldersOfTheTwoBuildsRefuseEachOtherAndABackupCrosses() throws Exception {
        Path older = olderBuild(FORMAT_3);
        try (LocalCluster cluster = LocalCluster.ofNodes(1).heap("512m").start()) {
            // A cluster's ports begin with its first node's SQL port, three for each node, and it has ten.
            int port = Integer.parseInt(cluster.node(0).sql().split(":")[1]) + 3;
            Path oldCluster = dir.resolve("older");
            String[] ofOldNode = {"--sql=127.0.0.1:" + port, "--http=127.0.0.1:" + (port + 1)};
            String backup = dir.resolve("backup").toString();

            try (Program _ = start(node(older, dir.resolve("old-guest"), port - 1, port + 3))) {
                awaitLine(cluster.dir().resolve("n0.log"), "Refused node guest: it speaks version 3 of the protocol");
                assertThat(cluster.rest(0).get("/_cat/nodes?h=name").body()).isEqualTo("n0\n");
            }

            require(cutline(
                    older,
                    "cluster",
                    "start",
                    "--nodes=1",
                    "--heap=512m",
                    "--dir=" + oldCluster,
                    "--base-port=" + port));
            try {
                try (Program guest = start(node(HOME, dir.resolve("new-guest"), port + 2, port + 3))) {
                    guest.awaitOutput("it speaks version 3 of the protocol, not");
                }
                RestClient old = new RestClient("127.0.0.1:" + (port + 1));
                assertThat(old.get("/_cat/nodes?h=name").body()).isEqualTo("n0\n");
                old.put("/kept", "{\"mappings\": {\"properties\": {\"word\": {\"type\": \"keyword\"}}}}")
                        .require();
                old.put("/kept/_doc/1", "{\"word\": \"Harbor\"}").require();
                require(cutline(older, "backup", ofOldNode[0], ofOldNode[1], backup, "kept"));
            } finally {
                require(cutline(older, "cluster", "stop", "--dir=" + oldCluster));
            }
            assertRefusedUntouched(HOME, oldCluster.resolve("n0"), "has format 3");

            require(cutline(
                    HOME,
                    "restore",
                    "--sql=" + cluster.node(0).sql(),
                    "--http=" + cluster.node(0).http(),
                    backup));
            assertThat(cluster.rest(0)
                            .sql("SELECT lower(word) FROM kept")
                            .require()
                            .get("rows"))
                    .hasToString("[[\"harbor\"]]");

            cluster.kill(0);
            assertRefusedUntouched(older, Path.of(cluster.node(0).data()), "this version of Cutline reads format 3");
        }
    }

    @Test
    void aNodeOfAnEarlierBuildOfAReadableFormatIsRefused() throws Exception {
        Path older = olderBuild(FORMAT_4);
        try (LocalCluster cluster = LocalCluster.ofNodes(1).heap("512m").start()) {
            int seed = Integer.parseInt(cluster.node(0).sql().split(":")[1]) + 2;
            try (Program guest = start(node(older, dir.resolve("guest"), seed, seed + 4))) {
                guest.awaitOutput("it speaks version 7 of the protocol, not 4");
                awaitLine(cluster.dir().resolve("n0.log"), "Refused node guest: it speaks version 4 of the protocol");
            }
        }
    }

    /** Some writes are in committed shards, and on the two nodes that are killed the later ones are only in the logs. */
    @Test
    void theFoldersOfAnEarlierBuildOfAReadableFormatOpenWithNothingLost() throws Exception {
        Path older = olderBuild(FORMAT_4);
        Path cluster = dir.resolve("cluster");
        String folder = "--dir=" + cluster;
        try {
            require(cutline(older, "cluster", "start", "--heap=512m", folder, "--base-port=" + Ports.freeRange(30)));
            List<Node> nodes = Node.readAll(cluster.resolve("cluster.json"));
            RestClient rest = nodes.getFirst().rest();
            rest.awaitGreen(PATIENCE);
            Map.of("copied", 2, "single", 0).forEach((index, replicas) -> {
                rest.put("/" + index, """
                        {"settings": {"number_of_shards": 6, "number_of_replicas": %d},
                         "mappings": {"properties": {"n": {"type": "long"}}}}""".formatted(replicas)).require();
                write(rest, index, 0, 300);
            });
            require(cutline(older, "cluster", "stop", folder));
            require(cutline(older, "cluster", "start", folder));
            rest.awaitGreen(PATIENCE);
            for (String index : List.of("copied", "single")) {
                write(rest, index, 200, 500);
                rest.delete("/" + index + "/_doc/7").require();
                rest.put("/" + index + "/_mapping", "{\"properties\": {\"word\": {\"type\": \"keyword\"}}}")
                        .require();
            }
            JsonNode before = everything(rest);
            assertThat(before).hasSize(2 * 499);
            Node.readAll(cluster.resolve("cluster.json")).stream()
                    .skip(1)
                    .forEach(node -> ProcessHandle.of(node.pid()).orElseThrow().destroyForcibly());
            require(cutline(older, "cluster", "stop", folder));

            require(cutline(HOME, "cluster", "start", folder));
            for (Node node : nodes) {
                node.rest().awaitGreen(PATIENCE);
                assertThat(everything(node.rest())).isEqualTo(before);
            }
            write(rest, "copied", 500, 600);
            assertThat(everything(rest)).hasSize(before.size() + 100);
        } finally {
            require(cutline(HOME, "cluster", "stop", folder));
        }
    }

    /** The nodes are killed, so the writes since their restart are only in the logs, and must replay with the meaning that they had. */
    @Test
    void aSecuredClusterOfTheLastFormatOpensWholeAndIsThenRefusedByItsBuild() throws Exception {
        Path older = olderBuild(LAST_OF_FORMAT_4);
        Path cluster = dir.resolve("cluster");
        String folder = "--dir=" + cluster;
        require(secured(older, "security", "--dir=" + dir.resolve("keys"), "localhost"));
        try {
            require(secured(older, "cluster", "start", "--heap=512m", folder, "--base-port=" + Ports.freeRange(30)));
            Https admin = new Https(cluster, "admin");
            for (String user : List.of("ana", "gone")) {
                admin.ok(
                        "PUT /_security/user/" + user,
                        "{'password': '" + PASSWORD + "', 'rights': {'copied': 'read'}}");
            }
            admin.ok("DELETE /_security/user/gone", "");
            for (String index : List.of("copied", "single", "deleted")) {
                admin.ok(
                        "PUT /" + index,
                        "{'settings': {'number_of_replicas': %d}, 'mappings': {'properties': {'o.g': {'type': 'long'}}}}"
                                .formatted(index.equals("single") ? 0 : 2));
                writeDottedKeys(admin, index, "committed");
            }
            require(secured(older, "cluster", "stop", folder));
            require(secured(older, "cluster", "start", folder));
            admin.awaitGreen();
            admin.ok("DELETE /deleted", "");
            for (String index : List.of("copied", "single")) {
                writeDottedKeys(admin, index, "logged");
                admin.ok("PUT /" + index + "/_mapping", "{'properties': {'late': {'type': 'keyword'}}}");
            }
            List<JsonNode> before = rowsAndDocuments(admin);
            for (Node node : Node.readAll(cluster.resolve("cluster.json"))) {
                ProcessHandle.of(node.pid()).orElseThrow().destroyForcibly();
            }
            require(secured(older, "cluster", "stop", folder));

            require(secured(HOME, "cluster", "start", folder));
            admin.awaitGreen();
            assertThat(rowsAndDocuments(admin)).hasSize(2 * 2 * 3 * 2).isEqualTo(before);
            assertThat(admin.send("GET /deleted", "").status()).isEqualTo(404);
            Https ana = new Https(cluster, "ana");
            assertThat(ana.ok("GET /copied/_count", "").get("count").asInt()).isEqualTo(6);
            assertThat(ana.send("PUT /copied/_doc/new", "{}").status()).isEqualTo(403);
            assertThat(ana.send("GET /single/_count", "").status()).isEqualTo(403);
            assertThat(new Https(cluster, "gone").send("GET /copied/_count", "").status())
                    .isEqualTo(401);
            admin.ok("PUT /single/_doc/new", "{}");
        } finally {
            require(secured(HOME, "cluster", "stop", folder));
        }
        for (String node : List.of("n0", "n1", "n2")) {
            assertRefusedUntouched(older, cluster.resolve(node), "reads only format 4");
        }
    }

    private static void writeDottedKeys(Https admin, String index, String prefix) {
        List<String> updates = List.of("{'o.g': 3}", "{'o': {'g': null}}", "{'o': null}");
        for (int i = 0; i < updates.size(); i++) {
            admin.ok("PUT /" + index + "/_doc/" + prefix + i, "{'o.g': 2, 'late': 'w" + i + "'}");
            admin.ok("POST /" + index + "/_update/" + prefix + i, "{'doc': " + updates.get(i) + "}");
        }
    }

    private static List<JsonNode> rowsAndDocuments(Https admin) {
        List<JsonNode> found = new ArrayList<>();
        for (String index : List.of("copied", "single")) {
            String query = "{'query': 'SELECT _id, _seq_no, * FROM " + index + " ORDER BY 1', 'freshness': 'latest'}";
            for (JsonNode row : admin.ok("POST /_sql", query).get("rows")) {
                found.add(row);
                found.add(admin.ok("GET /" + index + "/_doc/" + row.get(0).asText(), ""));
            }
        }
        return found;
    }

    /** One user of a secured cluster's first node. */
    private final class Https {
        private final String address;
        private final Login login;

        Https(Path cluster, String user) {
            address = Node.readAll(cluster.resolve("cluster.json")).getFirst().http();
            login = new Login(dir.resolve("keys/ca.pem"), user, PASSWORD);
        }

        RestClient.Response send(String request, String body) {
            try (HttpClient http =
                    HttpClient.newBuilder().sslContext(login.tls()).build()) {
                return SecuredCluster.send(http, address, login, request, body);
            }
        }

        JsonNode ok(String request, String body) {
            return send(request, body).require();
        }

        void awaitGreen() {
            assertThat(ok("GET /_cluster/health?wait_for_status=green&timeout=3m", "")
                            .get("status")
                            .asText())
                    .isEqualTo("green");
        }
    }

    private List<String> secured(Path home, String... arguments) {
        Stream<String> login =
                Stream.of("env", "CUTLINE_PASSWORD=" + PASSWORD, "CUTLINE_SECURITY=" + dir.resolve("keys/localhost"));
        return Stream.concat(login, cutline(home, arguments).stream()).toList();
    }

    private static void write(RestClient rest, String index, int from, int to) {
        String body = IntStream.range(from, to)
                .mapToObj(n -> """
                        {"index": {"_index": "%s", "_id": "%d"}}
                        {"n": %d, "word": "w%d"}
                        """.formatted(index, n, n + from, n))
                .collect(Collectors.joining());
        assertThat(rest.bulk(body).require().path("errors").asBoolean()).isFalse();
    }

    private static JsonNode everything(RestClient rest) {
        String query = """
                SELECT 'copied', _id, _seq_no, n, word FROM copied
                UNION ALL SELECT 'single', _id, _seq_no, n, word FROM single ORDER BY 1, 2""";
        return rest.post("/_sql", Json.write(Map.of("query", query, "freshness", "latest")))
                .require()
                .get("rows");
    }

    private void assertRefusedUntouched(Path home, Path data, String message) throws Exception {
        Map<Path, String> before = contents(data);
        try (Program node = start(cutline(home, "node", "--name=n0", "--data=" + data, "--seeds=127.0.0.1:1"))) {
            node.awaitOutput(message);
            assertThat(node.awaitExit()).isEqualTo(1);
        }
        assertThat(contents(data)).hasSizeGreaterThan(10).isEqualTo(before);
    }

    private static Map<Path, String> contents(Path folder) throws IOException {
        Map<Path, String> contents = new TreeMap<>();
        try (Stream<Path> paths = Files.walk(folder)) {
            for (Path path : paths.toList()) {
                int hash = Files.isDirectory(path) ? 0 : Arrays.hashCode(Files.readAllBytes(path));
                contents.put(path, Files.getLastModifiedTime(path) + " " + hash);
            }
        }
        return contents;
    }

    /** Taken from the history once, and kept with the launcher's builds. */
    private Path olderBuild(String commit) throws Exception {
        Path home = HOME.resolve("build/commit-" + commit);
        if (Files.notExists(home)) {
            assumeTrue(Files.notExists(HOME.resolve(".git/shallow")), "a shallow clone has no older build");
            String sources = dir.resolve("sources.tar").toString();
            try (Program git = start(List.of("env", "git", "-C", HOME.toString(), "archive", "-o", sources, commit))) {
                needs(git.awaitExit() == 0, "git, and a clone whose history has " + commit);
            }
            Path draft = Files.createTempDirectory(Files.createDirectories(home.getParent()), "unpacking-");
            require(List.of("tar", "xf", sources, "-C", draft.toString()));
            Files.move(draft, home);
        }
        require(cutline(home, "build"));
        return home;
    }

    /** A node whose one seed is at {@code seedPort}, and which has three ports from {@code ownPort}. */
    private static List<String> node(Path home, Path data, int seedPort, int ownPort) {
        return cutline(
                home,
                "node",
                "--name=guest",
                "--data=" + data,
                "--seeds=127.0.0.1:" + seedPort,
                "--transport-port=" + ownPort,
                "--http-port=" + (ownPort + 1),
                "--sql-port=" + (ownPort + 2));
    }

    private static List<String> cutline(Path home, String... arguments) {
        return Stream.concat(
                        Stream.of(
                                "env",
                                "CUTLINE_HEAP=512m",
                                home.resolve("bin/cutline").toString()),
                        Stream.of(arguments))
                .toList();
    }

    private Program start(List<String> command) throws IOException {
        return new Program(command, Files.createTempDirectory(dir, "run-"));
    }

    private void require(List<String> command) throws Exception {
        try (Program program = start(command)) {
            assertThat(program.awaitExit()).as(program::output).isZero();
        }
    }

    private static void awaitLine(Path log, String text) {
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(log).content().contains(text));
    }
}
