package io.cutline.core.rpc;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Calls between nodes, which are known by name. A request is delivered at most once, in no promised order.
 *
 * <p>Handlers and the callbacks of replies run on a network thread, so they hand anything slow to another executor.
 * A call to this node itself skips the encoding, so messages must be immutable.
 */
public interface Transport {
    String self();

    /**
     * Sends a request. The future fails with {@link NoReply}, or with the {@link io.cutline.core.CutlineException} that the
     * handler gave. Cancelling it cancels the handler's future, if word gets there.
     */
    <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, Duration timeout);

    <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler);

    interface Handler<Q, R> {
        CompletableFuture<R> handle(String from, Q request);
    }
}
