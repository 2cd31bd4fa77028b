package io.cutline.raft;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** The part of a {@link RaftReplica} that requests use. In simulations a model stands in for it. */
public interface LeaderLog {
    /** Cheap enough to call for every request. */
    RaftReplica.Status status();

    /**
     * Appends an entry once, and gives the machine's result after a quorum has synced it. The machine sees it only if it
     * was appended in {@code term}. On failure the outcome is unknown, unless it is {@link NotAppended}.
     */
    CompletableFuture<Object> submit(long term, byte[] entry);

    /**
     * True if a quorum, asked after this call began, had seen no term later than the one that this replica leads in. It
     * proves that no later leader had been elected when the call began. Calls on one node share their messages.
     */
    CompletableFuture<Boolean> confirmLeadership(long term);

    /** The term whose lead this replica has handed over, unless it knows that the heir serves, or has failed to find out. */
    default OptionalLong handedOverTerm() {
        return OptionalLong.empty();
    }

    /** True only if this replica handed over in that term, and no replica had been a later term's leader by its {@link #status} when the call began. */
    default CompletableFuture<Boolean> confirmVacancy(long term) {
        return CompletableFuture.completedFuture(false);
    }
}
