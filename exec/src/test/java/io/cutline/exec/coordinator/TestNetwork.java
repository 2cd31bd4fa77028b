package io.cutline.exec.coordinator;

import io.cutline.core.rpc.NoReply;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Codec;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A transport within one JVM. Messages are really encoded, and a test can kill a node or lose its replies. */
public final class TestNetwork {
    private final Map<String, Map<String, Transport.Handler<?, ?>>> handlers = new ConcurrentHashMap<>();
    private final Set<String> dead = ConcurrentHashMap.newKeySet();
    private final Set<String> silent = ConcurrentHashMap.newKeySet();
    private final Map<String, Long> replyBytes = new ConcurrentHashMap<>();
    private volatile BiPredicate<String, Object> losesReply = (_, _) -> false;
    private volatile Predicate<Object> swallows = _ -> false;
    private volatile BiPredicate<String, Object> stalls = (_, _) -> false;
    private volatile BiConsumer<String, Object> watcher = (_, _) -> {};
    private volatile Consumer<Call> callWatcher = _ -> {};

    /** One to another node, which has been answered. */
    record Call(String from, String to, Object request, long sentNanos, Object reply, int replyBytes) {}

    void watchCalls(Consumer<Call> test) {
        callWatcher = test;
    }

    /** The test is shown each request, with the node that it goes to. */
    public void watchRequests(BiConsumer<String, Object> test) {
        watcher = test;
    }

    /** Of all the replies that this node has had from others. */
    long bytesReceivedBy(String node) {
        return replyBytes.getOrDefault(node, 0L);
    }

    public void kill(String node) {
        dead.add(node);
    }

    /** Calls to it neither end nor time out. */
    public void silence(String node) {
        silent.add(node);
    }

    /** Calls with such requests neither end nor time out. */
    public void swallowRequests(Predicate<Object> test) {
        swallows = test;
    }

    /** The test is asked about each request, with the node that it goes to. One that is stalled never ends. */
    public void stall(BiPredicate<String, Object> test) {
        stalls = test;
    }

    /** The test is asked about each reply, with the node that made it. A lost one breaks the connection. */
    public void loseReplies(BiPredicate<String, Object> test) {
        losesReply = test;
    }

    public Transport join(String self) {
        handlers.put(self, new ConcurrentHashMap<>());
        return new Transport() {
            @Override
            public String self() {
                return self;
            }

            @Override
            public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, Duration timeout) {
                if (silent.contains(node) || stalls.test(node, request) || swallows.test(request)) {
                    return new CompletableFuture<>();
                }
                return dead.contains(node) || dead.contains(self)
                        ? CompletableFuture.failedFuture(new NoReply(node, "connection refused"))
                        : deliver(self, node, rpc, request);
            }

            @Override
            public <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler) {
                handlers.get(self).put(rpc.name(), handler);
            }
        };
    }

    @SuppressWarnings("unchecked")
    private <Q, R> CompletableFuture<R> deliver(String from, String to, Rpc<Q, R> rpc, Q request) {
        watcher.accept(to, request);
        long sentNanos = System.nanoTime();
        boolean local = from.equals(to);
        var handler = (Transport.Handler<Q, R>) handlers.get(to).get(rpc.name());
        CompletableFuture<R> handled = handler.handle(from, local ? request : replica(rpc.request(), request));
        CompletableFuture<R> reply = handled.thenApply(value -> {
            if (losesReply.test(to, value) || dead.contains(to)) {
                throw new NoReply(to, "connection reset");
            }
            if (local) {
                return value;
            }
            byte[] bytes = rpc.reply().encode(value);
            replyBytes.merge(from, (long) bytes.length, Long::sum);
            callWatcher.accept(new Call(from, to, request, sentNanos, value, bytes.length));
            return rpc.reply().decode(bytes);
        });
        reply.whenComplete((_, _) -> handled.cancel(false));
        return reply;
    }

    private static <T> T replica(Codec<T> codec, T value) {
        return codec.decode(codec.encode(value));
    }
}
