package io.cutline.server.rehearsal;

import io.cutline.cluster.ClusterNode;
import io.cutline.core.rpc.Scheduler;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts one {@link Rehearsal} once a node has been given many documents, unless real queries have come first.
 *
 * @param thread it keeps this for as long as the rehearsal takes
 * @param isOpen false once the node is stopping
 */
public record FirstLoad(ClusterNode cluster, Path folder, Scheduler thread, BooleanSupplier isOpen) {
    private static final Logger LOG = LoggerFactory.getLogger(FirstLoad.class);

    /** With fewer documents, even cold code keeps up. */
    private static final long MANY_DOCUMENTS = 250_000;

    /** A rehearsal's few dozen megabytes are outside the node's pool. */
    private static final long LEAST_HEAP_BYTES = 1500L << 20;

    private static final int QUERIES = 800;

    /** Once real queries have had this much CPU, they do the warming. */
    private static final long QUERIED_NANOS = Duration.ofMillis(500).toNanos();

    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

    public void watch() {
        if (Runtime.getRuntime().maxMemory() >= LEAST_HEAP_BYTES
                && cluster.cpu().cores() > 1) {
            thread.execute(this::look);
        }
    }

    private void look() {
        if (!isWanted()) {
            return;
        }
        if (documents() < MANY_DOCUMENTS) {
            thread.schedule(LOOK_EVERY, this::look);
            return;
        }
        try {
            LOG.info("rehearsed {} made-up queries", Rehearsal.run(folder, QUERIES, this::isWanted));
        } catch (IOException | RuntimeException e) {
            LOG.info("gave up rehearsing made-up queries: {}", e.toString());
        }
    }

    private boolean isWanted() {
        return isOpen.getAsBoolean() && cluster.cpu().usedNanos() < QUERIED_NANOS;
    }

    private long documents() {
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
}
