package io.cutline.server;

import io.cutline.cluster.ClusterNode;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.ThreadScheduler;
import io.cutline.raft.CheckedFile;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the node's recent queries in a file, and replays them, or a busier node's, between a start and the opening of its ports. */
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

    private final ThreadScheduler thread = new ThreadScheduler("recent-queries");
    private final SqlService sql;
    private final RecentQueries recent;
    private final Path file;
    private final JoinIndices joinIndices;
    private Samples saved = Samples.NONE;

    WarmUp(SqlService sql, JoinIndices joinIndices, Path file) {
        this.joinIndices = joinIndices;
        this.sql = sql;
        this.file = file;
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
        thread.close();
        save();
    }
}
