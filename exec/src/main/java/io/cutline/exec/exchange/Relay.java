package io.cutline.exec.exchange;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.memory.Memory;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import io.cutline.exec.task.FragmentCache;
import io.cutline.exec.task.Packed;
import io.cutline.exec.task.ScanReply;
import io.cutline.exec.task.ScanRequest;
import io.cutline.metadata.IndexInfo;
import io.cutline.plan.physical.Step;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * An inner node of a scan's tree. To the node above it is a worker that holds a whole range of groups: it takes cursors, and
 * gives a page and the cursors that remain. It keeps no position, so any other relay can take its place.
 */
public final class Relay {
    /**
     * @param shape as in {@link ExchangeManager.Job}
     * @param merge likewise. It comes apart from the fragment, which a relay need not decode
     * @param unanswering the nodes that were asked for this range in vain. They hold some of its shards, and the query must not wait for them twice
     */
    public record Request(
            ScanRequest scan,
            String index,
            UUID uuid,
            int shape,
            List<Step> merge,
            @Added(tag = 0, skippable = true) boolean byJoinIndex,
            @Since(9) @Added(tag = 1, skippable = true) List<String> unanswering) {}

    static final Rpc<Request, ScanReply> SCAN = Rpc.of("join.relay", Rpc.Lane.QUERY, Request.class, ScanReply.class);
    static final Rpc<Request, ScanReply> BULK_SCAN =
            Rpc.of("join.bulk_relay", Rpc.Lane.BULK, Request.class, ScanReply.class);
    static final Rpc<UUID, Rpc.Empty> RELEASE =
            Rpc.of("join.relay_release", Rpc.Lane.QUERY, UUID.class, Rpc.Empty.class);

    private static final Duration SWEEP_PAUSE = Duration.ofSeconds(1);

    private record Held(Packed fragment, FragmentHolders fragmentHolders, Memory memory) implements FragmentCache.Held {
        @Override
        public void drop() {
            memory.close();
            fragmentHolders.release();
        }
    }

    private final ExchangeManager exchanges;
    private final ExchangeManager.LocalWorker local;
    private final Executor merging;

    private final long pageBytes;
    private final FragmentCache<Held> kept;

    /** @param accounts gives each scan its memory budget */
    public Relay(
            ExchangeManager exchanges,
            ExchangeManager.LocalWorker local,
            Executor merging,
            Supplier<Memory> accounts,
            long pageBytes) {
        this.exchanges = exchanges;
        this.local = local;
        this.merging = merging;

        this.pageBytes = pageBytes;
        kept = new FragmentCache<>(
                request -> hold(request, accounts.get().within(request.memoryLimit())), exchanges.scheduler::nanoTime);
    }

    public void serve() {
        Transport transport = exchanges.transport;
        transport.serve(SCAN, (_, request) -> start(request));
        transport.serve(BULK_SCAN, (_, request) -> start(request));
        transport.serve(RELEASE, (_, scan) -> {
            kept.release(scan);
            return CompletableFuture.completedFuture(Rpc.Empty.INSTANCE);
        });
        exchanges.scheduler.repeat(SWEEP_PAUSE, kept::dropUnused);
    }

    public int fragmentsHeld() {
        return kept.size();
    }

    private Held hold(ScanRequest request, Memory memory) {
        Packed fragment = request.fragment().orElseThrow();
        memory.add(fragment.size());
        return new Held(fragment, new FragmentHolders(exchanges.transport, request.scan()), memory);
    }

    private CompletableFuture<ScanReply> start(Request request) {
        try {
            IndexInfo index = exchanges
                    .current(request.index, request.uuid)
                    .orElseThrow(() -> ErrorCode.UNAVAILABLE.error("the relay does not know index ", request.index));
            return kept.enter(request.scan)
                    .map(entry -> answer(request, index, entry))
                    .orElseGet(() -> CompletableFuture.completedFuture(new ScanReply.Forgotten()));
        } catch (CutlineException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private CompletableFuture<ScanReply> answer(Request request, IndexInfo index, FragmentCache<Held>.Entry entry) {
        Held held = entry.held();
        ScanRequest scan = request.scan;
        long startNanos = exchanges.scheduler.nanoTime();
        var job = new ExchangeManager.Job(
                scan.scan(),
                index,
                scan.cursors(),
                held.fragment,
                scan.ordered(),
                request.shape,
                request.merge,
                scan.memoryLimit(),
                request.byJoinIndex,
                0,
                scan.fetched(),
                () -> scan.patienceMillisAfter(exchanges.scheduler.nanoTime() - startNanos));
        Memory memory = held.memory.part();
        var stage = new ScanStage(exchanges, job, local, held.fragmentHolders, Optional.of(scan), CallObserver.NONE);
        stage.keepOff(request.unanswering);
        Exchange<Packed> exchange = new Exchange<>(exchanges, stage, memory);
        var page = new RelayedPage(exchange, stage, exchanges.scheduler, memory, scan.pageBytes(pageBytes));
        CompletableFuture<ScanReply> reply = page.make(request.merge, merging);
        reply.whenComplete((answer, _) -> {
            boolean moreToCome = answer != null && (!exchange.unread().isEmpty() || job.isLarge());
            // Closing adds the requests that it abandons to the holders, which leaving may release.
            exchange.closeThen(() -> {
                memory.close();
                entry.leave(moreToCome);
            });
        });
        return reply;
    }
}
