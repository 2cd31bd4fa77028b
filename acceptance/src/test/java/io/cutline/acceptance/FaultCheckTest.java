package io.cutline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.harness.local.Processes;
import io.cutline.planted.PlantedBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Short runs of {@code bin/cutline check}, which judge no speed. Each draws a seed, and a failure shows it. */
class FaultCheckTest {
    private static final String LIGHT_LOAD =
            "check --heap 768m --warmup 0 --fault-seconds 3 --write-rate 500 --join-rate 5 --connections 6";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path dir;

    @Test
    void noPromiseIsBrokenWhileNodesDieAndDisksForget() throws Exception {
        String report = check(
                "--no-timing --faults kill,pause,partition,empty-disk,old-disk,kill-all,kill-all-lose-disk,stale-wiped-down",
                0);
        assertThat(report).containsPattern("\n7 No stale voice +kept");
    }

    @Test
    void joinsOverTheTermCapStayExactWhileNodesDie() throws Exception {
        String report = check(
                "--no-timing --term-cap 3 -Dcutline.task_rows=10 -Dcutline.spill_above=20000 --faults kill,pause,partition",
                0);
        assertThat(report).containsPattern("\n1 Exact +kept .*joins replayed");
    }

    @Test
    void aDeletedIndexStaysGoneAndNoStatementEndsANode() throws Exception {
        String report = check("--no-timing --faults recreate-paused,recreate-cut-off,hungry-query", 0);
        assertThat(report).containsPattern("\nIndices and mappings +kept .*reads after a deletion");
        assertThat(report).containsPattern("\n8 Independent shards +kept .*hungry statements");
    }

    @ParameterizedTest
    @EnabledIfSystemProperty(named = "cutline.check.planted", matches = "true")
    @CsvSource(
            delimiter = '|',
            value = {
                "rewind-too-far         | 1 Exact              | --no-timing --faults pause",
                "reuse-unpatched        | 1 Exact              | --no-timing --faults pause --cache on",
                "newest-readers         | 2 Never torn         | --no-timing --faults pause",
                "share-held-cut         | 3 Never backwards    | --no-timing --faults pause --beside transactions",
                "rare-cuts              | 4 Fresh              | --faults pause",
                "skip-log-on-start      | 5 Durable            | --no-timing --faults kill-all",
                "no-failover            | 6 Available          | --faults kill --nodes 5",
                "trust-any-disk         | 7 No stale voice     | --no-timing --faults stale-wiped-down",
                "write-asks-every-group | 8 Independent shards | --no-timing --faults lost-shard",
                "latest-does-not-wait   | latest               | --no-timing --faults pause",
                "apply-resent-writes    | Applied at most once | --no-timing --faults pause --rounds 8"
            })
    void aPlantedBugIsCaught(String bug, String promise, String options) throws Exception {
        String report = check(
                options, 1, Map.of("CUTLINE_JAVA_OPTS", PlantedBug.named(bug).javaOption()));
        assertThat(report).containsPattern("\n" + promise + " +BROKEN");
    }

    private String check(String options, int exitCode) throws IOException, InterruptedException {
        return check(options, exitCode, Map.of());
    }

    private String check(String options, int exitCode, Map<String, String> environment)
            throws IOException, InterruptedException {
        List<String> command = Processes.cutline((LIGHT_LOAD + " " + options).split(" "));
        command.add("--dir=" + dir.resolve("nodes"));
        try (var check = new Program(command, dir, environment)) {
            assertThat(check.awaitExit()).as(check::output).isEqualTo(exitCode);
            return check.output();
        }
    }
}
