package io.cutline.exec.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.metadata.GroupInfo;
import io.cutline.plan.physical.Step;
import io.cutline.simulation.Seeds;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Scans of a join index on 16 sets of three nodes, with two groups on each. Times are simulated. */
class ManySetsTest {
    private static final int SETS = 16;
    private static final Duration BETWEEN_SCANS = Duration.ofMillis(100);
    private static final Duration SERVICE = Duration.ofMillis(30);

    private static List<String> nodes(int from, int to) {
        return IntStream.range(from, to).mapToObj(node -> "n" + node).toList();
    }

    private static SimulatedScans warmCluster(long seed) {
        List<GroupInfo> groups = IntStream.range(0, 2 * SETS)
                .mapToObj(group -> {
                    List<String> set = nodes(3 * (group % SETS), 3 * (group % SETS) + 3);
                    return new GroupInfo(new UUID(1, group), 2 * group, 2, set, set);
                })
                .toList();
        SimulatedScans scans = new SimulatedScans(seed, Branching.DEFAULT, nodes(0, 3 * SETS), groups);
        scans.byJoinIndex = true;
        scans.serviceTime = SERVICE;
        run(scans, 30);
        scans.requestsByNode.clear();
        return scans;
    }

    private static List<SimulatedScans.Result> run(SimulatedScans scans, int count) {
        scans.load(count, BETWEEN_SCANS);
        List<SimulatedScans.Result> results = scans.finish();
        results.forEach(result -> assertThat(result.rows()).isEqualTo(SimulatedScans.allRows(4 * SETS)));
        return results;
    }

    private static int requests(SimulatedScans scans) {
        return scans.requestsByNode.values().stream().mapToInt(count -> count).sum();
    }

    @Test
    void oneNodeOfEachSetReadsAllItsGroups() {
        SimulatedScans scans = warmCluster(0);
        run(scans, 20);
        assertThat(requests(scans)).isEqualTo(20 * SETS);
    }

    /** Each hedge that leaves it is paid for, and the budget of one set has room for few. */
    @Test
    void smallNodesThatArePausedHoldUpNoScanForLongerThanAHedgeTakes() {
        Seeds.run(3, 3, seed -> {
            SimulatedScans scans = warmCluster(seed);
            scans.makeNodesSmall();
            scans.serviceTime = Duration.ofMillis(2);
            run(scans, 30);
            nodes(0, 3 * SETS).stream()
                    .filter(node -> node.endsWith("0"))
                    .forEach(node -> scans.node(node).pause());

            assertThat(run(scans, 100)).allMatch(result -> result.took().toMillis() < 100);
        });
    }

    @Test
    void anyOtherScanGoesToSeveralNodesOfASetOnlyIfItIsLong() {
        SimulatedScans scans = warmCluster(0);
        scans.byJoinIndex = false;
        run(scans, 20);
        assertThat(requests(scans)).isEqualTo(20 * SETS);

        scans.serviceTime = Duration.ofMillis(500);
        run(scans, 40);
        scans.requestsByNode.clear();
        run(scans, 1);
        assertThat(requests(scans)).isGreaterThan(SETS * 3 / 2);
    }

    @Test
    void aScanThatIsUnusuallyHeavyEverywhereIsNotHedged() {
        SimulatedScans scans = warmCluster(0);
        scans.serviceTime = SERVICE.multipliedBy(8);
        run(scans, 1);
        assertThat(requests(scans)).isEqualTo(SETS);
    }

    @Test
    void aScanThatIsUnusuallyLightLeavesASlowNodeAsSoonAsTheOthersAreDone() {
        SimulatedScans scans = warmCluster(0);
        scans.serviceTime = Duration.ofMillis(300);
        run(scans, 40);
        scans.serviceTime = Duration.ofMillis(5);
        scans.requestsToLose = 1;
        assertThat(run(scans, 1).getFirst().took()).isLessThan(Duration.ofMillis(70));
    }

    @Test
    void aNodeThatFallsSilentCostsLessThanATenthOfASecond() {
        Seeds.run(3, seed -> {
            SimulatedScans scans = warmCluster(seed);
            scans.node("n" + Math.floorMod(seed, 3)).pause();
            assertThat(run(scans, 40))
                    .allMatch(result -> result.took().minus(SERVICE).toMillis() < 100);
        });
    }

    /** They are too little slower to be hedged, or for a queue's record of it to last. */
    @Test
    void twinsThatAreSomewhatSlowerAreSeldomAskedUntilTheyAreTheQuickerOnes() {
        Seeds.run(3, 100, seed -> {
            SimulatedScans scans = warmCluster(seed);
            scans.serviceTime = Duration.ofMillis(2);
            nodes(0, 2).forEach(node -> scans.sim.network().slowDown(node, Duration.ofMillis(3)));
            run(scans, 150);
            scans.requestsByNode.clear();
            run(scans, 100);
            assertThat(scans.requestsByNode.get("n2")).isGreaterThanOrEqualTo(94);

            scans.sim.network().heal();
            scans.sim.network().slowDown("n2", Duration.ofMillis(3));
            run(scans, 150);
            scans.requestsByNode.clear();
            run(scans, 100);
            assertThat(scans.requestsByNode.getOrDefault("n2", 0)).isLessThanOrEqualTo(3);
        });
    }

    @Test
    void aTaskGoesToTheQuickestTwinThatAnswers() {
        SimulatedScans scans = warmCluster(0);
        ExchangeManager exchanges = scans.exchangesOf("coordinator");
        scans.serviceTime = Duration.ofMillis(2);
        scans.sim.network().slowDown("n0", Duration.ofMillis(8));
        run(scans, 50);
        String quickest = exchanges.quickestOf(nodes(0, 3)).orElseThrow();
        assertThat(quickest).isNotEqualTo("n0");

        scans.node(quickest).pause();
        run(scans, 50);
        assertThat(exchanges.quickestOf(nodes(0, 3)).orElseThrow()).isNotEqualTo(quickest);
    }

    /** Without paces these are 65 ms and 120 CPU-ms. */
    @Test
    void joinsKeepOffMachinesWhoseHostsAreCrowded() {
        CrowdedSets cluster = new CrowdedSets(1, SETS, 40);
        cluster.offer(300, 2);
        CrowdedSets.Figures figures = cluster.offer(300, 3);
        assertThat(figures.p50()).isLessThan(58);
        assertThat(figures.coreMillis()).isLessThan(113);
    }

    @Test
    void aNodeWithoutItsJoinIndexIsSeldomAsked() {
        SimulatedScans scans = warmCluster(0);
        scans.servedWithoutProjection.put("n0", 0);
        run(scans, 100);
        assertThat(scans.requestsByNode.get("n0")).isBetween(1, 3);
        assertThat(scans.servedWithoutProjection.get("n0")).isZero();
    }

    @Test
    void largeRepliesComeThroughAFewRelaysThoughOneDies() {
        SimulatedScans scans = warmCluster(0);
        long flatBytes = run(scans, 1).getFirst().traffic().bytesSent();
        scans.replyBytes = 1 << 20;
        scans.merge = List.of(new Step.Limit(0, Step.ALL));
        assertThat(run(scans, 1).getFirst().traffic().bytesSent()).isEqualTo(flatBytes / SETS * (SETS + 4));

        IntStream.range(0, SETS).forEach(set -> scans.node("n" + 3 * set).crash());
        run(scans, 10);
    }
}
