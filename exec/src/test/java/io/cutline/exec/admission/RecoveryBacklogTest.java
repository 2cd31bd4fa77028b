package io.cutline.exec.admission;

import static io.cutline.exec.admission.SimulatedLoad.capacity;
import static io.cutline.exec.admission.SimulatedLoad.millisAt;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.exec.admission.SimulatedLoad.Kind;
import io.cutline.exec.admission.SimulatedLoad.Outcome;
import io.cutline.simulation.Seeds;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What is refused while some node is away or catches up. All times are simulated. */
class RecoveryBacklogTest {
    private static final List<Kind> MIX = List.of(new Kind(1, 0.5, 30), new Kind(2, 0.5, 90));

    /** A burst at the start uses up what fresh nodes are allowed. */
    private static SimulatedLoad warm(long seed, boolean recovering, double shareOfCapacity, int seconds) {
        SimulatedLoad load = new SimulatedLoad(seed, () -> ColdStart.ofFreshNode(() -> recovering));
        for (int i = 0; i < 600; i++) {
            load.send(MIX.getFirst(), () -> {});
        }
        load.offer(MIX, shareOfCapacity * capacity(MIX), ofSeconds(seconds));
        return load;
    }

    private static SimulatedLoad slowedForAWhile(long seed, boolean recovering) {
        SimulatedLoad load = warm(seed, recovering, 0.8, 80);
        load.coldness = second -> second > 30 && second < 45 ? 1.6 : 1;
        load.sim.run(ofSeconds(150));
        return load;
    }

    @Test
    void theUsualLoadIsAnsweredLateAndNoneIsRefused() {
        assertThat(slowedForAWhile(0, false).outcomes).anyMatch(one -> !one.answered());
        Seeds.run(2, 10, seed -> {
            SimulatedLoad load = slowedForAWhile(seed, true);
            assertThat(load.outcomes.stream().filter(one -> !one.answered()).count())
                    .isZero();
            assertThat(millisAt(0.95, load.sent(75, 80, _ -> true))).isLessThan(500);
        });
    }

    @ParameterizedTest
    @ValueSource(doubles = {1.4, 2.5})
    void aLoadThatStaysTooMuchIsInTheEndRefusedAsAnyOther(double slowness) {
        Seeds.run(2, 10, seed -> {
            SimulatedLoad load = warm(seed, true, 0.8, 130);
            load.coldness = second -> second > 30 ? slowness : 1;
            load.sim.run(ofSeconds(200));
            assertThat(millisAt(1, load.outcomes)).isLessThan(20_000);
            assertThat(millisAt(0.99, load.sent(110, 130, _ -> true))).isLessThan(3000);
            assertThat(load.rate(35, 130, _ -> true)).isGreaterThan(0.9 * capacity(MIX) / slowness);
        });
    }

    /** Queries of 3 s are a flood at under three a second for each node. The first of them may pass for usual. */
    @ParameterizedTest
    @CsvSource({"1, 30, 1.1", "9, 400, 1.1", "9, 3000, 1.5"})
    void aFloodIsRefusedAllTheSame(int shape, int cpuMillis, double timesSlower) {
        Seeds.run(2, 10, seed -> {
            Kind flood = new Kind(shape, 1, cpuMillis);
            List<Outcome> sent = flooded(seed, true, flood);
            assertThat(sent).anyMatch(one -> !one.answered());
            assertThat(millisAt(0.99, sent)).isLessThan(timesSlower * millisAt(0.99, flooded(seed, false, flood)));
        });
    }

    private static List<Outcome> flooded(long seed, boolean recovering, Kind flood) {
        SimulatedLoad load = warm(seed, recovering, 0.4, 50);
        load.sim.run(ofSeconds(30));
        load.offer(List.of(flood), 2 * capacity(List.of(flood)), ofSeconds(20));
        load.sim.run(ofSeconds(150));
        return load.sent(30, 50, flood::equals);
    }
}
