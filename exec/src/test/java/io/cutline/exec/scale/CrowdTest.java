package io.cutline.exec.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.exec.exchange.Branching;
import io.cutline.metadata.NodeInfo;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Hundreds of small nodes, and the five small voters that they all call. */
class CrowdTest {
    private static final int COORDINATORS = 10;

    @TempDir
    Path folder;

    private SmallCluster of(int nodes) {
        return new SmallCluster(1, new SmallCluster.Shape(nodes, COORDINATORS, 0, 1, Branching.DEFAULT), folder);
    }

    @Test
    void nodesThatStartTogetherFormAClusterAndFindItAgainAfterItsVotersHaveStalled() {
        SmallCluster cluster = of(200);
        assertThat(cluster.formByDiscovery(Duration.ofSeconds(1))).isLessThan(Duration.ofMinutes(1));

        IntStream.range(0, SmallCluster.VOTERS)
                .forEach(voter -> cluster.node(voter).process.pause());
        cluster.sim.run(Duration.ofSeconds(30));
        IntStream.range(0, SmallCluster.VOTERS)
                .forEach(voter -> cluster.node(voter).process.resume());
        cluster.sim.run(Duration.ofSeconds(25));

        assertThat(IntStream.range(0, 200))
                .allMatch(node -> cluster.node(node).catalog.holdsLease());
        assertThat(cluster.node(0).state().nodes().values()).allMatch(NodeInfo::up);
    }

    @Test
    void aBrokenLinkToTheLeaderCostsNoNodeTheLeaseThatItNeeds() {
        SmallCluster cluster = of(105);
        cluster.form(false);
        cluster.sim.run(Duration.ofSeconds(2));
        SmallNode coordinator = cluster.node(SmallCluster.VOTERS);
        SmallNode worker = cluster.node(SmallCluster.VOTERS + COORDINATORS);

        cluster.sim
                .network()
                .isolate(
                        coordinator.catalog.leader().orElseThrow(),
                        List.of(coordinator.machine.name, worker.machine.name));

        assertThat(cluster.sim.runUntil(
                        () -> !coordinator.catalog.holdsLease() || !worker.catalog.holdsWriteLease(),
                        Duration.ofSeconds(65)))
                .isFalse();
    }
}
