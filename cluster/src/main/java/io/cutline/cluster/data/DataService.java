package io.cutline.cluster.data;

import io.cutline.cluster.disk.ReplicaFolder;
import io.cutline.cluster.meta.FirstEpochs;
import io.cutline.cluster.witness.PeerWitnesses;
import io.cutline.cluster.witness.Testimony;
import io.cutline.cluster.witness.Verdicts;
import io.cutline.cluster.witness.WitnessedEntry;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.rpc.BootClock;
import io.cutline.core.rpc.ThreadScheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.LeaderTime;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.Timings;
import io.cutline.raft.ClosedLog;
import io.cutline.raft.CorruptReplicaException;
import io.cutline.raft.RaftHost;
import io.cutline.raft.RaftReplica;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.apache.lucene.index.CorruptIndexException;

/** The replicas of data groups that are open on this node. It answers the calls to them, and checkpoints them. */
public final class DataService implements LocalShards, Timelines, AutoCloseable {

    private static final Duration GAUGE_DISK_EVERY = Duration.ofSeconds(1);
    private static final int MAX_QUEUED_READS = 10_000;

    private final String self;
    private final MetadataView catalog;
    private final LedgerChecks ledger;
    private final PeerWitnesses peerWitnesses;
    private final RaftHost raftHost;
    private final ShardStore store;
    private final WriteGate gate;
    private final GroupMemory memory;
    private final InstantSource wallClock;
    private final Map<UUID, GroupReplica> replicas = new ConcurrentHashMap<>();
    private final LongAdder refusals = new LongAdder();
    /** Its clock must be the one that cuts are dated by. */
    private final ThreadScheduler holds = new ThreadScheduler("holds", BootClock::nanoTime);

    private final ReplyGates gates;

    private final ExecutorService reads = new ThreadPoolExecutor(
            4,
            4,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(MAX_QUEUED_READS),
            Thread.ofPlatform().name("group-reads-", 0).daemon().factory());
    private final Checkpoints checkpoints;
    /** A thread of its own, since a disk can hang. */
    private final ThreadScheduler diskGauge = new ThreadScheduler("disk space");

    private volatile long spareDiskBytes;

    public DataService(
            Transport transport,
            MetadataView catalog,
            LedgerChecks ledger,
            RaftHost raftHost,
            ShardStore store,
            WriteGate gate,
            MemoryPool pool,
            CpuScheduler cpu,
            InstantSource wallClock) {
        this.self = transport.self();
        this.catalog = catalog;
        this.ledger = ledger;
        this.peerWitnesses = new PeerWitnesses(transport, holds, catalog);
        this.raftHost = raftHost;
        this.store = store;
        this.gate = gate;
        this.memory = GroupMemory.in(pool);
        this.wallClock = wallClock;
        gates = new ReplyGates(holds, () -> Timings.of(catalog.state()), WireLevel.ofProcess());
        transport.serve(GroupCalls.STATUS, (_, group) -> CompletableFuture.completedFuture(leading(group)));
        transport.serve(GroupCalls.REQUEST, (_, request) -> enqueue(request));
        checkpoints = new Checkpoints(replicas::values, cpu, System::nanoTime);
        IdleHeap idleHeap = new IdleHeap(pool);
        diskGauge.repeat(GAUGE_DISK_EVERY, () -> {
            spareDiskBytes = Math.max(0, gate.spareBytes());
            replicas.values().forEach(GroupReplica::trimOutcomes);
            idleHeap.resize(replicas.size());
            checkpoints.startDue(spareDiskBytes);
        });
    }

    /**
     * Opens a replica, empty if the folder is. It serves until it is closed.
     *
     * @param onFailure told, perhaps more than once, that the replica must be closed. CorruptReplicaException means rebuild it
     * @throws CorruptReplicaException if its files are damaged
     */
    public GroupReplica open(IndexInfo index, GroupInfo group, Path folder, Consumer<Throwable> onFailure)
            throws IOException {
        Consumer<Throwable> failed = cause -> onFailure.accept(asReplicaFailure(cause));
        Timeline timeline = new Timeline(gates);
        GroupMachine machine = new GroupMachine(folder, group, opener(index, group, failed), timeline, memory);
        try {
            Path log = ReplicaFolder.logIn(folder, group);
            long startingTerm = FirstEpochs.startingTerm(index);
            if (!group.started() && startingTerm > 0) {
                new ClosedLog(log, group.id()).skipToTerm(startingTerm, machine.durable());
            }
            RaftReplica raft = raftHost.open(group.id(), log, group.members(), machine, failed);
            GroupLeader leader =
                    new GroupLeader(raft, machine, timeline, gate, holds, reads, wallClock, catalog.otherClocks());
            GroupReplica replica = new GroupReplica(
                    index,
                    machine,
                    raft,
                    leader,
                    new Clearance(
                            ledger,
                            catalog,
                            index,
                            new Clearance.Subject(
                                    group, raft, () -> machine.files().seqNos(), machine::lineage)),
                    failed,
                    closed -> {
                        replicas.remove(group.id(), closed);
                        peerWitnesses.forget(group.id());
                    });
            replicas.put(group.id(), replica);
            return replica;
        } catch (IOException | RuntimeException e) {
            machine.close();
            throw e;
        }
    }

    private GroupFiles.Opener opener(IndexInfo index, GroupInfo group, Consumer<Throwable> failed) {
        return (folder, shard) -> store.open(
                folder,
                new ShardStore.Settings(
                        index.uuid(),
                        group.firstShard(),
                        shard,
                        index.settings().maxTermsCount(),
                        index.mapping()),
                failed::accept);
    }

    public Salvage salvage(IndexInfo index, GroupInfo group) {
        // A shard that fails in the background also fails its next call.
        GroupFiles.Opener opener = opener(index, group, _ -> {});
        return new Salvage(
                index, group, opener, folder -> new GroupMachine(folder, group, opener, new Timeline(holds), memory));
    }

    private static Throwable asReplicaFailure(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof CorruptIndexException || cause instanceof CorruptReplicaException) {
                return new CorruptReplicaException(cause.getMessage(), failure);
            }
        }
        return failure;
    }

    /**
     * Checkpoints every replica without pauses and several at a time, so that the next start has little to replay. The caller
     * need not wait: a replica that is closed meanwhile keeps its last checkpoint.
     */
    public CompletableFuture<Void> checkpointNow() {
        return checkpoints.now();
    }

    @Override
    public Optional<Shard> shard(UUID index, int epoch, int shard) {
        return shard(index, epoch, shard, Long.MAX_VALUE);
    }

    @Override
    public Optional<Shard> shard(UUID index, int epoch, int shard, long checkedNanos) {
        for (IndexInfo known : catalog.state().indices().values()) {
            if (known.uuid().equals(index) && known.epoch() == epoch) {
                GroupInfo group = known.groupOf(shard);
                GroupReplica replica = replicas.get(group.id());
                boolean placedHere = group.members().contains(self)
                        || group.target().contains(self)
                        || group.learners().members().contains(self)
                        || group.learners().target().contains(self);
                return replica != null
                                && placedHere
                                && replica.isReadable()
                                && replica.raft().hasKeptItsHistorySince(checkedNanos)
                                && !replica.wasLeftBehindBy(group, self)
                        ? Optional.of(replica.shard(shard))
                        : Optional.empty();
            }
        }
        return Optional.empty();
    }

    @Override
    public Optional<Shard> opened(IndexInfo index, int shard) {
        return Optional.ofNullable(replicas.get(index.groupOf(shard).id())).map(replica -> replica.shard(shard));
    }

    @Override
    public Room room() {
        return new Room(memory.supersededRows(), spareDiskBytes);
    }

    /** The most entries that any replica here knows to be committed, and has not applied. */
    public long lagInEntries() {
        return replicas.values().stream()
                .map(replica -> replica.raft().status())
                .mapToLong(status -> status.commitIndex() - status.appliedIndex())
                .reduce(0, Math::max);
    }

    @Override
    public ReplyGates gates() {
        return gates;
    }

    @Override
    public CompletableFuture<Optional<Timeline.Vouched>> committedAt(UUID group, long early, long late) {
        GroupReplica replica = replicas.get(group);
        boolean speaks = replica != null
                && catalog.state()
                        .dataGroups()
                        .noneMatch(now -> now.id().equals(group) && replica.wasLeftBehindBy(now, self));
        if (!speaks) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return replica.committedAt(early, late).thenApply(answer -> {
            if (answer.isEmpty() && replica.raft().role() == RaftReplica.Role.LEADER) {
                refusals.increment();
            }
            return answer;
        });
    }

    @Override
    public void skipTo(UUID group, LeaderTime expiry) {
        Optional.ofNullable(replicas.get(group)).ifPresent(replica -> replica.skipTo(expiry));
    }

    /** What this node's open replica of the group has applied, unless the group has gone on without it. */
    public Optional<LogLineage> applied(UUID group) {
        return Optional.ofNullable(replicas.get(group))
                .filter(replica -> !replica.wasGivenUpIn(catalog.state(), self))
                .map(GroupReplica::lineage);
    }

    /** What the replicas that lead here make of the testimony. One that its group has gone on without has no say. */
    public CompletableFuture<Verdicts> judge(Testimony testimony) {
        ClusterState state = catalog.state();
        return replicas.values().stream()
                .filter(replica -> !replica.wasGivenUpIn(state, self))
                .map(replica -> replica.judge(testimony).exceptionally(_ -> Verdicts.NONE))
                .reduce(CompletableFuture.completedFuture(Verdicts.NONE), (a, b) -> a.thenCombine(b, Verdicts::plus));
    }

    /** How often a leader here has declined to vouch for an instant. */
    public long refusals() {
        return refusals.sum();
    }

    private GroupCalls.Leading leading(UUID group) {
        return Optional.ofNullable(replicas.get(group))
                .map(GroupReplica::leading)
                .orElseGet(GroupCalls.Leading.No::new);
    }

    private CompletableFuture<GroupCalls.Reply> enqueue(GroupCalls.Request request) {
        GroupReplica replica = replicas.get(request.group());
        if (replica == null) {
            return CompletableFuture.completedFuture(new GroupCalls.Reply.NotLeader());
        }
        if (request.operation() instanceof GroupCalls.Operation.Apply
                || request.operation() instanceof GroupCalls.Operation.Confirm) {
            return answer(replica, request);
        }
        try {
            return CompletableFuture.supplyAsync(() -> answer(replica, request), reads)
                    .thenCompose(reply -> reply);
        } catch (RejectedExecutionException e) {
            return CompletableFuture.completedFuture(
                    new GroupCalls.Reply.Refused(ErrorCode.OVERLOADED, "the shard's leader has too many reads queued"));
        }
    }

    /**
     * No quorum knows that all of it was given up, so every answer needs the write lease. The check that counts comes last, as the
     * node may hang at any step before. The first only keeps writes that could not be acknowledged out of the log.
     */
    private CompletableFuture<GroupCalls.Reply> answer(GroupReplica replica, GroupCalls.Request request) {
        int epoch = replica.epoch();
        Optional<String> fence = catalog.holdsWriteLease()
                ? fence(replica, request.group(), catalog.state())
                : Optional.of(MetadataView.describeLapse(self));
        if (fence.isPresent()) {
            return CompletableFuture.completedFuture(new GroupCalls.Reply.Fenced(fence.get()));
        }
        return replica.answer(
                request,
                unseen -> witnessed(unseen, replica, epoch)
                        .thenCompose(reply -> catalog.writeLeased().thenApply(state -> {
                            fence(replica, request.group(), state).ifPresent(reason -> {
                                throw ErrorCode.UNAVAILABLE.error(reason);
                            });
                            return reply;
                        })));
    }

    /** Names the entry that a result rests on, for its sender to witness. An only voter first has a peer note it on disk. */
    private CompletableFuture<GroupCalls.Reply> witnessed(GroupCalls.Reply reply, GroupReplica replica, int epoch) {
        if (!(reply instanceof GroupCalls.Reply.Done done)
                || replica.lineage().last().equals(LogLineage.Mark.NONE)) {
            return CompletableFuture.completedFuture(reply);
        }
        WitnessedEntry entry = new WitnessedEntry(epoch, replica.lineage().last());
        return replica.leadsAlone() && WireLevel.ofProcess().isKnownToAll(9)
                ? peerWitnesses.tell(replica.groupId(), entry).thenApply(_ -> done.reaching(entry))
                : CompletableFuture.completedFuture(done.reaching(entry));
    }

    /** The newest entry of each only voter here. Once that is stored, the nodes that are down by now need not be heard after a crash. */
    public Testimony ofOnlyVoters() {
        // Read first, since an entry that is applied later is told only to nodes that are up in this state or a later
        // one.
        long version = catalog.state().version();
        Map<UUID, List<WitnessedEntry>> newest = new LinkedHashMap<>();
        replicas.forEach((group, replica) -> {
            int epoch = replica.epoch();
            if (replica.leadsAlone() && replica.isBeyondDoubt() && !replica.wasGivenUpIn(catalog.state(), self)) {
                newest.put(
                        group,
                        List.of(new WitnessedEntry(epoch, replica.lineage().last(), version)));
            }
        });
        return new Testimony(newest);
    }

    /** Why this state lets the replica serve nothing. One that is given up closes only a moment after the news. */
    private Optional<String> fence(GroupReplica replica, UUID group, ClusterState state) {
        if (replica.wasGivenUpIn(state, self)) {
            return Optional.of("an operator has given up its replica on node " + self);
        }
        return state.fences().isFrozen(group)
                ? Optional.of("an operator is giving up some of its replicas")
                : replica.lossIn(state);
    }

    /** Close the replicas first. */
    @Override
    public void close() {
        checkpoints.close();
        reads.shutdown();
        holds.close();
        diskGauge.close();
    }
}
