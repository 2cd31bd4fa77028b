package io.cutline.net.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.NoReply;
import io.cutline.core.rpc.Rpc;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.NodeInfo;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node a calls node b, in simulated time. */
class DetoursTest {
    private static final Rpc<String, String> ECHO = Rpc.of("echo", Rpc.Lane.WRITE, String.class, String.class);
    private static final List<String> NODES = List.of("a", "b", "c", "d");

    private final Simulation sim = new Simulation(1);
    private final Map<String, Detours> transports = new TreeMap<>();
    private final List<String> handled = new ArrayList<>();
    private List<String> inUse = NODES;

    @BeforeEach
    void breakTheLink() {
        Map<String, NodeInfo> infos = new TreeMap<>();
        NODES.forEach(name -> infos.put(name, new NodeInfo(name, "", "", "", "", true, false)));
        ClusterState state = new ClusterState(1, infos, Map.of());
        for (String name : NODES) {
            SimNode node = sim.start(name);
            PeerHealth health = new PeerHealth(node, node);
            node.repeat(Duration.ofSeconds(1), () -> inUse.forEach(health::watch));
            transports.put(name, new Detours(node, node, health, () -> state));
        }
        transports.get("b").serve(ECHO, (from, word) -> {
            handled.add(word);
            return word.isEmpty()
                    ? CompletableFuture.failedFuture(ErrorCode.BAD_REQUEST.error("nothing to echo"))
                    : CompletableFuture.completedFuture(word + " from " + from);
        });
        sim.run(Duration.ofSeconds(2));
        sim.network().isolate("a", List.of("b"));
    }

    private CompletableFuture<String> call(String word, Duration wait) {
        CompletableFuture<String> reply = transports.get("a").call("b", ECHO, word, Duration.ofSeconds(20));
        sim.run(wait);
        return reply;
    }

    @Test
    void aCallOnTheBrokenLinkFailsEarlyAndLaterOnesArriveOnceAsFromTheirSender() {
        assertThat(call("first", Duration.ofSeconds(2)).exceptionNow()).isInstanceOf(NoReply.class);
        assertThat(call("second", Duration.ofMillis(10))).isCompletedWithValue("second from a");
        assertThat(call("", Duration.ofMillis(10)).exceptionNow()).hasMessageContaining("nothing to echo");
        assertThat(handled).containsExactly("second", "");
    }

    /** As between busy nodes. */
    @Test
    void theWayRoundIsFoundAndKeptThoughEveryOtherLinkIsSlowish() {
        NODES.forEach(node -> sim.network().slowDown(node, Duration.ofMillis(60)));
        sim.run(Duration.ofSeconds(3));
        for (int call = 0; call < 40; call++) {
            assertThat(call("word", Duration.ofMillis(500))).as("call %d", call).isCompletedWithValue("word from a");
        }
    }

    @Test
    void anotherNodeStandsInWhenTheFirstFails() {
        sim.run(Duration.ofSeconds(2));
        sim.node("c").orElseThrow().pause();
        assertThat(call("first", Duration.ofSeconds(2))).isCompletedExceptionally();
        assertThat(call("second", Duration.ofMillis(10))).isCompletedWithValue("second from a");
    }

    /** As a node of a large cluster does, whose only business with the metadata's leader is to poll it. */
    @Test
    void callsWithoutPingsKeepTheWayRoundThatTheyTake() {
        sim.run(Duration.ofSeconds(2));
        inUse = List.of();
        for (int second = 0; second < 40; second++) {
            CompletableFuture<String> reply =
                    transports.get("a").withoutPings().call("b", ECHO, "word", Duration.ofSeconds(20));
            sim.run(Duration.ofSeconds(1));
            assertThat(reply).as("after %d s", second).isCompletedWithValue("word from a");
        }
    }

    @Test
    void theDirectLinkIsUsedAgainOnceItHeals() {
        sim.run(Duration.ofSeconds(5));
        sim.network().heal();
        sim.run(Duration.ofSeconds(1));
        sim.network().isolate("a", List.of("c", "d"));
        assertThat(call("word", Duration.ofMillis(10))).isCompletedWithValue("word from a");
    }
}
