package io.cutline.cut;

import io.cutline.core.ErrorCode;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.OtherClocks;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Where a query gets its cut. */
public interface Cuts {
    /**
     * What a query needs of its cut.
     *
     * @param indices it must cover all of these
     * @param leastId the connection's last cut, or {@code min_cut}, or 0
     * @param latest whether it must hold every write acknowledged before now
     * @param leastVersion its least {@link Cut#metadataVersion}: that in which an alias of the query last changed, or 0
     */
    record Wanted(List<IndexInfo> indices, long leastId, boolean latest, Duration maxStaleness, long leastVersion) {
        public Wanted(List<IndexInfo> indices, long leastId, boolean latest, Duration maxStaleness) {
            this(indices, leastId, latest, maxStaleness, 0);
        }
    }

    /**
     * How one index's cuts stand on this node.
     *
     * @param newest empty if no cut on offer covers the index
     * @param trouble what is known to hold its cuts back
     */
    record Standing(Optional<Age> newest, Optional<String> trouble) {
        public static final Standing UNKNOWN = new Standing(Optional.empty(), Optional.empty());
    }

    record Age(long cutId, long millis) {}

    /** Begun before a cut is taken or an age read, which stand only if it comes out true. */
    default OtherClocks.Check checkClock() {
        return OtherClocks.Check.NONE;
    }

    /** The same, for a query that reads these indices. */
    default OtherClocks.Check checkClock(List<IndexInfo> read) {
        return checkClock();
    }

    /** Never waits. */
    Standing standingOf(IndexInfo index);

    /** For when {@link #checkClock} has failed. It has no age, until the node's own clock shows that it is out of touch. That one is the least. */
    default Standing unvouchedStandingOf(IndexInfo index) {
        return Standing.UNKNOWN;
    }

    /**
     * The newest cut that will do, at once if there is one. Otherwise it waits, and fails with CUT_UNAVAILABLE and the shards
     * at fault once waiting is no longer reasonable. Cancel the future to stop waiting.
     */
    CompletableFuture<CutLease> acquire(Wanted wanted);

    /** Exactly the cut with this id, if an answer on any node has named it in the last 30 s. It may fail with CUT_DOES_NOT_COVER otherwise. */
    default CompletableFuture<CutLease> recall(long id) {
        return CompletableFuture.failedFuture(ErrorCode.CUT_DOES_NOT_COVER.error("cut ", id, " is not kept"));
    }
}
