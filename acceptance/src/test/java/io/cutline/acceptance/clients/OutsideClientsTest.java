package io.cutline.acceptance.clients;

import static io.cutline.acceptance.Needs.needs;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.harness.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
                        "\\copy (SELECT maker, country || ',' AS c FROM makers ORDER BY 1) TO STDOUT WITH CSV HEADER",
                        "-c",
                        "BEGIN; SELECT 1.50 AS n; COMMIT")
                .require();
        assertThat(output)
                .containsSubsequence(
                        "country|count|min\nDE|2500|2024-01-01 00:00:00.25+00\nFR|2500|2024-01-01 00:00:00.25+00\n(2 rows)\n",
                        "LINE 1: SELECT nme FROM parts\n               ^\nHINT:",
                        "maker,c\nm0,\"DE,\"\nm1,\"FR,\"\n",
                        "COMMIT\n");
    }

    @Test
    void psqlIsAnsweredInItsTimeZoneOrRefused() throws IOException {
        needs(Program.isInstalled("psql"), "psql");
        assertThat(psqlWith("PGTZ", "Europe/Berlin").require())
                .isEqualTo("2001-01-01 12:00:00+01|2024-01-01 01:00:00.25+01\n");
        assertThat(psqlWith("PGOPTIONS", "-c timezone=Asia/Tokyo").require())
                .isEqualTo("2001-01-01 12:00:00+09|2024-01-01 09:00:00.25+09\n");
        assertThat(psqlWith("PGTZ", "Europe/Atlantis").output()).contains("FATAL", "not recognized");
        assertThat(psqlWith("PGDATESTYLE", "German").output()).contains("FATAL", "DateStyle");
        for (String options : List.of("-e", "-c IntervalStyle=iso_8601", "--extra-float-digits=0", "-c timezone")) {
            assertThat(psqlWith("PGOPTIONS", options).output()).as(options).contains("FATAL", "supported");
        }
    }

    private Program psqlWith(String variable, String value) throws IOException {
        Map<String, String> changed = new HashMap<>(environment);
        changed.put(variable, value);
        return Program.run(
                changed,
                "psql",
                "-XAt",
                "-c",
                "SELECT '2001-01-01 12:00'::timestamptz, min(added)::timestamptz FROM parts");
    }

    @Test
    void psqlDescribesIndices() throws IOException {
        needs(Program.isInstalled("psql"), "psql");
        String output = Program.run(
                        environment, "psql", "-XA", "-c", "\\dt", "-c", "\\d parts", "-c", "\\dn", "-c", "\\l")
                .require();
        assertThat(output)
                .doesNotContain("ERROR")
                .containsSubsequence(
                        "public|makers|table|cutline\n",
                        "public|parts|table|cutline\n",
                        "Table \"public.parts\"\nColumn|Type|Collation|Nullable|Default\nn|integer|||\nname|text|||\n",
                        "added|timestamp with time zone|||\nactive|boolean|||\n",
                        "Name|Owner\npublic|cutline\n(1 row)",
                        "cutline|cutline|UTF8|C|C.UTF-8|");
    }

    @Test
    void psqlListsEverythingElse() throws IOException {
        needs(Program.isInstalled("psql"), "psql");
        List<String> command = new ArrayList<>(List.of("psql", "-XA"));
        for (String listing : List.of(
                "dt+",
                "d+ makers",
                "du",
                "l+",
                "dn+",
                "di",
                "dv",
                "dm",
                "ds",
                "dE",
                "df+",
                "dx",
                "dp",
                "dT",
                "dD",
                "db")) {
            command.add("--command=\\" + listing);
        }
        assertThat(Program.run(environment, command.toArray(String[]::new)).require())
                .doesNotContain("ERROR")
                .containsSubsequence(
                        "public|parts|table|cutline|permanent|heap||\n",
                        "country|text||||plain",
                        "List of roles",
                        "cutline|");
    }

    @ParameterizedTest
    @ValueSource(strings = {"simple", "extended", "prepared"})
    void pgbench(String protocol) throws IOException {
        needs(
                Program.isInstalled("pgbench")
                        && Program.run(environment, "pgbench", "--version").exitCode() == 0,
                "pgbench");
        String script =
                Program.HOME.resolve("acceptance/src/test/pgbench/join.sql").toString();
        assertThat(Program.run(
                                environment,
                                "pgbench",
                                "--no-vacuum",
                                "--random-seed=1",
                                "-c4",
                                "-t20",
                                "-M",
                                protocol,
                                "-f",
                                script)
                        .require())
                .contains("actually processed: 80/80");
    }

    /** Debian's packages serve the system's Python, which need not be the first on the path. */
    @Test
    void psycopg() throws IOException {
        String python = "/usr/bin/python3";
        needs(
                Program.isInstalled(python)
                        && Program.run(environment, python, "-c", "import psycopg")
                                        .exitCode()
                                == 0,
                "psycopg");
        String script =
                Program.HOME.resolve("acceptance/src/test/python/client.py").toString();
        assertThat(Program.run(environment, python, script).require()).endsWith("ok\n");
    }

    @Test
    void nodePostgres() throws IOException {
        Path folder = Program.HOME.resolve("acceptance/src/test/node");
        needs(Program.isInstalled("node") && Files.exists(folder.resolve("node_modules/pg")), "node-postgres");
        assertThat(Program.run(environment, "node", folder.resolve("client.js").toString())
                        .require())
                .endsWith("ok\n");
    }
}
