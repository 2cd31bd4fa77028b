package io.cutline.exec.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A scan that needs a lost shard fails within 10 s, whatever lies between. Times are simulated. */
class LostShardTest {
    private static final int NODES = 48;
    private static final int SCANS = 5;
    private static final Duration PROMISED = Duration.ofSeconds(10);

    private static SimulatedScans cluster(int fanOut, boolean small) {
        SimulatedScans scans = RelayTest.cluster(NODES, fanOut == 0 ? Branching.FLAT : new Branching(1, fanOut));
        if (small) {
            scans.makeNodesSmall();
        }
        scans.load(3, Duration.ofMillis(100));
        scans.finish();
        return scans;
    }

    private static List<String> firstReplicas(SimulatedScans scans, int count) {
        return scans.groups().stream()
                .flatMap(group -> group.members().stream())
                .distinct()
                .limit(count)
                .toList();
    }

    /** The first scan knows nothing of the fault, and the later ones find the nodes suspect. */
    private static void assertFailInTime(SimulatedScans scans, List<String> silent) {
        silent.forEach(node -> scans.node(node).pause());
        scans.load(SCANS, Duration.ofSeconds(2));
        scans.sim.runUntil(() -> scans.results.size() == SCANS, PROMISED.multipliedBy(3));
        assertThat(scans.results).as("%s", silent).hasSize(SCANS).allSatisfy(result -> {
            assertThat(result.failure().orElseThrow()).hasMessageContaining("no replica can serve shard");
            assertThat(result.took()).isLessThan(PROMISED);
        });
    }

    /** Some of these groups' replicas are relays too. */
    @ParameterizedTest
    @CsvSource({"0,false", "0,true", "2,false", "2,true", "4,false", "4,true", "8,false", "8,true"})
    void whicheverGroupIsSilent(int fanOut, boolean small) {
        cluster(fanOut, small).groups().stream()
                .map(group -> group.members().stream().sorted().toList())
                .distinct()
                .forEach(replicas -> assertFailInTime(cluster(fanOut, small), replicas));
    }

    @ParameterizedTest
    @CsvSource({"0,false", "0,true", "2,false", "2,true", "4,false", "4,true", "8,false", "8,true"})
    void howeverManyNodesAreSilent(int fanOut, boolean small) {
        for (int quarters = 1; quarters <= 4; quarters++) {
            SimulatedScans scans = cluster(fanOut, small);
            assertFailInTime(scans, firstReplicas(scans, NODES * quarters / 4));
        }
    }

    @ParameterizedTest
    @CsvSource({"0,false", "0,true", "2,false", "2,true", "8,false", "8,true"})
    void butReplicasThatAreOnlyLateFailNoScan(int fanOut, boolean small) {
        for (int delayMillis : List.of(1500, 3000)) {
            SimulatedScans scans = cluster(fanOut, small);
            firstReplicas(scans, NODES / 2)
                    .forEach(node -> scans.sim.network().slowDown(node, Duration.ofMillis(delayMillis)));
            scans.load(SCANS, Duration.ofSeconds(2));
            assertThat(scans.finish())
                    .allSatisfy(result -> assertThat(result.failure()).isEmpty());
        }
    }
}
