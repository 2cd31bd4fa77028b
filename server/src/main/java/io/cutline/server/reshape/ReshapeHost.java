package io.cutline.server.reshape;

import io.cutline.core.data.Mapping;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.ReshapeChange;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.shard.feed.Change;
import io.cutline.shard.feed.ChangePage;
import io.cutline.shard.feed.FeedPosition;
import io.cutline.shard.feed.RowDigest;
import io.cutline.shard.feed.ShardStanding;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** All that a {@link ReshapeDriver} touches. Calls block. One that throws may still take effect, at any later time. */
interface ReshapeHost {
    ClusterState state();

    /** A state that has every change which was acknowledged before this call. */
    ClusterState sync();

    long nanoTime();

    /** Runs it on another thread, whatever the driver's is doing by then. */
    void schedule(Duration delay, Runnable task);

    /** Gives the version of the first state that shows the change. {@link #state} is at least that new afterwards. */
    long change(ReshapeChange change);

    void setSeal(IndexInfo index, long turn, boolean closed);

    /** Each shard, at some moment during the call. */
    List<ShardStanding> survey(IndexInfo index);

    /**
     * A page for each shard, up to those numbers at most. Throws CUT_DOES_NOT_COVER if a delete has been forgotten.
     *
     * @param holdsDeletes whether the shards may let go of the deletes before {@code from}
     */
    List<ChangePage.Read> read(IndexInfo index, List<FeedPosition> from, long[] seqNos, boolean holdsDeletes);

    /** Why a copy of a change that has just been read would have other values than it has in that shard, if so. */
    Optional<String> describeDrift(IndexInfo index, int shard, Change change);

    /** The mapping of the index that has just been read, with only the fields in which it may have accepted an ambiguous date. */
    Mapping guessingFields();

    List<WriteResult> write(IndexInfo index, List<Write> writes);

    void releaseDeletes(IndexInfo index);

    /** Runs work with numbers that are no older than any so far, and stay readable meanwhile. */
    void atHeldNumbers(IndexInfo index, Consumer<long[]> work);

    RowDigest digest(IndexInfo index, long[] seqNos);

    /** Has the nodes prepare the follower for the holder's queries. It never fails. */
    CompletableFuture<Void> warm(IndexInfo follower, long documents);
}
