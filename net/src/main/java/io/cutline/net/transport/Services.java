package io.cutline.net.transport;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.NoReply;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.WireLevel;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The calls that this node answers, and the cluster that it answers them for. */
final class Services {
    private static final Logger LOG = LoggerFactory.getLogger(Services.class);
    private static final Duration REPORT_EVERY = Duration.ofSeconds(10);

    record Service<Q, R>(Rpc<Q, R> rpc, Transport.Handler<Q, R> handler, Counter calls) {
        /** Never throws: a failure comes back in the future. */
        CompletableFuture<R> start(String from, Supplier<Q> request) {
            calls.increment();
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
    private final AtomicLong reportAtNanos = new AtomicLong(System.nanoTime());
    private final WireLevel level;
    private volatile Optional<UUID> cluster = Optional.empty();
    private volatile long history;

    Services(WireLevel level) {
        this.level = level;
    }

    WireLevel level() {
        return level;
    }

    void add(Service<?, ?> service) {
        byName.put(service.rpc().name(), service);
    }

    Optional<Service<?, ?>> find(String rpc) {
        return Optional.ofNullable(byName.get(rpc));
    }

    Optional<UUID> cluster() {
        return cluster;
    }

    long history() {
        return history;
    }

    void joinHistory(long id) {
        history = id;
    }

    void joinCluster(UUID id) {
        cluster = Optional.of(id);
    }

    /** Not every time, since a node that is refused tries again several times a second. */
    void reportOtherBuild(String node, String why) {
        long now = System.nanoTime();
        long due = reportAtNanos.get();
        if (now - due >= 0 && reportAtNanos.compareAndSet(due, now + REPORT_EVERY.toNanos())) {
            LOG.warn("Refused node {}: {}", node, why);
        }
    }

    boolean isForeign(Optional<UUID> callersCluster) {
        return callersCluster.isPresent() && cluster.isPresent() && !callersCluster.equals(cluster);
    }
}
