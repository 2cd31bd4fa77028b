package io.cutline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs of the fault check that judge no speed, but do judge that no query to a sound node fails. */
class FaultCheckTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path dir;

    @Test
    void noPromiseIsBrokenWhileNodesDieAndDisksForget() throws Exception {
        String report =
                check("--faults kill,pause,partition,empty-disk,old-disk,kill-all,kill-all-lose-disk,stale-wiped-down");
        assertThat(report).containsPattern("\n7 No stale voice +kept");
    }

    @Test
    void repeatedQueriesStayExactWhileNodesDieAndDisksForget() throws Exception {
        String report = check("--cache on --faults kill,pause,partition,old-disk");
        assertThat(report).containsPattern("\n1 Exact +kept .*joins replayed");
    }

    @Test
    void joinsOverTheTermCapStayExactWhileNodesDie() throws Exception {
        String report =
                check("--term-cap 3 -Dcutline.task_rows=10 -Dcutline.spill_above=20000 --faults kill,pause,partition");
        assertThat(report).containsPattern("\n1 Exact +kept .*joins replayed");
    }

    @Test
    void aDeletedIndexStaysGoneAndNoStatementEndsANode() throws Exception {
        String report = check("--faults recreate-paused,recreate-cut-off,hungry-query");
        assertThat(report).containsPattern("\nIndices and mappings +kept .*reads after a deletion");
        assertThat(report).containsPattern("\n8 Independent shards +kept .*hungry statements");
    }

<<<<<<< HEAD
    private String check(String options) throws IOException, InterruptedException {
        String report = FaultCheck.run(dir, "--no-timing " + options, 0, Map.of());
        assertThat(report).containsPattern("\n6 Available +kept .*queries to sound nodes");
        return report;
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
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
=======
    @ParameterizedTest
    @EnabledIfSystemProperty(named = "cutline.check.planted", matches = "true")
    @CsvSource(
            delimiter = '|',
            value = {
                "rewind-too-far         | 1 Exact              | --no-timing --faults pause",
                "reuse-unpatched        | 1 Exact              | --no-timing --faults pause --cache on",
                "names-survive-restart  | 1 Exact              | --no-timing --faults kill --rounds 3 --cache off -Dcutline.key_numbers=on",
                "newest-readers         | 2 Never torn         | --no-timing --faults pause",
                "share-held-cut         | 3 Never backwards    | --no-timing --faults pause --beside transactions",
                "rare-cuts              | 4 Fresh              | --faults pause",
                "skip-log-on-start      | 5 Durable            | --no-timing --faults kill-all",
                "write-past-seal        | 5 Durable            | --no-timing --probe-shards 12 --faults split --rounds 2",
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
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
    }
}
