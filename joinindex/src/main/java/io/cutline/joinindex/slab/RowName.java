package io.cutline.joinindex.slab;

import io.cutline.shard.Shard;

/** Names a row of a projection by one long: its sequence number, and then the number of the member that it is of. Names sort by age, roughly. */
public final class RowName {
    private static final int MEMBER_BITS = Long.numberOfLeadingZeros(Shard.MAX_SEQ_NO) - 1;

    public static final int MOST_MEMBERS = 1 << MEMBER_BITS;

    private RowName() {}

    public static long of(int member, long seqNo) {
        return seqNo << MEMBER_BITS | member;
    }

    public static int member(long name) {
        return (int) name & (MOST_MEMBERS - 1);
    }

    public static long seqNo(long name) {
        return name >>> MEMBER_BITS;
    }
}
