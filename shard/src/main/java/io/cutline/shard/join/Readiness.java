package io.cutline.shard.join;

import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** How the replicas of large indices stay ready to stand in for one another. Thread-safe. */
public interface Readiness {
    Readiness NONE = new Readiness() {};

    long LOOK_MILLIS = 200;

    /** For each large index that queries have read in the last seconds. */
    default List<WarmHints> wishes() {
        return List.of();
    }

    /** Sets about building what another node's queries have asked for. That does not make them this node's own wishes. */
    default void prepareFor(WarmHints wishes) {}

    /** Whether scans of a large index are slow here for now, since its shards have just opened and lack what they had in memory. */
    default boolean isWarming(UUID index) {
        return false;
    }

    /** Whether a join that no replica can serve will have its index here sooner than it would end by its keys, which would delay that index. */
    default boolean isWorthAwaiting(UUID index) {
        return false;
    }

    /** The same for a look-up of the origin's keys. */
    default boolean isWorthAwaiting(Origin origin) {
        return false;
    }

    /** Why a copy of a large index could not have the join indices that are in use on the original, beside those. Empty if it could. */
    default Optional<String> lackOfRoom(UUID original, UUID copy) {
        return Optional.empty();
    }

    /** Ends when one who waits should try again. */
    static CompletableFuture<Boolean> nextLook() {
        return new CompletableFuture<Boolean>().completeOnTimeout(true, LOOK_MILLIS, TimeUnit.MILLISECONDS);
    }
}
