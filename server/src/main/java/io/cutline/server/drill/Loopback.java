package io.cutline.server.drill;

import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Codec;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** A transport between engines in one process. Messages are encoded as they would be for a socket. */
final class Loopback implements Transport {
    private final String self;
    private final Map<String, Loopback> peers;
    private final Executor delivery;
    private final Map<String, Handler<?, ?>> handlers = new ConcurrentHashMap<>();

    Loopback(String self, Map<String, Loopback> peers, Executor delivery) {
        this.self = self;
        this.peers = peers;
        this.delivery = delivery;
    }

    @Override
    public String self() {
        return self;
    }

    @Override
    @SuppressWarnings("unchecked")
    public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, Duration timeout) {
        Handler<Q, R> handler = (Handler<Q, R>) peers.get(node).handlers.get(rpc.name());
        return CompletableFuture.supplyAsync(() -> carry(node, rpc.request(), request), delivery)
                .thenCompose(arrived -> handler.handle(self, arrived))
                .thenApply(reply -> carry(node, rpc.reply(), reply));
    }

    private <T> T carry(String node, Codec<T> codec, T message) {
        return node.equals(self) ? message : codec.decode(codec.encode(message));
    }

    @Override
    public <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler) {
        handlers.put(rpc.name(), handler);
    }
}
