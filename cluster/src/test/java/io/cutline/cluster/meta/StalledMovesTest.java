package io.cutline.cluster.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.NodeConfig;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.NodeInfo;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** n1 is drained, and only n0 can take its replicas. None runs here, so no move ends. */
class StalledMovesTest {
    private static final GroupInfo VOTERS = GroupInfo.unstarted(new UUID(0, 1), 0, 0, List.of("n0", "n1"));

    private final Simulation sim = new Simulation(1);

    @Test
    void groupsWithoutALeaderHoldUpEachOtherButNoSoundOne(@TempDir Path folder) throws IOException {
        SimNode leader = sim.start("n0");
        new MetadataService(
                        leader,
                        new InstantLog(leader),
                        leader,
                        Duration.ofHours(1),
                        NodeConfig.WRITE_LEASE,
                        sim.random())
                .open(folder, VOTERS, _ -> {});
        IndexInfo red = index("red", 1, 5);
        MetadataClient client = start(leader, red);
        start(sim.start("n1"), red);
        sim.run(Duration.ofSeconds(2));

        client.submit(new Command.Together(List.of(
                new Command.CreateIndex(red),
                new Command.CreateIndex(index("sound", 2, 3)),
                new Command.Drain("n1", true))));
        sim.run(Duration.ofSeconds(2));

        assertThat(client.state().requireIndex("sound").groups())
                .filteredOn(GroupInfo::moving)
                .hasSize(2);
        assertThat(client.state().requireIndex("red").groups())
                .filteredOn(GroupInfo::moving)
                .hasSize(2);
    }

    private static MetadataClient start(SimNode node, IndexInfo red) {
        var client = new MetadataClient(
                new NodeInfo(node.self(), node.self(), "", "", "", true, false), node, node, () -> Optional.of(VOTERS));
        client.reportStalled(red.groups().stream().map(GroupInfo::id).collect(Collectors.toSet()));
        client.start(_ -> true, () -> true, _ -> {});
        return client;
    }

    private static IndexInfo index(String name, int number, int shards) {
        List<GroupInfo> groups = IntStream.range(0, shards)
                .mapToObj(shard -> new GroupInfo(new UUID(number, shard), shard, 1, List.of("n1"), List.of("n1")))
                .toList();
        return new IndexInfo(
                name, new UUID(9, number), 0, true, new IndexSettings(shards, 0, 1), Mapping.EMPTY, groups);
    }
}
