package io.cutline.exec.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.placement.InitialPlacement;
import io.cutline.core.ErrorCode;
import io.cutline.exec.task.ScanReply;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.NodeInfo;
import io.cutline.simulation.Seeds;
import io.cutline.simulation.SimNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Scans that go through trees. Times are simulated, so the bounds on them hold on any machine. */
class RelayTest {
    private static final Duration BETWEEN_SCANS = Duration.ofMillis(20);
    private static final int SHARDS = 480;

    @Test
    void everyRowArrivesOnceWhicheverNodeOfTheTreeFails() {
        Seeds.run(150, seed -> {
            SimulatedScans scans = new SimulatedScans(seed, new Branching(1, 2 + (int) (seed % 3)));
            ExchangeTest.scanThroughFaults(scans, seed);
            // A request whose cancellation was lost goes on until its scan ends, and then waits for the sweep.
            scans.sim.run(Duration.ofMinutes(2));
            assertThat(scans.heldByRelays()).as("seed %d", seed).isZero();
        });
    }

    @Test
    void aShardWithNoReplicaLeftFailsTheScanPromptly() {
        for (Consumer<SimNode> fault : List.<Consumer<SimNode>>of(SimNode::crash, SimNode::pause)) {
            SimulatedScans scans = new SimulatedScans(6, new Branching(1, 4));
            Stream.of("n1", "n2", "n3").map(scans::node).forEach(fault);
            scans.load(1, BETWEEN_SCANS);
            SimulatedScans.Result result = scans.finish().getFirst();
            assertThat(result.failure().orElseThrow()).hasMessageMatching(".*shard (2, 3|14, 15) of index orders.*");
            assertThat(result.took()).isLessThan(Duration.ofSeconds(10));
        }
    }

    @Test
    void aCutThatEveryReplicaHasDroppedFailsTheScanAtOnce() {
        SimulatedScans scans = new SimulatedScans(8, new Branching(1, 2));
        SimulatedScans.WORKERS.forEach(node -> scans.refusing.put(node, ScanReply.Reason.EXPIRED));
        scans.load(1, BETWEEN_SCANS);
        SimulatedScans.Result result = scans.finish().getFirst();
        assertThat(result.failure().orElseThrow().code()).isEqualTo(ErrorCode.CUT_UNAVAILABLE);
        assertThat(result.took()).isLessThan(Duration.ofMillis(100));
    }

    @Test
    void relaysThatCanReachNoWorkerCostOnlyTime() {
        SimulatedScans scans = new SimulatedScans(2, new Branching(1, 4));
        SimulatedScans.WORKERS.forEach(node -> scans.sim
                .network()
                .isolate(
                        node,
                        SimulatedScans.WORKERS.stream()
                                .filter(other -> !other.equals(node))
                                .toList()));
        scans.load(5, BETWEEN_SCANS);
        exact(scans, SimulatedScans.SHARDS);
    }

    @Test
    void amongAThousandNodesNoneHandlesMoreThanAFewDozenCallsOfAScan() {
        assertThat(oneCoordinator(1000, Branching.FLAT).callsPerScan).isGreaterThan(300);
        Busiest tree = oneCoordinator(1000, Branching.DEFAULT);
        assertThat(tree.callsPerScan).isLessThan(30);
        assertThat(tree.peers).isLessThan(70);
    }

    /** Three replicas of a hundred groups can be read on 34 nodes. */
    @Test
    void aLightScanAsksFewWorkers() {
        assertThat(oneCoordinator(100, Branching.DEFAULT).workersPerScan).isLessThan(48);
    }

    @Test
    void aRelayThatStopsMidScanCostsOnlyItsOwnRange() {
        SimulatedScans undisturbed = warm(1000, Branching.DEFAULT);
        undisturbed.load(1, Duration.ofMillis(2));
        exact(undisturbed, SHARDS);
        assertThat(workerRequests(undisturbed)).isLessThan(385);
        int groupsInRange = 22;
        for (Consumer<SimNode> fault : List.<Consumer<SimNode>>of(SimNode::crash, SimNode::pause)) {
            SimulatedScans scans = warm(1000, Branching.DEFAULT);
            Map<String, Long> before = new TreeMap<>();
            scans.node("coordinator")
                    .peers()
                    .forEach(node -> before.put(node, scans.node(node).calls()));
            scans.load(1, Duration.ofMillis(2));
            fault.accept(before.keySet().stream()
                    .map(scans::node)
                    .filter(node -> node.calls() > before.get(node.self()) + 5)
                    .findFirst()
                    .orElseThrow());
            SimulatedScans.Result result = exact(scans, SHARDS).getFirst();
            assertThat(result.traffic().hedges()).isBetween(1L, 2L);
            assertThat(result.took()).isLessThan(Duration.ofMillis(60));
            assertThat(workerRequests(scans)).isLessThanOrEqualTo(workerRequests(undisturbed) + groupsInRange);
        }
    }

    @Test
    void aCoordinatorWhoseOwnLinkIsSlowHedgesWithinTheBudget() {
        for (Branching branching : List.of(Branching.FLAT, Branching.DEFAULT)) {
            SimulatedScans scans = warm(64, branching);
            scans.sim.network().slowDown("coordinator", Duration.ofMillis(400));
            scans.load(50, Duration.ofMillis(500));
            ExchangeTest.assertWithinBudget(exact(scans, SHARDS));
        }
    }

    /**
     * Prints the table of requests in journal/query-tree.md, and gains nothing else. It is off because it only
     * measures. Turn it on to renew that table.
     */
    @Test
    @EnabledIfSystemProperty(named = "cutline.measure", matches = "true")
    void flatAgainstTree() {
        for (int nodes : List.of(64, 100, 256, 1000)) {
            for (Branching branching : List.of(Branching.FLAT, Branching.DEFAULT, new Branching(48, 8))) {
                System.out.printf(
                        "%d nodes, %s%n  one coordinator:  %s%n", nodes, branching, oneCoordinator(nodes, branching));
                SimulatedScans scans = cluster(nodes, branching);
                Supplier<String> any = () -> "n" + scans.sim.random().nextInt(nodes);
                scans.load(3000, Duration.ofNanos(3_333_333), any);
                exact(scans, SHARDS);
                System.out.printf("  every node is one: %s%n", measure(scans, nodes, 3000, any));
            }
        }
    }

    /** The most calls and peers are those of any one node. */
    private record Busiest(double callsPerScan, int peers, double workersPerScan, double requestsPerScan) {}

    private static Busiest oneCoordinator(int nodes, Branching branching) {
        return measure(warm(nodes, branching), nodes, 20, () -> "coordinator");
    }

    private static Busiest measure(SimulatedScans scans, int nodes, int count, Supplier<String> coordinators) {
        List<SimNode> all = Stream.concat(names(nodes).stream(), Stream.of("coordinator"))
                .map(scans::node)
                .toList();
        long[] before = all.stream().mapToLong(SimNode::calls).toArray();
        scans.requestsByNode.clear();
        scans.load(count, Duration.ofNanos(3_333_333), coordinators);
        long requests = exact(scans, SHARDS).stream()
                .mapToLong(result -> result.traffic().requests())
                .sum();
        long calls = IntStream.range(0, all.size())
                .mapToLong(i -> all.get(i).calls() - before[i])
                .max()
                .orElseThrow();
        int peers = all.stream().mapToInt(node -> node.peers().size()).max().orElseThrow();
        return new Busiest(
                (double) calls / count, peers, (double) workerRequests(scans) / count, (double) requests / count);
    }

    private static int workerRequests(SimulatedScans scans) {
        return scans.requestsByNode.values().stream()
                .mapToInt(Integer::intValue)
                .sum();
    }

    private static SimulatedScans warm(int nodes, Branching branching) {
        SimulatedScans scans = cluster(nodes, branching);
        scans.load(20, BETWEEN_SCANS);
        exact(scans, SHARDS);
        scans.requestsByNode.clear();
        return scans;
    }

    /** Its index lies where a real one would. */
    static SimulatedScans cluster(int nodes, Branching branching) {
        Map<String, NodeInfo> infos = new TreeMap<>();
        names(nodes).forEach(name -> infos.put(name, new NodeInfo(name, "", "", "", "", true, false)));
        var groups = InitialPlacement.groups(
                new ClusterState(1, infos, Map.of()), new IndexSettings(SHARDS, 2, 10), new SplittableRandom(0));
        SimulatedScans scans = new SimulatedScans(0, branching, names(nodes), groups);
        scans.serviceTime = Duration.ofMillis(1);
        return scans;
    }

    static List<String> names(int nodes) {
        return IntStream.range(0, nodes).mapToObj(i -> "n" + i).toList();
    }

    private static List<SimulatedScans.Result> exact(SimulatedScans scans, int shards) {
        List<SimulatedScans.Result> results = scans.finish();
        List<Long> all = SimulatedScans.allRows(shards);
        results.forEach(result ->
                assertThat(result.rows().equals(all)).as("%s", result.failure()).isTrue());
        return results;
    }
}
