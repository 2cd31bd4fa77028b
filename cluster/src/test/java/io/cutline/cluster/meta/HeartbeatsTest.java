package io.cutline.cluster.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.net.state.ClusterState;
import io.cutline.net.state.NodeInfo;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Who has a name, as the metadata's leader sees it. */
class HeartbeatsTest {
    private static final MembershipTimeouts PACE = new MembershipTimeouts(3);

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
