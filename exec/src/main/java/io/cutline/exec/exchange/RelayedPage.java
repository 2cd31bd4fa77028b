package io.cutline.exec.exchange;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Batch;
import io.cutline.core.memory.Memory;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.wire.Codec;
import io.cutline.exec.operator.Context;
import io.cutline.exec.operator.RowCollector;
import io.cutline.exec.operator.Sink;
import io.cutline.exec.task.Packed;
import io.cutline.exec.task.ScanReply;
import io.cutline.plan.physical.ShardCursor;
import io.cutline.plan.physical.Step;
import io.cutline.shard.numbering.Selection;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** One page of a {@link Relay}: the pages from below, merged. It ends when they do, or are large, or have taken long. */
final class RelayedPage {
    /** Twice a worker's page, since ending waits for every page that is on its way. */
    private static final long LONGEST_NANOS = Duration.ofSeconds(2).toNanos();

    private final Exchange<Packed> exchange;
    private final ScanStage stage;
    private final Scheduler clock;
    private final Memory memory;
    private final long pageBytes;
    private final long startNanos;
    private final Deque<Packed> pages = new ArrayDeque<>();
    private final CompletableFuture<ScanReply> reply = new CompletableFuture<>();
    private final List<Selection> selections = new ArrayList<>();
    private final List<ShardCursor> declined = new ArrayList<>();
    private long bytes;

    RelayedPage(Exchange<Packed> exchange, ScanStage stage, Scheduler clock, Memory memory, long pageBytes) {
        this.exchange = exchange;
        this.stage = stage;
        this.clock = clock;
        this.memory = memory;
        this.pageBytes = pageBytes;
        startNanos = clock.nanoTime();
    }

    CompletableFuture<ScanReply> make(List<Step> merge, Executor merging) {
        gather(() -> {
            long tookNanos = clock.nanoTime() - startNanos;
            merging.execute(() -> orFail(() ->
                    reply.complete(answer(Effort.under(this::checkpoint, () -> merged(merge)), tookNanos))));
        });
        return reply;
    }

    private ScanReply.Relayed answer(List<Batch> batches, long tookNanos) {
        Packed rows = Packed.of(Codec.of(ScanReply.Rows.class), new ScanReply.Rows(batches, selections, declined));
        var work = new ScanReply.Work(exchange.traffic().docsVisited(), tookNanos, tookNanos, stage.queueDelay());
        var page = new ScanReply.Page(rows, exchange.unread(), List.of(), stage.isOrdered(), work);
        return new ScanReply.Relayed(page, exchange.hasGivenUp(), exchange.traffic());
    }

    private void gather(Runnable then) {
        exchange.next()
                .whenComplete((page, failure) -> orFail(() -> {
                    if (failure != null) {
                        throw CutlineException.of(failure);
                    } else if (page.isEmpty()) {
                        then.run();
                    } else {
                        add(page.get());
                        gather(then);
                    }
                }));
    }

    private void add(Packed page) {
        memory.add(page.size());
        pages.add(page);
        bytes += page.size();
        if (bytes > pageBytes || clock.nanoTime() - startNanos > LONGEST_NANOS) {
            exchange.drain();
        }
    }

    private List<Batch> merged(List<Step> merge) {
        RowCollector rows = new RowCollector(memory);
        Sink sink = new Context(memory, this::checkpoint, _ -> null, Optional.empty()).open(merge, rows);
        boolean wanted = true;
        while (wanted && !pages.isEmpty()) {
            checkpoint();
            Packed page = pages.remove();
            ScanReply.Rows whole = page.unpack(ScanReply.Rows.class);
            selections.addAll(whole.selections());
            declined.addAll(whole.declined());
            for (Batch batch : whole.batches()) {
                wanted = wanted && sink.accept(batch);
            }
            memory.add(-page.size());
        }
        sink.finish();
        return rows.batches();
    }

    private void checkpoint() {
        CpuScheduler.checkpoint();
        if (reply.isDone()) {
            throw ErrorCode.CANCELLED.error("the scan was abandoned");
        }
    }

    private void orFail(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            reply.completeExceptionally(CutlineException.of(e));
        }
    }
}
