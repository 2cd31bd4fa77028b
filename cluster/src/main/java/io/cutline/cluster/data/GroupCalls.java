package io.cutline.cluster.data;

import io.cutline.cluster.witness.WitnessedEntry;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import io.cutline.core.wire.Tag;
import io.cutline.metadata.LeaderTime;
import io.cutline.shard.DeletedId;
import io.cutline.shard.Lookup;
import io.cutline.shard.ShardPins;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** The calls that reach a group's replicas from any node. */
public final class GroupCalls {
    /** A document up to this size takes about as much as the call that waits for it, and is charged to nothing. */
    public static final int UNCHARGED_BYTES = 4 << 10;

    /** A document up to this size is charged once it has come. A wider one is charged first, and takes a second call. */
    public static final int NARROW_BYTES = 256 << 10;

    public static final Rpc<UUID, Leading> STATUS = Rpc.of("group.status", Rpc.Lane.CONTROL, UUID.class, Leading.class);
    public static final Rpc<Request, Reply> REQUEST =
            Rpc.of("group.request", Rpc.Lane.WRITE, Request.class, Reply.class);

    private GroupCalls() {}

    public sealed interface Leading {
        @Tag(0)
        record Yes(
                long term,
                long appliedIndex,
                @Since(8) @Added(tag = 0, skippable = true) Optional<LeaderTime> now) implements Leading {
            public Yes(long term, long appliedIndex) {
                this(term, appliedIndex, Optional.empty());
            }
        }

        @Tag(1)
        record No() implements Leading {}
    }

    /**
     * One attempt at an operation.
     *
     * @param term it may take effect in this term only, so once a later leader is ready its fate is settled
     * @param afterIndex the log was committed this far before any attempt that may have arrived was sent
     * @param expires a write is logged only before then, and its sender gives up only afterwards. Empty below wire level 8
     * @param stale a write that arrives later is sent back, since its client may have gone meanwhile. Likewise
     */
    public record Request(
            UUID group,
            long term,
            long afterIndex,
            Operation operation,
            @Since(8) @Added(tag = 0, skippable = true) Optional<LeaderTime> expires,
            @Since(8) @Added(tag = 5, skippable = true) Optional<LeaderTime> stale) {
        Request(UUID group, long term, long afterIndex, Operation operation) {
            this(group, term, afterIndex, operation, Optional.empty(), Optional.empty());
        }
    }

    public sealed interface Operation {
        @Tag(0)
        record Apply(UUID id, Mapping mapping, List<WriteEntry.ShardWrites> shards) implements Operation {
            /** Whether all that it does is let go of pins. */
            boolean freesDisk() {
                return !shards.isEmpty()
                        && shards.stream()
                                .flatMap(shard -> shard.writes().stream())
                                .allMatch(write -> write instanceof Write.Pinning pinning && pinning.letsGo());
            }

            public int bytes() {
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

        @Tag(3)
        record GetMapping() implements Operation {}

        @Tag(4)
        record ListTombstones(int shard, long fromSeqNo, int most) implements Operation {}

        @Tag(90)
        record ListPins() implements Operation {}
    }

    public sealed interface Reply {
        /** @param reached the last entry that the result can rest on, for the sender to witness. Empty below wire level 9 */
        @Tag(0)
        record Done(
                Result result,
                long appliedIndex,
                @Since(8) @Added(tag = 0, skippable = true) Optional<LeaderTime> now,
                @Since(9) @Added(tag = 20, skippable = true) Optional<WitnessedEntry> reached)
                implements Reply {
            Done(Result result, long appliedIndex, Optional<LeaderTime> now) {
                this(result, appliedIndex, now, Optional.empty());
            }

            Done reaching(WitnessedEntry entry) {
                return new Done(result, appliedIndex, now, Optional.of(entry));
            }

            Done(Result result, long appliedIndex) {
                this(result, appliedIndex, Optional.empty());
            }
        }

        /** This attempt had no effect, as the replica does not lead in that term, or the attempt has expired. Ask who leads. */
        @Tag(1)
        record NotLeader() implements Reply {}

        /** This attempt had no effect, as the leader does not remember as far back as {@code afterIndex}. */
        @Tag(2)
        record Forgotten(long appliedIndex) implements Reply {}

        /** This attempt had no effect, for a reason that the client should hear. */
        @Tag(3)
        record Refused(ErrorCode code, String reason) implements Reply {}

        /** This attempt had no effect, as the replica may serve nothing until the metadata says so. */
        @Tag(40)
        record Fenced(String reason) implements Reply {}
    }

    public sealed interface Result {
        @Tag(0)
        record Written(List<WriteResult> results) implements Result {}

        @Tag(1)
        record Found(Lookup lookup) implements Result {}

        @Tag(2)
        record Counted(long documents) implements Result {}

        @Tag(3)
        record Mapped(Mapping mapping) implements Result {}

        /** In place of a document that the sender has no room for. */
        @Tag(4)
        record TooWide(int bytes) implements Result {}

        @Tag(5)
        record Tombstones(List<DeletedId> deleted) implements Result {}

        @Tag(90)
        record Pins(List<ShardPins.Report> shards) implements Result {}
    }
}
