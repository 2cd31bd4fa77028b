package io.cutline.cluster.discovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.disk.Roster;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A thousand nodes with empty folders have greeted a seed. */
class GreetingTurnsTest {
    private static final int ROUNDS = 100;

    private final Newcomers newcomers = new Newcomers();

    @BeforeEach
    void greet() {
        IntStream.range(0, 3000).forEach(call -> newcomers.hear(hello("n" + call % 1000, Optional.empty(), 0), 0));
    }

    @Test
    void togetherTheyGreetItTwentyTimesARound() {
        assertThat(turnsOf(hello("n1", Optional.empty(), 0), seedAfter(Duration.ZERO)))
                .isEqualTo(20 * ROUNDS / 1000);
    }

    @Test
    void aSeedAndANodeWithAPastDoNotWaitForTheCrowd() {
        Hello seed = hello("n1", Optional.empty(), 0);
        Roster past = new Roster(1, GroupInfo.unstarted(new UUID(0, 1), 0, 0, List.of("seed")), Map.of());

        assertThat(turnsOf(seed, seedAfter(Duration.ZERO), seed)).isGreaterThanOrEqualTo(ROUNDS / 5);
        assertThat(turnsOf(hello("old", Optional.of(past), 0), seedAfter(Duration.ZERO)))
                .isGreaterThanOrEqualTo(ROUNDS / 5);
    }

    @Test
    void aCrowdThatHasGoneIsForgotten() {
        assertThat(turnsOf(hello("late", Optional.empty(), 0), seedAfter(Duration.ofMinutes(2))))
                .isGreaterThanOrEqualTo(ROUNDS / 5);
    }

    private Hello seedAfter(Duration time) {
        return hello("seed", Optional.empty(), newcomers.count(time.toNanos()));
    }

    private static int turnsOf(Hello node, Hello... seeds) {
        var turns = new GreetingTurns(node.name(), node.roster().isEmpty());
        turns.hear(new DiscoveryRound(node, Stream.of(seeds).map(Optional::of).toList(), List.of()));
        int count = 0;
        for (int round = 0; round < ROUNDS; round++) {
            count += turns.next(false, ClusterState.EMPTY) ? 1 : 0;
        }
        return count;
    }

    private static Hello hello(String name, Optional<Roster> roster, int newcomers) {
        return new Hello(
                name,
                UUID.randomUUID(),
                name + ":1",
                roster,
                false,
                Optional.empty(),
                List.of(),
                false,
                "",
                newcomers,
                0,
                0,
                Map.of(),
                false);
    }
}
