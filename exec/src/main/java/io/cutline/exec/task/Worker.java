package io.cutline.exec.task;

import io.cutline.cluster.data.LocalShards;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Effort;
import io.cutline.core.cpu.Task;
import io.cutline.core.cpu.Team;
import io.cutline.core.memory.Memory;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.plan.physical.ShardCursor;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.ShardStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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
    private final Supplier<Memory> accounts;
    private final CpuScheduler cpu;
    private final long pageBytes;
    private final AtomicInteger running = new AtomicInteger();

    /** @param accounts gives each fragment its memory budget */
    public Worker(
            LocalShards shards,
            ShardStore store,
            Scheduler scheduler,
            Supplier<Memory> accounts,
            CpuScheduler cpu,
            long pageBytes) {
        this.sharedReaders = new SharedReaders(shards);
        this.store = store;

        this.accounts = accounts;
        this.cpu = cpu;
        this.pageBytes = pageBytes;
        fragments = new FragmentCache<>(
                request -> new HeldFragment(request.fragment().orElseThrow(), accountFor(request), store),
                scheduler::nanoTime);
        scheduler.repeat(SWEEP_PAUSE, fragments::dropUnused);
        scheduler.repeat(SWEEP_PAUSE, sharedReaders::dropAll);
    }

    public void serve(Transport transport) {
        transport.serve(WorkerCalls.SCAN, (_, request) -> start(request, false));
        transport.serve(WorkerCalls.BULK_SCAN, (_, request) -> start(request, false));
        transport.serve(WorkerCalls.RELEASE, (_, scan) -> {
            fragments.release(scan);
            return CompletableFuture.completedFuture(Rpc.Empty.INSTANCE);
        });
    }

    /** Samples a scan on the caller's thread, from those of these shards that are here. None, if they are warming or one cannot be read. */
    public Sample sample(Fragment.Target target, ScanSpec scan, List<ShardCursor> cursors) {
        if (store.joinIndices().readiness().isWarming(target.index())) {
            return Sample.NONE;
        }
        try (Readers readers = sharedReaders.open(target, cursors)) {
            return readers.opened().isEmpty()
                    ? Sample.NONE
                    : new ShardBatch(readers.opened())
                            .sample(CappedScan.of(target, scan, false).scanner(store, List.of()));
        } catch (RuntimeException unreadable) {
            // Lucene wraps damage in several ways. The caller now asks by a scan, which goes on to another replica or
            // fails.
            return Sample.NONE;
        }
    }

    public int runningScans() {
        return running.get();
    }

    public int fragmentsHeld() {
        return fragments.size();
    }

    /** Answers on the caller's thread, which is that of a query of this node. */
    public void answerHere(ScanRequest request, CompletableFuture<ScanReply> reply, BooleanSupplier cancelled) {
        answer(request, System.nanoTime(), true, reply, () -> reply.isDone() || cancelled.getAsBoolean());
    }

    /** Answers this node, in a task of its own. The page is not encoded. */
    public CompletableFuture<ScanReply> start(ScanRequest request) {
        return start(request, true);
    }

    CompletableFuture<ScanReply> start(ScanRequest request, boolean staysHere) {
        CompletableFuture<ScanReply> reply = new CompletableFuture<>();
        long arrivedNanos = System.nanoTime();
        Memory queued = accounts.get();
        if (!staysHere && request.largeBytes() > 0 && !queued.tryKeep(request.largeBytes())) {
            return CompletableFuture.failedFuture(
                    ErrorCode.OVERLOADED.error("too many large scans wait at this node; try again shortly"));
        }
        cpu.start(new Task(request.priority(), request.team().orElse(Team.NOBODY)), () -> {
            queued.close();
            answer(request, arrivedNanos, staysHere, reply, reply::isDone);
        });
        return reply;
    }

    private void answer(
            ScanRequest request,
            long arrivedNanos,
            boolean staysHere,
            CompletableFuture<ScanReply> reply,
            BooleanSupplier abandoned) {
        Stopwatch stopwatch = Stopwatch.since(arrivedNanos);
        long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(request.timeoutMillis());
        BooleanSupplier unwanted = () -> abandoned.getAsBoolean() || stopwatch.elapsedNanos() > timeoutNanos;
        running.incrementAndGet();
        try {
            ScanTask.checkpoint(unwanted);

            reply.complete(fragments
                    .enter(request)
                    .<ScanReply>map(entry -> Effort.under(
                            () -> ScanTask.checkpoint(unwanted),
                            () -> page(request, stopwatch, staysHere, entry, unwanted)))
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

    private Memory accountFor(ScanRequest request) {
        return accounts.get().within(request.memoryLimit());
    }

    private ScanReply.Page page(
            ScanRequest request,
            Stopwatch stopwatch,
            boolean staysHere,
            FragmentCache<HeldFragment>.Entry entry,
            BooleanSupplier abandoned) {
        boolean moreToCome = false;
        try {
            while (true) {
                ScanTask.checkpoint(abandoned);
                OpenFragment fragment = entry.held().open();
                try (Readers readers = sharedReaders.open(fragment.fragment().target(), request.cursors())) {
                    fragment.misfitCheck().require(readers, store);
                    long bytes = request.pageBytes(pageBytes);
                    Optional<ScanReply.Page> page =
                            switch (fragment.fragment().numbers().orElse(null)) {
                                case null ->
                                    new ScanTask(request, fragment, cpu, bytes, abandoned)
                                            .run(readers, stopwatch, staysHere);
                                case ByNumbers.Join _ ->
                                    Optional.of(new IndexJoinTask(request, fragment, cpu, bytes, abandoned)
                                            .run(readers, stopwatch, staysHere));
                                case ByNumbers.Select _, ByNumbers.Fetch _ ->
                                    Optional.of(new SelectTask(request, fragment, cpu, bytes, abandoned)
                                            .run(readers, stopwatch, staysHere));
                            };
                    if (page.isPresent()) {
                        moreToCome = (!page.get().remaining().isEmpty()
                                        || entry.held().isLarge())
                                && !abandoned.getAsBoolean();
                        return page.get();
                    }
                }
                // The page starts over at the same cut, on readers that find those rows in segments.
                sharedReaders.dropAll();
            }
        } finally {
            entry.leave(moreToCome);
        }
    }

    @Override
    public void close() {
        sharedReaders.dropAll();
    }
}
