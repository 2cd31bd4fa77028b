package io.cutline.server.reshape;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.cutline.server.reshape.ReshapeWorld.Bug;
import io.cutline.simulation.Seeds;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A shard that takes a write has had every earlier one, and in the end the wanted index takes them. */
class ReshapeSimulationTest {
    @Test
    void noWriteIsLostHoweverLateAnyOrderComes() {
        LongAdder runs = new LongAdder();
        LongAdder switches = new LongAdder();
        Seeds.run(200, 1500, seed -> {
            switches.add(new ReshapeWorld(seed, Bug.NONE).run());
            runs.increment();
        });
        assertThat(switches.sum()).isGreaterThan(2 * runs.sum());
    }

    @Test
    void theNameLeavesAnIndexWhoseDeletionWasForgotten() {
        assertThat(new ReshapeWorld(1, Bug.NONE).recoversWithoutTheHolder()).isTrue();
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
    void aPlantedBugIsCaught(Bug bug) {
        assertThat(LongStream.range(0, 500)
                        .filter(seed ->
                                catchThrowable(() -> new ReshapeWorld(seed, bug).run()) instanceof AssertionError)
                        .findFirst())
                .isPresent();
    }
}
