package io.cutline.shard.projection;

import io.cutline.shard.column.Codes;
import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * Finds the sorted rows of some keys, in any set of members.
 *
 * @param owners each row's member. A key's rows are in order of it
 */
record SortedIndex(Members members, KeyRanges ranges, PackedRows.Field owners) implements Run.Index {
    @Override
    public boolean find(long[] keys, Selection selection, int[] rows, IntPredicate take) {
        long[] seqNos = selection.seqNos();
        BitSet read = new BitSet();
        BitSet withUnread = new BitSet();
        for (int member = 0; member < seqNos.length; member++) {
            (seqNos[member] == Selection.UNREAD ? withUnread : read).set(ranges.partitionOf(members.groupOf(member)));
        }
        return ranges.find(keys, read, withUnread.intersects(read) ? onlyRead(seqNos) : null, rows, take);
    }

    /** One search passes all of a key's rows up to the next member that is read, or that is not. */
    private KeyRanges.Wanted onlyRead(long[] seqNos) {
        int[] lastAlike = new int[seqNos.length];
        for (int member = seqNos.length - 1, last = member; member >= 0; member--) {
            last = (seqNos[member] == Selection.UNREAD) == (seqNos[last] == Selection.UNREAD) ? last : member;
            lastAlike[member] = last;
        }
        return (wanted, from, end) -> {
            int row = from;
            while (row < end) {
                int member = (int) owners.get(row);
                if ((seqNos[member] != Selection.UNREAD) == wanted) {
                    break;
                }
                int after = row + 1;
                row = after + Codes.countThrough(i -> owners.get(after + i), end - after, lastAlike[member]);
            }
            return row;
        };
    }

    /** Whether a scan of some groups visits only their rows. */
    boolean separatesGroups() {
        return ranges.partitions() == members.groups();
    }
}
