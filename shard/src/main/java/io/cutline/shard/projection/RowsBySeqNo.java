package io.cutline.shard.projection;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/** Where one shard's rows are in a projection, so that a write can mark the row that it supersedes. For one thread at a time. */
final class RowsBySeqNo {
    private long[] seqNos;
    private int[] rows;
    private int size;

    RowsBySeqNo(int expectedRows) {
        seqNos = new long[expectedRows + expectedRows / 8];
        rows = new int[seqNos.length];
    }

    /** Numbers must rise. */
    void add(long seqNo, int row) {
        seqNos = ArrayUtil.grow(seqNos, size + 1);
        rows = ArrayUtil.grow(rows, size + 1);
        seqNos[size] = seqNo;
        rows[size++] = row;
    }

    /** -1 if the row was left out. */
    int find(long seqNo) {
        int at = Arrays.binarySearch(seqNos, 0, size, seqNo);
        return at < 0 ? -1 : rows[at];
    }
}
