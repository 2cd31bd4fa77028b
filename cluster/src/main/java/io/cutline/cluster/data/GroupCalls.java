package io.cutline.cluster.data;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.core.rpc.Rpc;
import io.cutline.shard.Lookup;
import io.cutline.shard.WriteResult;
import java.util.List;
import java.util.UUID;

/** The calls that reach a group's copies from any node. */
final class GroupCalls {
    static final Rpc<UUID, Leading> STATUS = Rpc.of("group.status", Rpc.Lane.CONTROL, UUID.class, Leading.class);
    static final Rpc<Request, Reply> REQUEST = Rpc.of("group.request", Rpc.Lane.WRITE, Request.class, Reply.class);

    private GroupCalls() {}

    sealed interface Leading {
        record Yes(long term, long appliedIndex) implements Leading {}

        record No() implements Leading {}
    }

    /**
     * One attempt at an operation.
     *
     * @param term it may take effect in this term only, so once a later leader is ready its fate is settled
     * @param afterIndex the log was committed this far before any attempt that may have arrived was sent
     */
    record Request(UUID group, long term, long afterIndex, Operation operation) {}

    sealed interface Operation {
        record Apply(UUID id, Mapping mapping, List<Entry.ShardWrites> shards) implements Operation {}

        record Get(int shard, String id) implements Operation {}

        record Count() implements Operation {}
    }

    sealed interface Reply {
        record Done(Result result, long appliedIndex) implements Reply {}

        /** This attempt had no effect, as the copy does not lead in that term. */
        record NotLeader() implements Reply {}

        /** This attempt had no effect, as the leader does not remember as far back as {@code afterIndex}. */
        record Forgotten(long appliedIndex) implements Reply {}

        /** This attempt had no effect, for a reason that the client should hear. */
        record Refused(ErrorCode code, String reason) implements Reply {}
    }

    sealed interface Result {
        record Written(List<WriteResult> results) implements Result {}

        record Found(Lookup lookup) implements Result {}

        record Counted(long documents) implements Result {}
    }
}
