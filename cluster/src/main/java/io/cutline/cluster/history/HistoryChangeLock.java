package io.cutline.cluster.history;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Rpc;
import io.cutline.metadata.ClusterState;
import io.cutline.net.transport.NettyTransport;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Keeps operators' commands on two nodes from changing histories at once. A node says that it is changing before it asks the others
 * whether they are, so of two that are in touch, at least one hears of the other.
 */
public final class HistoryChangeLock {
    /** A node that is changing says so at once. One that has no leader says nothing. */
    private static final Duration OBJECTION_TIMEOUT = Duration.ofSeconds(1);

    /** The 2 s within which a node counts as in reach, and the time for its own call to the leader. */
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofMillis(3500);

    /** By address, since calls by name do not pass between histories. It gives a state that a quorum has just confirmed. */
    static final Rpc<Rpc.Empty, ClusterState> CURRENT =
            Rpc.of("history.current", Rpc.Lane.CONTROL, Rpc.Empty.class, ClusterState.class);

    /** While it is held, this node vouches for no history. */
    public interface Turn extends AutoCloseable {
        @Override
        void close();
    }

    private final String ownAddress;
    private final NettyTransport transport;
    private final AtomicBoolean taken = new AtomicBoolean();

    HistoryChangeLock(
            String ownAddress,
            NettyTransport transport,
            BooleanSupplier isCrossing,
            Supplier<CompletableFuture<ClusterState>> current) {
        this.ownAddress = ownAddress;
        this.transport = transport;
        transport.serve(
                CURRENT,
                (_, _) -> taken.get() || isCrossing.getAsBoolean()
                        ? CompletableFuture.failedFuture(ErrorCode.VERSION_CONFLICT.error(
                                "node ", transport.self(), " is changing its history of the metadata: look again"))
                        : current.get());
    }

    /** The states that a quorum has just confirmed to any of these nodes. They go by name, and so are of this history. */
    CompletableFuture<List<ClusterState>> confirmedTo(Collection<String> nodes) {
        List<CompletableFuture<Optional<ClusterState>>> calls = nodes.stream()
                .map(node -> transport
                        .call(node, CURRENT, Rpc.Empty.INSTANCE, CONFIRMATION_TIMEOUT)
                        .handle((state, _) -> Optional.ofNullable(state)))
                .toList();
        return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ ->
                        calls.stream().flatMap(call -> call.join().stream()).toList());
    }

    /** Empty if this node, or one at these addresses, is changing its history. Blocks for up to a second. */
    public Optional<Turn> tryAmong(Collection<String> addresses) {
        if (!taken.compareAndSet(false, true)) {
            return Optional.empty();
        }
        boolean free = false;
        try {
            List<CompletableFuture<Boolean>> objections = addresses.stream()
                    .filter(address -> !address.equals(ownAddress))
                    .distinct()
                    .map(address -> transport
                            .callAddress(address, CURRENT, Rpc.Empty.INSTANCE, OBJECTION_TIMEOUT)
                            .handle((_, failure) -> failure != null
                                    && CutlineException.of(failure).code() == ErrorCode.VERSION_CONFLICT))
                    .toList();
            free = objections.stream().noneMatch(CompletableFuture::join);
        } finally {
            taken.set(free);
        }
        return free ? Optional.of(() -> taken.set(false)) : Optional.empty();
    }
}
