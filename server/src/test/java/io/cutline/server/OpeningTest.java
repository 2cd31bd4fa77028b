package io.cutline.server;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class OpeningTest {
    private Duration now = ofSeconds(3);
    private boolean warming = true;

    /** Its replay takes as long as it may. */
    private Opening open(boolean othersTakeClients) {
        var opening = new Opening(0, othersTakeClients, () -> warming, () -> now.toNanos());
        opening.run(limit -> {
            now = now.plus(limit);
            return 0;
        });
        return opening;
    }

    @Test
    void thePortsOpenAfterTwentySecondsHoweverColdTheShardsAre() {
        open(true);
        assertThat(now).isEqualTo(ofSeconds(20));
    }

    @Test
    void aNodeDefersToOthersUntilItsLargeShardsAreWarmAndNeverAgain() {
        Opening opening = open(true);
        assertThat(opening.defersToOthers()).isTrue();
        warming = false;
        assertThat(opening.defersToOthers()).isFalse();
        warming = true;
        assertThat(opening.defersToOthers()).isFalse();
    }

    @Test
    void itDoesNotDeferWhileClientsHaveNoOtherNode() {
        assertThat(open(false).defersToOthers()).isFalse();
    }

    @Test
    void thePortsOpenDuringTheReplayOnlyIfTheShardsAreReadyAndClientsHaveNoOtherNode() {
        for (boolean othersTakeClients : List.of(false, true)) {
            for (boolean ready : List.of(false, true)) {
                var opened = new AtomicBoolean();
                var opening = new Opening(0, othersTakeClients, () -> warming, () -> now.toNanos());
                assertThat(opening.watching(() -> ready, 0.5, () -> opened.set(true))
                                .getAsBoolean())
                        .isEqualTo(ready);
                assertThat(opened.get()).isEqualTo(ready && !othersTakeClients);
            }
        }
    }

    @Test
    void theyOpenOnlyOnceTheReplayGoesFastEnoughForTheLoadThatIsToCome() {
        var opened = new AtomicBoolean();
        var opening = new Opening(0, false, () -> warming, () -> now.toNanos());
        BooleanSupplier afterAnAnswer = opening.watching(() -> true, 60, () -> opened.set(true));
        for (int gapMillis : List.of(200, 20, 5)) {
            assertThat(opened).isFalse();
            for (int answer = 0; answer < 200; answer++) {
                now = now.plusMillis(gapMillis);
                assertThat(afterAnAnswer.getAsBoolean()).isTrue();
            }
        }
        assertThat(opened).isTrue();
    }

    @Test
    void itDoesNotDeferForEver() {
        Opening opening = open(true);
        now = Opening.LONGEST_DEFERRAL;
        assertThat(opening.defersToOthers()).isFalse();
    }
}
