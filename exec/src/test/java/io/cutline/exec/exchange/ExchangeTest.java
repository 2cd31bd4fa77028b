package io.cutline.exec.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.ErrorCode;
import io.cutline.exec.task.ScanReply;
import io.cutline.metadata.GroupInfo;
import io.cutline.simulation.Seeds;
import io.cutline.simulation.SimNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Stories of failing workers. Times are simulated, so the bounds on them hold on any machine. */
class ExchangeTest {
    private static final Duration BETWEEN_SCANS = Duration.ofMillis(20);

    private static List<SimulatedScans.Result> exact(SimulatedScans scans, Object story) {
        List<SimulatedScans.Result> results = scans.finish();
        for (SimulatedScans.Result result : results) {
            assertThat(result.failure()).as("%s", story).isEmpty();
            assertThat(result.rows()).as("%s", story).isEqualTo(SimulatedScans.ALL_ROWS);
        }
        assertThat(scans.memory.used()).as("%s", story).isZero();
        return results;
    }

    /** A cluster that has been serving for a while, and the node that has had most requests. */
    private static String warmUp(SimulatedScans scans) {
        scans.load(100, BETWEEN_SCANS);
        exact(scans, "warm-up");
        String busiest = Collections.max(scans.requestsByNode.entrySet(), Map.Entry.comparingByValue())
                .getKey();
        scans.requestsByNode.clear();
        return busiest;
    }

    @Test
    void everyRowArrivesOnceWhateverFails() {
        Seeds.run(300, ExchangeTest::scanThroughFaults);
    }

    @Test
    void aWorkerThatLacksItsProjectionServesOnlyWhatNoOtherCan() {
        Seeds.run(20, seed -> {
            SimulatedScans scans = new SimulatedScans(seed);
            String cold = warmUp(scans);
            scans.servedWithoutProjection.put(cold, 0);
            scans.load(100, BETWEEN_SCANS);
            exact(scans, seed);
            assertThat(scans.servedWithoutProjection.get(cold)).isZero();

            SimulatedScans.WORKERS.forEach(node -> scans.servedWithoutProjection.put(node, 0));
            scans.load(100, BETWEEN_SCANS);
            assertThat(exact(scans, seed)).allMatch(result -> result.took().toMillis() < 50);

            scans.node(cold).crash();
            scans.load(100, BETWEEN_SCANS);
            exact(scans, seed);
        });
    }

    @Test
    void aRewindThatIsOffByOneIsCaught() {
        SimulatedScans scans = new SimulatedScans(0);
        scans.rewindsTooFar = true;
        assertThatThrownBy(() -> scanThroughFaults(scans, 0)).hasMessageContaining("rows of seed 0");
    }

    private static void scanThroughFaults(long seed) {
        scanThroughFaults(new SimulatedScans(seed), seed);
    }

    static void scanThroughFaults(SimulatedScans scans, long seed) {
        RandomGenerator random = scans.sim.random();
        scans.fickleness = random.nextDouble(0.4);
        scans.sim.network().loseMessages(random.nextDouble(0.1));
        scans.sim.network().delayMessages(random.nextDouble(0.3), Duration.ofMillis(random.nextInt(1, 80)));
        List<Outage> outages = new ArrayList<>();
        for (int fault = 0; fault < 6; fault++) {
            injectFault(scans, outages, fault == 5);
        }
        for (SimulatedScans.Result result : scans.finish()) {
            if (result.failure().isPresent()) {
                assertThat(hadNoReplica(result, outages))
                        .as("seed %d: %s", seed, result.failure().get())
                        .isTrue();
            } else {
                assertThat(result.rows()).as("rows of seed %d", seed).isEqualTo(SimulatedScans.ALL_ROWS);
            }
        }
        assertThat(scans.memory.used()).as("seed %d", seed).isZero();
    }

    /** A node was out of action. The end is open while a blocked link outlasts its fault. */
    private record Outage(String node, long fromNanos, AtomicLong toNanos) {}

    private static void injectFault(SimulatedScans scans, List<Outage> outages, boolean last) {
        RandomGenerator random = scans.sim.random();
        String victim = SimulatedScans.WORKERS.get(random.nextInt(6));
        int kind = random.nextInt(5);
        switch (kind) {
            case 0 -> scans.node(victim).crash();
            case 1 -> scans.node(victim).pause();
            case 2 -> scans.sim.network().block(victim, "coordinator");
            case 3 ->
                scans.refusing.put(victim, List.of(ScanReply.Reason.values()).get(random.nextInt(3)));
            default -> scans.node("coordinator").pause();
        }
        long fromNanos = scans.sim.nowNanos();
        scans.load(4, Duration.ofMillis(random.nextInt(1, random.nextBoolean() ? 30 : 1500)));
        long toNanos = scans.sim.nowNanos();
        if (kind < 4) {
            outages.add(new Outage(victim, fromNanos, new AtomicLong(kind == 2 ? Long.MAX_VALUE : toNanos)));
        }
        scans.node("coordinator").resume();
        scans.node(victim).resume();
        scans.refusing.clear();
        if (scans.node(victim).hasCrashed()) {
            scans.startWorker(victim);
        }
        if (random.nextBoolean() || last) {
            scans.sim.network().heal();
            outages.forEach(outage -> outage.toNanos().accumulateAndGet(toNanos, Math::min));
        }
    }

    /** Faults can pile up. The only excuse for failing is that all three replicas of the named shard were out, for 3 s on end. */
    private static boolean hadNoReplica(SimulatedScans.Result result, List<Outage> outages) {
        int shard =
                Integer.parseInt(result.failure().orElseThrow().getMessage().replaceAll(".*? shard (\\d+).*", "$1"));
        long sinceNanos = result.endNanos() - Duration.ofSeconds(3).toNanos();
        return SimulatedScans.members(shard / 2).stream()
                .allMatch(node -> outages.stream()
                        .anyMatch(outage -> outage.node().equals(node)
                                && outage.fromNanos() <= sinceNanos
                                && outage.toNanos().get() >= result.endNanos()));
    }

    @Test
    void aHealthyLightScanAsksFewNodesOnceEach() {
        SimulatedScans scans = new SimulatedScans(1);
        warmUp(scans);
        scans.load(100, BETWEEN_SCANS);
        assertThat(exact(scans, "healthy")).allSatisfy(result -> {
            assertThat(result.traffic().requests()).isLessThanOrEqualTo(4);
            assertThat(result.traffic().hedges() + result.traffic().retries()).isZero();
        });
    }

    @Test
    void aPausedNodeCostsAHedgeIsAvoidedAndIsUsedAgain() {
        SimulatedScans scans = new SimulatedScans(2);
        String victim = warmUp(scans);
        scans.node(victim).pause();
        scans.load(500, BETWEEN_SCANS);
        List<SimulatedScans.Result> results = exact(scans, "paused");
        assertThat(results).allSatisfy(result -> assertThat(result.took()).isLessThan(Duration.ofMillis(100)));
        assertThat(results.stream().filter(result -> result.traffic().hedges() > 0))
                .hasSizeBetween(1, 10);

        scans.node(victim).resume();
        scans.load(250, BETWEEN_SCANS);
        scans.requestsByNode.clear();
        scans.load(250, BETWEEN_SCANS);
        exact(scans, "resumed");
        assertThat(scans.requestsByNode).containsKey(victim);
    }

    @Test
    void aSlowNodeIsAvoided() {
        SimulatedScans scans = new SimulatedScans(3);
        scans.sim.network().slowDown(warmUp(scans), Duration.ofMillis(300));
        scans.load(500, BETWEEN_SCANS);
        assertThat(exact(scans, "slow").stream()
                        .filter(result -> result.took().toMillis() > 15
                                || result.traffic().hedges() > 0))
                .hasSizeBetween(1, 10);
    }

    @Test
    void theWaitForAHedgeFollowsWhatIsUsual() {
        SimulatedScans scans = new SimulatedScans(9);
        scans.node(warmUp(scans)).pause();
        scans.load(100, BETWEEN_SCANS);
        assertThat(exact(scans, "paused"))
                .anyMatch(result -> result.traffic().hedges() > 0)
                .allMatch(result -> result.took().toMillis() < 15);
    }

    @Test
    void aNodeThatReturnsColdIsWarmedUpBeforeAnyScanWaitsForIt() {
        SimulatedScans scans = new SimulatedScans(10);
        String victim = warmUp(scans);
        scans.node(victim).crash();
        scans.load(100, BETWEEN_SCANS);
        exact(scans, "down");
        scans.coldRequests.put(victim, 50);
        scans.startWorker(victim);
        scans.load(500, BETWEEN_SCANS);
        assertThat(exact(scans, "returned"))
                .allMatch(result ->
                        result.traffic().hedges() == 0 && result.took().toMillis() < 15)
                .anyMatch(result -> result.traffic().slowest().node().equals(victim));
    }

    @Test
    void hedgesStayWithinTheBudgetWhenEveryNodeIsSlow() {
        SimulatedScans scans = new SimulatedScans(4);
        warmUp(scans);
        for (int i = 0; i < 2000; i++) {
            scans.serviceTime = Duration.ofMillis(i % 40 < 10 ? 400 : 1);
            scans.load(1, BETWEEN_SCANS);
        }
        assertWithinBudget(exact(scans, "overloaded"));
    }

    static void assertWithinBudget(List<SimulatedScans.Result> results) {
        long hedges =
                results.stream().mapToLong(result -> result.traffic().hedges()).sum();
        long requests = results.stream()
                .mapToLong(result -> result.traffic().requests())
                .sum();
        assertThat(hedges).isPositive().isLessThanOrEqualTo(50 + (requests - hedges) / 10);
    }

    @Test
    void hedgesStayWithinTheBudgetWhenEveryNodeIsSuspectByTurns() {
        SimulatedScans scans = new SimulatedScans(7);
        warmUp(scans);
        scans.sim.network().delayMessages(0.6, Duration.ofMillis(25));
        scans.load(2000, BETWEEN_SCANS);
        assertWithinBudget(exact(scans, "late pings"));
    }

    @Test
    void aLostRequestIsSoonSentToAnotherReplicaThoughTheBudgetIsSpent() {
        SimulatedScans scans = new SimulatedScans(11);
        warmUp(scans);
        for (int scan = 0; scan < 100; scan++) {
            scans.requestsToLose = 1;
            scans.load(1, BETWEEN_SCANS);
            assertThat(exact(scans, scan).getFirst().took()).isLessThan(Duration.ofSeconds(1));
        }
    }

    @Test
    void scansThatAreOnlyLongAreNotAllTakenForLost() {
        SimulatedScans scans = new SimulatedScans(12);
        warmUp(scans);
        scans.serviceTime = Duration.ofSeconds(10);
        scans.load(100, BETWEEN_SCANS);
        assertWithinBudget(exact(scans, "long"));
    }

    @Test
    void aScanGoesOnWhenItsGroupsAreDividedAndTheHalvesMoveApart() {
        Seeds.run(20, seed -> {
            SimulatedScans scans = new SimulatedScans(seed, seed % 2 == 0 ? Branching.FLAT : new Branching(1, 3));
            scans.fickleness = 0.4;
            scans.load(5, Duration.ofMillis(2));
            scans.place(IntStream.range(0, SimulatedScans.SHARDS)
                    .mapToObj(shard -> {
                        List<String> members = SimulatedScans.members(shard / 2 + 3 * (shard % 2));
                        return new GroupInfo(new UUID(2, shard), shard, 1, members, members);
                    })
                    .toList());
            exact(scans, seed);
        });
    }

    @Test
    void aScanThatOutlastsItsTimeoutStillEnds() {
        SimulatedScans scans = new SimulatedScans(5);
        scans.serviceTime = Duration.ofSeconds(100);
        scans.load(1, BETWEEN_SCANS);
        exact(scans, "long");
    }

    @Test
    void aCutThatEveryReplicaHasDroppedFailsTheScanAtOnce() {
        SimulatedScans scans = new SimulatedScans(8);
        SimulatedScans.WORKERS.forEach(node -> scans.refusing.put(node, ScanReply.Reason.EXPIRED));
        scans.load(1, BETWEEN_SCANS);
        SimulatedScans.Result result = scans.finish().getFirst();
        assertThat(result.failure().orElseThrow().code()).isEqualTo(ErrorCode.CUT_UNAVAILABLE);
        assertThat(result.took()).isLessThan(Duration.ofMillis(100));
    }

    @Test
    void aShardWithNoReplicaLeftFailsTheScanPromptly() {
        for (Consumer<SimNode> fault : List.<Consumer<SimNode>>of(SimNode::crash, SimNode::pause)) {
            SimulatedScans scans = new SimulatedScans(6);
            warmUp(scans);
            Stream.of("n1", "n2", "n3").map(scans::node).forEach(fault);
            scans.load(1, BETWEEN_SCANS);
            SimulatedScans.Result result = scans.finish().getFirst();
            assertThat(result.failure().orElseThrow()).hasMessageContaining("shard 2, 3 of index orders");
            assertThat(result.took()).isLessThan(Duration.ofSeconds(10));
        }
    }

    @Test
    void aReplicaThatReturnsJustBeforeTheScanWouldFailIsUsed() {
        List<String> replicas = SimulatedScans.members(1);
        SimulatedScans.Result failed = scanWithout(replicas).finish().getFirst();
        assertThat(failed.failure()).isPresent();
        for (String returning : replicas) {
            SimulatedScans scans = scanWithout(replicas);
            scans.sim.run(
                    Duration.ofNanos(failed.endNanos() - scans.sim.nowNanos()).minusMillis(50));
            scans.sim.network().heal();
            scans.sim
                    .network()
                    .isolate(
                            "coordinator",
                            replicas.stream()
                                    .filter(node -> !node.equals(returning))
                                    .toList());
            exact(scans, returning);
        }
    }

    private static SimulatedScans scanWithout(List<String> cutOff) {
        SimulatedScans scans = new SimulatedScans(6);
        warmUp(scans);
        scans.sim.network().isolate("coordinator", cutOff);
        scans.load(1, BETWEEN_SCANS);
        return scans;
    }
}
