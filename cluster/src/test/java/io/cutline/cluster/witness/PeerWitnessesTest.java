package io.cutline.cluster.witness;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.data.LogLineage;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.OtherClocks;
import io.cutline.net.health.PeerHealth;
import io.cutline.net.health.SecondClock;
import io.cutline.net.transport.ClockReading;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An only replica on node a, whose one peer is b. */
class PeerWitnessesTest {
    private static final ClusterState STATE = new ClusterState(
            1, Map.of("a", up("a"), "b", up("b")), Map.of(), GroupInfo.unstarted(new UUID(0, 0), 0, 0, List.of("b")));

    private record Catalog(ClusterState state, OtherClocks otherClocks) implements MetadataView {
        @Override
        public CompletableFuture<ClusterState> sync() {
            return CompletableFuture.completedFuture(state);
        }
    }

    private final Simulation sim = new Simulation(1);
    private final SimNode a = sim.start("a");
    private final SimNode b = sim.start("b");
    private final SecondClock clock = new SecondClock(new PeerHealth(a, a), a, () -> Instant.EPOCH, () -> STATE);
    private final PeerWitnesses witnesses = new PeerWitnesses(a, a, new Catalog(STATE, clock));
    private Duration syncTime = Duration.ZERO;
    private boolean isNoted;

    private static NodeInfo up(String name) {
        return new NodeInfo(name, "", "", "", "", true, false);
    }

    @BeforeEach
    void meet() {
        var _ = new PeerHealth(b, b);
        a.tellOfReplies((peer, rpc, sentNanos, peerNanos) ->
                clock.hear(new ClockReading(peer.self(), peer.clock().id(), rpc, sentNanos, peerNanos)));
        PeerWitnesses.serve(b, (_, _) -> {
            CompletableFuture<Void> synced = new CompletableFuture<>();
            b.schedule(syncTime, () -> synced.complete(null));
            return synced.thenRun(() -> isNoted = true);
        });
    }

    /** Gives whether the peer had noted the entry by the time of the acknowledgement. */
    private CompletableFuture<Boolean> tell() {
        return witnesses
                .tell(new UUID(0, 1), new WitnessedEntry(0, LogLineage.Mark.NONE))
                .thenApply(_ -> isNoted);
    }

    @ParameterizedTest
    @CsvSource({"2000, 0", "4000, 0", "0, 3000"})
    void aPeerThatIsInReachIsWaitedFor(int millisAway, int syncMillis) {
        sim.network().slowDown("a", "b", Duration.ofMillis(millisAway));
        syncTime = Duration.ofMillis(syncMillis);
        sim.run(Duration.ofSeconds(10));

        CompletableFuture<Boolean> wasNoted = tell();
        sim.run(Duration.ofSeconds(5));

        assertThat(wasNoted).isCompletedWithValue(true);
    }

    /** Promise 8 makes it go on. If its disk is then rolled back, no node knows of the write. */
    @Test
    void expectedToFailSoIsOneThatIsCutOff() {
        sim.run(Duration.ofSeconds(10));
        sim.network().isolate("a", List.of("b"));

        CompletableFuture<Boolean> wasNoted = tell();
        sim.run(Duration.ofMillis(1100));

        assertThat(wasNoted).isCompletedWithValue(false);
    }
}
