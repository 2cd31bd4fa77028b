package io.cutline.cluster.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.NodeConfig;
import io.cutline.cluster.placement.InitialPlacement;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupChange;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.NodeInfo;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A thousand real clients and the real leader in simulated time, over a log that commits at once. */
class ManyNodesTest {
    private static final int NODES = 1000;
    private static final GroupInfo VOTERS = GroupInfo.unstarted(new UUID(0, 1), 0, 0, List.of("n0"));

    private final Simulation sim = new Simulation(1);
    private final List<MetadataClient> clients = new ArrayList<>();
    private final SimNode leader = sim.start("n0");

    @BeforeEach
    void startAllAtOnce(@TempDir Path folder) throws IOException {
        new MetadataService(
                        leader,
                        new InstantLog(leader),
                        leader,
                        Duration.ofMinutes(1),
                        NodeConfig.WRITE_LEASE,
                        sim.random())
                .open(folder, VOTERS, _ -> {});
        for (int i = 0; i < NODES; i++) {
            SimNode node = i == 0 ? leader : sim.start("n" + i);
            NodeInfo info = new NodeInfo(node.self(), node.self() + ":9300", "", "", "", true, false);
            clients.add(new MetadataClient(info, node, node, () -> Optional.of(VOTERS)));
        }
        clients.forEach(client -> client.start(_ -> true, () -> true, _ -> {}));
        sim.run(Duration.ofSeconds(5));
    }

    private ClusterState state() {
        return clients.getFirst().state();
    }

    @Test
    void theyJoinAndFollowChangesAtLittleCostAndASlowOneChangesNothing() {
        assertThat(clients).allMatch(client -> client.joined().isDone());
        // The model log cannot change its voters, so that move stays under way.
        List<GroupInfo> groups = createIndex();

        long calls = leader.calls();
        long bytes = leader.repliedBytes();
        start(groups);
        System.out.printf(
                "opening 480 groups: %d calls, %d KB%n",
                leader.calls() - calls, (leader.repliedBytes() - bytes) / 1000);
        assertThat(leader.calls() - calls).isLessThan(6000);
        assertThat(state().requireIndex("i").open()).isTrue();
        assertThat(clients).allMatch(client -> client.state().equals(state()));

        long version = state().version();
        calls = leader.calls();
        sim.network().slowDown("n7", Duration.ofSeconds(1));
        sim.run(Duration.ofSeconds(20));
        assertThat(leader.calls() - calls).isLessThan(20 * 520);
        assertThat(state().version()).isEqualTo(version);

        bytes = leader.repliedBytes();
        sim.node("n8").orElseThrow().crash();
        sim.run(Duration.ofSeconds(12));
        System.out.printf("one node down: %d KB%n", (leader.repliedBytes() - bytes) / 1000);
        assertThat(clients.getLast().state().isUp("n8")).isFalse();
        assertThat(leader.repliedBytes() - bytes).isLessThan(NODES * 500);
    }

    /** Such a node answers no roll call in time, but is heard far more often than it takes to be listed as down. */
    @Test
    void aFewSlowNodesDoNotKeepAnIndexFromOpening() {
        List<String> slow = List.of("n7", "n70", "n700");
        slow.forEach(node -> sim.network().slowDown(node, Duration.ofSeconds(1)));
        createIndex();
        for (int look = 0; look < 10 && !state().requireIndex("i").open(); look++) {
            start(state().dataGroups()
                    .filter(group -> !group.started() && slow.stream().noneMatch(group::isOn))
                    .toList());
        }
        assertThat(slow).allMatch(state()::isUp);
        assertThat(state().requireIndex("i").open()).isTrue();
    }

    private List<GroupInfo> createIndex() {
        IndexSettings settings = new IndexSettings(480, 2, 1);
        List<GroupInfo> groups = InitialPlacement.groups(state(), settings, sim.random());
        submit(new Command.CreateIndex(new IndexInfo("i", new UUID(0, 2), 0, false, settings, Mapping.EMPTY, groups)));
        sim.run(Duration.ofSeconds(2));
        return groups;
    }

    private void start(List<GroupInfo> groups) {
        for (GroupInfo group : groups) {
            submit(new Command.ChangeGroups(List.of(new GroupChange(group, group.settledOn(group.target())))));
            sim.run(Duration.ofMillis(4));
        }
        sim.run(Duration.ofSeconds(2));
    }

    private void submit(Command command) {
        clients.get(1).submit(command);
    }
}
