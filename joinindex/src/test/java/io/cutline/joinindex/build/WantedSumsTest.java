package io.cutline.joinindex.build;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WantedSumsTest {
    @ParameterizedTest
    @CsvSource({"true, 1", "false, 0"})
    void recurringTotalsGetSumsOnlyIfThoseAreAllowed(boolean allowed, int chosen) {
        var wanted = new WantedSums(allowed);
        for (int tick = 0; tick < 100; tick++) {
            wanted.ask(Optional.empty(), List.of(), tick);
        }
        assertThat(wanted.chosen()).hasSize(chosen);
    }
}
