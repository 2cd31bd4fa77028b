package io.cutline.exec.scale;

import io.cutline.cluster.NodeConfig;
import io.cutline.cluster.data.ModelGroups;
import io.cutline.cluster.discovery.Discovery;
import io.cutline.cluster.disk.Roster;
import io.cutline.cluster.meta.MetadataClient;
import io.cutline.cluster.meta.MetadataService;
import io.cutline.cluster.meta.StateKeeper;
import io.cutline.cluster.witness.Hearings;
import io.cutline.cluster.witness.Testimony;
import io.cutline.cluster.witness.TestimonyCollector;
import io.cutline.cluster.witness.Verdicts;
import io.cutline.cluster.write.Documents;
import io.cutline.cluster.write.GivenUpWrites;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Transport;
import io.cutline.cut.CutService;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.History;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.OtherClocks;
import io.cutline.net.health.Detours;
import io.cutline.net.health.PeerHealth;
import io.cutline.net.health.SecondClock;
import io.cutline.net.relay.Tree;
import io.cutline.net.transport.ClockReading;
import io.cutline.raft.CallingRaft;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One process, wired as a real node is. */
final class SmallNode implements MetadataView {
    /** To decode a new state of the metadata, store it and act on it. */
    private static final long NANOS_PER_LISTED_NODE = 10_000;

    private static final Rpc<Rpc.Empty, Rpc.Empty> RECENT =
            Rpc.of("recent", Rpc.Lane.QUERY, Rpc.Empty.class, Rpc.Empty.class);

    final SmallMachine machine;
    final SimNode process;
    final MetadataClient catalog;
    final MetadataService metadata;
    final Documents documents;
    final CutService cuts;
    final ModelScans scans;

    /** The catalog's state, as the one object that all nodes share for that version. */
    private ClusterState known = ClusterState.EMPTY;

    SmallNode(SmallCluster cluster, SmallMachine machine, NodeInfo self) {
        this.machine = machine;
        process = machine.process();
        Simulation sim = cluster.sim;
        Optional<Connections> connections =
                cluster.discovers ? Optional.of(new Connections(machine)) : Optional.empty();
        Optional<Discovery> discovery = connections.map(transport -> discovery(cluster, self, transport));
        Transport plain = connections.isPresent() ? connections.get() : process;
        Transport wire =
                cluster.replay.map(replay -> replay.around(plain, machine)).orElse(plain);
        PeerHealth health = new PeerHealth(wire, process);
        process.tellOfClosures(health::checkIfDead);
        Detours detours = new Detours(health.transport(), process, health, this::state);
        SecondClock secondClock =
                new SecondClock(health, process, () -> Instant.EPOCH.plusNanos(sim.nowNanos()), this::state);
        if (self.traits().coordinates()) {
            process.tellOfReplies((peer, rpc, sentNanos, peerNanos) ->
                    secondClock.hear(new ClockReading(peer.self(), peer.clock().id(), rpc, sentNanos, peerNanos)));
        }
        catalog = new MetadataClient(
                self,
                detours.withoutPings(),
                process,
                secondClock,
                () -> discovery.map(own -> own.roster().map(Roster::group)).orElse(Optional.of(cluster.voters)),
                () -> Duration.ZERO,
                () -> false,
                new Keeper());
        catalog.listen(state -> {
            known = cluster.states.computeIfAbsent(state.version(), _ -> state);
            health.see(known);
            machine.rosterDisk.state = known;
            discovery.ifPresent(own -> own.update(known));
        });
        CallingRaft raft = new CallingRaft(process, health, sim.random(), machine.disks, cluster.raftHosts);
        // The model of Raft cannot move a replica, so none is rebuilt.
        metadata = new MetadataService(
                detours,
                raft,
                process,
                Duration.ofHours(1),
                NodeConfig.WRITE_LEASE,
                sim.random(),
                StateKeeper.NONE,
                OtherClocks.NONE);
        if (cluster.voters.isOn(self.name())) {
            try {
                metadata.open(cluster.folder, cluster.voters, _ -> {});
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        ModelGroups groups = new ModelGroups(sim, machine, detours, raft, catalog, cluster.truths);
        documents = new Documents(detours, process, health, this);
        Hearings hearings = new Hearings(
                detours.withoutPings(),
                process,
                documents.witness(),
                () -> Testimony.NONE,
                _ -> CompletableFuture.completedFuture(Verdicts.NONE),
                Tree.DEFAULT);
        groups.ledger()
                .serving(
                        new TestimonyCollector(hearings, metadata, process, sim.random())::hearAll,
                        () -> CompletableFuture.completedFuture(metadata.current()),
                        CutService::floorsIn);
        cuts = new CutService(
                detours,
                process,
                health,
                this,
                metadata,
                groups,
                new GivenUpWrites(),
                (_, _, _) -> Optional.empty(),
                sim.random());
        scans = new ModelScans(machine, wire, health, this, groups, cluster.shape.branching());
        process.serve(RECENT, (_, empty) -> CompletableFuture.completedFuture(empty));
        cuts.start();
        catalog.start(_ -> true, () -> true, health::watch);
        discovery.ifPresent(own -> {
            own.recall(machine.rosterDisk.state);
            catalog.reckonWith(own::unlisted, own::guides);
            own.start(catalog::leader);
            // For their recent queries.
            own.mayAskSeeds()
                    .thenAccept(may -> cluster.seeds().stream()
                            .filter(_ -> may)
                            .forEach(seed -> connections
                                    .get()
                                    .callAddress(seed, RECENT, Rpc.Empty.INSTANCE, Duration.ofSeconds(2))));
        });
    }

    private Discovery discovery(SmallCluster cluster, NodeInfo self, Connections transport) {
        try {
            return new Discovery(
                    self, cluster.seeds(), true, transport, machine.rosterDisk, process, cluster.sim.random());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public ClusterState state() {
        return known;
    }

    @Override
    public CompletableFuture<ClusterState> leased() {
        return catalog.leased().thenApply(_ -> known);
    }

    @Override
    public CompletableFuture<ClusterState> sync() {
        return catalog.sync().thenApply(_ -> known);
    }

    @Override
    public OtherClocks otherClocks() {
        return catalog.otherClocks();
    }

    /** Gives each new leader's roll call something to hear. */
    private final class Keeper implements StateKeeper {
        private History.Point newest = History.Point.ORIGIN;

        @Override
        public History.Point witnessed() {
            return newest;
        }

        @Override
        public CompletableFuture<Void> keep(ClusterState state) {
            CompletableFuture<Void> kept = new CompletableFuture<>();
            newest = state.ancestry().tip();
            machine.compute(
                    Duration.ofNanos(NANOS_PER_LISTED_NODE * state.nodes().size()), () -> kept.complete(null));
            return kept;
        }
    }
}
