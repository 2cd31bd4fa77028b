package io.cutline.shard.pinned;

import io.cutline.core.data.Column;
import io.cutline.shard.join.Origin;
import java.util.List;
import java.util.UUID;

/**
 * Puts the rows of some shards at a pin in the order of an origin's numbers, and leaves out those that join none. Its columns are cached
 * one by one. Immutable.
 */
final class PinnedIndex {
    /** In place of a position, for a row that is left out. */
    static final int NOWHERE = -1;

    /** Which join it is for. */
    record Subject(UUID pin, UUID index, Column key, Origin origin) {}

    /** @param positions by rank */
    @SuppressWarnings("ArrayRecordComponent")
    record Member(PinnedShard shard, RowRanks ranks, int[] positions) {}

    /** What one of its columns is cached under. It does not keep the index on the heap. */
    record ColumnKey(Object index, Column column) {}

    /** What it is cached under. */
    final Object identity = new Object();

    final Subject subject;
    final OriginNumbers numbers;
    final List<Member> members;

    /** For each of the origin's slots, the position of its first row, and then how many rows there are. Only a key's first slot has any. */
    final int[] starts;

    PinnedIndex(Subject subject, OriginNumbers numbers, List<Member> members, int[] starts) {
        this.subject = subject;
        this.numbers = numbers;
        this.members = members;
        this.starts = starts;
    }

    int rows() {
        return starts[starts.length - 1];
    }

    ColumnKey keyOf(Column column) {
        return new ColumnKey(identity, column);
    }

    boolean isPinned() {
        return members.stream().allMatch(member -> member.shard.isPinned());
    }

    long bytes() {
        long bytes = numbers.bytes() + (long) Integer.BYTES * starts.length;
        for (Member member : members) {
            bytes += member.ranks.bytes() + (long) Integer.BYTES * member.positions.length;
        }
        return bytes;
    }
}
