package io.cutline.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.recovery.ReplicaCalls.NodeReport;
import io.cutline.core.rpc.Rpc;
import io.cutline.net.relay.Tree;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that is left out of a survey makes the groups that it leads look leaderless. */
class StatusCollectorTest {
    private static final Rpc<Rpc.Empty, NodeReport> REPORT =
            Rpc.of("replicas.node", Rpc.Lane.CONTROL, Rpc.Empty.class, NodeReport.class);

    private final Simulation sim = new Simulation(1);

    @ParameterizedTest
    @ValueSource(ints = {18, 300})
    void theNodesThatARelayCannotReachAreHeardAllTheSame(int count) {
        List<String> nodes =
                IntStream.range(0, count).mapToObj("n%03d"::formatted).toList();
        Map<String, StatusCollector> collectors = new HashMap<>();
        for (String name : nodes) {
            SimNode node = sim.start(name);
            node.serve(REPORT, (_, _) -> CompletableFuture.completedFuture(new NodeReport(1, Map.of())));
            collectors.put(name, new StatusCollector(node, node));
        }
        Tree.Branch branch = Tree.DEFAULT.branches(nodes).getLast();
        sim.network().isolate(branch.head(), branch.below());

        CompletableFuture<Map<String, NodeReport>> reports =
                collectors.get(nodes.getFirst()).ask(nodes);
        assertThat(sim.runUntil(reports::isDone, Duration.ofSeconds(5))).isTrue();
        assertThat(reports.join()).containsOnlyKeys(nodes);
    }
}
