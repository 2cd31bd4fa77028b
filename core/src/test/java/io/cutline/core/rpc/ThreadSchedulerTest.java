package io.cutline.core.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class ThreadSchedulerTest {
    @Test
    void runsTasksByTheirTimeAndThenInTurnWhateverOthersThrow() {
        List<String> ran = new CopyOnWriteArrayList<>();
        CompletableFuture<Void> done = new CompletableFuture<>();
        try (ThreadScheduler scheduler = new ThreadScheduler("test")) {
            scheduler.schedule(Duration.ofDays(365_000), () -> ran.add("far off"));
            scheduler.execute(() -> {
                scheduler.execute(() -> ran.add("first"));
                scheduler.execute(() -> {
                    throw new IllegalStateException("expected by the test");
                });
                scheduler.execute(() -> ran.add("second"));
                scheduler
                        .schedule(Duration.ofMillis(1), () -> ran.add("cancelled"))
                        .cancel();
                scheduler.schedule(Duration.ofMillis(20), () -> done.complete(null));
            });
            assertThat(done).succeedsWithin(Duration.ofMinutes(1));

            // The thread now sleeps until the far task, and must be woken.
            CompletableFuture<Void> woken = new CompletableFuture<>();
            scheduler.schedule(Duration.ofMillis(1), () -> woken.complete(null));
            assertThat(woken).succeedsWithin(Duration.ofMinutes(1));
        }
        assertThat(ran).containsExactly("first", "second");
    }
}
