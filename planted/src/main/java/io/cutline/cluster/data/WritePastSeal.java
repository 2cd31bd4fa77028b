package io.cutline.cluster.data;

import io.cutline.cluster.data.GroupCalls.Operation;
import io.cutline.cluster.data.GroupCalls.Reply;
import io.cutline.planted.StandIn;
import io.cutline.shard.Version;
import io.cutline.shard.WriteResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A group that is being split goes on acknowledging writes after its seal. Its children begin from the seal, and so lack them. */
public final class WritePastSeal {
    private WritePastSeal() {}

    @StandIn(in = DataService.class)
    static CompletableFuture<Reply> answer(GroupReplica replica, GroupCalls.Request request) {
        if (replica.seal().isEmpty() || !(request.operation() instanceof Operation.Apply apply)) {
            return replica.answer(request);
        }
        List<WriteResult> results = new ArrayList<>();
        for (WriteEntry.ShardWrites own : apply.shards()) {
            long last = replica.shard(own.shard()).maxSeqNo();
            for (int i = 1; i <= own.writes().size(); i++) {
                results.add(
                        new WriteResult.Applied(WriteResult.Effect.CREATED, new Version(last + i, request.term(), 1)));
            }
        }
        return CompletableFuture.completedFuture(new Reply.Done(
                new GroupCalls.Result.Written(results), replica.raft().status().appliedIndex()));
    }
}
