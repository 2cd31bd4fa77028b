package io.cutline.server;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OpeningTest {
    private Duration now = Duration.ZERO;

    /** When each replay began, if all take as long as they may. */
    private List<Duration> replays(Duration warmAfter, boolean othersTakeClients) {
        List<Duration> began = new ArrayList<>();
        new Opening(() -> now.compareTo(warmAfter) < 0, () -> now.toNanos(), time -> now = now.plus(time))
                .run(0, othersTakeClients, limit -> {
                    began.add(now);
                    now = now.plus(limit);
                    return 0;
                });
        return began;
    }

    @Test
    void shardsThatAreSoonWarmAddNothing() {
        assertThat(replays(ofSeconds(5), true)).containsExactly(Duration.ZERO);
    }

    @Test
    void aNodeWaitsForItsLargeShardsAndThenTriesThem() {
        assertThat(replays(ofSeconds(70), true)).containsExactly(Duration.ZERO, ofSeconds(70));
    }

    @Test
    void itDoesNotWaitWhileClientsHaveNoOtherNode() {
        assertThat(replays(ofSeconds(70), false)).containsExactly(Duration.ZERO);
    }

    @Test
    void itDoesNotWaitForEver() {
        assertThat(replays(ofHours(1), true)).containsExactly(Duration.ZERO, Opening.LONGEST_WAIT);
    }
}
