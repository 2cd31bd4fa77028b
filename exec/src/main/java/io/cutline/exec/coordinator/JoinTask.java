package io.cutline.exec.coordinator;

import io.cutline.core.CutlineException;
import io.cutline.core.cpu.Priority;
import io.cutline.core.data.Batch;
import io.cutline.core.knob.Chance;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.wire.Codec;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.exec.task.Packed;
import io.cutline.exec.task.ScanReply;
import io.cutline.plan.physical.PartitionedJoin;
import io.cutline.plan.physical.PhysicalPlan;
import io.cutline.plan.physical.Pipeline;
import io.cutline.plan.physical.ShardCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One task of a {@link PartitionedJoin}, for another node to run. That node keeps nothing between calls and answers all or nothing,
 * so a task that is lost can be run again anywhere. One with many rows gives them in chunks, each a call of its own.
 *
 * @param query whose indices and cut it reads
 * @param mostBytes of rows in the reply
 */
record JoinTask(Engine.Query query, PhysicalPlan physicalPlan, long mostBytes) {
    static final Rpc<JoinTask, Reply> RUN = Rpc.of("join.task", Rpc.Lane.BULK, JoinTask.class, Reply.class);

    /** Pages that are on their way when a chunk ends still come, so it ends at this share of the most. */
    private static final int CHUNK_SHARE = 4;

    private static final int PAGES_PER_CHUNK = 2;

    /**
     * @param pages each a {@link ScanReply.Rows}. Empty if the node had no room for the work, or the reply none for its result
     * @param unread where the task's next chunk starts, if this one did not reach the end
     */
    record Reply(Optional<List<Packed>> pages, List<ShardCursor> unread, Execution.Stats stats, List<String> analysis) {

        static Reply noRoom(Execution.Stats stats) {
            return new Reply(Optional.empty(), List.of(), stats, List.of());
        }

        Execution.Stats statsWithPages() {
            long shipped = pages.orElse(List.of()).stream()
                    .mapToLong(Packed::encodedSize)
                    .sum();
            return stats.plus(new Execution.Stats(0, Map.of(), shipped, 0, 0, 0));
        }

        long bytes() {
            return pages.orElse(List.of()).stream().mapToLong(Packed::size).sum();
        }
    }

    /** Starts it on this node. Cancelling the future stops it. */
    CompletableFuture<Reply> start(Coordinator coordinator) {
        long chunkBytes = Math.min(
                mostBytes / CHUNK_SHARE,
                PAGES_PER_CHUNK * coordinator.settings().pageBytes());
        Chunk chunk = new Chunk();
        Scans.Reader reader = isResumable() ? new Scans.Reader(chunk) : Scans.Reader.PLAIN;
        QueryRun run =
                new QueryRun(coordinator, query, coordinator.taskPermits().get(), _ -> physicalPlan, reader);
        CompletableFuture<Reply> reply = CompletableFuture.supplyAsync(
                () -> read(run, chunk, chunkBytes), coordinator.cpu().executor(Priority.HEAVY));
        reply.whenComplete((_, _) -> run.close());
        return reply;
    }

    private boolean isResumable() {
        return physicalPlan.answer().source() instanceof Pipeline.Scan input
                && input.extent().orElse(null) instanceof Pipeline.Rest;
    }

    private Reply read(QueryRun run, Chunk chunk, long chunkBytes) {
        try {
            Optional<List<Packed>> pages = gather(run, chunk, chunkBytes);
            return new Reply(pages, chunk.unread(), run.stats(), run.analysis());
        } catch (CutlineException e) {
            return switch (e.code()) {
                case OVERLOADED, OUT_OF_MEMORY, DISK_FULL -> Reply.noRoom(run.stats());
                default -> throw e;
            };
        }
    }

    /** Encodes each batch as it comes, beside the thread that makes the next. */
    private Optional<List<Packed>> gather(QueryRun run, Chunk chunk, long chunkBytes) {
        List<Packed> pages = new ArrayList<>();
        long bytes = 0;
        for (Optional<Batch> batch = run.next(); batch.isPresent(); batch = run.next()) {
            pages.add(Packed.encoded(Codec.of(ScanReply.Rows.class), new ScanReply.Rows(List.of(batch.get()))));
            bytes += pages.getLast().size();
            if (bytes > mostBytes || Chance.NO_ROOM.isForced()) {
                return Optional.empty();
            }
            if (bytes > chunkBytes || Chance.FULL_CHUNK.isForced()) {
                chunk.markFull();
            }
        }
        return Optional.of(pages);
    }
}
