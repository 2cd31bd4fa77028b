package io.cutline.raft.recovery;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What the recovering-replica rule needs of a Raft implementation. */
public interface LogView {
    long term();

    /** The last term given to {@link #storePromise} on this disk, or 0. */
    long promisedTerm();

    /** Returns once it is durable. */
    void storePromise(long term);

    /** Whether {@link #storeTrust} has been called on this disk. Its log is then no newcomer's, however short. */
    boolean wasEverTrusted();

    /** Returns once it is durable, or has failed, which can only make a recovery election wait. */
    void storeTrust();

    /** This replica was running, and its group is starting again by a recovery election. No entry of the winner has come yet. */
    default void noteRecoveryElection() {}

    /** The end of the log. Asked only between two incoming messages. */
    Machine.Position last();

    long appliedIndex();

    /** By the latest configuration in the log, committed or not. */
    Voters voters();

    /** Empty once this replica has tired of waiting for one. */
    Optional<String> leader();

    /** On the leader of {@code term}: appends an entry that does nothing, and gives its index once it is committed. */
    CompletableFuture<Long> commitMarker(long term);
}
