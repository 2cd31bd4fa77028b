package io.cutline.cluster.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.NodeConfig;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.OtherClocks;
import io.cutline.metadata.Restoring;
import io.cutline.raft.RaftReplica.Role;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When the metadata's leader replaces a group that has not started. No replica runs here, so none ever does. */
class UnstartedGroupsTest {
    private static final List<String> FOUNDER = List.of("n0");
    private static final GroupInfo FOUNDED = GroupInfo.unstarted(new UUID(0, 1), 0, 0, FOUNDER);
    private static final GroupInfo VOTERS = FOUNDED.settledOn(List.of("n0", "n1", "n2", "n3", "n4"));

    private final Simulation sim = new Simulation(1);
    private final SimNode voter = sim.start("n0");
    private final InstantLog log = new InstantLog(voter);
    private final Set<String> slowDisks = new HashSet<>();
    private MetadataReplica replica;

    @BeforeEach
    void form(@TempDir Path folder) throws IOException {
        var service =
                new MetadataService(voter, log, voter, Duration.ofMinutes(1), NodeConfig.WRITE_LEASE, sim.random());
        replica = (MetadataReplica) service.open(folder, FOUNDED, _ -> {});
        for (int i = 0; i < 14; i++) {
            SimNode node = i == 0 ? voter : sim.start("n" + i);
            var info = new NodeInfo(node.self(), node.self(), "", "", "", true, false);
            var client = new MetadataClient(
                    info,
                    node,
                    node,
                    OtherClocks.NONE,
                    () -> Optional.of(FOUNDED),
                    () -> Duration.ZERO,
                    () -> slowDisks.contains(node.self()),
                    StateKeeper.NONE);
            client.start(_ -> true, () -> true, _ -> {});
            if (i == 0) {
                service.askThrough(client);
            }
        }
        sim.run(Duration.ofSeconds(2));
        apply(new Command.SetVoters(VOTERS, 0));
    }

    /** The voter applies the creation, and later leads. One group has a node that is down, and the other stalls. */
    @ParameterizedTest
    @CsvSource({
        "nothing, true",
        "a restart, false",
        "a lone voter's restart, false",
        "a recovery election, false",
        "an accepted loss, false"
    })
    void notIfTheMetadataMayHaveGoneBack(String fault, boolean replaced) {
        log.members = fault.contains("lone") ? FOUNDER : VOTERS.members();
        log.role = fault.equals("a restart") ? Role.RECOVERING : Role.FOLLOWER;
        List<GroupInfo> groups = create(List.of("down", "n3"));
        if (fault.contains("election")) {
            log.recoveryElectionNanos = voter.nanoTime();
        } else if (fault.contains("loss")) {
            apply(new Command.SetVoters(VOTERS.rescuedOn(VOTERS.members()), 0));
        }
        log.role = Role.LEADER;
        sim.run(Duration.ofMinutes(2));

        assertThat(replica.state().dataGroups()).hasSize(2).allMatch(group -> groups.contains(group) != replaced);
    }

    @ParameterizedTest
    @CsvSource({"1, true", "2, true", "3, false", "6, false"})
    void atOnceIfFewNodesFallSilentAndOtherwiseOnlyIfTheyStaySo(int count, boolean atOnce) {
        List<String> silent =
                IntStream.range(10 - count, 10).mapToObj(i -> "n" + i).toList();
        List<GroupInfo> groups = create(silent);
        silent.forEach(node -> sim.node(node).orElseThrow().pause());
        sim.run(Duration.ofSeconds(6));
        assertThat(replica.state().dataGroups()).allMatch(group -> groups.contains(group) != atOnce);

        sim.run(Duration.ofSeconds(20));
        assertThat(replica.state().dataGroups()).noneMatch(groups::contains);
    }

    @ParameterizedTest
    @CsvSource({"nothing, true", "a recovery election, false", "starved nodes, false"})
    void soonIfANodeSaysThatItsDiskIsBad(String besides, boolean replaced) {
        GroupInfo group = create(List.of("n9")).getFirst();
        if (besides.contains("election")) {
            log.recoveryElectionNanos = voter.nanoTime();
        } else if (besides.contains("starved")) {
            List.of("n10", "n11", "n12")
                    .forEach(node -> sim.node(node).orElseThrow().pause());
        }
        sim.run(Duration.ofSeconds(3));
        slowDisks.add("n9");
        sim.run(Duration.ofSeconds(4));

        assertThat(replica.state().dataGroups())
                .singleElement()
                .matches(now -> replaced ? !now.isOn("n9") : now.equals(group));
    }

    /** A node that has not been heard may know of a state in which the index was open. */
    @ParameterizedTest
    @CsvSource({"true", "false"})
    void aRestoresGroupIsBeyondDoubtOnceEveryNodeHasBeenHeard(boolean allHeard) {
        if (!allHeard) {
            apply(new Command.SeeNodes(List.of(new NodeInfo("away", "away", "", "", "", false, false))));
        }
        GroupInfo group = GroupInfo.unstarted(new UUID(2, 0), 0, 1, List.of("n1", "n2", "n9"));
        var index = new IndexInfo("i", new UUID(0, 2), 0, false, IndexSettings.DEFAULT, Mapping.EMPTY, List.of(group));
        apply(new Command.CreateIndex(
                index.restoredFrom(new Restoring("r", "s", new UUID(0, 3), "", Optional.empty()))));
        log.recoveryElectionNanos = voter.nanoTime();
        sim.run(Duration.ofSeconds(10));
        sim.node("n9").orElseThrow().pause();
        sim.run(Duration.ofSeconds(30));

        assertThat(replica.state().dataGroups()).singleElement().matches(now -> now.isOn("n9") != allHeard);
    }

    /** A group for each of these nodes, with two others. */
    private List<GroupInfo> create(List<String> nodes) {
        List<GroupInfo> groups = IntStream.range(0, nodes.size())
                .mapToObj(i -> GroupInfo.unstarted(new UUID(2, i), i, 1, List.of("n1", "n2", nodes.get(i))))
                .toList();
        var settings = new IndexSettings(groups.size(), 2, 1);
        apply(new Command.CreateIndex(new IndexInfo("i", new UUID(0, 2), 0, false, settings, Mapping.EMPTY, groups)));
        return groups;
    }

    private void apply(Command command) {
        replica.submit(1, new MetadataMachine.Request(new UUID(1, sim.random().nextLong()), command));
        sim.run(Duration.ofSeconds(1));
    }
}
