package io.cutline.exec.task;

import io.cutline.cluster.data.LocalShards;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.memory.Memory;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.plan.physical.ShardCursor;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.ShardStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs fragments on this node's shards, for any coordinator. It holds readers for at most a second after a page. */
public final class Worker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
    private static final Duration SWEEP_PAUSE = Duration.ofSeconds(1);

    private final SharedReaders sharedReaders;
    private final ShardStore store;
    private final FragmentCache<HeldFragment> fragments;
    private final Cores cores;
    private final long pageBytes;
    private final AtomicInteger running = new AtomicInteger();

    /** @param accounts gives each fragment its memory budget */
    public Worker(
            LocalShards shards,
            ShardStore store,
            Scheduler scheduler,
            Supplier<Memory> accounts,
            int cores,
            long pageBytes) {
        this.sharedReaders = new SharedReaders(shards);
        this.store = store;
        this.cores = new Cores(cores);
        this.pageBytes = pageBytes;
        fragments = new FragmentCache<>(
                request -> new HeldFragment(request.fragment().orElseThrow(), accounts.get(), store),
                scheduler::nanoTime);
        scheduler.repeat(SWEEP_PAUSE, fragments::dropUnused);
        scheduler.repeat(SWEEP_PAUSE, sharedReaders::dropAll);
    }

    public void serve(Transport transport) {
        transport.serve(WorkerCalls.SCAN, (_, request) -> start(request, false));
        transport.serve(WorkerCalls.BULK_SCAN, (_, request) -> start(request, false));
        transport.serve(WorkerCalls.PING, (_, ping) -> CompletableFuture.completedFuture(ping));
        transport.serve(WorkerCalls.RELEASE, (_, scan) -> {
            fragments.release(scan);
            return CompletableFuture.completedFuture(Rpc.Empty.INSTANCE);
        });
    }

    /** Samples a scan on the caller's thread, from those of these shards that are here. */
    public Sample sample(Fragment.Target target, ScanSpec scan, List<ShardCursor> cursors) {
        try (Readers readers = sharedReaders.open(target, cursors)) {
            return readers.opened().isEmpty()
                    ? Sample.NONE
                    : new ShardBatch(readers.opened())
                            .sample(CappedScan.of(target, scan, false).scanner(store, List.of()));
        }
    }

    public int runningScans() {
        return running.get();
    }

    public int fragmentsHeld() {
        return fragments.size();
    }

    /** Answers on the caller's thread, for a query of this node. */
    public void answerHere(ScanRequest request, CompletableFuture<ScanReply> reply, BooleanSupplier cancelled) {
        answer(request, true, reply, () -> reply.isDone() || cancelled.getAsBoolean());
    }

    /** Answers on one of the worker's threads. A page that stays on this node is not encoded. */
    public CompletableFuture<ScanReply> start(ScanRequest request, boolean staysHere) {
        CompletableFuture<ScanReply> reply = new CompletableFuture<>();
        if (!cores.tryRun(() -> answer(request, staysHere, reply, reply::isDone))) {
            reply.completeExceptionally(ErrorCode.OVERLOADED.error("every scan thread is busy"));
        }
        return reply;
    }

    private void answer(
            ScanRequest request, boolean staysHere, CompletableFuture<ScanReply> reply, BooleanSupplier abandoned) {
        running.incrementAndGet();
        try {
            reply.complete(fragments
                    .enter(request)
                    .<ScanReply>map(entry -> page(request, staysHere, entry, abandoned))
                    .orElseGet(ScanReply.Forgotten::new));
        } catch (RuntimeException | Error e) {
            CutlineException failure = CutlineException.of(e);
            if (failure.code() == ErrorCode.INTERNAL) {
                LOG.warn("A scan failed", failure);
            }
            reply.completeExceptionally(failure);
        } finally {
            running.decrementAndGet();
        }
    }

    private ScanReply.Page page(
            ScanRequest request,
            boolean staysHere,
            FragmentCache<HeldFragment>.Entry entry,
            BooleanSupplier abandoned) {
        Stopwatch stopwatch = Stopwatch.start();
        boolean moreToCome = false;
        try {
            OpenFragment fragment = entry.held().open();
            try (Readers readers = sharedReaders.open(fragment.fragment().target(), request.cursors())) {
                ScanReply.Page page = new ScanTask(request, fragment, cores, pageBytes / request.pageShare(), abandoned)
                        .run(readers, stopwatch, staysHere);
                moreToCome = (!page.remaining().isEmpty() || entry.held().isLarge()) && !abandoned.getAsBoolean();
                return page;
            }
        } finally {
            entry.leave(moreToCome);
        }
    }

    @Override
    public void close() {
        cores.close();
        sharedReaders.dropAll();
    }
}
