package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cutline.harness.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Clients that Maven cannot install. A test is skipped without its client, except in CI, where it fails. */
@ExtendWith(SharedCluster.class)
class OutsideClientsTest {
    private final Map<String, String> environment;

    OutsideClientsTest(LocalCluster cluster) {
        String[] address = cluster.node(1).sql().split(":");
        environment = Map.of(
                "PGHOST",
                address[0],
                "PGPORT",
                address[1],
                "PGUSER",
                "cutline",
                "PGDATABASE",
                "cutline",
                "PGCLIENTENCODING",
                "UTF8",
                "LC_ALL",
                "C",
                "TZ",
                "UTC");
    }

    @Test
    void psql() throws IOException {
        needs(Program.isInstalled("psql"), "psql");
        String output = Program.run(
                        environment,
                        "psql",
                        "--no-psqlrc",
                        "--no-align",
                        "-c",
                        "SELECT m.country, count(*), min(p.added) FROM parts p JOIN makers m USING (maker) GROUP BY 1 ORDER BY 1",
                        "-c",
                        "SELECT nme FROM parts",
                        "-c",
                        "BEGIN; SELECT 1.50 AS n; COMMIT")
                .require();
        assertThat(output)
                .containsSubsequence(
                        "country|count|min\nDE|2500|2024-01-01 00:00:00.25\nFR|2500|2024-01-01 00:00:00.25\n(2 rows)\n",
                        "LINE 1: SELECT nme FROM parts\n               ^\nHINT:",
                        "COMMIT\n");
    }

    @Test
    void nodePostgres() throws IOException {
        Path folder = Program.HOME.resolve("acceptance/src/test/node");
        needs(Program.isInstalled("node") && Files.exists(folder.resolve("node_modules/pg")), "node-postgres");
        assertThat(Program.run(environment, "node", folder.resolve("client.js").toString())
                        .require())
                .endsWith("ok\n");
    }

    private static void needs(boolean installed, String client) {
        assumeTrue(installed || "true".equals(System.getenv("CI")), client + " is not installed; .ci/run installs it");
    }
}
