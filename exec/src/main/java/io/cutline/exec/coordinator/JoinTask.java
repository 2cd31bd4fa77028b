package io.cutline.exec.coordinator;

import io.cutline.core.CutlineException;
import io.cutline.core.cpu.Priority;
import io.cutline.core.data.Batch;
import io.cutline.core.memory.Memory;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.wire.Codec;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.exec.keys.KeyField;
import io.cutline.exec.keys.KeyNumbers;
import io.cutline.exec.keys.Translator;
import io.cutline.exec.operator.RowCollector;
import io.cutline.exec.task.NumberedRows;
import io.cutline.exec.task.Packed;
import io.cutline.exec.task.ScanReply;
import io.cutline.plan.physical.PhysicalPlan;
import io.cutline.plan.physical.ShardCursor;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * One task of a {@link PartitionedJoin}, for another node to run. That node keeps nothing between calls and answers all or nothing,
 * so a task that is lost can be run again anywhere. One with many rows gives them in chunks, each a call of its own.
 *
 * @param query whose indices and cut it reads
 * @param mostBytes of rows in the reply
 * @param numbering present if groups of the join's key may come back as numbers
 */
record JoinTask(Engine.Query query, PhysicalPlan physicalPlan, long mostBytes, Optional<KeyField> numbering) {
    static final Rpc<JoinTask, Reply> RUN = Rpc.of("join.task", Rpc.Lane.BULK, JoinTask.class, Reply.class);

    /** Pages that are on their way when a chunk ends still come, so it ends at this share of the most. */
    private static final int CHUNK_SHARE = 4;

    private static final int PAGES_PER_CHUNK = 2;

    /**
     * @param pages each a {@link ScanReply.Rows}. Empty if the node had no room for the work, or the reply none for its result
     * @param numbered present if the one page is a {@link NumberedRows} instead
     * @param unread where the task's next chunk starts, if this one did not reach the end
     */
    record Reply(
            Optional<List<Packed>> pages,
            Optional<NumberedRows.Wanted> numbered,
            List<ShardCursor> unread,
            Execution.Stats stats,
            List<String> analysis) {
        static Reply noRoom(Execution.Stats stats) {
            return new Reply(Optional.empty(), Optional.empty(), List.of(), stats, List.of());
        }

        /** With its page as plain rows. If this node cannot translate them, it is as if the other had declined. */
        CompletableFuture<Reply> translated(String from, Translator translator) {
            if (numbered.isEmpty()) {
                return CompletableFuture.completedFuture(this);
            }
            return translator
                    .soon(
                            bytes(),
                            () -> pages.orElseThrow()
                                    .getFirst()
                                    .unpack(NumberedRows.class)
                                    .translate(numbered.get(), from, translator))
                    .thenApply(page ->
                            new Reply(page.map(List::of), Optional.empty(), unread, statsWithPages(), analysis));
        }

        /** Counts the pages that are still as they travelled. */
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
        QueryRun run =
                new QueryRun(coordinator, query, coordinator.taskPermits().get(), _ -> physicalPlan);
        CompletableFuture<Reply> reply = CompletableFuture.supplyAsync(
                () -> read(run, chunkBytes, coordinator), coordinator.cpu().executor(Priority.HEAVY));
        reply.whenComplete((_, _) -> run.close());
        return reply;
    }

    private Reply read(QueryRun run, long chunkBytes, Coordinator coordinator) {
        try (Memory held = coordinator.accounts().get()) {
            RowCollector early = new RowCollector(held);
            Optional<NumberedRows.Wanted> wanted = numbering.flatMap(field -> gatherNumbered(run, field, early));
            Optional<NumberedRows> numbered =
                    wanted.flatMap(column -> NumberedRows.of(early.batches(), column, false, held));
            if (numbered.isPresent()) {
                Packed page = Packed.encoded(Codec.of(NumberedRows.class), numbered.get());
                return new Reply(Optional.of(List.of(page)), wanted, run.unread(), run.stats(), run.analysis());
            }
            Optional<List<Packed>> pages = gather(early.batches().iterator(), run, chunkBytes);
            return new Reply(pages, Optional.empty(), run.unread(), run.stats(), run.analysis());
        } catch (CutlineException e) {
            return switch (e.code()) {
                case OVERLOADED, OUT_OF_MEMORY, DISK_FULL -> Reply.noRoom(run.stats());
                default -> throw e;
            };
        }
    }

    /** Takes batches for as long as they have keys that can travel as numbers. If all had, and fit, it gives their column. */
    private Optional<NumberedRows.Wanted> gatherNumbered(QueryRun run, KeyField field, RowCollector into) {
        OptionalInt column = OptionalInt.empty();
        long bytes = 0;
        for (Optional<Batch> batch = run.next(); batch.isPresent(); batch = run.next()) {
            Batch rows = batch.get();
            into.accept(rows);
            bytes += rows.sizeInBytes();
            column = IntStream.range(0, rows.columns().size())
                    .filter(at -> KeyNumbers.canNumber(rows.column(at)))
                    .findFirst();
            if (column.isEmpty() || bytes > mostBytes) {
                return Optional.empty();
            }
        }
        return column.stream()
                .mapToObj(at -> new NumberedRows.Wanted(at, field))
                .findAny();
    }

    /** Encodes each batch as it comes, beside the thread that makes the next. */
    private Optional<List<Packed>> gather(Iterator<Batch> taken, QueryRun run, long chunkBytes) {
        Supplier<Optional<Batch>> batches = () -> taken.hasNext() ? Optional.of(taken.next()) : run.next();
        List<Packed> pages = new ArrayList<>();
        long bytes = 0;
        for (Optional<Batch> batch = batches.get(); batch.isPresent(); batch = batches.get()) {
            pages.add(Packed.encoded(Codec.of(ScanReply.Rows.class), new ScanReply.Rows(List.of(batch.get()))));
            bytes += pages.getLast().size();
            if (bytes > mostBytes) {
                return Optional.empty();
            }
            if (bytes > chunkBytes) {
                run.drain();
            }
        }
        return Optional.of(pages);
    }
}
