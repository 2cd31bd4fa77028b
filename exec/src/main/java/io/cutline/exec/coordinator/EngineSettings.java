package io.cutline.exec.coordinator;

import io.cutline.core.knob.Knob;
import io.cutline.core.settings.NodeSetting;
import io.cutline.exec.exchange.Branching;
import io.cutline.exec.spill.Spill;
import io.cutline.exec.task.ScanRequest;
import io.cutline.plan.physical.JoinMethod;
import java.util.List;

/**
 * The limits on one node's queries. An error names the setting that caused it.
 *
 * @param queryMemoryBytes {@code cutline.query_memory}: what one query may hold on this node
 * @param nodeMemoryBytes {@code cutline.node_query_memory}: what all queries may hold on it
 * @param cores {@code cutline.cores}: how many of the machine's its scans should use
 * @param pageBytes about how much a worker gathers before it replies
 * @param taskRows {@code cutline.task_rows}: a join's build side is divided among nodes in shares of at least this many
 * @param joinMethods those to try, in order. Only tests leave any out
 */
public record EngineSettings(
        long queryMemoryBytes,
        long nodeMemoryBytes,
        int cores,
        long pageBytes,
        Spill.Limits spill,
        long taskRows,
        Branching branching,
        KeyNumbering numbering,
        List<JoinMethod> joinMethods) {
    private static final Knob MOST_PAGE_BYTES = new Knob("page.bytes", 8 << 20, 512);

    /** With the usual limits on spilling, sharing and branching. */
    public EngineSettings(long queryMemoryBytes, long nodeMemoryBytes, int cores, long pageBytes) {
        this(
                queryMemoryBytes,
                nodeMemoryBytes,
                cores,
                pageBytes,
                new Spill.Limits(
                        queryMemoryBytes / 4 * 3,
                        NodeSetting.QUERY_SPILL.value(),
                        NodeSetting.SPILL_LEAVES_FREE.value()),
                NodeSetting.TASK_ROWS.value(),
                Branching.fromSystem(),
                KeyNumbering.inForce(),
                JoinMethod.inOrder());
    }

    public EngineSettings with(Spill.Limits other) {
        return new EngineSettings(
                queryMemoryBytes,
                nodeMemoryBytes,
                cores,
                pageBytes,
                other,
                taskRows,
                branching,
                numbering,
                joinMethods);
    }

    public EngineSettings withTaskRows(long other) {
        return new EngineSettings(
                queryMemoryBytes, nodeMemoryBytes, cores, pageBytes, spill, other, branching, numbering, joinMethods);
    }

    public EngineSettings with(Branching other) {
        return new EngineSettings(
                queryMemoryBytes, nodeMemoryBytes, cores, pageBytes, spill, taskRows, other, numbering, joinMethods);
    }

    public EngineSettings with(KeyNumbering other) {
        return new EngineSettings(
                queryMemoryBytes, nodeMemoryBytes, cores, pageBytes, spill, taskRows, branching, other, joinMethods);
    }

    public EngineSettings withJoinMethods(List<JoinMethod> other) {
        return new EngineSettings(
                queryMemoryBytes, nodeMemoryBytes, cores, pageBytes, spill, taskRows, branching, numbering, other);
    }

    /** With no more memory for a query than this. */
    EngineSettings within(long bytes) {
        var lower =
                new Spill.Limits(Math.min(spill.aboveBytes(), bytes / 4 * 3), spill.diskBytes(), spill.freeDiskBytes());
        return new EngineSettings(
                Math.min(queryMemoryBytes, bytes),
                nodeMemoryBytes,
                cores,
                Math.min(pageBytes, bytes / ScanRequest.PAGES_PER_QUERY),
                lower,
                taskRows,
                branching,
                numbering,
                joinMethods);
    }

    /** As this node's settings say. */
    public static EngineSettings fromSystem() {
        long queryBytes = NodeSetting.QUERY_MEMORY.value();
        return new EngineSettings(
                        queryBytes,
                        NodeSetting.NODE_QUERY_MEMORY.value(),
                        NodeSetting.CORES.count(),
                        Math.min(MOST_PAGE_BYTES.value(), queryBytes / ScanRequest.PAGES_PER_QUERY))
                .with(new Spill.Limits(
                        NodeSetting.SPILL_ABOVE.value(),
                        NodeSetting.QUERY_SPILL.value(),
                        NodeSetting.SPILL_LEAVES_FREE.value()));
    }
}
