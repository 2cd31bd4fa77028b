package io.cutline.cluster.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.state.ClusterState;
import io.cutline.cluster.state.NodeInfo;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Who has a name, as its node and the metadata's leader see it. */
class NameClaimTest {
    private static final MembershipTimeouts PACE = new MembershipTimeouts(3);

    private long nowNanos;
    private final NameClaim claim = new NameClaim(() -> nowNanos);

    private void pollAfter(Duration time) {
        nowNanos += time.toNanos();
        claim.polling(PACE);
    }

    /** What is asked on waking, before the thread that polls has run. */
    private CompletableFuture<Void> hang() {
        pollAfter(Duration.ZERO);
        nowNanos += PACE.down().toNanos();
        CompletableFuture<Void> asked = claim.upheld();
        pollAfter(Duration.ZERO);
        return asked;
    }

    @Test
    void aNodeThatIsOnlyCutOffNeverWaits() {
        pollAfter(Duration.ZERO);
        for (int miss = 0; miss < 20; miss++) {
            pollAfter(PACE.silent().plus(PACE.retryPause()));
            assertThat(claim.upheld()).isCompleted();
        }
    }

    @Test
    void aNodeThatWakesWaitsForALeaderThatWasConfirmedSince() {
        CompletableFuture<Void> asked = hang();
        claim.granted(nowNanos - 1);
        pollAfter(PACE.hold());
        assertThat(asked).isNotDone();

        claim.granted(nowNanos);
        pollAfter(Duration.ZERO);
        assertThat(asked).isCompleted();
    }

    @Test
    void aNodeThatWakesAndFindsNoLeaderGoesOn() {
        CompletableFuture<Void> asked = hang();
        for (int second = 0; second < NameClaim.PATIENCE.toSeconds(); second++) {
            assertThat(asked).isNotDone();
            pollAfter(Duration.ofSeconds(1));
        }
        assertThat(asked).isCompleted();
    }

    @Test
    void aNameThatIsTakenStaysSoWhileNobodyAnswers() {
        CompletableFuture<Void> asked = hang();
        claim.takenBy("elsewhere:1");
        for (int miss = 0; miss < 20; miss++) {
            pollAfter(PACE.silent());
            assertThat(asked).isCompletedExceptionally();
            assertThat(claim.upheld()).isCompletedExceptionally();
        }
    }

    @Test
    void aNewLeaderKeepsANameForItsListedNodeUntilThatIsSilentForLong() {
        NodeInfo listed = new NodeInfo("a", "here:1", "", "", "", true, false);
        NodeInfo twin = new NodeInfo("a", "there:1", "", "", "", true, false);
        ClusterState state = new ClusterState(1, Map.of("a", listed), Map.of());
        Heartbeats heartbeats = new Heartbeats(0);

        assertThat(heartbeats.rival(twin, state, 1)).contains("here:1");
        assertThat(heartbeats.rival(listed, state, 1)).isEmpty();
        assertThat(heartbeats.rival(twin, state, PACE.down().toNanos())).isEmpty();
        assertThat(heartbeats.rival(twin, state.withNodes(Map.of("a", listed.asDown())), 1))
                .isEmpty();
    }
}
