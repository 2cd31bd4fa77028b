package io.cutline.shard.projection;

import io.cutline.shard.column.Codes;
import org.apache.lucene.util.ArrayUtil;

/** Where one shard's rows are among a projection's additions, so that a write can mark the row that it supersedes. For one thread at a time. */
final class RowsBySeqNo {
    private final Codes.Builder seqNos;
    private int[] rows;

    RowsBySeqNo(int expectedRows) {
        rows = new int[expectedRows + expectedRows / 8];
        seqNos = new Codes.Builder(rows.length, null);
    }

    /** Numbers must rise. */
    void add(long seqNo, int row) {
        rows = ArrayUtil.grow(rows, seqNos.size() + 1);
        rows[seqNos.size()] = row;
        seqNos.add(seqNo);
    }

    /** The row must have been added. */
    int find(long seqNo) {
        int at = Codes.countThrough(seqNos::get, seqNos.size(), seqNo) - 1;
        assert at >= 0 && seqNos.get(at) == seqNo;
        return rows[at];
    }
}
