package io.cutline.exec.scale;

import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Transport;
import io.cutline.cut.Cut;
import io.cutline.exec.exchange.Relay;
import io.cutline.exec.task.ScanRequest;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.NodeHash;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * Sends the scans of {@link RecordedJoin}s through the real exchange, and traces their calls. Requests have their recorded size. Replies are
 * only charged for theirs.
 */
final class Replay {
    /** At each end. A real coordinator took 140 ms over the last of 10 MB. */
    private static final long NANOS_PER_REPLY_BYTE = 14;

    private record Traced(ScanTrace trace, ScanTrace.Call call) {}

    private final Simulation sim;
    private final List<RecordedJoin> joins;
    private final IntSupplier workPercent;
    private final Map<UUID, ScanTrace> traces = new HashMap<>();
    private final IdentityHashMap<Object, Traced> byRequest = new IdentityHashMap<>();

    /** @param workPercent what computing costs a small machine, of what it cost where it was recorded */
    Replay(Simulation sim, List<RecordedJoin> joins, IntSupplier workPercent) {
        this.sim = sim;
        this.joins = joins;
        this.workPercent = workPercent;
    }

    RecordedJoin draw() {
        return joins.get(sim.random().nextInt(joins.size()));
    }

    Duration work(long recordedMicros) {
        return Duration.ofNanos(recordedMicros * 10 * workPercent.getAsInt());
    }

    /** Says whether each row of each scan came exactly once. */
    CompletableFuture<Boolean> run(
            RecordedJoin join, SmallNode node, ClusterState state, Cut cut, Consumer<ScanTrace> ended) {
        CompletableFuture<Boolean> all = CompletableFuture.completedFuture(true);
        CompletableFuture<Boolean> start = all;
        for (RecordedJoin.Scan scan : join.scans()) {
            start = scan.waits() ? all : start;
            CompletableFuture<Boolean> pages = start;
            for (int page = 0; page < scan.pages(); page++) {
                pages = pages.thenCompose(exact -> page(scan, node, state.requireIndex(scan.indexName()), cut, ended)
                        .thenApply(also -> exact && also));
            }
            all = all.thenCombine(pages, Boolean::logicalAnd);
        }
        return all;
    }

    private CompletableFuture<Boolean> page(
            RecordedJoin.Scan scan, SmallNode node, IndexInfo index, Cut cut, Consumer<ScanTrace> ended) {
        UUID id = new UUID(sim.random().nextLong(), sim.random().nextLong());
        int shards = scan.isSample() ? 1 : index.settings().shards();
        ScanTrace trace = new ScanTrace(scan, node.machine.name, shards, sim.nowNanos());
        traces.put(id, trace);
        var fragment = new ModelScans.Fragment(
                index.name(),
                sim.random().nextInt(ModelScans.SHARDS_PER_ROW),
                work(scan.workerMicros()).toNanos() / scan.pages(),
                new byte[scan.requestBytes() / scan.pages()]);
        int first = scan.isSample()
                ? NodeHash.of(node.machine.name, index.settings().shards())
                : 0;
        return node.scans
                .scan(
                        id,
                        index,
                        first,
                        first + shards,
                        cut,
                        fragment,
                        index.name().hashCode())
                .whenComplete((_, _) -> {
                    traces.remove(id);
                    ended.accept(trace);
                });
    }

    private static Optional<ScanRequest> scanIn(Object request) {
        return switch (request) {
            case ScanRequest scan -> Optional.of(scan);
            case Relay.Request relayed -> Optional.of(relayed.scan());
            default -> Optional.empty();
        };
    }

    /** Gives a future that completes after the action, and whose cancelling reaches the source. */
    private static <R> CompletableFuture<R> after(CompletableFuture<R> source, Runnable action) {
        CompletableFuture<R> result = new CompletableFuture<>();
        source.whenComplete((value, failure) -> {
            if (failure == null) {
                action.run();
                result.complete(value);
            } else {
                result.completeExceptionally(failure);
            }
        });
        result.whenComplete((_, _) -> source.cancel(false));
        return result;
    }

    Transport around(Transport below, SmallMachine machine) {
        return new Transport() {
            @Override
            public String self() {
                return below.self();
            }

            @Override
            public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, Duration timeout) {
                Optional<ScanRequest> scan = scanIn(request).filter(known -> traces.containsKey(known.scan()));
                if (scan.isEmpty()) {
                    return below.call(node, rpc, request, timeout);
                }
                ScanTrace trace = traces.get(scan.get().scan());
                var call = new ScanTrace.Call(
                        machine,
                        node,
                        request instanceof Relay.Request,
                        scan.get().cursors());
                trace.calls.add(call);
                byRequest.put(request, new Traced(trace, call));
                call.sentNanos = sim.nowNanos();
                CompletableFuture<R> reply = below.call(node, rpc, request, timeout);
                call.leftNanos = machine.freeAtNanos();
                reply.whenComplete((_, _) -> byRequest.remove(request));
                return after(reply, () -> {
                    call.receivedNanos = sim.nowNanos();
                    machine.spend(NANOS_PER_REPLY_BYTE * trace.replyBytesOf(call));
                });
            }

            @Override
            public <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler) {
                below.serve(rpc, (from, request) -> {
                    Traced traced = byRequest.get(request);
                    if (traced == null) {
                        return handler.handle(from, request);
                    }
                    ScanTrace.Call call = traced.call();
                    call.handledNanos = sim.nowNanos();
                    return after(handler.handle(from, request), () -> {
                        machine.spend(NANOS_PER_REPLY_BYTE * traced.trace().replyBytesOf(call));
                        call.repliedNanos = sim.nowNanos();
                        call.replyLeftNanos = machine.freeAtNanos() + machine.messageNanos(rpc.lane(), 0);
                    });
                });
            }
        };
    }
}
