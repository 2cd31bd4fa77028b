package io.cutline.exec.admission;

import static io.cutline.exec.admission.SimulatedLoad.capacity;
import static io.cutline.exec.admission.SimulatedLoad.millisAt;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.cpu.Team;
import io.cutline.exec.admission.SimulatedLoad.Kind;
import io.cutline.exec.admission.SimulatedLoad.Outcome;
import io.cutline.simulation.Seeds;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The promise of no collapse, for queries. All times are simulated. */
class NoCollapseTest {
    private static final Kind LIGHT = new Kind(1, 0.25, 3);
    private static final List<Kind> MIX =
            List.of(LIGHT, new Kind(2, 0.5, 12), new Kind(3, 0.24, 30), new Kind(4, 0.01, 150));
    private static final double USUAL_RATE = 300;

    /** Healthy until 5 s, over capacity until 25 s, and healthy again until 35 s. */
    private static void surge(SimulatedLoad load, double times) {
        load.offer(MIX, USUAL_RATE, ofSeconds(35));
        load.sim.run(ofSeconds(5));
        load.offer(MIX, times * capacity(MIX) - USUAL_RATE, ofSeconds(20));
        load.sim.run(ofSeconds(150));
    }

    private static void assertNoCollapse(SimulatedLoad load, double capacity) {
        assertThat(load.rate(7, 25, _ -> true)).as("answers a second").isGreaterThan(0.9 * capacity);
        for (Kind kind : MIX) {
            assertThat(load.rate(7, 25, kind::equals)).as("%s", kind).isGreaterThan(0.5 * kind.share() * capacity);
        }
        List<Outcome> surge = load.sent(5, 25, _ -> true);
        assertThat(surge.stream().mapToLong(Outcome::begunNanos).max().orElseThrow())
                .as("the longest wait at the door")
                .isLessThanOrEqualTo(SimulatedLoad.MAX_WAIT.toNanos());
        assertThat(millisAt(0.99, surge.stream().filter(Outcome::answered).toList()))
                .as("p99 of the answers")
                .isLessThan(2500);
        assertThat(millisAt(0.5, surge.stream().filter(one -> !one.answered()).toList()))
                .as("median of the refusals")
                .isZero();
        assertThat(load.sent(30, 35, _ -> true)).allMatch(Outcome::answered);
        assertThat(millisAt(0.95, load.sent(30, 35, _ -> true)))
                .as("p95 afterwards")
                .isLessThan(2 * millisAt(0.95, load.sent(0, 5, _ -> true)));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 5})
    void beyondItsCapacityAClusterAnswersAtNearlyItsFullRateAndRecovers(int times) {
        Seeds.run(4, 200, seed -> {
            SimulatedLoad load = new SimulatedLoad(seed);
            surge(load, times);
            assertNoCollapse(load, capacity(MIX));
        });
    }

    @Test
    void thatFailsIfNothingIsRefusedOrTheWindowHearsOfNoQueue() {
        SimulatedLoad patient = new SimulatedLoad(0);
        patient.maxWait = Duration.ZERO;
        surge(patient, 2);
        assertThatThrownBy(() -> assertNoCollapse(patient, capacity(MIX))).hasMessageContaining("wait at the door");

        SimulatedLoad deaf = new SimulatedLoad(0);
        deaf.deaf = true;
        surge(deaf, 2);
        assertThatThrownBy(() -> assertNoCollapse(deaf, capacity(MIX))).isInstanceOf(AssertionError.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {40, 300, 3000})
    void lightQueriesAreAnsweredPromptlyInAFloodOfHeavierOnes(int cpuMillis) {
        Seeds.run(4, 200, seed -> {
            SimulatedLoad load = new SimulatedLoad(seed);
            List<Kind> flood = List.of(new Kind(9, 1, cpuMillis));
            load.offer(List.of(LIGHT), 400, ofSeconds(40));
            load.offer(flood, 4 * capacity(flood), ofSeconds(40));
            load.sim.run(ofSeconds(150));
            assertThat(load.sent(0, 40, LIGHT::equals)).allMatch(Outcome::answered);
            assertThat(millisAt(0.99, load.sent(0, 40, LIGHT::equals))).isLessThan(150);
            assertThat(load.rate(20, 40, flood::contains)).isGreaterThan(0.8 * capacity(flood));
            assertThat(millisAt(0.99, load.sent(0, 40, flood::contains)))
                    .as("p99 of the flood, which is its wait at the door and a few times its own work")
                    .isLessThan(2200 + 3.0 * cpuMillis);
        });
    }

    /** Among many nodes even a quick join is long by its CPU, and so shares its window with any report. */
    @Test
    void longQueriesGoOnBesideReportsThatFillTheirWindowForMinutes() {
        Seeds.run(4, 4, seed -> {
            SimulatedLoad load = new SimulatedLoad(seed);
            Kind join = new Kind(8, 1, 250);
            load.offer(List.of(join), 20, ofSeconds(60));
            load.sim.run(ofSeconds(10));
            load.offer(List.of(new Kind(9, 1, 60_000)), 4, ofSeconds(10));
            load.sim.run(ofSeconds(400));
            assertThat(load.sent(25, 60, join::equals)).hasSizeGreaterThan(500).allMatch(Outcome::answered);
            assertThat(millisAt(0.99, load.sent(25, 60, join::equals))).isLessThan(1000);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {180, 400})
    void nodesThatScanForThemselvesLetInNoMoreThanTheirOwnCoresCanRun(int cpuMillis) {
        Seeds.run(4, 200, seed -> {
            SimulatedLoad load = new SimulatedLoad(seed);
            load.local = true;
            List<Kind> flood = List.of(new Kind(9, 1, cpuMillis));
            load.offer(flood, 4 * capacity(flood), ofSeconds(40));
            load.sim.run(ofSeconds(150));
            assertThat(load.rate(10, 40, _ -> true)).isGreaterThan(0.9 * capacity(flood));
            assertThat(millisAt(0.99, load.sent(0, 40, _ -> true))).isLessThan(2200 + 3.0 * cpuMillis);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 100_000})
    void oneSlowOrSilentNodeClosesNoWindow(int slowness) {
        Seeds.run(4, 200, seed -> {
            SimulatedLoad load = new SimulatedLoad(seed);
            load.nodes.getLast().slowness = slowness;
            load.offer(MIX, 0.6 * capacity(MIX), ofSeconds(15));
            load.sim.run(ofSeconds(25));
            assertThat(load.outcomes).allMatch(Outcome::answered);
            assertThat(load.outcomes.stream()
                            .filter(one -> one.begunNanos() > 0)
                            .count())
                    .as("queries that waited at the door")
                    .isLessThan(load.outcomes.size() / 100);
        });
    }

    private static SimulatedLoad coldStart(long seed, Supplier<ColdStart> nodes) {
        SimulatedLoad load = new SimulatedLoad(seed, nodes);
        load.coldness = second -> 1 + 20 * Math.pow(0.5, second / 3);
        load.offer(MIX, USUAL_RATE, ofSeconds(30));
        load.sim.run(ofSeconds(150));
        return load;
    }

    @Test
    void freshNodesAnswerTheirUsualLoadLateAndRefuseNone() {
        assertThat(coldStart(0, ColdStart::over).outcomes).anyMatch(one -> !one.answered());
        Seeds.run(4, 200, seed -> {
            SimulatedLoad load = coldStart(seed, ColdStart::ofFreshNode);
            assertThat(load.outcomes.stream().filter(one -> !one.answered()).count())
                    .isZero();
            assertThat(millisAt(0.95, load.sent(20, 30, _ -> true))).isLessThan(100);
        });
    }

    @Test
    void theBacklogOfAnOutageIsAnsweredLateAndNoneIsRefused() {
        Seeds.run(4, 200, seed -> {
            SimulatedLoad load = new SimulatedLoad(seed);
            load.coldness = second -> second < 11 ? 1 : 1 + 8 * Math.pow(0.5, (second - 11) / 3);
            load.offer(MIX, USUAL_RATE, ofSeconds(35));
            load.sim.run(ofSeconds(5));
            load.outage = new CompletableFuture<>();
            load.sim.run(ofSeconds(6));
            load.outage.complete(null);
            load.sim.run(ofSeconds(150));
            assertThat(load.outcomes.stream().filter(one -> !one.answered()).count())
                    .isZero();
            assertThat(millisAt(0.95, load.sent(30, 35, _ -> true))).isLessThan(100);
        });
    }

    @Test
    void aRealFloodOfFreshNodesIsSoonRefusedAllTheSame() {
        Seeds.run(4, 200, seed -> {
            SimulatedLoad load = new SimulatedLoad(seed, ColdStart::ofFreshNode);
            List<Kind> flood = List.of(new Kind(9, 1, 400));
            load.offer(flood, 4 * capacity(flood), ofSeconds(40));
            load.sim.run(ofSeconds(150));
            assertThat(load.sent(0, 5, _ -> true)).anyMatch(one -> !one.answered());
            assertThat(millisAt(1, load.outcomes)).isLessThan(20_000);
            assertThat(millisAt(0.99, load.sent(20, 40, _ -> true))).isLessThan(2200 + 3.0 * 400);
        });
    }

    /** Many light queries end meanwhile, which says nothing of how soon as many heavy ones would. */
    @ParameterizedTest
    @ValueSource(ints = {1000, 2000})
    void aFloodOfHeavyQueriesThatFreshNodesHaveNeverSeenIsAnsweredOrRefused(int cpuMillis) {
        Seeds.run(4, 10, seed -> {
            SimulatedLoad fresh = floodAfter(Duration.ZERO, new SimulatedLoad(seed, ColdStart::ofFreshNode), cpuMillis);
            assertThat(millisAt(1, fresh.outcomes)).isLessThan(23_000);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 1000})
    void oneOfQueriesThatTheyHaveRunForAWhileWaitsHardlyLongerThanOnWarmNodes(int cpuMillis) {
        Seeds.run(4, 10, seed -> {
            SimulatedLoad fresh = floodAfter(ofSeconds(20), new SimulatedLoad(seed, ColdStart::ofFreshNode), cpuMillis);
            SimulatedLoad warm = floodAfter(ofSeconds(20), new SimulatedLoad(seed), cpuMillis);
            assertThat(millisAt(0.99, fresh.outcomes)).isLessThan(millisAt(0.99, warm.outcomes) + 1000);
        });
    }

    /** Its queries have had one core of its four. */
    @Test
    void aBacklogOfKnownQueriesIsWeighedByThePaceThatTheyHaveReallyKept() {
        long second = ofSeconds(1).toNanos();
        ColdStart cold = ColdStart.ofFreshNode();
        Lane lane = new Lane(new Window(4, Duration.ZERO));
        Supplier<Ticket> heavy = () -> new Ticket(null, Team.NOBODY, 9, second, 0);
        cold.noteEnd(heavy.get(), 0);
        cold.noteQueue(0, 20 * second);
        cold.noteEnd(heavy.get(), 21 * second);
        cold.noteEnd(heavy.get(), 22 * second);
        while (cold.bears(heavy.get(), List.of(lane), 4, 22 * second)) {
            lane.running.add(heavy.get());
        }
        assertThat(lane.running).hasSize(7);
    }

    private static SimulatedLoad floodAfter(Duration calm, SimulatedLoad load, int cpuMillis) {
        List<Kind> heavy = List.of(new Kind(9, 1, cpuMillis));
        load.local = true;
        load.offer(List.of(LIGHT), 200, calm.plusSeconds(20));
        load.offer(heavy, 0.4 * capacity(heavy), calm);
        load.sim.run(calm);
        load.offer(heavy, 4 * capacity(heavy), ofSeconds(20));
        load.sim.run(ofSeconds(150));
        return load;
    }

    @Test
    void queriesThatAreStuckOnALostShardHoldUpNoOthers() {
        Seeds.run(4, 200, seed -> {
            SimulatedLoad load = new SimulatedLoad(seed);
            load.offer(List.of(new Kind(9, 1, 0)), 1000, ofSeconds(15));
            load.offer(MIX, USUAL_RATE, ofSeconds(15));
            load.sim.run(ofSeconds(25));
            assertThat(load.sent(0, 15, MIX::contains)).allMatch(one -> one.answered() && one.begunNanos() < 100e6);
        });
    }

    @Test
    void clientsThatEachWaitForTheirAnswerAreNotRefusedWhileTheQueueIsShortEnough() {
        Seeds.run(4, 200, seed -> {
            SimulatedLoad load = new SimulatedLoad(seed);
            for (int client = 0; client < 1000; client++) {
                askAgainAndAgain(load);
            }
            load.sim.run(ofSeconds(15));
            assertThat(load.outcomes).hasSizeGreaterThan(20_000).allMatch(Outcome::answered);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {12, 400})
    void freshNodesRefuseAFloodOfSuchClientsOnceTheyAreWarm(int cpuMillis) {
        SimulatedLoad load = new SimulatedLoad(0, ColdStart::ofFreshNode);
        Kind kind = new Kind(9, 1, cpuMillis);
        for (int client = 0; client < 5 * capacity(List.of(kind)); client++) {
            load.sim.after(Duration.ofMillis(client % 5000), () -> askWithPauses(load, kind));
        }
        load.sim.run(ofSeconds(50));

        assertThat(load.outcomes).anyMatch(one -> !one.answered());
        assertThat(millisAt(0.99, load.sent(30, 40, _ -> true))).isBetween(1.0, 2200 + 3.0 * cpuMillis);
    }

    private static void askWithPauses(SimulatedLoad load, Kind kind) {
        load.send(kind, () -> load.sim.after(Duration.ofMillis(500), () -> askWithPauses(load, kind)));
    }

    private static void askAgainAndAgain(SimulatedLoad load) {
        load.send(MIX.get(1), () -> askAgainAndAgain(load));
    }
}
