package io.cutline.metadata;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** What other clocks say of this node's. A hypervisor can stop that, and a cut or a lease would then seem younger than it is. */
public interface OtherClocks {
    String UNVOUCHED = "this node reaches no other, so it cannot be sure how old its cuts are";

    /** A lease serves without the metadata, so whatever it decides goes on after this long with no word from the others. */
    Duration CATCH_UP_PATIENCE = Duration.ofSeconds(3);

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

    /** Begins to find out whether all is known. Call it before reading an age or a lease, and ask for the outcome before anyone is told. */
    default Check check() {
        return Check.NONE;
    }

    /**
     * As {@link #check}, by peers that meet every majority of the metadata's voters. It goes on even on a node that reaches nobody. Read the
     * lease once the future has completed.
     */
    default Supplier<CompletableFuture<?>> catchUp() {
        return catchUpBy(areOutOfReach() ? Check.NONE : check());
    }

    static Supplier<CompletableFuture<?>> catchUpBy(Check check) {
        return () -> check.outcome(CATCH_UP_PATIENCE).exceptionally(_ -> false);
    }

    /** True once every loss from before that reading is known. False if no peer has answered in time. It asks none if replies have shown it. */
    default CompletableFuture<Boolean> vouchFor(long nanos, Duration patience) {
        return CompletableFuture.completedFuture(true);
    }

    /** As {@link #vouchFor}, before a lease decides a reply. In a small cluster it waits for voters too. It goes on even with nobody in reach. */
    default CompletableFuture<?> catchUpWith(long nanos) {
        return vouchIfInReach(nanos);
    }

    private CompletableFuture<?> vouchIfInReach(long nanos) {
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

    /** Whether a check has run out of patience, and no peer has answered since. */
    default boolean areOutOfReach() {
        return false;
    }

    interface Check {
        Check NONE = _ -> CompletableFuture.completedFuture(true);

        /** False if more time had been lost than was known when it began. Fails with UNAVAILABLE if no peer answers. */
        CompletableFuture<Boolean> outcome(Duration patience);
    }
}
