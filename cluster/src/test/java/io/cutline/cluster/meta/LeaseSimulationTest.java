package io.cutline.cluster.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.NodeConfig;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupChange;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.NodeInfo;
import io.cutline.net.health.Detours;
import io.cutline.net.health.PeerHealth;
import io.cutline.raft.recovery.Machine;
import io.cutline.simulation.ModelLog;
import io.cutline.simulation.Seeds;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The real clients and leaders of the metadata over a model log, while an index is deleted and created over and over. */
class LeaseSimulationTest {
    private static final List<String> VOTERS = List.of("n0", "n1", "n2");
    private static final List<String> NODES = List.of("n0", "n1", "n2", "n3", "n4");
    private static final GroupInfo METADATA = GroupInfo.unstarted(new UUID(0, 0), 0, 0, VOTERS);
    private static final List<String> HOLDERS = List.of("n2", "n3", "n4");

    /** Such write leases leave only the quicker ways to finish. */
    private static final Duration ENDLESS = Duration.ofDays(1);

    /** Such ones lapse during many of the faults. */
    private static final Duration SHORT = Duration.ofSeconds(14);

    @TempDir
    Path folder;

    @Test
    void onceADeletionHasFinishedNoNodeAnswersFromTheIndexAndNoQuorumOfItIsOpen() {
        Seeds.run(100, 1000, seed -> {
            World world = new World(seed);
            for (int step = 0; step < 30; step++) {
                world.createOrDelete();
                world.sim.run(Duration.ofMillis(world.sim.random().nextInt(1000)));
                world.fault();
                world.createOrDelete();
                world.sim.run(Duration.ofMillis(world.sim.random().nextInt(8000)));
            }
            world.heal();
            world.log.elect("n0", "n1");
            world.sim.run(Duration.ofSeconds(30));
            assertThat(world.agreed().deletions()).isEmpty();
            assertThat(world.finished).isNotEmpty();
            assertThat(NODES).allMatch(world::isLeased);
        });
    }

    @Test
    void noNodeLosesItsLeaseToABrokenLinkOrAFailover() {
        Seeds.run(20, 200, seed -> {
            World world = new World(seed);
            world.sim.network().isolate("n0", List.of("n1", "n3"));
            assertThat(world.anyLosesItsLease(NODES, Duration.ofSeconds(40))).isFalse();

            world.heal();
            world.sim.run(Duration.ofSeconds(3));
            world.sim.network().isolate("n0", NODES.subList(1, 5));
            world.sim.after(Duration.ofSeconds(3), () -> world.log.elect("n1", "n2"));
            assertThat(world.anyLosesItsLease(NODES.subList(1, 5), Duration.ofSeconds(40)))
                    .isFalse();
            assertThat(world.isLeased("n0")).isFalse();
        });
    }

    /** No other clock tells it of the stop, and its neighbour's polls are waiting when it wakes. */
    @Test
    void aDeposedLeaderWhoseClocksAllStoodStillGrantsNoLease() {
        World world = new World(1, SHORT);
        SimNode leader = world.sim.node("n0").orElseThrow();
        // Its own leases are for a second clock to end, and this world has none.
        world.judged.remove("n0");
        leader.pause();
        leader.clock().runAt(0);
        List.of("n0", "n3").forEach(away -> world.sim.network().isolate(away, List.of("n1", "n2", "n4")));
        world.log.elect("n1", "n2");
        world.sim.run(Duration.ofSeconds(5));
        world.timeToSpreadToWriters();

        leader.clock().runAt(1);
        leader.resume();

        MetadataClient neighbour = world.clients.get("n3");
        assertThat(world.sim.runUntil(() -> neighbour.holdsLease() || neighbour.holdsWriteLease(), SHORT))
                .isFalse();
    }

    /** Its groups may be waiting for it, to hold their recovery elections. */
    @Test
    void aNodeThatStartsBesideABrokenLinkToTheLeaderJoins() throws IOException {
        World world = new World(1);
        world.sim.network().isolate("n0", List.of("n3"));
        world.start("n3", folder);
        assertThat(world.sim.runUntil(() -> world.isLeased("n3"), Duration.ofSeconds(20)))
                .isTrue();
    }

    @Test
    void aDeletionWaitsForADeadNodeOnlyUntilItsLeaseHasLapsed() {
        World world = new World(1);
        assertThat(world.timeToDelete()).isLessThan(Duration.ofSeconds(1));
        world.sim.node("n4").orElseThrow().crash();
        assertThat(world.timeToDelete()).isBetween(Duration.ofSeconds(8), Duration.ofSeconds(11));
        assertThat(world.timeToDelete()).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void onceAChangeHasSpreadToTheLeasedNoNodeWithALeaseLacksIt() {
        Seeds.run(50, 500, seed -> {
            World world = new World(seed);
            for (int step = 0; step < 30; step++) {
                world.fault();
                world.sim.run(Duration.ofMillis(world.sim.random().nextInt(1000)));
                world.changeAndSpread(world.any(NODES));
                world.sim.run(Duration.ofMillis(world.sim.random().nextInt(8000)));
            }
            assertThat(world.spread).isPositive();
        });
    }

    @Test
    void thatWaitsForADeadNodeOnlyUntilItsLeaseHasLapsed() {
        World world = new World(1);
        assertThat(world.timeToSpread()).isLessThan(Duration.ofSeconds(1));
        world.sim.node("n4").orElseThrow().crash();
        assertThat(world.timeToSpread()).isBetween(Duration.ofSeconds(8), Duration.ofSeconds(11));
        assertThat(world.timeToSpread()).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void onceAForcedActIsDoneNoProcessWithAWriteLeaseLacksIt() {
        Seeds.run(60, 600, seed -> {
            World world = new World(seed, SHORT);
            for (int step = 0; step < 30; step++) {
                world.fault();
                switch (world.sim.random().nextInt(6)) {
                    case 0 -> world.replace(world.any(List.of("n3", "n4")));
                    case 1, 2 -> world.forget("n3");
                    default -> {}
                }
                world.sim.run(Duration.ofMillis(world.sim.random().nextInt(1000)));
                world.createOrDelete();
                world.changeAndSpreadToWriters(world.any(VOTERS));
                world.sim.run(Duration.ofMillis(world.sim.random().nextInt(8000)));
            }
            world.heal();
            world.log.elect("n0", "n1");
            world.sim.run(Duration.ofSeconds(30));
            assertThat(world.spreadToWriters).isPositive();
            assertThat(world.agreed().deletions()).isEmpty();
            assertThat(world.agreed().fencing()).isEmpty();
            assertThat(world.clients.values()).allMatch(MetadataClient::holdsWriteLease);
        });
    }

    @Test
    void aWriteLeaseOutlivesItsNodesPlaceInTheListAndTheLeaderThatGrantedIt() {
        World world = new World(1, NodeConfig.WRITE_LEASE);
        world.sim.network().isolate("n3", NODES);
        world.sim.run(Duration.ofSeconds(5));
        world.forget("n3");
        world.sim.run(Duration.ofSeconds(1));
        assertThat(world.agreed().nodes()).doesNotContainKey("n3");
        world.log.elect("n1", "n2");
        world.sim.run(Duration.ofSeconds(10));

        assertThat(world.timeToSpreadToWriters()).isBetween(Duration.ofSeconds(45), Duration.ofSeconds(65));
        assertThat(world.clients.get("n3").holdsWriteLease()).isFalse();
    }

    @Test
    void aLeaseThatOneLeaderHasWaitedOutHoldsUpNoLaterOne() {
        World world = new World(1, NodeConfig.WRITE_LEASE);
        assertThat(world.timeToSpreadToWriters()).isLessThan(Duration.ofSeconds(1));
        world.sim.node("n3").orElseThrow().crash();
        world.sim.run(Duration.ofSeconds(70));
        world.log.elect("n1", "n2");
        world.sim.run(Duration.ofSeconds(10));
        assertThat(world.timeToSpreadToWriters()).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void aDeletionWhoseQuorumIsOutOfReachFinishesByItself() {
        World world = new World(1, Duration.ofSeconds(30));
        List.of("n3", "n4").forEach(away -> world.sim.network().isolate(away, VOTERS));
        assertThat(world.timeToDelete()).isBetween(Duration.ofSeconds(29), Duration.ofSeconds(33));
    }

    @ParameterizedTest
    @ValueSource(ints = {1600, 3000, 15_000})
    void aNodeThatIsTooSlowForItsPollsKeepsItsWriteLease(int delayMillis) {
        for (String slow : List.of("n1", "n3")) {
            World world = new World(1, NodeConfig.WRITE_LEASE);
            world.sim.network().slowDown(slow, Duration.ofMillis(delayMillis));
            assertThat(world.losesItsWriteLease(slow)).as(slow).isFalse();
        }
    }

    /** The other voters then turn it away at once, so the leader is the only one that it finds silent. */
    @Test
    void soDoesOneWhoseLeaderIsTooSlowForIt() {
        World world = new World(1, NodeConfig.WRITE_LEASE);
        world.findsNoDetours.add("n3");
        world.sim.network().slowDown("n0", "n3", Duration.ofSeconds(2));
        assertThat(world.losesItsWriteLease("n3")).isFalse();
    }

    private record Run(String name, MetadataClient client) {}

    private final class World {
        final Simulation sim;
        final ModelLog<byte[]> log;
        final Set<UUID> finished = new HashSet<>();
        private final Map<String, MetadataClient> clients = new TreeMap<>();
        /** By node. Each index has one group, whose id is the index's. */
        private final Map<String, Set<UUID>> closed = new HashMap<>();
        /** Applies the true log, which no node may know yet. */
        private final MetadataMachine truth;

        private final Set<UUID> existed = new HashSet<>();
        /** The highest version that is said to have reached every node with a lease. */
        private long spread;

        /** Likewise, with a write lease. */
        private long spreadToWriters;

        private final Duration writeLease;
        /** Every process that was ever started. One that was replaced is judged as if it had only hung. */
        private final List<Run> processes = new ArrayList<>();

        private final Set<String> findsNoDetours = new HashSet<>();
        private final Set<String> judged = new TreeSet<>(NODES);
        private int applied;
        private int created;

        World(long seed) {
            this(seed, ENDLESS);
        }

        World(long seed, Duration writeLease) {
            this.writeLease = writeLease;
            sim = new Simulation(seed);
            log = new ModelLog<>(sim, VOTERS);
            try {
                Path root = Files.createTempDirectory(folder, "world");
                truth = new MetadataMachine(root, () -> {});
                for (String name : NODES) {
                    start(name, Files.createDirectory(root.resolve(name)));
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            log.elect("n0", "n1");
            sim.run(Duration.ofSeconds(3));
            judge();
        }

        private void start(String name, Path data) throws IOException {
            start(name, name + ":9300", data);
        }

        /** The planner wants five voters, and the model ends no move, so that is called off first. */
        void forget(String node) {
            GroupInfo voters = agreed().metadata();
            MetadataClient client = clients.get("n1");
            client.submit(new Command.ChangeGroups(List.of(new GroupChange(voters, voters.settledOn(VOTERS)))))
                    .thenCompose(_ -> client.submit(new Command.ForgetNode(node)));
        }

        /** Of a node that is no voter. */
        void replace(String name) {
            try {
                start(name, name + ":" + processes.size(), folder);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private void start(String name, String address, Path data) throws IOException {
            SimNode node = sim.start(name);
            node.clock().runAt(sim.random().nextDouble(0.98, 1.02));
            PeerHealth health = new PeerHealth(node, node);
            Detours detours =
                    new Detours(node, node, health, () -> clients.get(name).state());
            MetadataService service = new MetadataService(
                    detours, new ModelHost(node, log), node, Duration.ofHours(1), writeLease, sim.random());
            if (VOTERS.contains(name)) {
                service.open(data, METADATA, _ -> {});
            }
            NodeInfo info = new NodeInfo(name, address, "", "", "", true, false);
            MetadataClient client = new MetadataClient(info, detours.withoutPings(), node, () -> Optional.of(METADATA));
            Set<UUID> mine = new HashSet<>();
            client.listen(state -> state.deletions()
                    .values()
                    .forEach(deletion -> node.schedule(
                            Duration.ofMillis(sim.random().nextInt(200)), () -> mine.add(deletion.index()))));
            closed.put(name, mine);
            clients.put(name, client);
            processes.add(new Run(name, client));
            client.start(mine::contains, () -> true, peer -> {
                if (!findsNoDetours.contains(name)) {
                    health.watch(peer);
                }
            });
        }

        ClusterState agreed() {
            while (applied < log.committed().size()) {
                truth.apply(new Machine.Position(1, applied), log.committed().get(applied++));
                truth.state().indices().values().forEach(index -> existed.add(index.uuid()));
                Set<UUID> gone = new HashSet<>(existed);
                truth.state().indices().values().forEach(index -> gone.remove(index.uuid()));
                truth.state().deletions().values().forEach(deletion -> gone.remove(deletion.index()));
                finished.addAll(gone);
            }
            return truth.state();
        }

        /** A paused node is asked too, as if it had just woken. */
        private void judge() {
            agreed();
            for (String node : judged) {
                Optional<IndexInfo> known = clients.get(node).state().index("a");
                if (known.isPresent() && finished.contains(known.get().uuid()) && isLeased(node)) {
                    throw new AssertionError(node + " can answer from a deleted index");
                }
                if (clients.get(node).state().version() < spread && isLeased(node)) {
                    throw new AssertionError(node + " can answer without a change that has spread");
                }
            }
            processes.stream()
                    .filter(run -> judged.contains(run.name()) && run.client().holdsWriteLease())
                    .forEach(this::judgeWriter);
            for (UUID index : finished) {
                if (writeLease.equals(ENDLESS)
                        && HOLDERS.stream()
                                        .filter(node -> !closed.get(node).contains(index))
                                        .count()
                                > 1) {
                    throw new AssertionError("a quorum of a deleted index is open");
                }
            }
            sim.after(Duration.ofMillis(20), this::judge);
        }

        private void judgeWriter(Run writer) {
            ClusterState known = writer.client().state();
            if (known.version() < spreadToWriters) {
                throw new AssertionError(writer.name() + " can write without a change that has spread");
            }
            Optional<UUID> deleted = known.index("a").map(IndexInfo::uuid).filter(finished::contains);
            if (deleted.isPresent()
                    && HOLDERS.contains(writer.name())
                    && writer.client().equals(clients.get(writer.name()))
                    && HOLDERS.stream()
                                    .filter(node -> isOpenOn(node, deleted.get()))
                                    .count()
                            > 1) {
                throw new AssertionError(writer.name() + " can lead a quorum of a deleted index");
            }
        }

        private boolean isOpenOn(String node, UUID index) {
            return clients.get(node).state().index("a").map(IndexInfo::uuid).equals(Optional.of(index));
        }

        boolean losesItsWriteLease(String node) {
            return sim.runUntil(() -> !clients.get(node).holdsWriteLease(), Duration.ofMinutes(3));
        }

        CompletableFuture<Void> changeAndSpreadToWriters(String node) {
            MetadataClient client = clients.get(node);
            return client.submit(
                            new Command.Drain("n4", !agreed().nodes().get("n4").draining()))
                    .thenCompose(version -> client.spreadToWriters(version, Optional.empty(), writeLease)
                            .thenRun(() -> spreadToWriters = Math.max(spreadToWriters, version)));
        }

        Duration timeToSpreadToWriters() {
            long start = sim.nowNanos();
            CompletableFuture<Void> done = changeAndSpreadToWriters("n1");
            sim.runUntil(done::isDone, Duration.ofMinutes(2));
            assertThat(done).isCompleted();
            return Duration.ofNanos(sim.nowNanos() - start);
        }

        boolean isLeased(String node) {
            CompletableFuture<ClusterState> leased = clients.get(node).leased();
            return leased.isDone() && !leased.isCompletedExceptionally();
        }

        boolean anyLosesItsLease(List<String> nodes, Duration time) {
            return sim.runUntil(() -> !nodes.stream().allMatch(this::isLeased), time);
        }

        void createOrDelete() {
            clients.get(any(NODES)).submit(agreed().index("a").isPresent() ? new Command.DeleteIndex("a") : creation());
        }

        private Command creation() {
            UUID id = new UUID(1, ++created);
            GroupInfo group = new GroupInfo(id, 0, 1, HOLDERS, HOLDERS);
            return new Command.CreateIndex(
                    new IndexInfo("a", id, 0, true, IndexSettings.DEFAULT, Mapping.EMPTY, List.of(group)));
        }

        CompletableFuture<Void> changeAndSpread(String node) {
            MetadataClient client = clients.get(node);
            Command change = new Command.Drain("n4", !agreed().nodes().get("n4").draining());
            return client.submit(change)
                    .thenCompose(version ->
                            client.spreadToLeased(version).thenRun(() -> spread = Math.max(spread, version)));
        }

        Duration timeToSpread() {
            long start = sim.nowNanos();
            sim.runUntil(changeAndSpread("n1")::isDone, Duration.ofMinutes(1));
            return Duration.ofNanos(sim.nowNanos() - start);
        }

        Duration timeToDelete() {
            clients.get("n1").submit(creation());
            sim.run(Duration.ofMillis(100));
            long start = sim.nowNanos();
            int before = finished.size();
            clients.get("n1").submit(new Command.DeleteIndex("a"));
            sim.runUntil(() -> finished.size() > before, Duration.ofMinutes(1));
            return Duration.ofNanos(sim.nowNanos() - start);
        }

        void fault() {
            String name = any(NODES);
            SimNode node = sim.node(name).orElseThrow();
            switch (sim.random().nextInt(9)) {
                case 0, 1 -> {
                    int winner = sim.random().nextInt(3);
                    log.elect(VOTERS.get(winner), VOTERS.get((winner + 1) % 3));
                }
                case 2 -> node.pause();
                case 3 -> sim.network().isolate(name, NODES);
                case 4 -> sim.network().block(name, any(NODES));
                case 5 ->
                    sim.network().slowDown(name, Duration.ofMillis(sim.random().nextInt(1200)));
                case 6 -> splitOffALeader();
                default -> heal();
            }
        }

        /** n0 may go on believing that it leads, and n3 hears from no other. */
        private void splitOffALeader() {
            heal();
            log.elect("n0", "n1");
            sim.run(Duration.ofSeconds(3));
            List.of("n0", "n3").forEach(away -> sim.network().isolate(away, List.of("n1", "n2", "n4")));
            log.elect("n1", "n2");
        }

        void heal() {
            sim.network().heal();
            NODES.forEach(name -> sim.node(name).orElseThrow().resume());
        }

        private String any(List<String> names) {
            return names.get(sim.random().nextInt(names.size()));
        }
    }
}
