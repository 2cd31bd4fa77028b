package io.cutline.view;

import io.cutline.core.data.Batch;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.wire.Tag;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import java.time.Duration;
import java.util.List;

/**
 * Asks an owner for a query's answer at the query's cut, on which the asker holds a lease.
 *
 * @param query bound already
 * @param last the asker's last ordinary run of it
 */
public record ViewRequest(Engine.Query query, Run last) {
    static final Rpc<ViewRequest, Reply> ASK = Rpc.of("reuse.ask", Rpc.Lane.QUERY, ViewRequest.class, Reply.class);

    /** Sending a longer answer costs about as much as computing it. */
    static final long MOST_ANSWER_BYTES = 8 << 20;

    /**
     * @param cost as {@code ViewCosts} reckons it
     * @param writes that its cut held
     */
    public record Run(long cost, long tookNanos, long writes) {}

    /** How long the asker waits for a patch. If none comes, that is all that the cache has cost it. */
    Duration patience() {
        return Duration.ofMillis(2).plusNanos(last.tookNanos() / 5);
    }

    public sealed interface Reply {}

    /** @param analysis lines for EXPLAIN ANALYZE */
    @Tag(0)
    public record Answered(List<Batch> rows, Execution.Stats stats, List<String> analysis) implements Reply {}

    /** The asker is to run the query itself. */
    @Tag(1)
    public record Declined(String why) implements Reply {}
}
