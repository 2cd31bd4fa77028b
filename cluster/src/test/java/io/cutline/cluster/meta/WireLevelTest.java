package io.cutline.cluster.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.state.AccessChange;
import io.cutline.cluster.state.ClusterState;
import io.cutline.cluster.state.GroupInfo;
import io.cutline.cluster.state.NodeInfo;
import io.cutline.core.wire.WireLevel;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node of the first level beside one of this build, which leads the metadata. */
class WireLevelTest {
    private static final Command NEWER = new Command.ChangeAccess(
            List.of(new AccessChange.PutRole("analysts", AccessChange.Expect.NEW, Optional.empty(), Map.of())));

    private final Simulation sim = new Simulation(1);
    private final SimNode other = sim.start("other");

    @Test
    void nothingNewIsLoggedUntilEveryNodeKnowsIt(@TempDir Path folder) throws IOException {
        GroupInfo voters = GroupInfo.unstarted(new UUID(0, 0), 0, 0, List.of("new"));
        SimNode node = sim.start("new");
        new MetadataService(node, new InstantLog(node), node, Duration.ofHours(1), sim.random())
                .open(folder, voters, _ -> {});
        sim.run(Duration.ofSeconds(1));
        pollAt(0);
        var client = new MetadataClient(info("new"), node, node, () -> Optional.of(voters));
        client.start(_ -> true, _ -> {});
        pollAt(0);
        assertThat(client.state().isUp("other")).isTrue();
        assertThat(WireLevel.canRead(0, ClusterState.class, client.state())).isTrue();

        // Nor does it help that the older node is away.
        sim.run(Duration.ofMinutes(1));
        CompletableFuture<Long> early = client.submit(NEWER);
        sim.run(Duration.ofSeconds(1));
        assertThat(early.exceptionNow()).hasMessageContaining("needs a newer build on every node");

        pollAt(WireLevel.CURRENT);
        assertThat(client.state().level()).isEqualTo(WireLevel.CURRENT);
        client.submit(NEWER);
        assertThat(pollAt(0).exceptionNow()).hasMessageContaining("upgrade that node");
        assertThat(client.state().roles()).containsKey("analysts");

        // A node that starts asks for the state before it polls.
        var first = other.call("new", MetadataCalls.SYNC, new MetadataCalls.Stamp(0, 0), Duration.ofSeconds(1));
        sim.run(Duration.ofSeconds(1));
        assertThat(first.exceptionNow()).hasMessageContaining("node other runs a build of wire level 0");
    }

    private CompletableFuture<?> pollAt(int level) {
        var poll = new MetadataCalls.Poll(info("other"), MetadataCalls.Stamp.NONE, 0, Set.of(), level);
        CompletableFuture<?> answer = other.call("new", MetadataCalls.POLL, poll, Duration.ofSeconds(1));
        sim.run(Duration.ofSeconds(1));
        return answer;
    }

    private static NodeInfo info(String name) {
        return new NodeInfo(name, name + ":9300", "", "", "", true, false);
    }
}
