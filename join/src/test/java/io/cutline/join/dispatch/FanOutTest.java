package io.cutline.join.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.join.worker.ScanReply;
import io.cutline.simulation.SimNode;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Stories of failing workers. Times are simulated, so the bounds on them hold on any machine. */
class FanOutTest {
    private static final int SEEDS = Integer.getInteger("seeds", 300);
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
        for (long seed = 0; seed < SEEDS; seed++) {
            SimulatedScans scans = new SimulatedScans(seed);
            RandomGenerator random = scans.sim.random();
            scans.fickleness = random.nextDouble(0.4);
            scans.sim.network().loseMessages(random.nextDouble(0.1));
            scans.sim.network().delayMessages(random.nextDouble(0.3), Duration.ofMillis(random.nextInt(1, 80)));
            for (int fault = 0; fault < 6; fault++) {
                String victim = SimulatedScans.WORKERS.get(random.nextInt(6));
                switch (random.nextInt(5)) {
                    case 0 -> scans.node(victim).crash();
                    case 1 -> scans.node(victim).pause();
                    case 2 -> scans.sim.network().block(victim, "coordinator");
                    case 3 -> scans.refusing.put(victim, ScanReply.Reason.values()[random.nextInt(3)]);
                    default -> scans.node("coordinator").pause();
                }
                scans.load(4, Duration.ofMillis(random.nextInt(1, random.nextBoolean() ? 30 : 1500)));
                scans.node("coordinator").resume();
                scans.node(victim).resume();
                scans.refusing.clear();
                if (scans.node(victim).hasCrashed()) {
                    scans.startWorker(victim);
                }
                if (random.nextBoolean() || fault == 5) {
                    scans.sim.network().heal();
                }
            }
            exact(scans, "seed " + seed);
        }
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
        assertThat(exact(scans, "slow").stream().filter(result -> result.took().toMillis() > 15))
                .hasSizeBetween(1, 10);
    }

    @Test
    void hedgesStayWithinTheBudgetWhenEveryNodeIsSlow() {
        SimulatedScans scans = new SimulatedScans(4);
        warmUp(scans);
        for (int i = 0; i < 2000; i++) {
            scans.serviceTime = Duration.ofMillis(i % 40 < 10 ? 400 : 1);
            scans.load(1, BETWEEN_SCANS);
        }
        List<SimulatedScans.Result> results = exact(scans, "overloaded");
        long hedges =
                results.stream().mapToLong(result -> result.traffic().hedges()).sum();
        long requests = results.stream()
                .mapToLong(result -> result.traffic().requests())
                .sum();
        assertThat(hedges).isPositive().isLessThan(requests / 5);
    }

    @Test
    void aScanThatOutlastsItsTimeoutStillEnds() {
        SimulatedScans scans = new SimulatedScans(5);
        scans.serviceTime = Duration.ofSeconds(100);
        scans.load(1, BETWEEN_SCANS);
        exact(scans, "long");
    }

    @Test
    void aShardWithNoCopyLeftFailsTheScanPromptly() {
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
}
