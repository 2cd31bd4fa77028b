package io.cutline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.core.wire.WireLevel;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.client.RestClient.Response;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What each released build stored opens whole. {@code stored/save.py} saved each build's folders, backup and snapshot, with that build's
 * own answers about every row, document, tombstone, user, view and named cut in them.
 */
class StoredFormatsTest {
    private static final Path HOME = Path.of(System.getProperty("cutline.home"));

    /** From this format on, an only replica that was killed stays closed on any machine but the one that saved it. */
    private static final int KNOWS_ITS_MACHINE = 8;

    private static final int HAS_RESHAPES = 9;

    @TempDir
    Path dir;

    private interface Client {
        Response send(String user, String request, String body) throws IOException;
    }

    /** The three nodes were killed, so their last writes are only in the logs, and must replay with the meaning that they had. */
    @ParameterizedTest
    @ValueSource(
            strings = {"4-f5f98ea", "4-ba9da66c", "5-17db488a", "6-10d010e9", "7-fd08bf64", "8-09c368c4", "9-5ab525a0"})
    @EnabledOnOs(value = OS.LINUX, disabledReason = "The nodes need addresses of their own on loopback")
    void theFoldersOfAClusterOpenAfterAFullStop(String build) throws Exception {
        JsonNode answers = unpack(build).required("folders");
        int format = Integer.parseInt(build.substring(0, build.indexOf('-')));
        try (StoredCluster cluster = new StoredCluster(dir, format)) {
            Client first = (user, request, body) -> cluster.send(0, user, request, body);
            cluster.start();
            if (format >= KNOWS_ITS_MACHINE && cluster.asksToAcceptLoss()) {
                first.send("admin", "POST /single/_accept_data_loss", "").require();
            }
            cluster.awaitHealth("status", "green");
            cluster.awaitHealth("wire_level", Integer.toString(Math.max(format, WireLevel.LEAST_SHARED)));
            for (int n = 0; n < StoredCluster.NODES; n++) {
                int node = n;
                assertSame(answers, (user, request, body) -> cluster.send(node, user, request, body));
            }

            if (format < HAS_RESHAPES) {
                finishUpgradeFromLevel8(first);
            } else {
                assertReshapeGoesOn(first, "_switch", "4.5");
                first.send("admin", "POST /_cluster/_finish_upgrade", "").require();
                assertReshapeGoesOn(first, "_revert", "4");
            }
            cluster.stop();
            cluster.start();
            cluster.awaitHealth("status", "green");
            cluster.awaitHealth("wire_level", Integer.toString(WireLevel.NEWEST));
            assertSame(answers, first);
            for (String index : List.of("copied", "single")) {
                first.send("admin", "PUT /" + index + "/_doc/new", "{\"int\": 1000}")
                        .require();
                String query = "SELECT _id FROM " + index + " WHERE \"int\" = 1000";
                JsonNode found = first.send(
                                "admin", "POST /_sql", Json.write(Map.of("query", query, "freshness", "latest")))
                        .require();
                assertThat(found.get("rows")).hasToString("[[\"new\"]]");
            }
        }
    }

    /** The saved build began one that makes an integer a double, and left it ready. */
    private static void assertReshapeGoesOn(Client node, String step, String half) throws IOException {
        node.send("admin", "PUT /reshaping/_doc/" + step, "{\"one\": \"" + step + "\"}")
                .require();
        node.send("admin", "POST /reshaping/_reshape/" + step + "?wait_for_completion", "")
                .require();
        assertThat(sql(node, "SELECT max(n) / 2, count(*) FILTER (WHERE _id = '" + step + "') FROM reshaping"))
                .contains("[[" + half + ",1]]");
    }

    /** What must hold at that level, and what changes above it. */
    private static void finishUpgradeFromLevel8(Client node) throws IOException {
        node.send("admin", "PUT /late", "{}").require();
        node.send("admin", "PUT /late/_doc/odd", "{\"p\": 19.99}").require();
        node.send("admin", "PUT /late/_mapping", "{\"properties\": {\"p\": {\"type\": \"long\"}}}")
                .require();

        assertThat(sql(node, "SELECT sum(p) FROM late")).contains("document [odd] of index [late]");
        node.send("admin", "DELETE /late", "").require();
        String folded = "SELECT lower('ÖL')";
        assertThat(sql(node, folded)).contains("Öl");

        node.send("admin", "PUT /_security/role/all_tables", "{\"rights\": {\"*\": \"read\"}}")
                .require();
        assertThat(node.send("admin", "POST /_cluster/_finish_upgrade", "").body())
                .contains("[all_tables] have a right on *");
        node.send("admin", "POST /_cluster/_finish_upgrade?keep_wildcard=all_tables", "")
                .require();
        node.send("admin", "DELETE /_security/role/all_tables", "").require();
        assertThat(sql(node, folded)).contains("öl");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"3-c8af770", "4-ba9da66c", "5-17db488a", "6-10d010e9", "7-fd08bf64", "8-09c368c4", "9-5ab525a0"})
    void aBackupIsRestored(String build) throws Exception {
        JsonNode answers = unpack(build).required("copies");
        try (LocalCluster cluster = LocalCluster.ofNodes(1).heap("512m").start()) {
            List<String> command = new ArrayList<>(List.of(
                    HOME.resolve("bin/cutline").toString(),
                    "restore",
                    "--http=" + cluster.node(0).http(),
                    dir.resolve("backup").toString()));
            // It has a date that would differ if its document were older.
            if (build.endsWith("09c368c4")) {
                command.add("--written=since-level-8");
            }
            run(command.toArray(String[]::new));
            assertSame(answers, clientOf(cluster.rest(0)));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"6-10d010e9", "7-fd08bf64", "8-09c368c4", "9-5ab525a0"})
    void aSnapshotIsRestored(String build) throws Exception {
        JsonNode answers = unpack(build).required("copies");
        try (LocalCluster cluster = LocalCluster.ofNodes(1)
                .heap("512m")
                .property("cutline.snapshot_root", dir.toString())
                .start()) {
            RestClient rest = cluster.rest(0);
            rest.put("/_snapshot/saved", "{\"type\": \"fs\", \"settings\": {\"location\": \"snapshots\"}}")
                    .require();
            rest.post("/_snapshot/saved/all/_restore?wait_for_completion=true", "{\"include_global_state\": true}")
                    .require();
            assertSame(answers, clientOf(rest));
        }
    }

    /** The archive is the folder of a node of c8af770, which was given one document and stopped. */
    @Test
    void aFolderOfFormat3IsRefusedUntouched() throws Exception {
        Path data = dir.resolve("data");
        try (InputStream archive = getClass().getResourceAsStream("/data-folder-of-format-3.zip");
                ZipInputStream zip = new ZipInputStream(archive)) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                Path file = data.resolve(entry.getName());
                Files.createDirectories(file.getParent());
                Files.copy(zip, file);
            }
        }
        Map<Path, String> before = contents(data);
        List<String> command = List.of(
                HOME.resolve("bin/cutline").toString(), "node", "--name=n0", "--data=" + data, "--seeds=127.0.0.1:1");
        try (Program node = new Program(command, dir, Map.of("CUTLINE_HEAP", "512m"))) {
            node.awaitOutput("has format 3, and this version of Cutline reads only format");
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

    private static Client clientOf(RestClient rest) {
        return (_, request, body) -> {
            String[] parts = request.split(" ", 2);
            return switch (parts[0]) {
                case "GET" -> rest.get(parts[1]);
                case "PUT" -> rest.put(parts[1], body);
                case "POST" -> rest.post(parts[1], body);
                default -> throw new IllegalArgumentException(request);
            };
        };
    }

    private static void assertSame(JsonNode answers, Client client) throws IOException {
        assertThat(answers).hasSizeGreaterThan(200);
        for (JsonNode saved : answers) {
            String request = saved.required("request").asText();
            String body = saved.hasNonNull("body") ? saved.get("body").toString() : "";
            Response response = client.send(saved.path("user").asText("admin"), request, body);
            assertThat(response.status())
                    .as("%s %s gave %s", request, body, response.body())
                    .isEqualTo(saved.path("status").asInt(200));
            saved.path("answer").forEachEntry((part, expected) -> {
                JsonNode found = Json.parse(response.body()).path(part);
                if (expected.isArray()) {
                    assertThat(found).as("%s", body).containsExactlyElementsOf(expected);
                } else {
                    assertThat(found).as("%s of %s", part, request).isEqualTo(expected);
                }
            });
        }
    }

    private JsonNode unpack(String build) throws Exception {
        Path archive = HOME.resolve("acceptance/src/test/resources/stored/" + build + ".tar.gz");
        run("tar", "xzf", archive.toString(), "-C", dir.toString());
        return Json.parse(Files.readString(dir.resolve("answers.json")));
    }

    private void run(String... command) throws Exception {
        try (Program program = new Program(List.of(command), Files.createTempDirectory(dir, "run-"))) {
            assertThat(program.awaitExit()).as(program::output).isZero();
        }
    }

    private static String sql(Client node, String query) throws IOException {
        return node.send("admin", "POST /_sql", Json.write(Map.of("query", query, "freshness", "latest")))
                .body();
    }
}
