package io.cutline.exec.admission;

import static io.cutline.exec.admission.SimulatedLoad.capacity;
import static io.cutline.exec.admission.SimulatedLoad.millisAt;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.exec.admission.SimulatedLoad.Kind;
import io.cutline.exec.admission.SimulatedLoad.Outcome;
import io.cutline.metadata.NodeInfo;
import io.cutline.simulation.Seeds;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What is refused while some node catches up, and so slows the others. All times are simulated. */
class RecoveryBacklogTest {
    private static final List<Kind> MIX = List.of(new Kind(1, 0.5, 30), new Kind(2, 0.5, 90));

    /** A node that was away is listed as up in second 30, or not. */
    private static SimulatedLoad offered(long seed, double shareOfCapacity, boolean returns) {
        SimulatedLoad load = new SimulatedLoad(seed, ColdStart::over);
        load.offer(MIX, shareOfCapacity * capacity(MIX), ofSeconds(80));
        list(load, false);
        load.sim.after(ofSeconds(30), () -> list(load, returns));
        return load;
    }

    private static void list(SimulatedLoad load, boolean up) {
        var listed = Map.of("away", new NodeInfo("away", "", "", "", "", up, false));
        load.nodes.forEach(node -> node.admission.see(listed));
    }

    private static SimulatedLoad slowed(long seed, int untilSecond, boolean returns) {
        SimulatedLoad load = offered(seed, 0.8, returns);
        load.coldness = second -> second > 30 && second < untilSecond ? 1.6 : 1;
        load.sim.run(ofSeconds(150));
        return load;
    }

    private static long refused(SimulatedLoad load) {
        return load.outcomes.stream().filter(one -> !one.answered()).count();
    }

    /** Promise 9 has no exception for a fault. */
    @Test
    void eachQueryBeginsOrIsRefusedWithinItsLimit() {
        assertThat(slowed(0, 80, true).outcomes.stream()
                        .mapToLong(Outcome::begunNanos)
                        .max())
                .hasValue(SimulatedLoad.MAX_WAIT.toNanos());
    }

    @Test
    void aLoadNearCapacityIsNotRefusedWhileRecoveryTakesCores() {
        Seeds.run(3, 20, seed -> {
            SimulatedLoad load = slowed(seed, 45, true);
            assertThat(refused(load)).isZero();
            assertThat(millisAt(0.95, load.sent(75, 80, _ -> true))).isLessThan(500);
        });
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void aNodeWaitsOutItsOwnReturnThoughItHasNoHistory(boolean hasReturned) {
        SimulatedLoad load = new SimulatedLoad(0, ColdStart::over);
        load.nodes.stream().filter(_ -> hasReturned).forEach(node -> node.admission.noteOwnReturn());
        load.offer(MIX, 0.8 * capacity(MIX), ofSeconds(40));
        load.coldness = second -> second < 15 ? 1.6 : 1;
        load.sim.run(ofSeconds(60));
        assertThat(refused(load) == 0).isEqualTo(hasReturned);
    }

    /** Nodes that have returned from half the capacity, and replay a few queries a second for 10 s. */
    private static SimulatedLoad afterARestartOfAll() {
        SimulatedLoad load = new SimulatedLoad(0, ColdStart::over);
        for (SimulatedLoad.Node node : load.nodes) {
            node.admission.noteOwnReturn();
            node.admission.noteEarlierLoad(0.5 * capacity(MIX) / SimulatedLoad.NODES, Set.of(1, 2));
        }
        for (int step = 0; step < 200; step++) {
            CpuScheduler.asUpkeep(() -> load.send(MIX.getFirst(), () -> {}));
            load.sim.run(ofMillis(50));
        }
        return load;
    }

    @ParameterizedTest(name = "the clients come back {0} s after the replay")
    @ValueSource(ints = {2, 15, 60})
    void theLoadOfBeforeARestartIsUsualWheneverItComesBack(int second) {
        SimulatedLoad load = afterARestartOfAll();
        load.sim.run(ofSeconds(second));
        load.offer(MIX, 0.5 * capacity(MIX), ofSeconds(40));
        load.coldness = at -> at < second + 26 ? 2.6 : 1;
        load.sim.run(ofSeconds(60));

        assertThat(millisAt(1, load.outcomes)).isGreaterThan(3000);
        assertThat(refused(load)).isZero();
    }

    @Test
    void aSteadyLoadIsUsualBeforeTheCountOfItHasSettled() {
        SimulatedLoad load = new SimulatedLoad(0, ColdStart::over);
        load.nodes.forEach(node -> node.admission.noteOwnReturn());
        List<Kind> light = List.of(new Kind(1, 1, 8));
        load.offer(light, 0.6 * capacity(light), ofSeconds(30));
        load.coldness = second -> second > 14 && second < 21 ? 3 : 1;
        load.sim.run(ofSeconds(45));

        assertThat(millisAt(1, load.outcomes)).isGreaterThan(3000);
        assertThat(refused(load)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1, 30", "9, 400"})
    void aFloodAfterARestartIsRefusedAllTheSame(int shape, int cpuMillis) {
        SimulatedLoad load = afterARestartOfAll();
        load.sim.run(ofSeconds(15));
        List<Kind> flood = List.of(new Kind(shape, 1, cpuMillis));
        load.offer(flood, 3 * capacity(flood), ofSeconds(20));
        load.sim.run(ofSeconds(60));

        assertThat(millisAt(0.9, load.outcomes)).isLessThan(4000);
        assertThat(refused(load)).isGreaterThan(load.outcomes.size() / 3);
    }

    /** All at once they would fill the memory, and each take as long as the whole backlog. */
    @Test
    void fewOfThoseThatHaveBegunRunBeyondTheWindow() {
        SimulatedLoad load = offered(0, 0.8, true);
        load.coldness = second -> second > 30 ? 20 : 1;
        load.sim.run(ofSeconds(50));
        long running =
                load.started - load.outcomes.stream().filter(Outcome::answered).count();
        assertThat(running).isBetween(1L, 64L * SimulatedLoad.NODES);
    }

    @Test
    void withNoFaultTheSameBacklogIsRefused() {
        SimulatedLoad load = slowed(0, 45, false);
        assertThat(load.sent(0, 30, _ -> true)).isNotEmpty().allMatch(one -> one.answered());
        assertThat(load.sent(30, 45, _ -> true)).anyMatch(one -> !one.answered());
    }

    @Test
    void aLoadThatStaysTooMuchIsInTheEndRefusedAsAnyOther() {
        SimulatedLoad load = slowed(0, 80, true);
        assertThat(millisAt(1, load.outcomes)).isLessThan(9000);
        assertThat(millisAt(0.99, load.sent(70, 80, _ -> true))).isLessThan(3000);
        assertThat(load.rate(35, 80, _ -> true)).isGreaterThan(0.9 * capacity(MIX) / 1.6);
    }

    @ParameterizedTest
    @CsvSource({"1, 30", "9, 400"})
    void aFloodBesideAFaultIsRefusedAllTheSame(int shape, int cpuMillis) {
        Kind flood = new Kind(shape, 1, cpuMillis);
        List<Outcome> sent = flooded(flood, true);
        assertThat(sent).anyMatch(one -> !one.answered());
        assertThat(millisAt(0.99, sent)).isLessThan(1.25 * millisAt(0.99, flooded(flood, false)));
    }

    private static List<Outcome> flooded(Kind flood, boolean returns) {
        SimulatedLoad load = offered(0, 0.4, returns);
        load.sim.run(ofSeconds(35));
        load.offer(List.of(flood), 2 * capacity(List.of(flood)), ofSeconds(20));
        load.sim.run(ofSeconds(150));
        return load.sent(35, 55, flood::equals);
    }
}
