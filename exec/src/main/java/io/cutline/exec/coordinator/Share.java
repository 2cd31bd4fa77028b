package io.cutline.exec.coordinator;

import io.cutline.core.CutlineException;
import io.cutline.core.data.Batch;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.wire.Codec;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.exec.task.Packed;
import io.cutline.exec.task.ScanReply;
import io.cutline.plan.physical.Cursor;
import io.cutline.plan.physical.Strategy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One share of a {@link Division}, for another node to run. That node keeps nothing between calls and answers all or nothing,
 * so a share that is lost can be run again anywhere. One with many rows gives them in stints, each a call of its own.
 *
 * @param query whose indices and cut it reads
 * @param mostBytes of rows in the reply
 */
record Share(Engine.Query query, Strategy strategy, long mostBytes) {
    static final Rpc<Share, Reply> RUN = Rpc.of("join.share", Rpc.Lane.BULK, Share.class, Reply.class);

    /** Pages that are on their way when a stint ends still come, so it ends at this share of the most. */
    private static final int STINT_SHARE = 4;

    private static final int PAGES_PER_STINT = 2;

    /**
     * @param pages each a {@link ScanReply.Rows}. Empty if the node had no room for the work, or the reply none for its result
     * @param unread where the share's next stint starts, if this one did not reach the end
     */
    record Reply(Optional<List<Packed>> pages, List<Cursor> unread, Execution.Stats stats, List<String> analysis) {
        static Reply noRoom(Execution.Stats stats) {
            return new Reply(Optional.empty(), List.of(), stats, List.of());
        }

        long bytes() {
            return pages.orElse(List.of()).stream().mapToLong(Packed::size).sum();
        }
    }

    /** Starts it on this node. Cancelling the future stops it. */
    CompletableFuture<Reply> start(Coordinator coordinator) {
        long stintBytes = Math.min(
                mostBytes / STINT_SHARE,
                PAGES_PER_STINT * coordinator.settings().pageBytes());
        QueryRun run = new QueryRun(coordinator, query, coordinator.admission().forShare(), _ -> strategy);
        CompletableFuture<Reply> reply =
                CompletableFuture.supplyAsync(() -> read(run, stintBytes), Thread::startVirtualThread);
        reply.whenComplete((_, _) -> run.close());
        return reply;
    }

    private Reply read(QueryRun run, long stintBytes) {
        try {
            Optional<List<Packed>> pages = gather(run, stintBytes);
            return new Reply(pages, run.unread(), run.stats(), run.analysis());
        } catch (CutlineException e) {
            return switch (e.code()) {
                case OVERLOADED, OUT_OF_MEMORY, DISK_FULL -> Reply.noRoom(run.stats());
                default -> throw e;
            };
        }
    }

    /** Encodes each batch as it comes, beside the thread that makes the next. */
    private Optional<List<Packed>> gather(QueryRun run, long stintBytes) {
        List<Packed> pages = new ArrayList<>();
        long bytes = 0;
        for (Optional<Batch> batch = run.next(); batch.isPresent(); batch = run.next()) {
            pages.add(Packed.encoded(Codec.of(ScanReply.Rows.class), new ScanReply.Rows(List.of(batch.get()))));
            bytes += pages.getLast().size();
            if (bytes > mostBytes) {
                return Optional.empty();
            }
            if (bytes > stintBytes) {
                run.windDown();
            }
        }
        return Optional.of(pages);
    }
}
