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

    /** Of the knobs' seeds, 14 is the first that forces every chance, and yet lets 200,000 orders be joined promptly. */
    @Test
    void everyKindOfClientStaysExactOnTheJoinIndexWithTurnedKnobs() throws Exception {
        String report = check("--beside transactions,cursors,versions,schema,tools,lines,cuts,snapshots"
                + " -Dcutline.projections=on -Dcutline.key_numbers=on -Dtests.knob_seed=14"
                + " --faults kill,pause,partition,old-disk");
        assertThat(report)
                .containsPattern("\n1 Exact +kept .*answers of line items.*slow cursors.*joins replayed")
                .containsPattern("\nConditional writes +kept .*external versions")
                .containsPattern("\nREPEATABLE READ +kept .*long transactions")
                .containsPattern("\nNamed cuts +kept .*answers")
                .containsPattern("\nSnapshots +kept")
                .containsPattern("\nTools move data whole +kept");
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

    private String check(String options) throws IOException, InterruptedException {
        String report = FaultCheck.run(dir, "--no-timing " + options, 0, Map.of());
        assertThat(report).containsPattern("\n6 Available +kept .*queries to sound nodes");
        return report;
    }
}
