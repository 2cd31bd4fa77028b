package io.cutline.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.recovery.ReplicaCalls;
import io.cutline.cluster.recovery.ReplicaReport;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.NodeInfo;
import io.cutline.raft.RaftReplica;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** When an override may take a group's only host for lost. */
class SurveyTest {
    private static final GroupInfo GROUP = new GroupInfo(new UUID(0, 1), 0, 1, List.of("n0"), List.of("n0"));

    private static List<String> undecided(boolean up, Map<String, ReplicaCalls.NodeReport> reports) {
        NodeInfo node = new NodeInfo("n0", "", "", "", "", up, false);
        return new Survey(new ClusterState(1, Map.of("n0", node), Map.of()), true, reports).undecided(GROUP);
    }

    private static Map<String, ReplicaCalls.NodeReport> closed(boolean intact, String trouble) {
        ReplicaReport report = new ReplicaReport(intact, Optional.empty(), false, trouble);
        return Map.of("n0", new ReplicaCalls.NodeReport(1, Map.of(GROUP.id(), report)));
    }

    private static Map<String, ReplicaCalls.NodeReport> following(boolean intact, String... voters) {
        var status = new RaftReplica.Status(RaftReplica.Role.FOLLOWER, 1, Optional.empty(), List.of(voters), 0, 0);
        var running =
                new ReplicaReport.Running(status, false, 0, new long[1], false, Optional.of(0L), Optional.empty());
        ReplicaReport report = new ReplicaReport(intact, Optional.of(running), false, "");
        return Map.of("n0", new ReplicaCalls.NodeReport(1, Map.of(GROUP.id(), report)));
    }

    /** Either would go on with a move, to a voter that the override then deletes. */
    @Test
    void anOnlyVoterBetweenTwoTermsAndANewVoterAreWaitedFor() {
        assertThat(undecided(true, following(true, "n0"))).containsExactly("n0");
        assertThat(undecided(true, following(false, "n0", "n1"))).containsExactly("n0");
        assertThat(undecided(true, following(true, "n0", "n1"))).isEmpty();
    }

    @Test
    void aSilentNodeIsLostOnlyIfItIsListedAsDown() {
        assertThat(undecided(true, Map.of())).containsExactly("n0");
        assertThat(undecided(false, Map.of())).isEmpty();
    }

    @Test
    void aNodeThatAnswersIsLostOnlyOnceItHasFoundItsFilesWanting() {
        assertThat(undecided(false, Map.of("n0", new ReplicaCalls.NodeReport(0, Map.of()))))
                .containsExactly("n0");
        assertThat(undecided(true, closed(true, ""))).containsExactly("n0");
        assertThat(undecided(true, closed(true, "No space left on device"))).containsExactly("n0");
        assertThat(undecided(true, closed(false, ""))).containsExactly("n0");
        assertThat(undecided(true, closed(false, "its files are missing"))).isEmpty();
    }
}
