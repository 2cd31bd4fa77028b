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

/** What is refused while some node catches up, and so slows the others. All times are simulated. */
class RecoveryBacklogTest {
    private static final List<Kind> MIX = List.of(new Kind(1, 0.5, 30), new Kind(2, 0.5, 90));
    private static final double SLOWNESS = 1.6;

    /** From second 10 to 30. */
    private static SimulatedLoad slowed(long seed, double shareOfCapacity) {
        SimulatedLoad load = new SimulatedLoad(seed);
        load.offer(MIX, shareOfCapacity * capacity(MIX), ofSeconds(40));
        load.coldness = second -> second > 10 && second < 30 ? SLOWNESS : 1;
        load.sim.run(ofSeconds(60));
        return load;
    }

    @Test
    void aLoadThatTheSlowedNodesCanBearIsNotRefused() {
        Seeds.run(3, 20, seed -> assertThat(slowed(seed, 0.55).outcomes).allMatch(Outcome::answered));
    }

    /** Promise 9 has no exception for a fault. */
    @Test
    void whatTheyCannotBearIsRefusedInTimeAndNoAnswerIsLate() {
        Seeds.run(3, 20, seed -> {
            SimulatedLoad load = slowed(seed, 0.8);
            assertThat(load.outcomes).allMatch(one -> one.begunNanos() <= SimulatedLoad.MAX_WAIT.toNanos());
            assertThat(millisAt(0.99, load.outcomes)).isLessThan(3000);
            assertThat(load.rate(15, 30, _ -> true)).isGreaterThan(0.9 * capacity(MIX) / SLOWNESS);
            assertThat(load.sent(35, 40, _ -> true)).isNotEmpty().allMatch(Outcome::answered);
        });
    }
}
