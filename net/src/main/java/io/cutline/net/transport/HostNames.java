package io.cutline.net.transport;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Looks hosts up on threads of their own, one for each name at most: a name that is gone can take many seconds to fail. */
final class HostNames {
    /** May block. */
    interface Resolver {
        InetAddress resolve(String host) throws UnknownHostException;
    }

    /**
     * Calls to a dead node look its name up again and again, and on full cores a caller would wait long for each new thread to start. A
     * virtual thread would hold its carrier throughout a lookup.
     */
    private static final Executor THREADS = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("net-lookup").factory());

    private final Resolver resolver;
    private final Map<String, CompletableFuture<InetAddress>> underWay = new ConcurrentHashMap<>();

    HostNames(Resolver resolver) {
        this.resolver = resolver;
    }

    CompletableFuture<InetAddress> lookUp(String host) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        return literal != null
                ? CompletableFuture.completedFuture(literal)
                : underWay.computeIfAbsent(host, this::start);
    }

    private CompletableFuture<InetAddress> start(String host) {
        CompletableFuture<InetAddress> address = new CompletableFuture<>();
        THREADS.execute(() -> {
            try {
                address.complete(resolver.resolve(host));
            } catch (UnknownHostException | RuntimeException e) {
                address.completeExceptionally(e);
            } finally {
                underWay.remove(host);
            }
        });
        return address;
    }
}
