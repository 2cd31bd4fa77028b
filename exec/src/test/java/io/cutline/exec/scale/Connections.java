package io.cutline.exec.scale;

import io.cutline.core.CutlineException;
import io.cutline.core.rpc.NoReply;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.wire.WireLevel;
import io.cutline.net.transport.AddressedTransport;
import io.cutline.simulation.SimNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Adds to a process's calls what the real transport sends besides: two round trips to open each connection, word of each call that has
 * timed out, and a new connection in place of one that has been silent. Those are much of the load on a node that is too busy to answer.
 */
final class Connections implements AddressedTransport {
    private static final Rpc<Rpc.Empty, Rpc.Empty> HANDSHAKE =
            Rpc.of("handshake", Rpc.Lane.CONTROL, Rpc.Empty.class, Rpc.Empty.class);
    private static final Rpc<Rpc.Empty, Rpc.Empty> CANCEL =
            Rpc.of("cancel", Rpc.Lane.CONTROL, Rpc.Empty.class, Rpc.Empty.class);
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(4);

    /** For a call that a voter takes out of a bundle: what the process pays for one, without the network. */
    private static final long OWN_CALL_NANOS = 80_000;

    private record Route(String nameOrAddress, Rpc.Lane lane) {}

    private final SmallMachine machine;
    private final SimNode process;
    private final WireLevel level = new WireLevel(WireLevel.NEWEST, WireLevel.NEWEST);
    private final Map<Route, Connection> connections = new HashMap<>();

    private final class Connection {
        final CompletableFuture<?> welcomed;
        int unanswered;
        long silentSinceNanos;

        Connection(String node) {
            welcomed = shakeHands(node).thenCompose(_ -> shakeHands(node));
        }

        private CompletableFuture<Void> shakeHands(String node) {
            return process.call(node, HANDSHAKE, Rpc.Empty.INSTANCE, LONGEST_SILENCE)
                    .thenRun(() -> unanswered = 0);
        }

        boolean isClosed() {
            return welcomed.isCompletedExceptionally()
                    || (unanswered > 0 && process.nanoTime() - silentSinceNanos > LONGEST_SILENCE.toNanos());
        }
    }

    Connections(SmallMachine machine) {
        this.machine = machine;
        process = machine.process();
        process.serve(HANDSHAKE, (_, empty) -> CompletableFuture.completedFuture(empty));
        process.serve(CANCEL, (_, _) -> new CompletableFuture<>());
    }

    @Override
    public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, Duration timeout) {
        if (!node.equals(self())) {
            return send(node, node, rpc, request, timeout);
        }
        machine.spend(rpc.name().startsWith("peer.") ? 0 : OWN_CALL_NANOS);
        return process.call(node, rpc, request, timeout);
    }

    @Override
    public <Q, R> CompletableFuture<R> callAddress(String address, Rpc<Q, R> rpc, Q request, Duration timeout) {
        return send(address, address.substring(0, address.indexOf(':')), rpc, request, timeout);
    }

    private <Q, R> CompletableFuture<R> send(String way, String node, Rpc<Q, R> rpc, Q request, Duration timeout) {
        Connection connection = connections.compute(
                new Route(way, rpc.lane()), (_, last) -> last == null || last.isClosed() ? new Connection(node) : last);
        long sentNanos = process.nanoTime();
        CompletableFuture<R> reply = new CompletableFuture<>();
        Scheduler.Timer timer = process.schedule(timeout, () -> {
            connection.silentSinceNanos = connection.unanswered++ == 0 ? sentNanos : connection.silentSinceNanos;
            if (connection.welcomed.isDone()) {
                process.call(node, CANCEL, Rpc.Empty.INSTANCE, LONGEST_SILENCE);
            }
            reply.completeExceptionally(new NoReply(node, "timed out"));
        });
        reply.whenComplete((_, _) -> timer.cancel());
        connection.welcomed.whenComplete((_, unwelcome) -> {
            if (unwelcome != null) {
                reply.completeExceptionally(CutlineException.of(unwelcome));
            } else if (!reply.isDone()) {
                CompletableFuture<R> call = process.call(node, rpc, request, timeout.plus(LONGEST_SILENCE));
                reply.whenComplete((_, _) -> {
                    if (reply.isCancelled()) {
                        call.cancel(false);
                    }
                });
                call.whenComplete((value, failure) -> {
                    connection.unanswered = failure instanceof NoReply ? connection.unanswered : 0;
                    if (failure == null) {
                        reply.complete(value);
                    } else {
                        reply.completeExceptionally(failure);
                    }
                });
            }
        });
        return reply;
    }

    @Override
    public String self() {
        return process.self();
    }

    @Override
    public <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler) {
        process.serve(rpc, handler);
    }

    /** No node moves, and there is one cluster with one history. */
    @Override
    public void learn(String node, String address) {}

    @Override
    public void learnIfUnknown(String node, String address) {}

    @Override
    public void joinCluster(UUID cluster) {}

    @Override
    public void joinHistory(long history) {}

    @Override
    public WireLevel level() {
        return level;
    }
}
