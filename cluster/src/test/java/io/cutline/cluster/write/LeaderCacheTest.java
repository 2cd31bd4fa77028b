package io.cutline.cluster.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.data.FixedCatalog;
import io.cutline.cluster.data.GroupCalls;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.NodeInfo;
import io.cutline.net.health.PeerHealth;
import io.cutline.shard.Write;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node whose writes to twenty groups get no answer from their leader, and how often it asks who leads. */
class LeaderCacheTest {
    private static final List<String> MEMBERS = List.of("a", "b", "c");
    private static final int GROUPS = 20;

    private final Simulation sim = new Simulation(1);
    private final Map<String, Integer> writesByNode = new TreeMap<>();
    private String leader = "a";
    private long term = 1;

    @BeforeEach
    void startWrites() {
        List<GroupInfo> groups = IntStream.range(0, GROUPS)
                .mapToObj(shard -> new GroupInfo(new UUID(1, shard), shard, 1, MEMBERS, MEMBERS))
                .toList();
        var index = new IndexInfo("i", new UUID(0, 0), 0, true, new IndexSettings(GROUPS, 2, 1), Mapping.EMPTY, groups);
        Map<String, NodeInfo> infos = new TreeMap<>();
        for (String name : MEMBERS) {
            infos.put(name, new NodeInfo(name, "", "", "", "", true, false));
            SimNode node = sim.start(name);
            var _ = new PeerHealth(node, node);
            node.serve(
                    GroupCalls.STATUS,
                    (_, _) -> CompletableFuture.completedFuture(
                            name.equals(leader) ? new GroupCalls.Leading.Yes(term, 0) : new GroupCalls.Leading.No()));
            node.serve(GroupCalls.REQUEST, (_, _) -> {
                writesByNode.merge(name, 1, Integer::sum);
                return new CompletableFuture<>();
            });
        }
        SimNode client = sim.start("client");
        PeerHealth health = new PeerHealth(client, client);
        client.repeat(Duration.ofSeconds(1), () -> MEMBERS.forEach(health::watch));
        new Documents(
                        health.transport(),
                        client,
                        health,
                        new FixedCatalog(new ClusterState(1, infos, Map.of("i", index))))
                .write(
                        index,
                        IntStream.range(0, 500)
                                .<Write>mapToObj(id -> new Write.Create("id" + id, new byte[0]))
                                .toList());
        sim.run(Duration.ofSeconds(1));
        assertThat(writesByNode).isEqualTo(Map.of("a", GROUPS));
        sim.takeCallCounts();
    }

    private void elect(String node) {
        leader = node;
        term++;
    }

    @Test
    void aLeaderThatIsOnlyBusyIsSeldomAskedAboutAndItsSuccessorIsStillFound() {
        sim.run(Duration.ofSeconds(4));
        assertThat(sim.takeCallCounts().get(GroupCalls.STATUS.name())).isLessThan(20 * 4);
        elect("b");
        sim.run(Duration.ofSeconds(5));
        assertThat(writesByNode).containsEntry("b", GROUPS);
    }

    /** Replicas that are short of CPU lose their leaders, and must have some left to elect others. */
    @Test
    void replicasThatAnswerLateAreAskedLessOften() {
        elect("nobody");
        sim.node("a").orElseThrow().crash();
        MEMBERS.forEach(node -> sim.network().slowDown(node, Duration.ofMillis(300)));
        sim.run(Duration.ofSeconds(6));

        assertThat(sim.takeCallCounts().get(GroupCalls.STATUS.name())).isLessThan(GROUPS * 6 * 5);

        sim.network().heal();
        elect("b");
        sim.run(Duration.ofSeconds(2));

        assertThat(writesByNode).containsEntry("b", GROUPS);
    }

    @Test
    void aNodeThatIsSecondsAwayStillFindsTheSuccessor() {
        sim.network().slowDown("client", Duration.ofSeconds(5));
        sim.node("a").orElseThrow().crash();
        elect("b");
        sim.run(Duration.ofSeconds(18));

        assertThat(writesByNode).containsEntry("b", GROUPS);
    }

    @Test
    void aWriteGoesToTheSuccessorAsSoonAsThatIsKnown() {
        sim.node("a").orElseThrow().pause();
        elect("b");
        while (!sim.takeCallCounts().containsKey(GroupCalls.STATUS.name())) {
            sim.run(Duration.ofMillis(1));
        }
        sim.run(Duration.ofMillis(30));
        assertThat(writesByNode).containsKey("b");
    }

    @Test
    void theSuccessorOfASilentLeaderIsFoundPromptly() {
        sim.node("a").orElseThrow().pause();
        sim.run(Duration.ofSeconds(1));
        elect("b");
        sim.run(Duration.ofMillis(700));
        assertThat(writesByNode).containsEntry("b", GROUPS);
    }
}
