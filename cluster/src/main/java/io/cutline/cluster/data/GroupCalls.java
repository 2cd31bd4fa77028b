package io.cutline.cluster.data;

import io.cutline.cluster.ticket.Ticket;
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
import io.cutline.shard.feed.ChangePage;
import io.cutline.shard.feed.FeedPosition;
import io.cutline.shard.feed.PageRequest;
import io.cutline.shard.feed.RowDigest;
import io.cutline.shard.feed.ShardStanding;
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
        /** @param count of the leader's line, for tickets */
        @Tag(0)
        record Yes(
                long term,
                long appliedIndex,
                @Since(8) @Added(tag = 0, skippable = true) Optional<LeaderTime> now,

                @Since(value = 9, early = true) @Added(tag = 1, skippable = true)
                long count)
                implements Leading {
            /** For a model of a leader, which has no clock and no line. */
            public Yes(long term, long appliedIndex) {
                this(term, appliedIndex, Optional.of(new LeaderTime(term, 0)), Ticket.UNHEARD);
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
     * @param expires a write is logged only before then, and its sender gives up only afterwards. So a write that has failed also comes
     *     before later reads, cuts and writes of other documents, or never
     * @param stale the same for a client that hangs up: a write that arrives later is sent back
     * @param ticket keeps a write that has failed from replacing a later one, whatever the clocks do. Empty from a build of wire level 8
     * @param spread to how many groups the bulk of these writes goes, or the narrowest of several. 0 if that is not told
     */
    public record Request(
            UUID group,
            long term,
            long afterIndex,
            Operation operation,
            @Since(8) @Added(tag = 0, skippable = true) Optional<LeaderTime> expires,
            @Since(8) @Added(tag = 5, skippable = true) Optional<LeaderTime> stale,

            @Since(value = 9, early = true) @Added(tag = 6, skippable = true)
            Optional<Ticket> ticket,

            @Since(value = 10, early = true) @Added(tag = 7, skippable = true)
            int spread) {
        /** One that is no part of a bulk. */
        Request(
                UUID group,
                long term,
                long afterIndex,
                Operation operation,
                Optional<LeaderTime> expires,
                Optional<LeaderTime> stale,
                Optional<Ticket> ticket) {
            this(group, term, afterIndex, operation, expires, stale, ticket, 0);
        }

        /** One that is never late. */
        Request(UUID group, long term, long afterIndex, Operation operation) {
            this(group, term, afterIndex, operation, endOf(term), endOf(term), Optional.empty());
        }

        private static Optional<LeaderTime> endOf(long term) {
            return Optional.of(new LeaderTime(term, Long.MAX_VALUE / 2));
        }
    }

    public sealed interface Operation {
        /** For a read of documents, their keys as in {@link Apply#keys}, or none if it reads all. */
        default Optional<int[]> keysRead() {
            if (this instanceof Get get) {
                return Optional.of(new int[] {get.id().hashCode()});
            }
            return this instanceof Count || this instanceof ListTombstones ? Optional.of(new int[0]) : Optional.empty();
        }

        /** One without writes counts as a write of every document, so no write that had failed by then is logged after it. */
        @Tag(0)
        record Apply(UUID id, Mapping mapping, List<WriteEntry.ShardWrites> shards) implements Operation {
            /** Whether it is a reshape's, and so must leave the last of the disk to clients. */
            boolean isCopy() {
                return !shards.isEmpty()
                        && !shards.getFirst().writes().isEmpty()
                        && shards.getFirst().writes().getFirst() instanceof Write.Copy;
            }

            /** Whether all that it does is let go of pins or set seals, which a full disk must not prevent. */
            boolean passesFullDisk() {
                return !shards.isEmpty()
                        && shards.stream()
                                .flatMap(shard -> shard.writes().stream())
                                .allMatch(write -> write instanceof Write.SetSeal
                                        || (write instanceof Write.Pinning pinning && pinning.letsGo()));
            }

            public int writeCount() {
                return shards.stream().mapToInt(shard -> shard.writes().size()).sum();
            }

            /** A hash of each write's id. */
            int[] keys() {
                int[] keys = new int[writeCount()];
                int count = 0;
                for (WriteEntry.ShardWrites shard : shards) {
                    for (Write write : shard.writes()) {
                        keys[count++] = write.id().hashCode();
                    }
                }
                return keys;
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

        /**
         * In place of an {@link Apply} that was sent back, and that the leader has kept.
         *
         * @param writeCount tells the attempts of one id apart, since writes are only ever left out
         */
        @Since(value = 9, early = true)
        @Tag(5)
        record Confirm(UUID id, int writeCount) implements Operation {}

        /**
         * @param mostBytes the largest document that the sender has room for, or 0 for any
         * @param hasHadItsTurn whether a read of all this group's documents has been sent, and answered, since the client asked. That has
         *     kept out every write that had failed by then
         */
        @Tag(1)
        record Get(
                int shard,
                String id,
                @Added(tag = 1) int mostBytes,

                @Since(value = 10, early = true) @Added(tag = 2, skippable = true)
                boolean hasHadItsTurn)
                implements Operation {}

        @Tag(2)
        record Count() implements Operation {}

        @Tag(3)
        record GetMapping() implements Operation {}

        @Tag(4)
        record ListTombstones(int shard, long fromSeqNo, int most) implements Operation {}

        @Tag(90)
        record ListPins() implements Operation {}

        @Since(9)
        @Tag(62)
        record BeginFeed() implements Operation {}

        /**
         * @param mostBytes for all the pages together
         * @param feed the follower's name, if it has one
         * @param dates fields of which it asks whether they are late
         */
        @Since(9)
        @Tag(63)
        record ReadChanges(
                List<PageRequest> shards,
                int mostBytes,
                Optional<String> feed,

                @Since(value = 10, early = true) @Added(tag = 0, skippable = true)
                List<Mapping.Field> dates)
                implements Operation {
            public ReadChanges(List<PageRequest> shards, int mostBytes, Optional<String> feed) {
                this(shards, mostBytes, feed, List.of());
            }
        }

        @Since(9)
        @Tag(64)
        record SurveyShards() implements Operation {}

        /** Sums up some of the rows that a shard has at {@code atSeqNo}: the first of those after {@code afterSeqNo}. */
        @Since(9)
        @Tag(65)
        record DigestRows(int shard, long afterSeqNo, long atSeqNo) implements Operation {}
    }

    public sealed interface Reply {
        /**
         * @param reached the last entry that the result can rest on, for the sender to witness. Empty from a build of wire level 8
         * @param count of the leader's line, for tickets
         * @param heldNanos for how long a write waited in that line for a far slower sender, which is no sign of a flood
         */
        @Tag(0)
        record Done(
                Result result,
                long appliedIndex,
                @Since(8) @Added(tag = 0, skippable = true) Optional<LeaderTime> now,

                @Since(value = 9, early = true) @Added(tag = 20, skippable = true)
                Optional<WitnessedEntry> reached,

                @Since(value = 9, early = true) @Added(tag = 21, skippable = true)
                long count,

                @Since(value = 10, early = true) @Added(tag = 22, skippable = true)
                long heldNanos)
                implements Reply {
            Done(Result result, long appliedIndex, LeaderTime now, long count) {
                this(result, appliedIndex, Optional.of(now), Optional.empty(), count, 0);
            }

            /** For a model of a leader, which has no clock and no line. */
            Done(Result result, long appliedIndex) {
                this(result, appliedIndex, Optional.empty(), Optional.empty(), Ticket.UNHEARD, 0);
            }

            Done reaching(WitnessedEntry entry) {
                return new Done(result, appliedIndex, now, Optional.of(entry), count, heldNanos);
            }

            Done heldFor(long nanos) {
                return new Done(result, appliedIndex, now, reached, count, nanos);
            }
        }

        /** This attempt had no effect, as the replica does not lead in that term. Ask who does. To a sender without tickets it stands for {@link SendAgain} too. */
        @Tag(1)
        record NotLeader() implements Reply {}

        /** This attempt had no effect, though the replica leads. The sender looks at its deadline and its clients, and goes on. */
        @Since(value = 9, early = true)
        @Tag(4)
        record SendAgain(Reason reason, LeaderTime now, long count) implements Reply {
            @Since(value = 9, early = true)
            public enum Reason {
                /** The write came late, or another has touched its documents since its ticket. A {@link Operation.Confirm} will do. */
                @Tag(0)
                UNCONFIRMED,
                /** The leader no longer has the writes that were confirmed. */
                @Tag(1)
                NOT_KEPT,
                @Tag(2)
                EXPIRED,
                /** A read would have passed a write that has failed, and is still in the log. */
                @Tag(3)
                BEHIND_A_FAILED_WRITE
            }
        }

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

        /** @param shippedZonesFrom empty from 09c368c4. It is a hint that no log holds, and backups need it at level 8 too */
        @Tag(5)
        record Tombstones(
                List<DeletedId> deleted,
                @Added(tag = 0, skippable = true) Optional<Long> shippedZonesFrom) implements Result {}

        @Tag(90)
        record Pins(List<ShardPins.Report> shards) implements Result {}

        @Since(9)
        @Tag(62)
        record FeedBegun(List<FeedPosition> shards) implements Result {}

        /**
         * @param dueToMove the shards on which the feed's hold should be logged again
         * @param lateDates the names of those that were asked about, and in which some shard guesses at no date
         */
        @Since(9)
        @Tag(63)
        record Changes(
                List<ChangePage> pages,
                List<Integer> dueToMove,

                @Since(value = 10, early = true) @Added(tag = 0, skippable = true)
                List<String> lateDates)
                implements Result {}

        @Since(9)
        @Tag(64)
        record Standings(List<ShardStanding> shards) implements Result {}

        /** @param digest empty if the shard can no longer be read at that number */
        @Since(9)
        @Tag(65)
        record Digested(Optional<RowDigest> digest, long throughSeqNo) implements Result {}

        /** In place of what a client would have read, since another index may have later writes. */
        @Since(9)
        @Tag(66)
        record Sealed() implements Result {}
    }
}
