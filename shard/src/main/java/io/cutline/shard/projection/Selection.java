package io.cutline.shard.projection;

import io.cutline.shard.ShardReader;
import io.cutline.shard.part.PartsReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A scan's readers, as one projection sees them.
 *
 * @param seqNos the number that each member is read at, or {@link #UNREAD}
 * @param read how many members are read
 * @param others the readers of shards that are no members
 */
record Selection(long[] seqNos, int read, List<ShardReader> others) {
    /** No row is visible at this number. */
    static final long UNREAD = Long.MIN_VALUE;

    static Selection of(List<ShardReader> readers, Members members) {
        long[] seqNos = new long[members.size()];
        Arrays.fill(seqNos, UNREAD);
        List<ShardReader> others = new ArrayList<>();
        for (ShardReader reader : readers) {
            int member = members.memberOf(((PartsReader) reader).source());
            if (member >= 0 && seqNos[member] == UNREAD) {
                seqNos[member] = reader.seqNo();
            } else {
                others.add(reader);
            }
        }
        return new Selection(seqNos, readers.size() - others.size(), others);
    }

    boolean readsEveryMember() {
        return read == seqNos.length;
    }
}
