package io.cutline.cluster.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.NodeConfig;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Rights;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupChange;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.Role;
import io.cutline.metadata.User;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Six nodes, of which a, b and c hold the metadata. The user ana is deleted while some are cut off from it. */
class LoginsTest {
    private static final List<String> NODES = List.of("a", "b", "c", "d", "e", "f");

    private final Simulation simulation = new Simulation(1);
    private final Map<String, ClusterState> states = new HashMap<>();
    private final Map<String, Long> cutOffNanos = new HashMap<>();
    private final Map<String, Logins> logins = new HashMap<>();

    @Test
    void withEveryNodeThereNobodyWaits() {
        start(List.of(List.of("d")));
        CompletableFuture<Void> deleted = deleteAna();
        simulation.run(Duration.ofSeconds(1));
        assertThat(deleted).isCompleted();
    }

    @Test
    void aNodeThatIsAloneAdmitsNobodyOnceTheDeletionIsAcknowledged() {
        start(List.of(List.of("d", "e", "f")));
        cutOff("f");
        simulation.network().isolate("f", NODES.subList(0, 5));
        assertThat(awaited(deleteAna())).isCompleted();
        assertThat(awaited(logins.get("f").current())).isCompletedExceptionally();
    }

    @Test
    void aNodeThatReachesAGroupLearnsOfTheDeletionThere() {
        start(List.of(List.of("d", "e", "f")));
        cutOff("f");
        simulation.network().isolate("f", List.of("a", "b", "c"));
        assertThat(awaited(deleteAna())).isCompleted();
        assertThat(awaited(logins.get("f").current())).isCompleted();
        assertThat(logins.get("f").users()).isEmpty();
    }

    @Test
    void aNodeThatReachesAGroupLearnsOfAChangedRoleThere() {
        start(List.of(List.of("d", "e", "f")));
        cutOff("f");
        simulation.network().isolate("f", List.of("a", "b", "c"));
        Map<String, Role> roles = Map.of("ops", new Role(Rights.NONE, Map.of()));
        states.replaceAll((node, state) ->
                node.equals("f") ? state : state.withRoles(roles).withVersion(2));
        assertThat(awaited(logins.get("a").awaitKnown())).isCompleted();
        assertThat(awaited(logins.get("f").current())).isCompleted();
        assertThat(logins.get("f").known().roles()).isEqualTo(roles);
    }

    @Test
    void aMajorityThatIsCutOffGoesOnForItsLeaseAndTheDeletionWaitsThatOut() {
        start(List.of(List.of("d", "e", "f")));
        cutOff("e", "f");
        List.of("e", "f").forEach(node -> simulation.network().isolate(node, NODES.subList(0, 4)));
        CompletableFuture<Void> deleted = deleteAna();
        simulation.run(NodeConfig.WRITE_LEASE.minusSeconds(1));
        assertThat(awaited(logins.get("f").current())).isCompleted();
        assertThat(logins.get("f").users()).containsKey("ana");
        assertThat(deleted).isNotDone();

        assertThat(awaited(deleted)).isCompleted();
        assertThat(awaited(logins.get("f").current())).isCompletedExceptionally();
    }

    @Test
    void aReplacementDoesNotSpeakForAPredecessorThatMayWakeBesideANodeThatIsCutOff() {
        start(List.of(List.of("d", "e", "f")));
        Map<String, NodeInfo> nodes = new HashMap<>(states.get("a").nodes());
        nodes.put("e", nodes.get("e").withSupplanting(true));
        states.replaceAll((_, state) -> state.withNodes(nodes));
        cutOff("f");
        simulation.network().isolate("f", NODES.subList(0, 5));
        CompletableFuture<Void> deleted = deleteAna();
        simulation.run(NodeConfig.WRITE_LEASE.minusSeconds(1));
        assertThat(deleted).isNotDone();
    }

    @Test
    void aGroupThatIsBeingDeletedStillVouchesForANodeThatHasNotHeardOfThat() {
        start(List.of(List.of("f")));
        cutOff("f");
        simulation.network().isolate("f", NODES.subList(0, 5));
        states.replaceAll((node, state) -> node.equals("f") ? state : new Command.DeleteIndex("t").applyTo(state));
        assertThat(simulation.runUntil(deleteAna()::isDone, Duration.ofMinutes(2)))
                .isTrue();
        assertThat(awaited(logins.get("f").current())).isCompletedExceptionally();
    }

    @Test
    void soDoesOneThatHasJustGone() {
        start(List.of(List.of("d", "e", "f")));
        cutOff("e", "f");
        List.of("e", "f").forEach(node -> simulation.network().isolate(node, NODES.subList(0, 4)));
        logins.get("a").see(states.get("a"));
        states.replaceAll((node, state) -> node.equals("f") ? state : state.withoutIndex("t"));
        logins.get("a").see(states.get("a"));

        assertThat(simulation.runUntil(deleteAna()::isDone, Duration.ofMinutes(2)))
                .isTrue();
        assertThat(awaited(logins.get("f").current())).isCompletedExceptionally();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andOneThatWentOrMovedBeforeTheNodeThatTakesTheChangeStarted(boolean moved) {
        start(List.of(List.of("d", "e", "f")));
        cutOff("e", "f");
        List.of("e", "f").forEach(node -> simulation.network().isolate(node, NODES.subList(0, 4)));
        ClusterState before = states.get("a");
        GroupInfo group = before.requireIndex("t").groups().getFirst();
        ClusterState after = moved
                ? before.withChanges(List.of(new GroupChange(group, group.settledOn(NODES.subList(0, 3))).asNewPlan()))
                : new Command.DeleteIndex("t").applyTo(before).withoutIndex("t");
        NODES.subList(0, 4).forEach(node -> states.put(node, after));
        logins.get("a").see(after.withVersion(2));

        assertThat(simulation.runUntil(deleteAna()::isDone, Duration.ofMinutes(2)))
                .isTrue();

        assertThat(awaited(logins.get("f").current())).isCompletedExceptionally();
    }

    @Test
    void aNodeFindsTheOneGroupOfManyThatStillHasItsMajority() {
        start(IntStream.range(0, 12)
                .mapToObj(i -> i == 11 ? List.of("e") : List.of("a", "x" + i, "y" + i))
                .toList());
        cutOff("f");
        simulation.network().isolate("f", NODES.subList(0, 4));
        simulation.run(Lease.LENGTH);
        assertThat(awaited(logins.get("f").current())).isCompleted();
    }

    private void start(List<List<String>> hosts) {
        List<GroupInfo> groups = hosts.stream().map(LoginsTest::groupOn).toList();
        ClusterState state = new ClusterState(
                        1,
                        NODES.stream()
                                .collect(Collectors.toMap(
                                        name -> name, name -> new NodeInfo(name, "", "", "", "", true, false))),
                        Map.of(
                                "t",
                                new IndexInfo(
                                        "t", new UUID(0, 1), 0, true, IndexSettings.DEFAULT, Mapping.EMPTY, groups)),
                        groupOn(NODES.subList(0, 3)))
                .withUsers(Map.of("ana", new User("verifier", Rights.ALL)));
        for (String name : NODES) {
            SimNode node = simulation.start(name);
            states.put(name, state);
            logins.put(name, new Logins(node, node, catalogOf(name), _ -> spreadToWriters()));
        }
    }

    private MetadataView catalogOf(String node) {
        return new MetadataView() {
            @Override
            public ClusterState state() {
                return states.get(node);
            }

            @Override
            public boolean holdsLease() {
                return holds(node, Lease.LENGTH);
            }

            @Override
            public CompletableFuture<ClusterState> writeLeased() {
                return holds(node, NodeConfig.WRITE_LEASE) ? CompletableFuture.completedFuture(state()) : sync();
            }

            @Override
            public CompletableFuture<ClusterState> sync() {
                return CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.error("no leader"));
            }
        };
    }

    private boolean holds(String node, Duration lease) {
        return !cutOffNanos.containsKey(node) || simulation.nowNanos() - cutOffNanos.get(node) < lease.toNanos();
    }

    /** What {@link LeaseSimulationTest} shows of the real one. */
    private CompletableFuture<Void> spreadToWriters() {
        CompletableFuture<Void> done = new CompletableFuture<>();
        simulation.after(cutOffNanos.isEmpty() ? Duration.ZERO : NodeConfig.WRITE_LEASE, () -> done.complete(null));
        return done;
    }

    private static GroupInfo groupOn(List<String> nodes) {
        return new GroupInfo(new UUID(0, nodes.hashCode()), 0, 1, nodes, nodes);
    }

    /** They hear nothing more from the metadata, which has just renewed their leases. */
    private void cutOff(String... nodes) {
        for (String node : nodes) {
            cutOffNanos.put(node, simulation.nowNanos());
        }
    }

    private CompletableFuture<Void> deleteAna() {
        states.replaceAll((node, state) -> cutOffNanos.containsKey(node)
                ? state
                : state.withUsers(Map.of()).withVersion(2));
        return logins.get("a").awaitKnown();
    }

    private CompletableFuture<Void> awaited(CompletableFuture<Void> future) {
        assertThat(simulation.runUntil(future::isDone, Duration.ofSeconds(20))).isTrue();
        return future;
    }
}
