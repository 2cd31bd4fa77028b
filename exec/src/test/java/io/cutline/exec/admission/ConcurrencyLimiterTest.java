package io.cutline.exec.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConcurrencyLimiterTest {
    private final Simulation sim = new Simulation(1);
    private final ConcurrencyLimiter limiter = new ConcurrencyLimiter(1, sim.start("node"));
    private final List<CompletableFuture<Runnable>> queries =
            Stream.generate(limiter::enter).limit(100).toList();

    private long started() {
        return queries.stream().takeWhile(CompletableFuture::isDone).count();
    }

    @Test
    void aBacklogStartsInOrderAsOthersEnd() {
        assertThat(started()).isEqualTo(ConcurrencyLimiter.LEAST_PLACES);
        queries.get(3).join().run();
        queries.get(3).join().run();
        assertThat(started()).isEqualTo(ConcurrencyLimiter.LEAST_PLACES + 1);
    }

    @Test
    void queriesThatNeverEndHoldUpNoOthers() {
        sim.run(Duration.ofSeconds(1));
        assertThat(started()).isEqualTo(queries.size());
    }
}
