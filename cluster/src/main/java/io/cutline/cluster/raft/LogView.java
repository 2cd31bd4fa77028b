package io.cutline.cluster.raft;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What the doubtful-copy rule needs of a Raft implementation. */
interface LogView {
    long term();

    /** The last term given to {@link #storePledge} on this disk, or 0. */
    long pledgedTerm();

    /** Returns once it is durable. */
    void storePledge(long term);

    /** The end of the log. Asked only between two incoming messages. */
    Machine.Position last();

    long appliedIndex();

    /** By the latest configuration in the log, committed or not. */
    Voters voters();

    /** Empty once this copy has tired of waiting for one. */
    Optional<String> leader();

    /** On the leader of {@code term}: appends an entry that does nothing, and gives its index once it is committed. */
    CompletableFuture<Long> commitMarker(long term);
}
