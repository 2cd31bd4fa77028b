package io.cutline.net.health;

import io.cutline.core.CutlineException;
import io.cutline.core.rpc.NoReply;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;

/** Reports each node that replies to a call, be it with an error, or refuses the connection, and when that call was sent. */
final class ObservedTransport implements Transport {
    private final Transport transport;
    private final Scheduler clock;
    private final ObjLongConsumer<String> replied;
    private final ObjLongConsumer<String> refused;

    ObservedTransport(
            Transport transport, Scheduler clock, ObjLongConsumer<String> replied, ObjLongConsumer<String> refused) {
        this.refused = refused;
        this.transport = transport;
        this.clock = clock;
        this.replied = replied;
    }

    @Override
    public String self() {
        return transport.self();
    }

    @Override
    public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, Duration timeout) {
        long sentNanos = clock.nanoTime();
        CompletableFuture<R> reply = transport.call(node, rpc, request, timeout);
        reply.whenComplete((_, failure) -> {
            if (failure == null || (failure instanceof CutlineException && !(failure instanceof NoReply))) {
                replied.accept(node, sentNanos);
            } else if (failure instanceof NoReply silence && silence.wasRefused()) {
                refused.accept(node, sentNanos);
            }
        });
        return reply;
    }

    @Override
    public <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler) {
        transport.serve(rpc, handler);
    }
}
