package io.cutline.cluster.write;

import io.cutline.cluster.data.GroupCalls.Operation;
import io.cutline.cluster.data.GroupCalls.Result;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.shard.Write;
import io.cutline.shard.feed.FeedPosition;
import io.cutline.shard.feed.ShardStanding;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** What a follower of an index asks of each group. Every call may be repeated, and outlasts a change of leader. */
public final class FeedCalls {
    private final LeaderCall.Context context;
    private final Documents documents;

    FeedCalls(LeaderCall.Context context, Documents documents) {
        this.context = context;
        this.documents = documents;
    }

    /** A position for each of the group's shards. Any cut that holds all writes acknowledged afterwards may follow it. */
    public CompletableFuture<List<FeedPosition>> begin(IndexInfo index, GroupInfo group) {
        return LeaderCall.start(context, index, group, new Operation.BeginFeed())
                .thenApply(result -> ((Result.FeedBegun) result).shards());
    }

    public CompletableFuture<Result.Changes> read(IndexInfo index, GroupInfo group, Operation.ReadChanges read) {
        return LeaderCall.start(context, index, group, read).thenApply(Result.Changes.class::cast);
    }

    public CompletableFuture<List<ShardStanding>> survey(IndexInfo index, GroupInfo group) {
        return LeaderCall.start(context, index, group, new Operation.SurveyShards())
                .thenApply(result -> ((Result.Standings) result).shards());
    }

    public CompletableFuture<Result.Digested> digest(IndexInfo index, Operation.DigestRows rows) {
        return LeaderCall.start(context, index, index.groupOf(rows.shard()), rows)
                .thenApply(Result.Digested.class::cast);
    }

    /** Logs an order to the seal of every shard, in one entry for each group. The index's mapping goes with it. */
    public CompletableFuture<Void> setSeal(IndexInfo index, long turn, boolean closed) {
        Write order = new Write.SetSeal(index.uuid(), turn, closed);
        return documents.logInEveryShard(index, _ -> order);
    }

    /** Logs these holds, by shard, in one entry. */
    public CompletableFuture<Void> keepDeletes(
            IndexInfo index, GroupInfo group, Map<Integer, Write.KeepDeletes> holds) {
        return documents.logOneEach(index, group, holds);
    }
}
