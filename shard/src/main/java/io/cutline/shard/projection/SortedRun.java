package io.cutline.shard.projection;

import io.cutline.shard.column.CodeReader;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.part.EndVersions;
import java.util.BitSet;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * The rows that were live when a projection was built, sorted by key, outside the heap. One thread ends rows while others read.
 *
 * <p>A row that is ended is stamped with the epoch, a count of the seconds in which the projection followed writes. An ordinary row
 * has no stamp, and a stamp from before the reader's cut says that the row is gone. So only rows that ended lately cost a look-up.
 *
 * @param owners each row's member
 */
record SortedRun(
        Members members,
        KeyRanges ranges,
        PackedRows rows,
        PackedRows.Field owners,
        Map<SharedField, PackedColumn> codes,
        Map<SharedField, PackedTexts> texts,
        Positions positions,
        EndVersions endVersions) {

    /**
     * Where each row went, in the order of copying: member after member, and by rising sequence number.
     *
     * @param firsts where each member's rows begin, and then where the last one's end
     */
    record Positions(int[] firsts, PackedRows.Field seqNos, PackedRows.Field rows) {
        /** -1 if the row was left out. */
        int find(int member, long seqNo) {
            int first = firsts[member];
            int through = Codes.countThrough(i -> seqNos.get(first + i), firsts[member + 1] - first, seqNo);
            return through > 0 && seqNos.get(first + through - 1) == seqNo ? (int) rows.get(first + through - 1) : -1;
        }
    }

    int size() {
        return positions.firsts()[members.size()];
    }

    /** A member's write with the number {@code at} ended its row with the number {@code seqNo}. */
    void end(int member, long seqNo, long at, char epoch) {
        assert epoch > 0;
        int row = positions.find(member, seqNo);
        if (row >= 0) {
            endVersions.mark(row, at);
            rows.setStamp(row, epoch);
        }
    }

    /** @param settledEpoch every reader is at or past all the writes of this epoch and those before it */
    RunReader read(Selection selection, int settledEpoch) {
        return new Reader(this, selection.seqNos(), settledEpoch);
    }

    private static final class Reader implements RunReader {
        private final SortedRun run;
        private final long[] seqNos;
        private final int settledEpoch;
        private final BitSet partitions = new BitSet();
        /** Whether those partitions have rows of shards that are not read. */
        private final boolean findsOthers;
        /** For a member that is not read, the last before the next that is. Null unless it finds others. */
        private final int[] lastUnread;

        Reader(SortedRun run, long[] seqNos, int settledEpoch) {
            this.run = run;
            this.seqNos = seqNos;
            this.settledEpoch = settledEpoch;
            BitSet withUnread = new BitSet();
            for (int member = 0; member < seqNos.length; member++) {
                (seqNos[member] == Selection.UNREAD ? withUnread : partitions)
                        .set(run.ranges.partitionOf(run.members.groupOf(member)));
            }
            findsOthers = withUnread.intersects(partitions);
            lastUnread = findsOthers ? new int[seqNos.length] : null;
            for (int member = seqNos.length - 1, last = member; findsOthers && member >= 0; member--) {
                last = seqNos[member] == Selection.UNREAD ? last : member - 1;
                lastUnread[member] = last;
            }
        }

        @Override
        public boolean find(long[] keys, int[] rows, IntPredicate take) {
            return run.ranges.find(keys, partitions, findsOthers ? this::nextRead : null, rows, take);
        }

        @Override
        public int keepVisible(int[] rows, int count) {
            PackedRows table = run.rows;
            int kept = 0;
            for (int i = 0; i < count; i++) {
                int row = rows[i];
                char ended = table.stamp(row);
                if (ended == 0 || (ended > settledEpoch && endedLater(row))) {
                    rows[kept++] = row;
                }
            }
            return kept;
        }

        /** A key's rows are in order of their members, so a search passes all those of members that are not read. */
        private int nextRead(int from, int end) {
            int row = from;
            while (row < end) {
                int member = (int) run.owners.get(row);
                if (seqNos[member] != Selection.UNREAD) {
                    break;
                }
                int after = row + 1;
                row = after + Codes.countThrough(i -> run.owners.get(after + i), end - after, lastUnread[member]);
            }
            return row;
        }

        private boolean endedLater(int row) {
            return run.endVersions.isVisible(row, seqNos[(int) run.owners.get(row)]);
        }

        @Override
        public CodeReader codes(SharedField field) {
            return run.codes.get(field);
        }

        @Override
        public boolean holds(SharedField field) {
            return run.codes.containsKey(field) || run.texts.containsKey(field);
        }

        @Override
        public int readText(SharedField field, int[] rows, int count, Object[] into, int offset, IntPredicate admits) {
            return run.texts.get(field).read(rows, count, into, offset, admits);
        }
    }
}
