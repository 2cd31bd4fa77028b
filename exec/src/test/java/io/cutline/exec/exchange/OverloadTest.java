package io.cutline.exec.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Rpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts calls among workers that have one core each. What is sent besides the work must not grow with their queues. */
class OverloadTest {
    private static final int NODES = 32;
    private static final int SHARDS = 480;
    private static final Duration TIME = Duration.ofSeconds(5);
    private static final Duration ENDLESS = Duration.ofMinutes(1);
    private static final Duration SHORT = Duration.ofMillis(50);

    private record Counts(long answered, long refused, long requests, long retries, long hedges, long otherCalls) {}

    private static SimulatedScans cluster(Duration longestQueue) {
        SimulatedScans scans = RelayTest.cluster(NODES, Branching.FLAT);
        scans.serviceTime = Duration.ofMillis(5);
        scans.longestQueue = Optional.of(longestQueue);
        return scans;
    }

    private static Supplier<String> firstNodes(SimulatedScans scans) {
        return () -> "n" + scans.sim.random().nextInt(8);
    }

    private static Counts measure(int clients, Duration longestQueue) {
        SimulatedScans scans = cluster(longestQueue);
        scans.loadFrom(clients, TIME, firstNodes(scans));
        scans.finish();
        scans.sim.takeCallCounts();
        scans.loadFrom(clients, TIME, firstNodes(scans));
        List<SimulatedScans.Result> results = scans.finish();
        List<Long> all = SimulatedScans.allRows(SHARDS);
        assertThat(results)
                .allMatch(result -> result.failure()
                        .map(failure -> failure.code() == ErrorCode.OVERLOADED)
                        .orElseGet(() -> result.rows().equals(all)));
        Map<String, Long> calls = scans.sim.takeCallCounts();
        calls.remove("join.scan");
        long refused =
                results.stream().filter(result -> result.failure().isPresent()).count();
        return new Counts(
                results.size() - refused,
                refused,
                results.stream()
                        .mapToLong(result -> result.traffic().requests())
                        .sum(),
                results.stream().mapToLong(result -> result.traffic().retries()).sum(),
                results.stream().mapToLong(result -> result.traffic().hedges()).sum(),
                calls.values().stream().mapToLong(Long::longValue).sum());
    }

    @Test
    void probesAndHedgesGrowFewerAsQueuesGrowLonger() {
        Counts busy = measure(8, ENDLESS);
        Counts overloaded = measure(128, ENDLESS);
        assertThat(overloaded.otherCalls + overloaded.hedges)
                .isLessThan(busy.otherCalls + busy.hedges)
                .isLessThan(overloaded.requests / 10);
    }

    @Test
    void refusalsAreNotAnsweredWithAStormOfRetries() {
        Counts counts = measure(128, SHORT);
        assertThat(counts.retries).isPositive().isLessThan(counts.requests / 2);
        assertThat(counts.otherCalls).isLessThan(counts.requests / 10);
    }

    @Test
    void oneWorkerThatRefusesEverythingFailsNoScan() {
        SimulatedScans scans = new SimulatedScans(1);
        scans.overloaded.add("n2");
        scans.load(3000, Duration.ofMillis(3));
        assertThat(scans.finish())
                .allMatch(result -> result.rows().equals(SimulatedScans.ALL_ROWS)
                        && result.took().toMillis() < 15);
        assertThat(scans.requestsByNode.get("n2")).isLessThan(100);
    }

    @Test
    void aScanThatAllRefuseForAMomentIsAnswered() {
        SimulatedScans scans = new SimulatedScans(2);
        scans.overloaded.addAll(SimulatedScans.WORKERS);
        scans.load(10, Duration.ofMillis(100));
        scans.overloaded.clear();
        assertThat(scans.finish()).allMatch(result -> result.rows().equals(SimulatedScans.ALL_ROWS));
    }

    /** Each reply comes that much later, so no probe is answered in time. */
    @ParameterizedTest
    @CsvSource({"1500,20", "3000,1", "6000,1", "6000,20"})
    void replicasThatAreAllTooBusyToAnswerProbesInTimeFailNoScan(int delayMillis, int serviceSeconds) {
        SimulatedScans scans = lateReplicas(delayMillis, serviceSeconds);
        assertThat(scans.finish()).allSatisfy(result -> {
            assertThat(result.failure()).isEmpty();
            assertThat(result.rows()).isEqualTo(SimulatedScans.ALL_ROWS);
        });
    }

    @Test
    void lateReplicasThatFallSilentStillFailTheScanPromptly() {
        SimulatedScans scans = lateReplicas(1500, 100);
        scans.sim.run(Duration.ofSeconds(10));
        SimulatedScans.members(1).forEach(node -> scans.node(node).pause());
        long pausedNanos = scans.sim.nowNanos();
        assertThat(scans.finish()).allSatisfy(result -> {
            assertThat(result.failure().orElseThrow()).hasMessageContaining("no replica can serve shard");
            assertThat(Duration.ofNanos(result.endNanos() - pausedNanos))
                    .isBetween(Duration.ZERO, Duration.ofSeconds(10));
        });
    }

    /** Nothing at all comes on the lane of the scans and their probes. */
    @ParameterizedTest
    @ValueSource(ints = {10, 40})
    void replicasThatAreSilentOnlyToQueriesFailNoScan(int seconds) {
        SimulatedScans scans = new SimulatedScans(3);
        SimulatedScans.members(1).forEach(node -> scans.node(node).stall(Rpc.Lane.QUERY, Duration.ofSeconds(seconds)));
        scans.load(3, Duration.ofMillis(20));
        assertThat(scans.finish()).allMatch(result -> result.rows().equals(SimulatedScans.ALL_ROWS));
    }

    /** No task is hedged then, so replicas are asked only in turn. */
    @ParameterizedTest
    @ValueSource(ints = {4, 6})
    void whereAllNodesAreLateAScanIsNotPassedRoundForEver(int delaySeconds) {
        SimulatedScans scans = RelayTest.cluster(NODES, Branching.FLAT);
        RelayTest.names(NODES).forEach(node -> scans.sim.network().slowDown(node, Duration.ofSeconds(delaySeconds)));
        scans.load(3, Duration.ofMillis(20));
        assertThat(scans.finish())
                .allMatch(result -> result.rows().equals(SimulatedScans.allRows(SHARDS)))
                .allMatch(result -> result.took().toSeconds() < 3L * delaySeconds);
    }

    /** Its pings are answered, and the load keeps every other node suspect. */
    @ParameterizedTest
    @ValueSource(ints = {300, 1500})
    void amongLateNodesOneThatIsSilentOnlyToQueriesIsLeft(int delayMillis) {
        SimulatedScans scans = RelayTest.cluster(8, Branching.FLAT);
        RelayTest.names(8).forEach(node -> scans.sim.network().slowDown(node, Duration.ofMillis(delayMillis)));
        scans.sim.after(Duration.ofSeconds(3), () -> scans.node("n2").stall(Rpc.Lane.QUERY, Duration.ofHours(1)));
        scans.load(200, Duration.ofMillis(100));
        assertThat(scans.finish())
                .allMatch(result -> result.rows().equals(SimulatedScans.allRows(SHARDS)))
                .allMatch(result -> result.took().toSeconds() < 8);
    }

    @Test
    void whereAllNodesAreSilentAScanFailsPromptly() {
        SimulatedScans scans = RelayTest.cluster(NODES, Branching.FLAT);
        RelayTest.names(NODES).forEach(node -> scans.node(node).pause());
        scans.load(1, Duration.ofSeconds(10));
        assertThat(scans.results)
                .singleElement()
                .satisfies(result ->
                        assertThat(result.failure().orElseThrow()).hasMessageContaining("no replica can serve shard"));
    }

    /** Until its first word, a late replica is a paused one to all others. And a lost shard must fail a scan within 10 s. */
    @Test
    void replicasThatSayNothingForTenSecondsFailAScanJustAsPausedOnesDo() {
        SimulatedScans paused = new SimulatedScans(3);
        SimulatedScans.members(1).forEach(node -> paused.node(node).pause());
        paused.load(3, Duration.ofMillis(20));
        for (SimulatedScans scans : List.of(paused, lateReplicas(10_000, 1))) {
            assertThat(scans.finish()).hasSize(3).allSatisfy(result -> {
                assertThat(result.failure().orElseThrow()).hasMessageContaining("no replica can serve shard");
                assertThat(result.took()).isLessThan(Duration.ofSeconds(10));
            });
        }
    }

    private static SimulatedScans lateReplicas(int delayMillis, int serviceSeconds) {
        SimulatedScans scans = new SimulatedScans(3);
        scans.serviceTime = Duration.ofSeconds(serviceSeconds);
        SimulatedScans.members(1).forEach(node -> scans.sim.network().slowDown(node, Duration.ofMillis(delayMillis)));
        scans.load(3, Duration.ofMillis(20));
        return scans;
    }

    /**
     * Prints the tables in journal/one-exchange.md and journal/peer-health.md, and gains nothing else. It is off
     * because it only measures. Turn it on to renew them.
     */
    @Test
    @EnabledIfSystemProperty(named = "cutline.measure", matches = "true")
    void countsAndTimes() {
        for (Duration queue : List.of(ENDLESS, SHORT)) {
            for (int clients : List.of(1, 8, 32, 128, 512)) {
                System.out.printf("queue %s, %d clients: %s%n", queue, clients, measure(clients, queue));
            }
        }
        printTimes("none", _ -> {});
        printTimes("kill", scans -> scans.node("n2").crash());
        printTimes("pause", scans -> scans.node("n2").pause());
        printTimes("slow", scans -> scans.sim.network().slowDown("n2", Duration.ofMillis(300)));
        printTimes("partition", scans -> scans.sim.network().isolate("n2", SimulatedScans.WORKERS));
    }

    /** Six nodes at 300 scans a second, for the 5 s of a fault and the 5 s after it, on ten seeds. */
    private static void printTimes(String name, Consumer<SimulatedScans> fault) {
        List<Duration> times = new ArrayList<>();
        long hedges = 0;
        for (int seed = 0; seed < 10; seed++) {
            SimulatedScans scans = new SimulatedScans(seed);
            scans.longestQueue = Optional.of(ENDLESS);
            scans.sim.network().delayMessages(0.02, Duration.ofMillis(3));
            Supplier<String> others = () -> "n" + (3 + scans.sim.random().nextInt(5)) % 6;
            Duration pause = Duration.ofNanos(3_333_333);
            scans.load(1500, pause, others);
            scans.finish();
            fault.accept(scans);
            scans.load(1500, pause, others);
            scans.sim.network().heal();
            scans.sim.network().delayMessages(0.02, Duration.ofMillis(3));
            scans.node("n2").resume();
            if (scans.node("n2").hasCrashed()) {
                scans.startWorker("n2");
            }
            scans.load(1500, pause, others);
            for (SimulatedScans.Result result : scans.finish()) {
                assertThat(result.rows()).isEqualTo(SimulatedScans.ALL_ROWS);
                times.add(result.took());
                hedges += result.traffic().hedges();
            }
        }
        times.sort(null);
        System.out.printf(
                "%s: p50 %.1f, p99 %.1f, p99.9 %.1f, slowest %.1f ms; %d hedges%n",
                name, millis(times, 0.5), millis(times, 0.99), millis(times, 0.999), millis(times, 1), hedges);
    }

    private static double millis(List<Duration> sorted, double share) {
        return sorted.get((int) (share * (sorted.size() - 1))).toNanos() / 1e6;
    }
}
