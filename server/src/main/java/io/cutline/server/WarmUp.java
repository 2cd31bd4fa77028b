package io.cutline.server;

import io.cutline.cluster.ClusterNode;
import io.cutline.core.rpc.Rpc;
import io.cutline.sql.session.QueryReplay;
import io.cutline.sql.session.RecentQueries;
import io.cutline.sql.session.SqlService;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node does between starting and opening its ports to clients. */
final class WarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final Duration ASK_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration JOIN_LIMIT = Duration.ofSeconds(3);
    private static final Duration REHEARSAL_LIMIT = Duration.ofSeconds(8);

    /** Every node of a large cluster may be a seed. */
    private static final int SEEDS_ASKED = 7;

    private WarmUp() {}

    /** Rehearses what the seeds have just run. In a new or idle cluster that is nothing, and takes no time. */
    static void run(ClusterNode cluster, List<String> seeds, SqlService sql) {
        cluster.transport().serve(QueryReplay.RECENT, (_, _) -> CompletableFuture.completedFuture(sql.recentQueries()));
        Thread.ofPlatform().name("warm-up").daemon().start(sql::warmUp);
        List<RecentQueries.Sample> samples = ask(cluster, seeds);
        if (!samples.isEmpty()) {
            cluster.joined()
                    .copy()
                    .completeOnTimeout(null, JOIN_LIMIT.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
            LOG.info("rehearsed {} queries", sql.rehearse(samples, REHEARSAL_LIMIT));
        }
    }

    private static List<RecentQueries.Sample> ask(ClusterNode cluster, List<String> seeds) {
        List<CompletableFuture<List<RecentQueries.Sample>>> replies = seeds.stream()
                .limit(SEEDS_ASKED)
                .map(seed -> cluster.transport()
                        .callAddress(seed, QueryReplay.RECENT, Rpc.Empty.INSTANCE, ASK_TIMEOUT)
                        .handle((reply, failure) -> failure == null ? reply.all() : List.<RecentQueries.Sample>of()))
                .toList();
        return replies.stream()
                .map(CompletableFuture::join)
                .max(Comparator.comparingInt(List::size))
                .orElse(List.of());
    }
}
