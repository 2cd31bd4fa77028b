package io.cutline.cluster.recovery;

import io.cutline.cluster.disk.DataFolder;
import io.cutline.cluster.meta.MetadataClient;
import io.cutline.cluster.relay.PeerHealth;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.ThreadScheduler;
import io.cutline.core.rpc.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's copies, of the metadata and of the indices. */
public final class Keeper implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Keeper.class);
    private static final Duration RECONCILE_EVERY = Duration.ofMillis(100);
    private static final Duration LEAST_REST = Duration.ofSeconds(5);
    /** Checksums take a fiftieth of one thread's time at most. */
    private static final int REST_PER_WORK = 50;

    /** What the copies of one node share. */
    record Context(
            String self, MetadataClient metadata, CopyCalls peers, PeerHealth health, Semaphore opening, Calm calm) {}

    /** What this node should hold. */
    public interface Duties {
        /**
         * By group. It may be on hearsay, unless {@code complete}: then the metadata itself says that there are no others.
         *
         * @param deleted the groups of the indices that are being deleted, which will never be among the copies again
         */
        record Known(Map<UUID, Assignment> copies, boolean complete, Set<UUID> deleted) {}

        Known now();
    }

    private final Context context;
    private final DataFolder folder;
    private final Duties duties;
    private final NavigableMap<UUID, KeptCopy> copies = new ConcurrentSkipListMap<>();
    private final ThreadScheduler reconciler = new ThreadScheduler("keeper");
    private final ThreadScheduler scrubber = new ThreadScheduler("scrubber");
    private volatile Duties.Known applied = new Duties.Known(Map.of(), false, Set.of());
    private boolean closed;

    public Keeper(Transport transport, PeerHealth health, MetadataClient metadata, DataFolder folder, Duties duties) {
        int parallelOpens = Math.max(2, Runtime.getRuntime().availableProcessors() / 2);
        this.context = new Context(
                transport.self(), metadata, new CopyCalls(transport), health, new Semaphore(parallelOpens), new Calm());
        this.folder = folder;
        this.duties = duties;
        transport.serve(CopyCalls.NODE, (_, _) -> report());
        transport.serve(CopyCalls.COPY, (_, group) -> require(group).report());
        transport.serve(
                CopyCalls.FORCE,
                (_, force) -> require(force.group()).force(force.survivors()).thenApply(_ -> Rpc.Empty.INSTANCE));
        metadata.listen(context.calm()::see);
        metadata.listen(_ -> reconciler.execute(this::reconcile));
        reconciler.repeat(RECONCILE_EVERY, this::reconcile);
        scrubber.schedule(LEAST_REST, () -> scrubAfter(new UUID(0, 0)));
    }

    private synchronized void reconcile() {
        if (closed) {
            return;
        }
        Duties.Known known = duties.now();
        copies.values().removeIf(KeptCopy::hasEnded);
        known.copies().forEach((group, assignment) -> copy(group).assign(assignment));
        if (known.complete()) {
            Set<UUID> held = new HashSet<>(copies.keySet());
            if (!applied.complete()) {
                held.addAll(groupsOnDisk());
            }
            held.stream()
                    .filter(group -> !known.copies().containsKey(group))
                    .forEach(group -> copy(group).drop());
        }
        applied = known;
    }

    /** Whether the group is being deleted, and this node has no copy of it open and will open none. Never waits. */
    public boolean hasClosed(UUID group) {
        return applied.deleted().contains(group)
                && Optional.ofNullable(copies.get(group))
                        .map(KeptCopy::hasEnded)
                        .orElse(true);
    }

    private KeptCopy copy(UUID group) {
        return copies.computeIfAbsent(group, _ -> KeptCopy.start(group, folder.copy(group), context));
    }

    private Set<UUID> groupsOnDisk() {
        try {
            return folder.groups();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private KeptCopy require(UUID group) {
        return Optional.ofNullable(copies.get(group))
                .orElseThrow(
                        () -> ErrorCode.UNAVAILABLE.error("node ", context.self(), " has no copy of group ", group));
    }

    private CompletableFuture<CopyCalls.NodeReport> report() {
        Map<UUID, CopyReport> reports = new ConcurrentHashMap<>();
        return CompletableFuture.allOf(copies.entrySet().stream()
                        .map(copy -> copy.getValue().report().thenAccept(report -> reports.put(copy.getKey(), report)))
                        .toArray(CompletableFuture<?>[]::new))
                .thenApply(
                        _ -> new CopyCalls.NodeReport(context.metadata().state().version(), reports));
    }

    private void scrubAfter(UUID last) {
        Optional<Map.Entry<UUID, KeptCopy>> next =
                Optional.ofNullable(copies.higherEntry(last)).or(() -> Optional.ofNullable(copies.firstEntry()));
        long start = scrubber.nanoTime();
        next.ifPresent(copy -> copy.getValue().verify());
        Duration rest = LEAST_REST.plusNanos((scrubber.nanoTime() - start) * REST_PER_WORK);
        scrubber.schedule(rest, () -> scrubAfter(next.map(Map.Entry::getKey).orElse(last)));
    }

    /** Asks each copy that leads to hand over, and returns when all have or could not. */
    public void handOver() {
        List<CompletableFuture<Void>> handOvers =
                copies.values().stream().map(KeptCopy::retire).toList();
        CompletableFuture.allOf(handOvers.toArray(CompletableFuture<?>[]::new))
                .completeOnTimeout(null, 5, TimeUnit.SECONDS)
                .join();
    }

    /** Closes the copies, and leaves their files. */
    @Override
    public synchronized void close() {
        closed = true;
        reconciler.close();
        scrubber.close();
        copies.values().forEach(KeptCopy::stop);
        copies.forEach((group, copy) -> {
            if (!copy.awaitEnd(Duration.ofSeconds(30))) {
                LOG.warn("The copy of group {} has not closed", group);
            }
        });
    }
}
