package io.cutline.metadata;

import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** This node's view of the metadata. */
public interface MetadataView {
    /** The newest state that has reached this node. Never waits, and is the same object until it changes. */
    ClusterState state();

    /**
     * A state without any index whose deletion was acknowledged before this call, so that its indices may be read. That
     * usually takes no message and no time. Fails with UNAVAILABLE once the node has long been out of touch.
     */
    default CompletableFuture<ClusterState> leased() {
        return sync();
    }

    /** As {@link #leased}, once the metadata's voters have vouched for this node's clock. For a caller that does not see to that itself. */
    default CompletableFuture<ClusterState> surelyLeased() {
        return leased().thenCompose(_ -> otherClocks().vouchForNames()).thenCompose(_ -> leased());
    }

    /** Whether {@link #leased} would complete at once. Every statement asks, so a node must answer without waiting for a lease. */
    default boolean holdsLease() {
        return leased().state() == Future.State.SUCCESS;
    }

    /**
     * A state by which this node may serve documents and admit users: no forced act that it lacks has been acknowledged. It outlasts
     * {@link #leased} on a node that is out of touch, and then fails in the same way.
     */
    default CompletableFuture<ClusterState> writeLeased() {
        return leased();
    }

    /** Whether {@link #writeLeased} would complete at once. */
    default boolean holdsWriteLease() {
        return holdsLease();
    }

    /** What is held against this node's leases, and against any other age that it tells. */
    default OtherClocks otherClocks() {
        return OtherClocks.NONE;
    }

    /** No state after that of this version, up to {@link #state}, has added, changed or removed a user, or changed or removed a role. */
    default long lastRevocation() {
        return state().version();
    }

    /** What indices were called in the states before {@link #state}. */
    default FormerNames formerNames() {
        return new FormerNames();
    }

    /** How long a named cut may have been listed. Empty if no monotonic clock that this node knows of reaches back so far. */
    default Optional<Duration> listedFor(NamedCut cut) {
        return Optional.empty();
    }

    /** A state that holds every change acknowledged before this call. Fails with UNAVAILABLE after a few seconds without a leader. */
    CompletableFuture<ClusterState> sync();

    /** As {@link #sync}, for a client's request, which must outlast an election. It tries again if this node still has its lease. */
    default CompletableFuture<ClusterState> syncWhileLeased() {
        return sync().exceptionallyCompose(failure -> holdsLease() ? sync() : CompletableFuture.failedFuture(failure));
    }

    /** Says which indices this node would like a replica of, for its own queries. It stands until the next call, and may be ignored. */
    default void wishFor(Set<UUID> indices) {}

    /** In plain words, why a node without its write lease refuses. */
    static String describeLapse(String node) {
        return "node %s has not heard from the metadata's leader for too long, so its lease has lapsed".formatted(node);
    }
}
