package io.cutline.exec.coordinator;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Batch;
import io.cutline.core.memory.Memory;
import io.cutline.exec.exchange.CallObserver;
import io.cutline.exec.exchange.Exchange;
import io.cutline.exec.exchange.ExchangeManager;
import io.cutline.exec.operator.Sink;
import io.cutline.exec.task.Packed;
import io.cutline.exec.task.ScanReply;
import io.cutline.exec.task.ScanRequest;
import io.cutline.plan.physical.ShardCursor;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The pages of one scan, for the query's thread. That thread makes this node's first page itself, where it would otherwise wake
 * a worker's thread and go to sleep. Later pages are made while the query works on the one before.
 */
final class Pages implements AutoCloseable {
    private final Coordinator coordinator;
    private final QueryControl control;
    private final Memory memory;
    private final Exchange<Packed> exchange;
    /** The query's thread, while it is sending the first requests. Only a task can make a page, and EXPLAIN runs in none. */
    private volatile Thread starting = CpuScheduler.currentTask().isPresent() ? Thread.currentThread() : null;

    private Runnable ownPart = () -> {};

    /** @param memory is charged for the pages that have arrived and are not yet taken */
    Pages(Coordinator coordinator, QueryControl control, ExchangeManager.Job job, Memory memory) {
        this.coordinator = coordinator;
        this.control = control;
        this.memory = memory;
        CallObserver observer = control.timeline()
                .map(timeline -> timeline.scan(job.index().name(), job.byJoinIndex()))
                .orElse(CallObserver.NONE);
        exchange = coordinator.exchanges().open(job, this::askHere, memory, observer);
    }

    /** Hands on the pages, and closes. If it is told to pause, it gives the cursors from which to read the rest. */
    List<ShardCursor> feedAll(BooleanSupplier pause, Consumer<ScanReply.Rows> besideRows, Sink sink) {
        try (this;
                Memory decoded = memory.part()) {
            while (next().filter(page -> feed(page, besideRows, sink, decoded)).isPresent()) {
                if (pause.getAsBoolean()) {
                    return control.await(exchange.closeAndRewind());
                }
            }
            return List.of();
        }
    }

    static boolean feed(Packed packed, Consumer<ScanReply.Rows> besideRows, Sink sink, Memory decoded) {
        decoded.set(2L * packed.encodedSize());
        ScanReply.Rows page = packed.unpack(ScanReply.Rows.class);
        besideRows.accept(page);
        long bytes = 0;
        for (Batch rows : page.batches()) {
            bytes += rows.sizeInBytes();
        }
        decoded.set(bytes);
        for (Batch rows : page.batches()) {
            if (!sink.accept(rows)) {
                return false;
            }
        }
        return true;
    }

    /** Waits for the next {@code ScanReply.Rows}, or gives empty at the end. */
    private Optional<Packed> next() {
        CompletableFuture<Optional<Packed>> page = exchange.next();
        starting = null;
        Runnable work = ownPart;
        ownPart = () -> {};
        work.run();
        return control.await(page);
    }

    Exchange<Packed> exchange() {
        return exchange;
    }

    private CompletableFuture<ScanReply> askHere(ScanRequest request) {
        if (!Thread.currentThread().equals(starting)) {
            return coordinator.worker().start(request);
        }
        starting = null;
        CompletableFuture<ScanReply> reply = new CompletableFuture<>();
        ownPart = () -> coordinator.worker().answerHere(request, reply, control::isCancelled);
        return reply;
    }

    @Override
    public void close() {
        exchange.close();
        coordinator.counters().retries().increment((double) exchange.traffic().retries());
        coordinator.counters().hedges().increment((double) exchange.traffic().hedges());
    }
}
