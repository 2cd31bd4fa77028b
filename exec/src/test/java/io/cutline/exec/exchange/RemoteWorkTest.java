package io.cutline.exec.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.memory.Memory;
import io.cutline.core.rpc.Rpc;
import io.cutline.net.health.PeerHealth;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Work for node a, or else b, while other calls go to both all the time, as replication's do. Times are simulated. */
class RemoteWorkTest {
    private static final Rpc<Rpc.Empty, String> WORK = Rpc.of("work", Rpc.Lane.QUERY, Rpc.Empty.class, String.class);
    private static final Rpc<Rpc.Empty, Rpc.Empty> OTHER =
            Rpc.of("other", Rpc.Lane.WRITE, Rpc.Empty.class, Rpc.Empty.class);
    private static final List<String> NODES = List.of("a", "b");
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final Duration PATIENCE = Duration.ofMillis(100);

    private final Simulation sim = new Simulation(1);
    private final List<String> asked = new ArrayList<>();
    private Duration workTime = Duration.ofMillis(5);
    private PeerHealth health;
    private ExchangeManager exchanges;

    @BeforeEach
    void start() {
        SimNode sender = sim.start("sender");
        health = new PeerHealth(sender, sender);
        exchanges = new ExchangeManager(health, sender, new SimulatedScans(0).catalog, Branching.FLAT, (_, _, _) -> {});

        for (String name : NODES) {
            SimNode node = sim.start(name);
            var _ = new PeerHealth(node, node);
            node.serve(OTHER, (_, empty) -> CompletableFuture.completedFuture(empty));
            node.serve(WORK, (_, _) -> {
                CompletableFuture<String> reply = new CompletableFuture<>();
                node.schedule(workTime, () -> reply.complete(name));
                return reply;
            });
            sender.repeat(Duration.ofMillis(5), () -> {
                health.watch(name);
                health.transport().call(name, OTHER, Rpc.Empty.INSTANCE, TIMEOUT);
            });
        }
        sim.run(Duration.ofSeconds(3));
        sim.takeCallCounts();
    }

    /** The node that answered, or empty if the work was left to its sender. */
    private Optional<String> runWithin(Duration limit) {
        asked.clear();
        RemoteWork<String> work = (node, _) -> {
            asked.add(node);
            return health.transport().call(node, WORK, Rpc.Empty.INSTANCE, TIMEOUT);
        };
        var route = new RemoteWork.Route(NODES, PATIENCE, PATIENCE.multipliedBy(3));
        try (var exchange = exchanges.open(work, route, RemoteWork.WHOLE, Memory.ofNode(1))) {
            var answer = exchange.next();
            assertThat(sim.runUntil(answer::isDone, limit)).as("ends in time").isTrue();
            assertThat(exchange.unread()).isEqualTo(answer.join().isEmpty() ? RemoteWork.WHOLE : List.of());
            return answer.join().map(RemoteWork.Answer::reply);
        }
    }

    @Test
    void aNodeThatIsBusyButHeardFromIsWaitedForAndNeverProbed() {
        workTime = Duration.ofSeconds(10);
        assertThat(runWithin(Duration.ofSeconds(11))).contains("a");
        assertThat(asked).containsExactly("a");
        assertThat(sim.takeCallCounts()).doesNotContainKey("peer.echo");
    }

    @Test
    void aSilentNodeCostsOneWaitAndIsAskedAgainOnceItAnswers() {
        sim.node("a").orElseThrow().pause();
        assertThat(runWithin(PATIENCE.multipliedBy(2))).contains("b");
        assertThat(runWithin(Duration.ofMillis(10))).contains("b");
        assertThat(asked).containsExactly("b");
        sim.node("a").orElseThrow().resume();
        sim.run(Duration.ofMillis(10));
        assertThat(runWithin(Duration.ofMillis(10))).contains("a");
    }

    @Test
    void repliesThatAllComeLateDoNotMakeANodeLookPrompt() {
        sim.network().slowDown("a", Duration.ofMillis(900));
        sim.run(Duration.ofSeconds(3));
        for (int i = 0; i < 50; i++) {
            assertThat(runWithin(PATIENCE.multipliedBy(3))).contains("b");
            sim.run(Duration.ofMillis(70));
        }
    }

    @Test
    void workThatNoNodeAnswersIsLeftToItsSender() {
        sim.node("a").orElseThrow().crash();
        sim.node("b").orElseThrow().pause();
        assertThat(runWithin(Duration.ofMillis(500))).isEmpty();
        assertThat(asked).isEqualTo(NODES);
    }
}
