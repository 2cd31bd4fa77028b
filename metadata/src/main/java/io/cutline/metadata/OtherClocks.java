package io.cutline.metadata;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What other clocks say of this node's. A hypervisor can stop that, and a cut or a lease would then seem younger than it is. */
public interface OtherClocks {
    String UNVOUCHED = "this node reaches no other, so it cannot be sure how old its cuts are";

    /** Documents are served without the metadata. So they, and the logins that they need, go on without a peer that is silent for this long. */
    Duration CATCH_UP_PATIENCE = Duration.ofSeconds(3);

    /** Whatever else a lease decides is refused after this long. */
    Duration VOTERS_PATIENCE = Duration.ofSeconds(4);

    /** A quorum that is too slow to confirm its leader may still commit. */
    Duration SLOW_QUORUM_PATIENCE = Duration.ofSeconds(4);

    /** For a clock that never stops. */
    OtherClocks NONE = _ -> 0;

    /** How much more time may have passed since this reading of {@code BootClock} than that shows, as far as is known. Never waits. */
    long lostNanosSince(long nanos);

    /** The same, but a loss counts once for each kind of clock that has shown it. So every new loss adds to this in full. */
    default long summedLossSince(long nanos) {
        return lostNanosSince(nanos);
    }

    /** A reading of {@code BootClock}, on a clock that has made up for every stop that is known by now. */
    default long withLosses(long nanos) {
        return nanos + summedLossSince(Long.MIN_VALUE);
    }

    /** False if {@link #lostNanosSince} has had to guess, since no clock that it knows of reaches back so far. */
    default boolean isAllKnownSince(long nanos) {
        return true;
    }

    /** The metadata's leader has granted both leases, for a request that was sent at that reading. The state that came with them is in view. */
    default void noteRenewal(long askedNanos) {}

    /** Begins to find out whether all is known. Call it before reading an age or a lease, and ask for the outcome before anyone is told. */
    default Check check() {
        return Check.NONE;
    }

    /** The same, for the age of a cut of these indices. Their replicas may have taken writes while all other vouchers stood still. */
    default Check check(List<IndexInfo> read) {
        return check();
    }

    /**
     * Before a lease decides what a name means. It takes peers that meet every majority of the metadata's voters, or a new lease, and
     * otherwise fails with UNAVAILABLE. Read the lease once it has completed.
     */
    default CompletableFuture<?> vouchForNames() {
        return check().outcome(VOTERS_PATIENCE);
    }

    /** The same for a login, but it never fails. If the voters are away, every peer in reach will do. */
    default CompletableFuture<?> catchUp() {
        return CompletableFuture.completedFuture(null);
    }

    /** True once every loss from before that reading is known. False if no peer has answered in time. It asks none if replies have shown it. */
    default CompletableFuture<Boolean> vouchFor(long nanos, Duration patience) {
        return CompletableFuture.completedFuture(true);
    }

    /** As {@link #catchUp}, before a lease decides the reply to a request that a leader had at that reading. */
    default CompletableFuture<?> catchUpWith(long nanos, boolean hasFollowers) {
        return vouchIfInReach(nanos);
    }

    /** As {@link #vouchFor}, but it goes on with nobody in reach. */
    default CompletableFuture<?> vouchIfInReach(long nanos) {
        return areOutOfReach() ? CompletableFuture.completedFuture(null) : vouchFor(nanos, CATCH_UP_PATIENCE);
    }

    /**
     * Whether a leader may judge by its clock which of the requests that it had at that reading have expired.
     *
     * @param confirmation of its leadership, begun after the reading. Its replies mostly have all the clocks that it takes
     */
    default CompletableFuture<Boolean> vouchForLeader(long nanos, CompletableFuture<Boolean> confirmation) {
        return confirmation.thenCompose(confirmed ->
                confirmed ? vouchIfInReach(nanos).thenApply(_ -> true) : vouchFor(nanos, SLOW_QUORUM_PATIENCE));
    }

    /** Whether any peer's reply has arrived after that reading, however long it had taken. */
    default boolean hasHeardSince(long nanos) {
        return false;
    }

    /** Whether a check has run out of patience, and no peer has answered since. */
    default boolean areOutOfReach() {
        return false;
    }

    interface Check {
        Check NONE = _ -> CompletableFuture.completedFuture(true);

        /** False if more time had been lost than was known when it began. Fails with UNAVAILABLE if too few peers answer. */
        CompletableFuture<Boolean> outcome(Duration patience);
    }
}
