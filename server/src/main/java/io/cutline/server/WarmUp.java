package io.cutline.server;

import io.cutline.cluster.ClusterNode;
import io.cutline.cluster.disk.DataFolder;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.ThreadScheduler;
import io.cutline.metadata.IndexInfo;
import io.cutline.raft.CheckedFile;
import io.cutline.server.rehearsal.FirstLoad;
import io.cutline.shard.join.JoinIndices;
import io.cutline.sql.session.QueryReplay;
import io.cutline.sql.session.RecentQueries;
import io.cutline.sql.session.RecentQueries.Samples;
import io.cutline.sql.session.SqlService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the node's recent queries in a file, and replays them, or a busier node's, at a start. {@link Opening} says how long the ports wait for that. */
final class WarmUp implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final Duration ASK_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration SAVE_EVERY = Duration.ofSeconds(30);
    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

    /** Every node of a large cluster may be a seed. */
    private static final int SEEDS_ASKED = 7;

    /**
     * What the file holds during a replay. A query that was once answered may end the process when it is run again. The next
     * start then finds this, and replays nothing, for the seeds would hand the same query back.
     */
    private static final Samples REPLAYING = new Samples(List.of(), -1, true, 0);

    private final ThreadScheduler thread = new ThreadScheduler("recent-queries");
    private final SqlService sql;
    private final RecentQueries recent;
    private final Path file;
    private final JoinIndices joinIndices;
    private Samples saved = Samples.NONE;
    private volatile BooleanSupplier defersToOthers = () -> false;
    private volatile boolean takesClients;
    private volatile boolean closed;

    WarmUp(SqlService sql, JoinIndices joinIndices, Path file) {
        this.joinIndices = joinIndices;
        this.sql = sql;
        this.file = file;
        recent = sql.recentQueries();
    }

    /** Returns when the ports are to open. In a new cluster there is nothing to replay, and this takes no time. */
    void run(ClusterNode cluster, List<String> seeds) {
        cluster.transport()
                .serve(
                        QueryReplay.RECENT,
                        // One that has not joined has open ports, but serves nobody.
                        (_, _) -> takesClients && cluster.joined().isDone() && !defersToOthers()
                                ? CompletableFuture.completedFuture(recent.samples())
                                : CompletableFuture.failedFuture(
                                        ErrorCode.UNAVAILABLE.error("this node is warming up too")));
        Samples own = takeSaved();
        CompletableFuture<Void> mayOpen = new CompletableFuture<>();
        Thread.ofPlatform().name("warm-up").daemon().start(() -> {
            try {
                if (own.equals(REPLAYING)) {
                    LOG.warn("not warming up, since this node ended while it last did");
                } else {
                    recent.adopt(own);
                    warmUp(cluster, seeds, () -> mayOpen.complete(null));
                }
                afterReplay(cluster);
                mayOpen.complete(null);
            } catch (RuntimeException | Error e) {
                if (!mayOpen.completeExceptionally(e)) {
                    LOG.error("The warm-up failed", e);
                }
            }
        });
        mayOpen.join();
        takesClients = true;
    }

    private void afterReplay(ClusterNode cluster) {
        save();
        thread.repeat(SAVE_EVERY, this::save);
        thread.repeat(LOOK_EVERY, this::saveIfOutgrown);
        Path scratch = DataFolder.trashIn(file.toAbsolutePath().getParent()).resolve("rehearsal");
        new FirstLoad(cluster, scratch, thread, () -> !closed).watch();
    }

    /** Whether a load balancer should send queries elsewhere for now. */
    boolean defersToOthers() {
        return defersToOthers.getAsBoolean();
    }

    private void warmUp(ClusterNode cluster, List<String> seeds, Runnable openEarly) {
        List<Samples> ofOpenNodes = seeds.stream()
                .limit(cluster.mayAskSeeds(ASK_TIMEOUT) ? SEEDS_ASKED : 0)
                .map(seed -> cluster.transport()
                        .callAddress(seed, QueryReplay.RECENT, Rpc.Empty.INSTANCE, ASK_TIMEOUT)
                        .handle((samples, _) -> Optional.ofNullable(samples)))
                .toList()
                .stream()
                .flatMap(reply -> reply.join().stream())
                .toList();
        ofOpenNodes.forEach(recent::adopt);
        Samples samples = recent.samples();
        if (samples.traffic() > 0) {
            save(REPLAYING);
            replay(cluster, samples, !ofOpenNodes.isEmpty(), samples.isQuiet() ? () -> {} : openEarly);
        }
    }

    private void replay(ClusterNode cluster, Samples samples, boolean othersTakeClients, Runnable openEarly) {
        long startNanos = thread.nanoTime();
        boolean joined = cluster.joined()
                .thenApply(_ -> true)
                .completeOnTimeout(false, samples.timeToBegin().toMillis(), TimeUnit.MILLISECONDS)
                .join();
        var shards = new OwnShards(cluster, joinIndices);
        var opening = new Opening(startNanos, othersTakeClients, shards::areWarming, thread::nanoTime);
        BooleanSupplier isReady = opening.watching(shards::areReady, samples.perSecond(), openEarly);
        int answered = joined ? opening.run(limit -> sql.replay(limit, isReady)) : 0;
        defersToOthers = opening::defersToOthers;
        LOG.info(
                "warmed up on {} recent queries in {} ms",
                answered,
                TimeUnit.NANOSECONDS.toMillis(thread.nanoTime() - startNanos));
    }

    private record OwnShards(ClusterNode cluster, JoinIndices joinIndices) {
        boolean areWarming() {
            return indices().anyMatch(index -> joinIndices.readiness().isWarming(index.uuid()));
        }

        boolean areReady() {
            return indices().allMatch(this::areOpen) && joinIndices.areSavedOnesReady() && !areWarming();
        }

        private boolean areOpen(IndexInfo index) {
            return index.groupsOn(cluster.transport().self()).stream()
                    .allMatch(group ->
                            cluster.data().opened(index, group.firstShard()).isPresent());
        }

        private Stream<IndexInfo> indices() {
            return cluster.catalog().state().indices().values().stream();
        }
    }

    private Samples takeSaved() {
        try {
            try {
                return CheckedFile.read(file, Samples.class).orElse(Samples.NONE);
            } finally {
                Files.deleteIfExists(file);
            }
        } catch (IOException e) {
            LOG.warn("starting without this node's recent queries: {}", e.toString());
            return Samples.NONE;
        }
    }

    private void save() {
        save(recent.samples());
    }

    /** A node that is killed soon after its load has risen must warm up for that load. */
    private synchronized void saveIfOutgrown() {
        Samples now = recent.samples();
        if (now.haveOutgrown(saved)) {
            save(now);
        }
    }

    private synchronized void save(Samples now) {
        try {
            if (!now.equals(saved)) {
                CheckedFile.write(file, Samples.class, now);
                saved = now;
            }
        } catch (IOException e) {
            LOG.debug("Could not save the recent queries", e);
        }
    }

    @Override
    public void close() {
        closed = true;
        thread.close();
        save();
    }
}
