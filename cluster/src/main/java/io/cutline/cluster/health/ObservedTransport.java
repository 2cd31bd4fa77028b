package io.cutline.cluster.health;

import io.cutline.core.CutlineException;
import io.cutline.core.rpc.NoReply;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Transport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Reports each node that replies to a call, be it with an error. */
final class ObservedTransport implements Transport {
    private final Transport transport;
    private final Consumer<String> replied;

    ObservedTransport(Transport transport, Consumer<String> replied) {
        this.transport = transport;
        this.replied = replied;
    }

    @Override
    public String self() {
        return transport.self();
    }

    @Override
    public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, Duration timeout) {
        CompletableFuture<R> reply = transport.call(node, rpc, request, timeout);
        reply.whenComplete((_, failure) -> {
            if (failure == null || (failure instanceof CutlineException && !(failure instanceof NoReply))) {
                replied.accept(node);
            }
        });
        return reply;
    }

    @Override
    public <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler) {
        transport.serve(rpc, handler);
    }
}
