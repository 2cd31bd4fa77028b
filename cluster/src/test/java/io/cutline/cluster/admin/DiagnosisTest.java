package io.cutline.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.disk.DiskRoom;
import io.cutline.cluster.meta.Command;
import io.cutline.cluster.recovery.ReplicaCalls.Divergences;
import io.cutline.cluster.recovery.ReplicaCalls.NodeReport;
import io.cutline.cluster.recovery.ReplicaReport;
import io.cutline.core.data.Mapping;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.Health;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.NodeTraits;
import io.cutline.metadata.Reshape;
import io.cutline.metadata.ReshapeChange;
import io.cutline.raft.RaftReplica;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Health says what a group waits for. The group is on n0 to n2, and n3 holds three others. */
class DiagnosisTest {
    private static final long GB = 1L << 30;
    private static final List<String> HOSTS = List.of("n0", "n1", "n2");
    private static final List<String> OTHER_VOTERS = List.of("n1", "n2", "n3");
    private static final GroupInfo GROUP = new GroupInfo(new UUID(0, 1), 0, 1, HOSTS, HOSTS);

    private final Map<String, NodeInfo> nodes = new TreeMap<>();
    private final Map<String, NodeReport> reports = new TreeMap<>();

    @BeforeEach
    void listNodes() {
        List.of("n0", "n1", "n2", "n3").forEach(node -> list(node, 0));
    }

    @Test
    void aLogThatNamesTheVotersOfAnotherHistoryNeedsTheOverride() {
        holds("n0", 1, HOSTS);
        holds("n1", 2, OTHER_VOTERS);
        holds("n2", 2, OTHER_VOTERS);
        assertThat(problems()).contains("[n3]", "cutline admin accept-data-loss orders");
    }

    @Test
    void replicasThatDifferAreNamed() {
        holds("n1", 1, HOSTS);
        assertThat(problems()).doesNotContain("differ");
        reports.put("n1", reports.get("n1").with(new Divergences(List.of("forgotten/x"), List.of(GROUP.id()))));
        assertThat(problems())
                .contains("the replicas on [n1] differ", "node n1 had replicas whose rows differed", "[forgotten/x]");
    }

    @Test
    void aLogThatHasMissedAMoveDoesNot() {
        holds("n1", 1, OTHER_VOTERS);
        assertThat(problems()).doesNotContain("accept-data-loss");
        holds("n2", 2, HOSTS);
        assertThat(problems()).doesNotContain("accept-data-loss");
    }

    @Test
    void aDeadVoterThatRestartedOnesWaitForIsNamed() {
        holds("n1", 1, HOSTS);
        holds("n2", 1, HOSTS);
        nodes.put("n0", nodes.get("n0").asDown());
        assertThat(problems()).contains("index [orders] waits for [n0]", "cutline admin accept-data-loss orders");
    }

    @Test
    void theWayOutForAHiddenIndexIsToEndItsReshape() {
        holds("n1", 1, HOSTS);
        holds("n2", 1, HOSTS);
        nodes.put("n0", nodes.get("n0").asDown());
        IndexInfo holder = state().requireIndex("others");
        var follower = new IndexInfo(
                "others", new UUID(2, 2), 0, true, new IndexSettings(1, 0, 1), Mapping.EMPTY, List.of(GROUP));
        ClusterState reshaping = new ReshapeChange.Begin(follower, new Reshape.Terms(holder.uuid(), 0, 1000), true)
                .applyTo(state().withoutIndex("orders"));
        ClusterState stopped = new Command.AcceptLoss("others", List.of(), List.of()).applyTo(reshaping);

        assertThat(Diagnosis.of(new Survey(reshaping, true, reports)).problems())
                .anyMatch(problem -> problem.endsWith("run: DELETE /others/_reshape"))
                .noneMatch(problem -> problem.contains("accept-data-loss _reshape"));
        assertThat(Diagnosis.of(new Survey(stopped, true, reports)).problems())
                .anyMatch(problem -> problem.endsWith("run: DELETE /others/_reshape?force=true"));
    }

    @Test
    void aNodeWithoutALeaseNamesNoIndexButCountsItsReplicas() {
        holds("n1", 1, HOSTS);
        assertThat(problems()).contains("orders");
        ClusterState state = state();
        Health health = Diagnosis.of(new Survey(state, false, false, reports));
        assertThat(health.status()).isEqualTo(Health.Status.RED);
        assertThat(health.problems().toString())
                .contains("no leader that this node can reach", "cannot tell which indices")
                .doesNotContain("orders");
        assertThat(health.replicas())
                .isEqualTo(Diagnosis.of(new Survey(state, true, reports)).replicas());
    }

    @Test
    void soIsANewcomerThatTheMetadataWaitsFor() {
        List<String> pair = List.of("n1", "n2");
        pair.forEach(node -> holds(node, 1, pair));
        ClusterState state =
                ClusterState.EMPTY.withNodes(nodes).withVoters(new GroupInfo(GROUP.id(), 0, 0, pair, HOSTS));
        assertThat(String.join(
                        "\n", Diagnosis.of(new Survey(state, false, reports)).problems()))
                .contains("the metadata waits for [n0]", "cutline admin accept-metadata-loss");
        assertThat(Diagnosis.of(new Survey(ClusterState.EMPTY, false, reports))
                        .problems()
                        .toString())
                .contains("waits for the metadata's voters [n1, n2]", "cutline admin accept-metadata-loss");
    }

    @Test
    void aRebuildThatFitsOnNoDiskIsNamed() {
        HOSTS.forEach(node -> holds(node, 1, HOSTS));
        report("n3", Map.of(), new DiskRoom(GB, Map.of()));
        assertThat(problems()).doesNotContain("room");
        nodes.put("n0", nodes.get("n0").asDown());
        assertThat(problems()).contains("index [orders] waits for room", "Free space");
        report("n3", Map.of(), new DiskRoom(3 * GB, Map.of()));
        assertThat(problems()).doesNotContain("room");
    }

    @Test
    void aDrainThatNoNodeCanRunIsNamed() {
        nodes.put("n0", nodes.get("n0").withDraining(true));
        list("n3", 3);
        assertThat(problems()).doesNotContain("room");
        list("n3", 2);
        assertThat(problems()).contains("index [orders] waits for room", "another group");
    }

    @Test
    void aDrainThatLeavesTooFewNodesIsNamed() {
        nodes.put("n3", nodes.get("n3").asDown());
        assertThat(problems()).doesNotContain("draining");
        nodes.put("n0", nodes.get("n0").withDraining(true));
        assertThat(problems()).contains("index [orders] waits for room", "n0, which is draining", "number_of_replicas");
    }

    private void list(String node, int mostGroups) {
        nodes.put(node, new NodeInfo(node, "", "", "", "", true, false, new NodeTraits(1, true, true, mostGroups)));
    }

    private void holds(String node, long term, List<String> voters) {
        var status = new RaftReplica.Status(RaftReplica.Role.RECOVERING, term, Optional.empty(), voters, 0, 0);
        var running =
                new ReplicaReport.Running(status, false, 0, new long[1], false, Optional.of(0L), Optional.empty());
        report(
                node,
                Map.of(GROUP.id(), new ReplicaReport(true, Optional.of(running), false, "")),
                new DiskRoom(0, Map.of(GROUP.id(), 2 * GB)));
    }

    private void report(String node, Map<UUID, ReplicaReport> replicas, DiskRoom room) {
        reports.put(node, new NodeReport(0, replicas, List.of(), WireLevel.NEWEST, List.of(), Optional.of(room)));
    }

    private String problems() {
        return String.join(
                "\n", Diagnosis.of(new Survey(state(), true, reports)).problems());
    }

    private ClusterState state() {
        List<GroupInfo> others = IntStream.range(0, 3)
                .mapToObj(shard -> new GroupInfo(new UUID(1, shard), shard, 1, List.of("n3"), List.of("n3")))
                .toList();
        return ClusterState.EMPTY
                .withNodes(nodes)
                .withIndex(new IndexInfo(
                        "orders", new UUID(2, 0), 0, true, new IndexSettings(1, 2, 1), Mapping.EMPTY, List.of(GROUP)))
                .withIndex(new IndexInfo(
                        "others", new UUID(2, 1), 0, true, new IndexSettings(3, 0, 1), Mapping.EMPTY, others));
    }
}
