package io.cutline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.harness.local.Processes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Short runs of {@code bin/cutline check}, which judge no speed. Each draws a seed, and a failure shows it. */
class FaultCheckTest {
    private static final String LIGHT_LOAD =
            "check --no-timing --heap 768m --warmup 0 --fault-seconds 3 --write-rate 500 --join-rate 5 --connections 6";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path dir;

    @Test
    void noPromiseIsBrokenWhileNodesDieAndDisksForget() throws Exception {
        String report = check(
                "--faults kill,pause,partition,empty-disk,old-disk,kill-all,kill-all-lose-disk,stale-wiped-down", 0);
        assertThat(report).containsPattern("\n7 No stale voice +kept");
    }

    @Test
    void joinsOverTheTermCapStayExactWhileNodesDie() throws Exception {
        String report = check(
                "--term-cap 3 -Dcutline.share_rows=10 -Dcutline.spill_above=20000 --faults kill,pause,partition", 0);
        assertThat(report).containsPattern("\n1 Exact +kept .*joins replayed");
    }

    @ParameterizedTest
    @EnabledIfSystemProperty(named = "cutline.check.planted", matches = "true")
    @CsvSource(
            delimiter = '|',
            value = {
                "rewind-too-far       | pause            | 1 | 1 Exact",
                "newest-readers       | pause            | 1 | 2 Never torn",
                "latest-does-not-wait | pause            | 1 | latest",
                "apply-resent-writes  | pause            | 8 | Applied at most once",
                "trust-any-disk       | stale-wiped-down | 1 | 7 No stale voice"
            })
    void aPlantedBugIsCaught(String bug, String fault, int rounds, String promise) throws Exception {
        String report = check("-Dcutline.plantedBug=%s --faults %s --rounds %d".formatted(bug, fault, rounds), 1);
        assertThat(report).containsPattern("\n" + promise + " +BROKEN");
    }

    private String check(String options, int exitCode) throws IOException, InterruptedException {
        List<String> command = Processes.cutline((LIGHT_LOAD + " " + options).split(" "));
        command.add("--dir=" + dir.resolve("nodes"));
        try (var check = new Program(command, dir)) {
            assertThat(check.awaitExit()).as(check::output).isEqualTo(exitCode);
            return check.output();
        }
    }
}
