package io.cutline.cluster;

import io.cutline.cluster.admin.ClusterAdmin;
import io.cutline.cluster.admin.ForgottenMappings;
import io.cutline.cluster.admin.MetadataRescue;
import io.cutline.cluster.admin.StatusCollector;
import io.cutline.cluster.admin.Upgrade;
import io.cutline.cluster.data.DataService;
import io.cutline.cluster.data.LedgerChecks;
import io.cutline.cluster.data.WriteGate;
import io.cutline.cluster.discovery.Discovery;
import io.cutline.cluster.disk.DataFolder;
import io.cutline.cluster.disk.DeletedReplicas;
import io.cutline.cluster.disk.DiskRoom;
import io.cutline.cluster.disk.Roster;
import io.cutline.cluster.history.Histories;
import io.cutline.cluster.history.StoredState;
import io.cutline.cluster.history.StoredStates;
import io.cutline.cluster.meta.KeptSightings;
import io.cutline.cluster.meta.KnownIndices;
import io.cutline.cluster.meta.Logins;
import io.cutline.cluster.meta.MetadataClient;
import io.cutline.cluster.meta.MetadataService;
import io.cutline.cluster.meta.NameInheritance;
import io.cutline.cluster.meta.OlderMetadata;
import io.cutline.cluster.recovery.ReplicaCalls;
import io.cutline.cluster.recovery.ReplicaManager;
import io.cutline.cluster.recovery.StartCheck;
import io.cutline.cluster.witness.Hearings;
import io.cutline.cluster.witness.KeptTestimony;
import io.cutline.cluster.witness.PeerWitnesses;
import io.cutline.cluster.witness.TestimonyCollector;
import io.cutline.cluster.write.Documents;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.rpc.BootClock;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.ThreadScheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.core.settings.NodeSetting;
import io.cutline.core.settings.NodeSettings;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Incarnation;
import io.cutline.metadata.MetadataBlob;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.NodeInfo;
import io.cutline.net.health.Detours;
import io.cutline.net.health.PairDetours;
import io.cutline.net.health.PeerHealth;
import io.cutline.net.health.SecondClock;
import io.cutline.net.relay.Tree;
import io.cutline.net.transport.NettyTransport;
import io.cutline.raft.RaftSettings;
import io.cutline.raft.RatisHost;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.store.JoinIndexProvider;
import io.cutline.shard.store.LuceneShardStore;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node of the index tier. */
public final class ClusterNode implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterNode.class);

    /** For handing over and checkpointing. What is not checkpointed by then is replayed from the log at the next start. */
    public static final Duration TIME_TO_LEAVE = Duration.ofSeconds(8);

    /** In the order of closing. */
    private final Deque<AutoCloseable> parts;

    private final MemoryPool memory = MemoryPool.of(NodeSettings.inForce());
    private final CpuScheduler cpu = new CpuScheduler(NodeSetting.CORES.count());
    private final NettyTransport transport;
    private final PeerHealth health;
    private final Detours detours;
    private final LuceneShardStore shardStore;
    private final Discovery discovery;
    private final Path dataFolder;
    private final MetadataClient catalog;
    private final MetadataService metadata;
    private final Logins logins;
    private final KnownIndices knownIndices;
    private final DataService data;
    private final Documents documents;
    private final ReplicaManager replicaManager;
    private final Histories histories;
    private final ClusterAdmin admin;
    private final Upgrade upgrade;
    private final SnapshotHost snapshots;
    private final CompletableFuture<String> mustRestart = new CompletableFuture<>();
    private final AtomicBoolean closed = new AtomicBoolean();

    private ClusterNode(
            NodeConfig config,
            JoinIndexProvider.Factory joins,
            LedgerChecks.Reader ledger,
            MeterRegistry meters,
            Deque<AutoCloseable> parts)
            throws IOException {
        this.parts = parts;
        NodeInfo self = new NodeInfo(
                config.name(),
                config.transport(),
                config.http(),
                config.sql(),
                config.zone(),
                true,
                false,
                config.traits());
        DataFolder folder = own(DataFolder.open(config.data(), config.name()));
        OlderMetadata.requireReadable(folder);
        transport = own(new NettyTransport(config.name(), config.bind(), config.tls()));
        shardStore = own(new LuceneShardStore(ProjectionMode.inForce(), joins, memory, cpu, System::nanoTime));
        shardStore.saveJoinIndicesIn(folder.joinIndices());
        Scheduler pings = own(new ThreadScheduler("pings"));
        health = new PeerHealth(transport, pings);
        transport.tellOfClosures(health::checkIfDead);
        health.disk().watch(own(new ThreadScheduler("disk")), folder::probe);
        detours = new Detours(health.transport(), pings, health, () -> catalog().state());
        PairDetours betweenReplicas = new PairDetours(health, detours);
        RatisHost raft = own(new RatisHost(
                betweenReplicas,
                own(new ThreadScheduler("raft")),
                health,
                RaftSettings.DEFAULT,
                memory.child(MemoryUse.LOGS)));
        Scheduler scheduler = own(new ThreadScheduler("metadata", BootClock::nanoTime));
        discovery = own(new Discovery(self, config.seeds(), config.seedsKeptUp(), transport, folder));
        dataFolder = config.data();
        StoredState stored = own(new StoredState(folder, discovery));
        SecondClock secondClock = new SecondClock(
                health,
                own(new ThreadScheduler("second clock", BootClock::nanoTime)),
                InstantSource.system(),
                () -> catalog() == null ? ClusterState.EMPTY : catalog().state());
        transport.tellOfClocks(secondClock::hear);
        Incarnation incarnation = Incarnations.of(config.bind(), folder.lockFile());
        catalog = new MetadataClient(
                self.withIncarnation(Optional.of(incarnation)),
                detours.withoutPings(),
                scheduler,
                secondClock,
                () -> discovery.roster().map(Roster::group),
                health.disk()::unwritableFor,
                health.disk()::isSlow,
                stored);
        Scheduler diskRoom = own(new ThreadScheduler("disk room"));
        diskRoom.repeat(DeletedReplicas.PURGE_EVERY, folder.deleted()::purge);
        diskRoom.repeat(DiskRoom.MEASURE_EVERY, () -> catalog.report(DiskRoom.of(folder)));
        KeptSightings.start(catalog, folder.cutSightings(), incarnation.lock(), diskRoom);
        metadata = new MetadataService(
                detours,
                raft,
                scheduler,
                config.rebuildAfter(),
                config.writeLease(),
                new SecureRandom(),
                stored,
                secondClock);
        knownIndices = new KnownIndices(catalog, scheduler);
        metadata.askThrough(catalog);
        NameInheritance.start(catalog.toVoters(), scheduler, catalog);
        logins = new Logins(
                detours.withoutPings(),
                scheduler,
                catalog,
                version -> catalog.spreadToWriters(version, Optional.empty(), config.writeLease()));
        Transport toLeaders = raft.withMailboxes(detours, detours::isOutOfReach);
        LedgerChecks ledgerChecks = new LedgerChecks(catalog.toVoters(), catalog, catalog::leader);
        data = own(new DataService(
                toLeaders,
                catalog,
                ledgerChecks,
                raft,
                shardStore,
                new WriteGate(config.data(), memory.child(MemoryUse.WRITES)),
                memory,
                cpu,
                InstantSource.system()));
        documents = new Documents(
                toLeaders,
                own(new ThreadScheduler("documents")),
                health,
                catalog,
                memory.child(MemoryUse.HTTP_REQUESTS));
        Scheduler witnesses = own(new ThreadScheduler("witnesses"));
        // Before any hearing, which would take a witness that has yet to read its disk for one that knows of nothing.
        KeptTestimony kept =
                own(new KeptTestimony(documents.witness(), folder.testimony(), own(new ThreadScheduler("testimony"))));
        PeerWitnesses.serve(detours.withoutPings(), kept::keep);
        Hearings hearings = new Hearings(
                detours.withoutPings(), witnesses, documents.witness(), data::ofOnlyVoters, data::judge, Tree.DEFAULT);
        ledgerChecks.serving(
                new TestimonyCollector(hearings, metadata, witnesses, new SecureRandom())::hearAll,
                metadata::confirmed,
                ledger);
        catalog.listen(documents.witness()::see);
        shardStore.numberings().proposeThrough(documents::renumber);
        shardStore.earlierDates().logThrough(documents::log);
        catalog.listen(discovery::update);
        catalog.listen(health::see);
        catalog.listen(logins::see);
        scheduler.repeat(ForgottenMappings.LOOK_EVERY, new ForgottenMappings(catalog, documents)::look);
        catalog.listen(betweenReplicas::see);
        histories = own(new Histories(self, transport, discovery, stored, catalog, folder, data::applied));
        StoredStates storedStates = new StoredStates(transport, discovery, stored, metadata::isHalted);
        snapshots = new SnapshotHost(folder);
        replicaManager = own(new ReplicaManager(
                betweenReplicas,
                health,
                catalog,
                folder,
                new NodeDuties(config.name(), discovery, catalog, metadata, data, stored, histories, snapshots),
                new StartCheck(self, catalog, folder, stored::onDisk, ledgerChecks)));
        StatusCollector statusCollector = new StatusCollector(transport, scheduler);
        upgrade = new Upgrade(transport, transport.level(), folder, catalog::syncPatiently, statusCollector);
        admin = own(new ClusterAdmin(
                catalog,
                new MetadataRescue(
                        catalog,
                        discovery,
                        new ReplicaCalls(transport),
                        storedStates,
                        histories,
                        config.writeLease(),
                        config.tls().isPresent()),
                new ReplicaCalls(transport),
                discovery::runningAmong,
                statusCollector,
                documents,
                config.writeLease()));
        meters.gauge("cutline.metadata.version", catalog, client ->
                (double) client.state().version());
        Gauge.builder("cutline.replication.lag", data::lagInEntries)
                .baseUnit("entries")
                .register(meters);
        FunctionCounter.builder("cutline.cut.refusals", data, service -> (double) service.refusals())
                .register(meters);
        FunctionCounter.builder("cutline.leader.calls.done", documents.counts().done(), LongAdder::doubleValue)
                .register(meters);
        FunctionCounter.builder(
                        "cutline.leader.calls.sent.back", documents.counts().sentBack(), LongAdder::doubleValue)
                .register(meters);
        FunctionCounter.builder("cutline.leads.lost", raft, host -> (double) host.leadsLost())
                .register(meters);
        Gauge.builder("cutline.dictionaries", shardStore::dictionaryBytes)
                .baseUnit("bytes")
                .register(meters);
        transport.countCallsIn(meters);
        MemoryMeters.register(memory, meters);
        discovery.recall(stored.onDisk());
        catalog.reckonWith(discovery::unlisted, discovery::guides);
        discovery.start(catalog::leader);
        catalog.start(replicaManager::hasClosed, replicaManager::isAdmitted, health::watch);
    }

    private <T extends AutoCloseable> T own(T part) {
        parts.push(part);
        return part;
    }

    /**
     * Locks the data folder and listens, then joins the cluster in the background.
     *
     * @throws IOException with a message for the operator, if the folder or the port cannot be used
     */
    public static ClusterNode start(
            NodeConfig config, JoinIndexProvider.Factory joins, LedgerChecks.Reader ledger, MeterRegistry meters)
            throws IOException {
        Deque<AutoCloseable> parts = new ArrayDeque<>();
        try {
            return new ClusterNode(config, joins, ledger, meters, parts);
        } catch (IOException | RuntimeException e) {
            closeAll(parts);
            throw e;
        }
    }

    /** Completes when the node is in the metadata. Until then the catalog may be empty. */
    public CompletableFuture<Void> joined() {
        return catalog.joined().copy();
    }

    /** Whether a node that is starting may put a question to every seed. Small seeds could not bear that from each of a crowd. */
    public boolean mayAskSeeds(Duration patience) {
        return discovery
                .mayAskSeeds()
                .completeOnTimeout(false, patience.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    /** Whether it has joined, and has heard from the metadata's leader in the last few seconds. */
    public boolean isInTouch() {
        return catalog.joined().isDone() && catalog.holdsLease();
    }

    /** Completes, with a message for the operator, if the node must exit: its folder is another cluster's, say. */
    public CompletableFuture<String> refused() {
        return discovery
                .refused()
                .applyToEither(catalog.refused(), reason -> reason)
                .applyToEither(mustRestart, reason -> reason);
    }

    /** Founds a new cluster with the seeds, which no node does unasked. Fails if this node is already in one. */
    public CompletableFuture<Void> found(Duration patience) {
        return discovery.found(patience);
    }

    /** Lets a sole seed start on a folder of an earlier build. */
    public void confirmAlone() {
        try {
            discovery.confirmAlone();
        } catch (IOException e) {
            throw ErrorCode.UNAVAILABLE.error("cannot write to the data folder: ", e.toString());
        }
    }

    /** Joins the other history of the metadata in reach, whatever that drops. Gives false if the node must start again, and is {@link #refused} so. */
    public CompletableFuture<Boolean> rejoin(Consumer<ClusterState> save) {
        return histories.rejoin(save).thenApply(joined -> {
            if (!joined) {
                mustRestart.complete(
                        "this node has left its history of the metadata. Start it again, and it joins the other");
            }
            return joined;
        });
    }

    public Path dataFolder() {
        return dataFolder;
    }

    /** See {@link Histories#otherVoters}. */
    public List<NodeInfo> otherVoters() {
        return histories.otherVoters();
    }

    public Optional<UUID> clusterId() {
        return discovery.roster().map(Roster::cluster);
    }

    /** The node's one pool, from which the layers above draw too. */
    public MemoryPool memory() {
        return memory;
    }

    /** The node's one scheduler, on which the layers above run their queries. */
    public CpuScheduler cpu() {
        return cpu;
    }

    public NettyTransport transport() {
        return transport;
    }

    public PeerHealth health() {
        return health;
    }

    /** The transport for calls that must reach one particular node, even if the link to it is broken. */
    public Detours detours() {
        return detours;
    }

    public MetadataView catalog() {
        return catalog;
    }

    public MetadataClient metadata() {
        return catalog;
    }

    public KnownIndices knownIndices() {
        return knownIndices;
    }

    public Logins logins() {
        return logins;
    }

    public MetadataBlob metadataBlob() {
        return metadata;
    }

    public LuceneShardStore shardStore() {
        return shardStore;
    }

    public DataService data() {
        return data;
    }

    public Documents documents() {
        return documents;
    }

    public SnapshotHost snapshots() {
        return snapshots;
    }

    public Upgrade upgrade() {
        return upgrade;
    }

    public ClusterAdmin admin() {
        return admin;
    }

    /** Hands over what this node leads and checkpoints its replicas, then stops. */
    @Override
    public void close() {
        if (!closed.getAndSet(true)) {
            long deadline = System.nanoTime() + TIME_TO_LEAVE.toNanos();
            replicaManager.handOver();
            data.checkpointNow()
                    .copy()
                    .completeOnTimeout(null, deadline - System.nanoTime(), TimeUnit.NANOSECONDS)
                    .join();
            shardStore.saveJoinIndicesUntil(deadline);
            replicaManager.closeForGood();
            closeAll(parts);
        }
    }

    /** Whether its groups have admitted it, and it has seen to whatever else it found in its folder. */
    boolean hasSettledIn() {
        return replicaManager.isAdmitted();
    }

    /** Stops with no hand-over and no checkpoint, much as a crash would. */
    void halt() {
        if (!closed.getAndSet(true)) {
            closeAll(parts);
        }
    }

    private static void closeAll(Deque<AutoCloseable> parts) {
        for (AutoCloseable part : parts) {
            try {
                part.close();
            } catch (Exception e) {
                LOG.warn("Could not close {}", part, e);
            }
        }
    }
}
