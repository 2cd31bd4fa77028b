package io.cutline.cluster.data;

import io.cutline.cluster.state.GroupInfo;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Tag;
import io.cutline.shard.Lookup;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/** The calls that reach a group's replicas from any node. */
final class GroupCalls {
    static final Rpc<UUID, Leading> STATUS = Rpc.of("group.status", Rpc.Lane.CONTROL, UUID.class, Leading.class);
    static final Rpc<Request, Reply> REQUEST = Rpc.of("group.request", Rpc.Lane.WRITE, Request.class, Reply.class);

    private GroupCalls() {}

    sealed interface Leading {
        @Tag(0)
        record Yes(long term, long appliedIndex) implements Leading {}

        @Tag(1)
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
        /** What a child of the group that this was meant for must do, if anything. */
        default Optional<Operation> partFor(GroupInfo child) {
            return switch (this) {
                case Apply(UUID id, Mapping mapping, List<WriteEntry.ShardWrites> shards) -> {
                    List<WriteEntry.ShardWrites> own = shards.stream()
                            .filter(each -> child.holds(each.shard()))
                            .toList();
                    // One without writes brings a mapping, which every child needs.
                    yield own.isEmpty() && !shards.isEmpty()
                            ? Optional.empty()
                            : Optional.of(new Apply(id, mapping, own));
                }
                case Get get -> child.holds(get.shard()) ? Optional.of(this) : Optional.empty();
                case Count _ -> Optional.of(this);
            };
        }

        /** @param shards in rising order */
        @Tag(0)
        record Apply(UUID id, Mapping mapping, List<WriteEntry.ShardWrites> shards) implements Operation {
            int bytes() {
                int bytes = 0;
                for (WriteEntry.ShardWrites shard : shards) {
                    for (Write write : shard.writes()) {
                        bytes += WriteEntry.sizeOf(write);
                    }
                }
                return bytes;
            }
        }

        /** @param mostBytes the largest document that the sender has room for, or 0 for any */
        @Tag(1)
        record Get(int shard, String id, @Added(tag = 1) int mostBytes) implements Operation {}

        @Tag(2)
        record Count() implements Operation {}
    }

    sealed interface Reply {
        @Tag(0)
        record Done(Result result, long appliedIndex) implements Reply {}

        /** This attempt had no effect, as the replica does not lead in that term. */
        @Tag(1)
        record NotLeader() implements Reply {}

        /** This attempt had no effect, as the leader does not remember as far back as {@code afterIndex}. */
        @Tag(2)
        record Forgotten(long appliedIndex) implements Reply {}

        /** This attempt had no effect, for a reason that the client should hear. */
        @Tag(3)
        record Refused(ErrorCode code, String reason) implements Reply {}
    }

    sealed interface Result {
        /** Puts together the results of an operation's parts, of which {@code next} is for the higher shards. */
        default Result followedBy(Result next) {
            return switch (this) {
                case Written(List<WriteResult> results) ->
                    new Written(Stream.concat(results.stream(), ((Written) next).results().stream())
                            .toList());
                case Counted(long documents) -> new Counted(documents + ((Counted) next).documents());
                case Found _, TooWide _ -> throw new IllegalStateException("a document lies in one group");
            };
        }

        @Tag(0)
        record Written(List<WriteResult> results) implements Result {}

        @Tag(1)
        record Found(Lookup lookup) implements Result {}

        @Tag(2)
        record Counted(long documents) implements Result {}

        /** In place of a document that the sender has no room for. */
        @Tag(3)
        record TooWide(int bytes) implements Result {}
    }
}
