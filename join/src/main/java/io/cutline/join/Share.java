package io.cutline.join;

import io.cutline.core.CutlineException;
import io.cutline.core.data.Batch;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.wire.Codec;
import io.cutline.join.strategy.Strategy;
import io.cutline.join.worker.Packed;
import io.cutline.join.worker.ScanReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One share of a {@link Division}, for another node to run. That node keeps nothing between calls and answers all or nothing,
 * so a share that is lost can be run again anywhere.
 *
 * @param query whose indices and cut it reads
 * @param mostBytes of rows in the reply
 */
record Share(Engine.Query query, Strategy strategy, long mostBytes) {
    static final Rpc<Share, Reply> RUN = Rpc.of("join.share", Rpc.Lane.BULK, Share.class, Reply.class);

    /** @param rows a {@link ScanReply.Rows}, or empty if the node had no room for the work or the reply none for its result */
    record Reply(Optional<Packed> rows, Execution.Stats stats, List<String> analysis) {}

    /** Starts it on this node. Cancelling the future stops it. */
    CompletableFuture<Reply> start(Coordinator coordinator) {
        Execution run = new QueryRun(coordinator, query, coordinator.admission().forShare(), _ -> strategy);
        CompletableFuture<Reply> reply = CompletableFuture.supplyAsync(() -> read(run), Thread::startVirtualThread);
        reply.whenComplete((_, _) -> run.close());
        return reply;
    }

    private Reply read(Execution run) {
        try {
            return new Reply(gather(run), run.stats(), run.analysis());
        } catch (CutlineException e) {
            return switch (e.code()) {
                case OVERLOADED, OUT_OF_MEMORY, DISK_FULL -> new Reply(Optional.empty(), run.stats(), List.of());
                default -> throw e;
            };
        }
    }

    private Optional<Packed> gather(Execution run) {
        List<Batch> rows = new ArrayList<>();
        long bytes = 0;
        for (Optional<Batch> batch = run.next(); batch.isPresent(); batch = run.next()) {
            rows.add(batch.get());
            bytes += batch.get().sizeInBytes();
            if (bytes > mostBytes) {
                return Optional.empty();
            }
        }
        return Optional.of(Packed.of(Codec.of(ScanReply.Rows.class), new ScanReply.Rows(rows)));
    }
}
