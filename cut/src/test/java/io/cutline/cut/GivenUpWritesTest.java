package io.cutline.cut;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.metadata.LeaderTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class GivenUpWritesTest {
    @Test
    void aNodeHearsOfOneBeforeItIsAskedAboutALaterInstant() {
        for (CutWorld.Shape shape : List.of(CutWorld.Shape.FLAT, CutWorld.Shape.DEEP)) {
            CutWorld world = new CutWorld(1, CutWorld.Bug.NONE, shape);
            world.keepWriting();
            world.sim.run(Duration.ofSeconds(3));
            for (String sender : List.copyOf(world.givenUp.keySet())) {
                LeaderTime expiry = new LeaderTime(1, world.sim.nowNanos());
                world.givenUp.get(sender).add(new UUID(0, 0), expiry);
                long noteNanos = world.sim.nowNanos();
                List<LeaderTime> heard = new ArrayList<>();
                world.onQuestion = (node, early) -> {
                    long closedAgoNanos = world.node(node).nanoTime() - early;
                    // The sender's own gate may have closed a moment before that node's.
                    if (world.sim.nowNanos() - closedAgoNanos
                            > noteNanos + Duration.ofMillis(5).toNanos()) {
                        heard.add(world.skippedTo.get(node));
                    }
                };
                world.sim.run(Duration.ofMillis(500));

                assertThat(heard).as("named by %s", sender).containsOnly(expiry);
            }

            world.sim.run(Duration.ofSeconds(10));
            assertThat(world.givenUp.values())
                    .allSatisfy(each -> assertThat(each.nameInARound(Set.of())).isEqualTo(Map.of()));
        }
    }
}
