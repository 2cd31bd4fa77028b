package io.cutline.cluster.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.NodeInfo;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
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

    @Test
    void aSingleNodeIsListedAtItsNewAddressBeforeANewcomerIs() {
        NodeInfo moved = new NodeInfo("a", "there:1", "", "", "", true, false);
        NodeInfo newcomer = new NodeInfo("b", "new:1", "", "", "", true, false);
        ClusterState state = new ClusterState(
                1,
                Map.of("a", new NodeInfo("a", "here:1", "", "", "", true, false)),
                Map.of(),
                new GroupInfo(new UUID(0, 1), 0, 0, List.of("a"), List.of("a")));
        Heartbeats heartbeats = new Heartbeats(0);

        heartbeats.heard(pollOf(newcomer), 1);
        assertThat(heartbeats.corrections(state, 1)).isEmpty();
        heartbeats.heard(pollOf(moved), 2);
        assertThat(heartbeats.corrections(state, 2)).containsExactly(moved.withSupplanting(true));
        assertThat(heartbeats.corrections(state.withNodes(Map.of("a", moved)), 3))
                .containsExactly(newcomer);
    }

    @Test
    void timeAwayOutlastsAnElectionButNotAReturn() {
        Duration minute = Duration.ofMinutes(1);
        NodeInfo node = new NodeInfo("a", "here:1", "", "", "", true, false);
        ClusterState down = new ClusterState(1, Map.of("a", node.asDown()), Map.of());
        Absences absences = new Absences();
        absences.look(down, 0);
        long elected = minute.toNanos();
        long listened = elected + PACE.down().toNanos();
        Heartbeats heartbeats = new Heartbeats(elected);

        assertThat(heartbeats.goneFor(minute, absences, down, listened - 1)).isEmpty();
        assertThat(heartbeats.goneFor(minute, absences, down, listened)).containsExactly("a");

        absences.look(new ClusterState(2, Map.of("a", node), Map.of()), elected);
        ClusterState downAgain = new ClusterState(3, down.nodes(), Map.of());
        absences.look(downAgain, elected);
        assertThat(heartbeats.goneFor(minute, absences, downAgain, listened)).isEmpty();
    }

    private static MetadataCalls.Poll pollOf(NodeInfo node) {
        return new MetadataCalls.Poll(
                node,
                MetadataCalls.Stamp.NONE,
                0,
                Set.of(),
                0,
                false,
                Optional.empty(),
                Optional.empty(),
                Set.of(),
                Map.of(),
                Set.of());
    }
}
