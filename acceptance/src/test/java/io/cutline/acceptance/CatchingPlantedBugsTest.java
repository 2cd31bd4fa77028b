package io.cutline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.planted.PlantedBug;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The fault check fails on nodes that have a bug. */
class CatchingPlantedBugsTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path dir;

    /**
     * Shows that the check catches six bugs. It is off outside CI because each takes a cluster and a whole check, whose
     * time is not recorded. Set {@code CI=true} after a change to the check. See journal/bugs/53-ci-checked-less.md.
     */
    @ParameterizedTest
    @EnabledIfEnvironmentVariable(named = "CI", matches = "true", disabledReason = "slow, so only in CI")
    @CsvSource(
            delimiter = '|',
            value = {
                "rewind-too-far         | 1 Exact              | --no-timing --faults pause",
                "newest-readers         | 2 Never torn         | --no-timing --faults pause",
                "rare-cuts              | 4 Fresh              | --faults pause",
                "skip-log-on-start      | 5 Durable            | --no-timing --faults kill-all",
                "write-asks-every-group | 8 Independent shards | --no-timing --faults lost-shard",
                "latest-does-not-wait   | latest               | --no-timing --faults pause"
            })
    void aBugThatShowsInEveryRunIsCaught(String bug, String promise, String options) throws Exception {
        assertCaught(bug, promise, options);
    }

    /**
     * Shows that the check catches six more bugs. It is off because each needs a race that a run can miss, how often
     * was not measured, and CI must not fail by chance. Turn it on after a change to the check. See
     * journal/bugs/53-ci-checked-less.md.
     */
    @ParameterizedTest
    @EnabledIfSystemProperty(named = "cutline.check.planted", matches = "true", disabledReason = "a run can miss these")
    @CsvSource(
            delimiter = '|',
            value = {
                "shared-key-counts-once | 1 Exact              | --no-timing --faults kill --rounds 3 --cache off -Dcutline.key_numbers=on",
                "numbers-at-opening     | 2 Never torn         | --no-timing --faults stutter",
                "share-held-cut         | 3 Never backwards    | --no-timing --faults pause --beside transactions",
                "no-failover            | 6 Available          | --faults kill --nodes 5",
                "trust-any-disk         | 7 No stale voice     | --no-timing --faults stale-wiped-down",
                "apply-resent-writes    | Applied at most once | --no-timing --faults pause --rounds 8"
            })
    void aBugThatNeedsARaceIsCaught(String bug, String promise, String options) throws Exception {
        assertCaught(bug, promise, options);
    }

    private void assertCaught(String bug, String promise, String options) throws Exception {
        Map<String, String> planted =
                Map.of("CUTLINE_JAVA_OPTS", PlantedBug.named(bug).javaOption());
        assertThat(FaultCheck.run(dir, options, 1, planted)).containsPattern("\n" + promise + " +BROKEN");
    }
}
