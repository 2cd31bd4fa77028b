package io.cutline.cluster.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.NodeConfig;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.Holder;
import io.cutline.metadata.Incarnation;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.LastServed;
import io.cutline.metadata.NodeInfo;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** n1 has an index's only replica and falls silent. Another process takes its name and its address. */
class IncarnationTest {
    private static final List<String> NODES = List.of("n0", "n1", "n2");
    private static final GroupInfo VOTERS = GroupInfo.unstarted(new UUID(0, 1), 0, 0, NODES);
    private static final GroupInfo GROUP = new GroupInfo(new UUID(1, 1), 0, 1, List.of("n1"), List.of("n1"));
    private static final Incarnation FIRST = new Incarnation(1, 1, 1);

    private final Simulation sim = new Simulation(1);
    private MetadataReplica replica;
    private MetadataClient first;

    @BeforeEach
    void form(@TempDir Path folder) throws IOException {
        SimNode leader = sim.start("n0");
        var service = new MetadataService(
                leader, new InstantLog(leader), leader, Duration.ofHours(1), NodeConfig.WRITE_LEASE, sim.random());
        replica = (MetadataReplica) service.open(folder, VOTERS, _ -> {});
        start(leader, "n0", FIRST);
        start(sim.start("n2"), "n2", FIRST);
        first = start(sim.start("n1"), "n1", FIRST);
        first.submit(new Command.CreateIndex(new IndexInfo(
                "i", new UUID(0, 2), 0, true, new IndexSettings(1, 0, 1), Mapping.EMPTY, List.of(GROUP))));
        sim.run(Duration.ofSeconds(1));
        sim.network().isolate("n1", NODES);
    }

    @Test
    void aProcessThatWasReplacedGetsNoMoreLeasesAndIsRefused() {
        MetadataClient second = replace(new Incarnation(2, 2, 2));
        assertThat(LastServed.byLeasedPredecessor(replica.state(), GROUP)).isTrue();

        sim.network().heal();
        sim.run(Duration.ofSeconds(20));

        assertThat(first.holdsWriteLease()).isFalse();
        assertThat(first.refused()).isCompleted();
        assertThat(second.holdsWriteLease()).isTrue();
    }

    @Test
    void aCopyOnAnotherMachineIsInDoubtWhateverTheOriginalSays() {
        MetadataClient second = replace(new Incarnation(2, 2, 2));
        LastServed note = replica.state().lastServed().getFirst();

        second.submit(new Command.Resume(note, "n1", Optional.of(FIRST)));
        sim.run(Duration.ofSeconds(1));

        assertThat(replica.state().lastServed()).containsExactly(note);
        assertThat(note.hasStayedWith(Holder.of(second.self()))).isFalse();
    }

    @Test
    void aRebootNeedsNoOperatorOnceTheLeaseHasLapsed() {
        Holder second = Holder.of(replace(new Incarnation(2, 2, 1)).self());
        assertThat(replica.state().holdersNamed("n1")).hasSize(2);

        sim.run(NodeConfig.WRITE_LEASE);

        assertThat(replica.state().holdersNamed("n1")).containsExactly(second);
        assertThat(replica.state().lastServed()).singleElement().matches(note -> note.hasStayedWith(second));
    }

    @Test
    void aNewcomerDoesNotEndADeletionForAForgottenNodeOfItsName() {
        List<String> hosts = List.of("n0", "n3", "n4");
        sim.network().heal();
        MetadataClient forgotten = start(sim.start("n3"), "n3", FIRST);
        // Otherwise a fifth node would make it a voter of the metadata.
        first.submit(new Command.Drain("n3", true));
        sim.run(Duration.ofSeconds(1));
        start(sim.start("n4"), "n4", FIRST);
        first.submit(new Command.CreateIndex(new IndexInfo(
                "j",
                new UUID(0, 3),
                0,
                true,
                new IndexSettings(1, 2, 1),
                Mapping.EMPTY,
                List.of(new GroupInfo(new UUID(1, 2), 0, 1, hosts, hosts)))));
        sim.run(Duration.ofSeconds(1));
        List.of("n3", "n4").forEach(node -> sim.network().isolate(node, List.of("n0", "n1", "n2", "n5")));
        first.submit(new Command.DeleteIndex("j"));
        sim.run(Duration.ofSeconds(10));
        var forgetting = first.submit(new Command.ForgetNode("n3"));
        sim.run(Duration.ofSeconds(1));
        assertThat(forgetting).isCompleted();

        start(sim.start("newcomer"), "n3", new Incarnation(2, 2, 2));

        assertThat(sim.runUntil(() -> !replica.state().deletions().containsKey("j"), Duration.ofMinutes(2)))
                .isTrue();
        assertThat(forgotten.holdsWriteLease()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"1,1", "1,2", "2,1"})
    void aRestartWithTheSameSocketOrLockLeavesNothingToWaitFor(long socket, long lock) {
        MetadataClient second = replace(new Incarnation(socket, lock, lock));

        assertThat(replica.state().holdersNamed("n1")).containsExactly(Holder.of(second.self()));
        assertThat(replica.state().lastServed()).isEmpty();
        assertThat(second.holdsWriteLease()).isTrue();
    }

    private MetadataClient replace(Incarnation incarnation) {
        return start(sim.start("successor"), "n1", incarnation);
    }

    private MetadataClient start(SimNode node, String name, Incarnation incarnation) {
        NodeInfo info = new NodeInfo(name, name, "", "", "", true, false).withIncarnation(Optional.of(incarnation));
        var client = new MetadataClient(info, node, node, () -> Optional.of(VOTERS));
        client.start(_ -> true, () -> client.state().deletions().isEmpty(), _ -> {});
        sim.run(Duration.ofSeconds(5));
        return client;
    }
}
