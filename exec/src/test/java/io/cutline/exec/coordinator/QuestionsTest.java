package io.cutline.exec.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.memory.Memory;
import io.cutline.core.rpc.Rpc;
import io.cutline.exec.exchange.Branching;
import io.cutline.exec.exchange.ExchangeManager;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.MetadataView;
import io.cutline.net.health.Peer;
import io.cutline.net.health.PeerHealth;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Questions for node a, or else b. Both answer probes at once. Times are simulated. */
class QuestionsTest {
    private static final Rpc<Rpc.Empty, String> ASK = Rpc.of("ask", Rpc.Lane.QUERY, Rpc.Empty.class, String.class);
    private static final List<String> NODES = List.of("a", "b");
    private static final Duration PROMPT = Duration.ofMillis(20);

    private final Simulation sim = new Simulation(1);
    private final Map<String, Duration> answerTimes = new HashMap<>();
    private PeerHealth health;
    private Questions questions;

    @BeforeEach
    void start() {
        SimNode asker = sim.start("asker");
        health = new PeerHealth(asker, asker);
        MetadataView catalog = new MetadataView() {
            @Override
            public ClusterState state() {
                return ClusterState.EMPTY;
            }

            @Override
            public CompletableFuture<ClusterState> sync() {
                return CompletableFuture.completedFuture(state());
            }
        };
        var exchanges = new ExchangeManager(health, asker, catalog, Branching.FLAT, (_, _, _) -> {});
        questions = new Questions(health.transport(), health, exchanges, Memory.ofNode(1));
        for (String name : NODES) {
            SimNode node = sim.start(name);
            var _ = new PeerHealth(node, node);
            node.serve(ASK, (_, _) -> {
                CompletableFuture<String> reply = new CompletableFuture<>();
                node.schedule(answerTimes.getOrDefault(name, Duration.ofMillis(1)), () -> reply.complete(name));
                return reply;
            });
        }
    }

    private String answerWithin(Duration limit) {
        var answer = questions.ask(NODES, ASK, Rpc.Empty.INSTANCE);
        assertThat(sim.runUntil(answer::isDone, limit)).as("ends in time").isTrue();
        return answer.join().orElseThrow().reply();
    }

    @Test
    void aNodeThatSitsOnAQuestionCostsOneShortWait() {
        assertThat(answerWithin(PROMPT)).isEqualTo("a");
        answerTimes.put("a", Duration.ofSeconds(3));

        assertThat(answerWithin(Duration.ofMillis(200))).isEqualTo("b");
        assertThat(answerWithin(PROMPT)).isEqualTo("b");

        answerTimes.clear();
        sim.run(Peer.SETTLING);
        assertThat(answerWithin(PROMPT)).isEqualTo("a");
    }

    @Test
    void aNodeOnProbationIsAskedLast() {
        health.peer("a").unwell();
        assertThat(answerWithin(PROMPT)).isEqualTo("b");

        sim.run(Peer.PROBATION);
        assertThat(answerWithin(PROMPT)).isEqualTo("a");

        health.peer("a").unwell();
        sim.node("b").orElseThrow().crash();
        assertThat(answerWithin(Duration.ofMillis(200))).isEqualTo("a");
    }
}
