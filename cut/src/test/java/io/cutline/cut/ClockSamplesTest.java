package io.cutline.cut;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cut.CutCalls.Bracket;
import io.cutline.cut.CutCalls.Reading;
import org.junit.jupiter.api.Test;

class ClockSamplesTest {
    private static final long MILLI = 1_000_000;

    /** Promise 2 needs the bracket to hold the true reading. This clock stands still for 100 ms, and then jumps by just as much. */
    @Test
    void expectedToFailABracketHoldsAClockWhoseTwoFaultsCancelBetweenProbes() {
        ClockSamples samples = new ClockSamples();
        samples.add(0, 2 * MILLI, new Reading(1, MILLI), 0);
        samples.add(110 * MILLI, 112 * MILLI, new Reading(1, 111 * MILLI), 0);
        long stoppedAt = 5 * MILLI;

        Bracket bracket = samples.bracket(100 * MILLI, 100 * MILLI).orElseThrow();

        assertThat(bracket.early()).isGreaterThan(stoppedAt);
    }
}
