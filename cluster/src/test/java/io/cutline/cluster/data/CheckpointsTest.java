package io.cutline.cluster.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CheckpointsTest {
    private record Group(Runnable commit) implements Checkpoints.Target {
        @Override
        public int shardCount() {
            return 1;
        }

        @Override
        public void checkpoint(Runnable betweenShards) {
            commit.run();
            betweenShards.run();
        }
    }

    @Test
    void aCommitThatOutlastsItsSlotDoesNotPutOffTheNextGroup() {
        CompletableFuture<Void> second = new CompletableFuture<>();
        List<Group> groups = List.of(new Group(second::join), new Group(() -> second.complete(null)));
        try (Checkpoints _ = new Checkpoints(() -> groups, Duration.ZERO, Duration.ofSeconds(30))) {
            assertThat(second).succeedsWithin(Duration.ofSeconds(20));
        } finally {
            second.complete(null);
        }
    }
}
