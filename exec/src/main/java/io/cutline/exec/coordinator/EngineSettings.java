package io.cutline.exec.coordinator;

import io.cutline.exec.exchange.Branching;
import io.cutline.exec.spill.Spill;

/**
 * The limits on one node's queries. An error names the setting that caused it.
 *
 * @param queryMemoryBytes {@code cutline.query_memory}: what one query may hold on this node
 * @param nodeMemoryBytes {@code cutline.node_query_memory}: what all queries may hold on it
 * @param maxRunning {@code cutline.max_running_queries}: how many it coordinates at once
 * @param maxQueued {@code cutline.max_queued_queries}: how many more may wait
 * @param cores {@code cutline.cores}: how many of the machine's its scans should use
 * @param pageBytes about how much a worker gathers before it replies
 * @param taskRows {@code cutline.task_rows}: a join's build side is divided among nodes in shares of at least this many
 */
public record EngineSettings(
        long queryMemoryBytes,
        long nodeMemoryBytes,
        int maxRunning,
        int maxQueued,
        int cores,
        long pageBytes,
        Spill.Limits spill,
        long taskRows,
        Branching branching) {
    /** With the usual limits on spilling, sharing and branching, unless a system property of the setting's name says otherwise. */
    public EngineSettings(
            long queryMemoryBytes, long nodeMemoryBytes, int maxRunning, int maxQueued, int cores, long pageBytes) {
        this(
                queryMemoryBytes,
                nodeMemoryBytes,
                maxRunning,
                maxQueued,
                cores,
                pageBytes,
                new Spill.Limits(
                        Long.getLong("cutline.spill_above", queryMemoryBytes / 4 * 3),
                        Long.getLong("cutline.query_spill", 32L << 30),
                        Long.getLong("cutline.spill_leaves_free", 1L << 30)),
                Long.getLong("cutline.task_rows", 250_000),
                Branching.fromSystem());
    }

    public EngineSettings with(Spill.Limits other) {
        return new EngineSettings(
                queryMemoryBytes, nodeMemoryBytes, maxRunning, maxQueued, cores, pageBytes, other, taskRows, branching);
    }

    public EngineSettings withTaskRows(long other) {
        return new EngineSettings(
                queryMemoryBytes, nodeMemoryBytes, maxRunning, maxQueued, cores, pageBytes, spill, other, branching);
    }

    public EngineSettings with(Branching other) {
        return new EngineSettings(
                queryMemoryBytes, nodeMemoryBytes, maxRunning, maxQueued, cores, pageBytes, spill, taskRows, other);
    }

    /** Shares of this JVM's heap and cores, unless a system property of the setting's name says otherwise. */
    public static EngineSettings fromSystem() {
        long heap = Runtime.getRuntime().maxMemory();
        int cores = Integer.getInteger("cutline.cores", Runtime.getRuntime().availableProcessors());
        long queryBytes = Long.getLong("cutline.query_memory", heap / 10 * 3);
        return new EngineSettings(
                queryBytes,
                Long.getLong("cutline.node_query_memory", heap / 10 * 4),
                Integer.getInteger("cutline.max_running_queries", Math.max(64, 8 * cores)),
                Integer.getInteger("cutline.max_queued_queries", 2048),
                cores,
                Math.min(8 << 20, queryBytes / 128));
    }
}
