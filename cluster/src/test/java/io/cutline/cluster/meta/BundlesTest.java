package io.cutline.cluster.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Transport;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BundlesTest {
    private static final Rpc<String, String> ASK = Rpc.of("ask", Rpc.Lane.CONTROL, String.class, String.class);
    private static final String STATE = "s".repeat(100_000);
    private static final Duration TIMEOUT = Duration.ofSeconds(4);

    private final Simulation sim = new Simulation(1);
    private final SimNode voter = sim.start("voter");
    private final AtomicInteger handled = new AtomicInteger();

    private Transport way(SimNode node, long history) {
        return new WayToVoters(node, node, () -> history, () -> List.of("delegate"), () -> Duration.ofMillis(500));
    }

    @BeforeEach
    void serve() {
        way(sim.start("delegate"), 0);
        way(voter, 0).serve(ASK, (_, asker) -> {
            handled.incrementAndGet();
            return CompletableFuture.completedFuture(STATE + asker);
        });
    }

    @Test
    void whatManyAnswersShareLeavesTheVoterOnceABundle() {
        List<CompletableFuture<String>> answers = IntStream.range(100, 200)
                .mapToObj(node -> way(sim.start("n" + node), 0).call("voter", ASK, "n" + node, TIMEOUT))
                .toList();
        sim.run(Duration.ofSeconds(1));

        IntStream.range(0, 100)
                .forEach(at -> assertThat(answers.get(at)).isCompletedWithValue(STATE + "n" + (100 + at)));
        assertThat(voter.callsByName()).containsEntry("meta.bundle", 3L);
        assertThat(voter.repliedBytes() - 100L * STATE.length())
                .as("beside its answers to itself")
                .isLessThan(4L * STATE.length());
    }

    @Test
    void aDelegateGoesOnAfterABundleHasFailed() {
        sim.network().block("delegate", "voter");
        way(sim.start("early"), 0).call("voter", ASK, "", Duration.ofSeconds(1));
        sim.run(TIMEOUT);
        sim.network().heal();

        way(sim.start("late"), 0).call("voter", ASK, "", TIMEOUT);
        sim.run(TIMEOUT);

        assertThat(voter.callsByName()).containsEntry("meta.bundle", 1L);
    }

    @Test
    void aVoterTakesNoCallFromAnotherHistory() {
        CompletableFuture<String> answer = way(sim.start("stranger"), 7).call("voter", ASK, "", TIMEOUT);
        sim.run(TIMEOUT);

        assertThat(answer).isCompletedExceptionally();
        assertThat(handled).hasValue(0);
    }
}
