package io.cutline.server;

import io.cutline.cluster.ClusterNode;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.ThreadScheduler;
import io.cutline.raft.CheckedFile;
import io.cutline.server.rehearsal.Rehearsal;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the node's recent queries in a file, and replays them, or a busier node's, between a start and the opening of its ports. A node
 * that has none runs a {@link Rehearsal} in the background instead, once it is being loaded.
 */
final class WarmUp implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final Duration ASK_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration SAVE_EVERY = Duration.ofSeconds(30);

    /** Every node of a large cluster may be a seed. */
    private static final int SEEDS_ASKED = 7;

    /**
     * What the file holds during a replay. A query that was once answered may end the process when it is run again. The next
     * start then finds this, and replays nothing, for the seeds would hand the same query back.
     */
    private static final Samples REPLAYING = new Samples(List.of(), -1, true, 0);

    /** With fewer documents, even cold code keeps up. */
    private static final long LOADED_DOCUMENTS = 250_000;

    /** A rehearsal's few dozen megabytes are outside the node's pool. */
    private static final long LEAST_HEAP_BYTES = 1500L << 20;

    private static final int REHEARSED_QUERIES = 800;

    /** Once real queries have had this much CPU, they do the warming. */
    private static final long QUERIED_NANOS = Duration.ofMillis(500).toNanos();

    private static final Duration LOOK_FOR_LOAD_EVERY = Duration.ofSeconds(1);

    private final ThreadScheduler thread = new ThreadScheduler("recent-queries");
    private final SqlService sql;
    private final RecentQueries recent;
    private final Path file;
    private final Path rehearsalFolder;
    private final JoinIndices joinIndices;
    private Samples saved = Samples.NONE;
    private volatile boolean closed;

    WarmUp(SqlService sql, JoinIndices joinIndices, Path file) {
        this.joinIndices = joinIndices;
        this.sql = sql;
        this.file = file;
        rehearsalFolder = file.resolveSibling("rehearsal");
        recent = sql.recentQueries();
    }

    /** In a new cluster there is nothing to replay, and this takes no time. */
    void run(ClusterNode cluster, List<String> seeds) {
        cluster.transport().serve(QueryReplay.RECENT, (_, _) -> CompletableFuture.completedFuture(recent.samples()));
        Samples own = takeSaved();
        if (own.equals(REPLAYING)) {
            LOG.warn("not warming up, since this node ended while it last did");
        } else {
            recent.adopt(own);
            warmUp(cluster, seeds);
        }
        save();
        thread.repeat(SAVE_EVERY, this::save);
        if (Runtime.getRuntime().maxMemory() >= LEAST_HEAP_BYTES
                && cluster.cpu().cores() > 1) {
            thread.execute(() -> rehearseOnceLoaded(cluster));
        }
    }

    private void rehearseOnceLoaded(ClusterNode cluster) {
        BooleanSupplier cold = () -> !closed && cluster.cpu().usedNanos() < QUERIED_NANOS;
        if (!cold.getAsBoolean()) {
            return;
        }
        if (documentsOn(cluster) < LOADED_DOCUMENTS) {
            thread.schedule(LOOK_FOR_LOAD_EVERY, () -> rehearseOnceLoaded(cluster));
            return;
        }
        try {
            LOG.info("warmed up on {} made-up queries", Rehearsal.run(rehearsalFolder, REHEARSED_QUERIES, cold));
        } catch (IOException | RuntimeException e) {
            LOG.info("gave up warming on made-up queries: {}", e.toString());
        }
    }

    private static long documentsOn(ClusterNode cluster) {
        return cluster.catalog().state().indices().values().stream()
                .flatMap(index -> index.groupsOn(cluster.transport().self()).stream()
                        .flatMap(group -> cluster
                                .data()
                                .opened(index, group.firstShard())
                                .map(shard -> shard.count() * group.shardCount())
                                .stream()))
                .mapToLong(Long::longValue)
                .sum();
    }

    private void warmUp(ClusterNode cluster, List<String> seeds) {
        seeds.stream()
                .limit(SEEDS_ASKED)
                .map(seed -> cluster.transport()
                        .callAddress(seed, QueryReplay.RECENT, Rpc.Empty.INSTANCE, ASK_TIMEOUT)
                        .exceptionally(_ -> Samples.NONE))
                .toList()
                .forEach(reply -> recent.adopt(reply.join()));
        Samples samples = recent.samples();
        if (samples.traffic() > 0) {
            save(REPLAYING);
            replay(cluster, samples.timeToReplay());
        }
    }

    private void replay(ClusterNode cluster, Duration patience) {
        long startNanos = thread.nanoTime();
        boolean joined = cluster.joined()
                .thenApply(_ -> true)
                .completeOnTimeout(false, patience.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        int answered = joined
                ? sql.replay(
                        QueryReplay.LONGEST.minusNanos(thread.nanoTime() - startNanos), joinIndices::areSavedOnesReady)
                : 0;
        LOG.info(
                "warmed up on {} recent queries in {} ms",
                answered,
                TimeUnit.NANOSECONDS.toMillis(thread.nanoTime() - startNanos));
    }

    private Samples takeSaved() {
        try {
            try {
                return CheckedFile.read(file, Samples.class).orElse(Samples.NONE);
            } finally {
                Files.deleteIfExists(file);
                IOUtils.rm(rehearsalFolder);
            }
        } catch (IOException e) {
            LOG.warn("starting without this node's recent queries: {}", e.toString());
            return Samples.NONE;
        }
    }

    private void save() {
        save(recent.samples());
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
