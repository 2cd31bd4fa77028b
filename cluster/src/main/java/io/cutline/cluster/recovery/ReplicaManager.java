package io.cutline.cluster.recovery;

import io.cutline.cluster.disk.DataFolder;
import io.cutline.cluster.disk.DeletedReplicas;
import io.cutline.cluster.meta.LossPlan;
import io.cutline.cluster.meta.MetadataClient;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.ThreadScheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.Doubt;
import io.cutline.metadata.GroupInfo;
import io.cutline.net.health.PeerHealth;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's replicas, of the metadata and of the indices. */
public final class ReplicaManager implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaManager.class);

    private static final Duration LEAST_REST = Duration.ofSeconds(5);
    /** Checksums take a fiftieth of one thread's time at most. */
    private static final int REST_PER_WORK = 50;

    /** Reading from a slow disk is work. Any longer wait was for a core or a checkpoint, and must not put off the next replica for minutes. */
    private static final int MOST_WORK_PER_CPU = 10;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** What the replicas of one node share. */
    record Context(
            String self,
            MetadataClient metadata,
            ReplicaCalls peers,
            PeerHealth health,
            Semaphore opening,
            StartCheck starts,
            DeletedReplicas deleted) {}

    /** What this node should hold. */
    public interface Duties {
        /**
         * By group. It may be on hearsay, unless {@code complete}: then the metadata itself says that there are no others.
         *
         * @param deleted the groups of the indices that are being deleted, which will never be among the replicas again
         */
        record Known(Map<UUID, ReplicaAssignment> replicas, boolean complete, Set<UUID> deleted) {}

        Known now();

        /** What this node knows to be waiting for an operator, besides its replicas. */
        List<Doubt> doubts();

        /** Called just before its replica of the metadata is forced. */
        void enter(LossPlan plan) throws IOException;

        /** Likewise, and makes this node the metadata's only voter. */
        void enterAlone(LossPlan plan) throws IOException;
    }

    private final Context context;
    private final DataFolder folder;
    private final Duties duties;
    private final NavigableMap<UUID, ManagedReplica> replicas = new ConcurrentSkipListMap<>();
    private final ThreadScheduler reconciler = new ThreadScheduler("replica manager");
    private final ThreadScheduler scrubber = new ThreadScheduler("scrubber");
    private volatile Duties.Known applied = new Duties.Known(Map.of(), false, Set.of());
    private volatile List<String> forgotten = List.of();
    private volatile ReplicaCalls.Divergences divergences = ReplicaCalls.Divergences.NONE;
    private volatile boolean admitted;
    private boolean closed;

    public ReplicaManager(
            Transport transport,
            PeerHealth health,
            MetadataClient metadata,
            DataFolder folder,
            Duties duties,
            StartCheck starts) {
        int parallelOpens = Math.max(2, Runtime.getRuntime().availableProcessors() / 2);
        this.context = new Context(
                transport.self(),
                metadata,
                new ReplicaCalls(transport),
                health,
                new Semaphore(parallelOpens),
                starts,
                folder.deleted());
        this.folder = folder;
        this.duties = duties;
        transport.serve(ReplicaCalls.NODE, (_, _) -> report());
        transport.serve(ReplicaCalls.REPLICA, (_, group) -> require(group).report(true));
        transport.serve(
                ReplicaCalls.DIGESTS,
                (_, asked) ->
                        CompletableFuture.completedFuture(require(asked.group()).digests()));
        transport.serve(ReplicaCalls.FORCE, (_, force) -> force(force).thenApply(_ -> Rpc.Empty.INSTANCE));
        metadata.listen(_ -> reconciler.execute(this::reconcile));
        reconciler.repeat(() -> health.timings().lookEvery(), this::reconcile);
        scrubber.schedule(LEAST_REST, () -> scrubAfter(new UUID(0, 0)));
    }

    private CompletableFuture<Void> force(ReplicaCalls.Force force) {
        Optional<LossPlan> plan = force.plan();
        if (force.survivors().isEmpty()) {
            return CompletableFuture.runAsync(() -> refound(force.group(), plan.orElseThrow()), reconciler);
        }
        long leastTerm = plan.map(known -> known.era().start()).orElse(0L);
        return require(force.group()).force(force.survivors(), leastTerm, force.seen(), () -> {
            if (plan.isPresent()) {
                duties.enter(plan.get());
            }
        });
    }

    private synchronized void refound(UUID metadata, LossPlan plan) {
        try {
            duties.enterAlone(plan);
        } catch (IOException e) {
            throw ErrorCode.UNAVAILABLE.error("cannot record the change of history: ", e.getMessage());
        }
        replica(metadata).refound(plan);
        reconcile();
    }

    /** With no leader, health has no state by which to tell of the metadata's replicas. */
    private List<Doubt> doubts() {
        Stream<Doubt> ofMetadata = applied.replicas().values().stream()
                .map(ReplicaAssignment::group)
                .filter(group ->
                        group.shardCount() == 0 && context.metadata().leader().isEmpty())
                .flatMap(group -> Optional.ofNullable(replicas.get(group.id())).flatMap(ManagedReplica::flaw).stream())
                .map(flaw -> Doubt.fatal(
                        ("the metadata's replica on %s is in trouble: %s. Start every node. If that brings no "
                                        + "leader, go on from the newest state that any has stored: cutline admin accept-metadata-loss")
                                .formatted(context.self(), flaw)));
        return Stream.concat(duties.doubts().stream(), ofMetadata).toList();
    }

    private synchronized void reconcile() {
        if (closed) {
            return;
        }
        forgotten = folder.forgotten();
        divergences = new ReplicaCalls.Divergences(
                forgotten.stream().filter(folder::hasDiverged).toList(),
                replicas.entrySet().stream()
                        .filter(replica -> replica.getValue().isDisputed())
                        .map(Map.Entry::getKey)
                        .sorted()
                        .toList());
        Duties.Known known = duties.now();
        if (known.complete() || !known.replicas().isEmpty()) {
            stampFolder();
        }
        admitted = admitted || allAreAdmitted(applied);
        replicas.values().removeIf(ManagedReplica::hasEnded);
        known.replicas().forEach((group, assignment) -> replica(group).assign(assignment));
        if (known.complete()) {
            Set<UUID> held = new HashSet<>(replicas.keySet());
            if (!applied.complete()) {
                held.addAll(groupsOnDisk());
            }
            held.stream()
                    .filter(group -> !known.replicas().containsKey(group))
                    .forEach(group -> replica(group).drop());
        }
        applied = known;
        context.metadata()
                .reportStalled(known.replicas().values().stream()
                        .map(ReplicaAssignment::group)
                        .filter(group -> group.shardCount() > 0 && group.started())
                        .map(GroupInfo::id)
                        .filter(group -> !replica(group).seesProgress())
                        .collect(Collectors.toCollection(TreeSet::new)));
        Map<UUID, Long> failingMillis = new TreeMap<>();
        replicas.forEach(
                (group, replica) -> replica.failingFor().ifPresent(time -> failingMillis.put(group, time.toMillis())));
        context.metadata().reportFailing(failingMillis);
    }

    /** Whether the group is being deleted, and this node has no replica of it open and will open none. Never waits. */
    public boolean hasClosed(UUID group) {
        return applied.deleted().contains(group) && hasEnded(group);
    }

    private boolean hasEnded(UUID group) {
        return Optional.ofNullable(replicas.get(group))
                .map(ManagedReplica::hasEnded)
                .orElse(true);
    }

    /**
     * Whether, at some time since the node started, all the replicas that it should hold had been admitted by their groups. No
     * predecessor has a seat from then on. Never waits.
     */
    public boolean isAdmitted() {
        return admitted;
    }

    /** One that is closed for a deletion may not have been. */
    private boolean allAreAdmitted(Duties.Known known) {
        return known.complete()
                && known.deleted().isEmpty()
                && known.replicas().keySet().stream()
                        .map(replicas::get)
                        .allMatch(replica -> replica != null && replica.wasAdmitted());
    }

    private ManagedReplica replica(UUID group) {
        return replicas.computeIfAbsent(group, _ -> ManagedReplica.start(group, folder.replica(group), context));
    }

    private void stampFolder() {
        try {
            folder.stamp();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Set<UUID> groupsOnDisk() {
        try {
            return folder.groups();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private ManagedReplica require(UUID group) {
        return Optional.ofNullable(replicas.get(group))
                .orElseThrow(
                        () -> ErrorCode.UNAVAILABLE.error("node ", context.self(), " has no replica of group ", group));
    }

    private CompletableFuture<ReplicaCalls.NodeReport> report() {
        Map<UUID, ReplicaReport> reports = new ConcurrentHashMap<>();
        return CompletableFuture.allOf(replicas.entrySet().stream()
                        .map(replica -> replica.getValue()
                                .report(false)
                                .thenAccept(report -> reports.put(replica.getKey(), report)))
                        .toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> new ReplicaCalls.NodeReport(
                                context.metadata().state().version(),
                                reports,
                                doubts(),
                                WireLevel.NEWEST,
                                forgotten,
                                context.metadata().reportedRoom())
                        .with(divergences));
    }

    private void scrubAfter(UUID last) {
        Optional<Map.Entry<UUID, ManagedReplica>> next =
                Optional.ofNullable(replicas.higherEntry(last)).or(() -> Optional.ofNullable(replicas.firstEntry()));
        long start = scrubber.nanoTime();
        long cpuStart = THREADS.getCurrentThreadCpuTime();
        try {
            next.ifPresent(replica -> replica.getValue().verify());
        } finally {
            long workNanos = Math.min(
                    scrubber.nanoTime() - start, (THREADS.getCurrentThreadCpuTime() - cpuStart) * MOST_WORK_PER_CPU);
            Duration rest = LEAST_REST.plusNanos(workNanos * REST_PER_WORK);
            scrubber.schedule(rest, () -> scrubAfter(next.map(Map.Entry::getKey).orElse(last)));
        }
    }

    /** Asks each replica that leads to hand over, and returns when all have or could not. */
    public void handOver() {
        List<CompletableFuture<Void>> handOvers =
                replicas.values().stream().map(ManagedReplica::retire).toList();
        CompletableFuture.allOf(handOvers.toArray(CompletableFuture<?>[]::new))
                .completeOnTimeout(null, 5, TimeUnit.SECONDS)
                .join();
    }

    /** As {@link #close}, and tells the metadata how far the only replicas got. That may need this node's vote, so its replica closes last. */
    public synchronized void closeForGood() {
        List<UUID> ofIndices = replicas.keySet().stream()
                .filter(group -> context.metadata().state().indexOf(group).isPresent())
                .toList();
        List<UUID> serving =
                ofIndices.stream().filter(group -> replicas.get(group).isOpen()).toList();
        scrubber.close();
        stop(ofIndices);
        context.starts().noteStop(serving.stream().filter(this::hasEnded).collect(Collectors.toSet()));
        close();
    }

    /** Closes the replicas, and leaves their files. */
    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        reconciler.close();
        scrubber.close();
        stop(replicas.keySet());
    }

    private void stop(Collection<UUID> groups) {
        groups.forEach(group -> replicas.get(group).stop());
        for (UUID group : groups) {
            if (!replicas.get(group).awaitEnd(Duration.ofSeconds(30))) {
                LOG.warn("The replica of group {} has not closed", group);
            }
        }
    }
}
