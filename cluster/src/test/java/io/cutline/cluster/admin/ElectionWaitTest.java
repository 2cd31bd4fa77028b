package io.cutline.cluster.admin;

import static io.cutline.raft.RaftReplica.Role.FOLLOWER;
import static io.cutline.raft.RaftReplica.Role.LEADER;
import static io.cutline.raft.RaftReplica.Role.RECOVERING;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.recovery.ReplicaCalls;
import io.cutline.cluster.recovery.ReplicaReport;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.raft.RaftReplica;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ElectionWaitTest {
    private static final List<String> NODES = List.of("n0", "n1", "n2");
    private static final GroupInfo GROUP = new GroupInfo(new UUID(0, 1), 0, 1, NODES, NODES);
    private static final ClusterState STATE = ClusterState.EMPTY.withIndex(
            new IndexInfo("i", new UUID(0, 2), 0, true, new IndexSettings(1, 2, 1), Mapping.EMPTY, List.of(GROUP)));

    private Duration now = Duration.ZERO;

    private static Survey of(RaftReplica.Role... roles) {
        Map<String, ReplicaCalls.NodeReport> reports = new HashMap<>();
        for (int i = 0; i < roles.length; i++) {
            var status = new RaftReplica.Status(roles[i], 1, Optional.empty(), NODES, 0, 0);
            var running = new ReplicaReport.Running(
                    status, roles[i] == LEADER, 0, new long[1], false, Optional.of(0L), Optional.empty());
            var report = new ReplicaReport(true, Optional.of(running), false, "");
            reports.put(NODES.get(i), new ReplicaCalls.NodeReport(1, Map.of(GROUP.id(), report)));
        }
        return new Survey(STATE, true, reports);
    }

    private Optional<String> leaderReported(Survey first, Survey later) throws Exception {
        ElectionWait.Surveyor surveyor = _ -> {
            now = now.plusMillis(100);
            return later;
        };
        return ElectionWait.outwait(first, surveyor, () -> now.toNanos()).leader(GROUP);
    }

    @Test
    void aHandOverIsNotReportedAsAGroupWithoutALeader() throws Exception {
        assertThat(leaderReported(of(FOLLOWER, FOLLOWER, FOLLOWER), of(FOLLOWER, LEADER, FOLLOWER)))
                .contains("n1");
        assertThat(now).isEqualTo(Duration.ofMillis(100));
    }

    @Test
    void anElectionThatDoesNotEndIsSoonReported() throws Exception {
        assertThat(leaderReported(of(FOLLOWER, FOLLOWER), of(FOLLOWER, FOLLOWER)))
                .isEmpty();
        assertThat(now).isEqualTo(Duration.ofSeconds(2));
    }

    @Test
    void aGroupThatCannotElectIsReportedAtOnce() throws Exception {
        assertThat(leaderReported(of(FOLLOWER, RECOVERING), of(LEADER, FOLLOWER)))
                .isEmpty();
    }
}
