package io.cutline.cluster.net;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.NoReply;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Transport;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The calls that this node answers, and the cluster that it answers them for. */
final class Services {
    private static final Logger LOG = LoggerFactory.getLogger(Services.class);

    record Service<Q, R>(Rpc<Q, R> rpc, Transport.Handler<Q, R> handler) {
        /** Never throws: a failure comes back in the future. */
        CompletableFuture<R> start(String from, Supplier<Q> request) {
            try {
                return handler.handle(from, request.get());
            } catch (RuntimeException | AssertionError | StackOverflowError e) {
                return CompletableFuture.failedFuture(e);
            }
        }

        /** What the caller is told. It is never a NoReply, which would blame this node for another's silence. */
        CutlineException forCaller(Throwable failure) {
            CutlineException coded = CutlineException.of(failure);
            if (coded.code() == ErrorCode.INTERNAL) {
                LOG.warn("The handler of {} failed", rpc.name(), failure);
            }
            return coded instanceof NoReply ? new CutlineException(coded.code(), coded.getMessage()) : coded;
        }
    }

    private final Map<String, Service<?, ?>> byName = new ConcurrentHashMap<>();
    private volatile Optional<UUID> cluster = Optional.empty();

    void add(Service<?, ?> service) {
        byName.put(service.rpc().name(), service);
    }

    Optional<Service<?, ?>> find(String rpc) {
        return Optional.ofNullable(byName.get(rpc));
    }

    Optional<UUID> cluster() {
        return cluster;
    }

    void joinCluster(UUID id) {
        cluster = Optional.of(id);
    }

    boolean isForeign(Optional<UUID> callersCluster) {
        return callersCluster.isPresent() && cluster.isPresent() && !callersCluster.equals(cluster);
    }
}
