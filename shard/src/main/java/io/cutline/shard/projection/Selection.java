package io.cutline.shard.projection;

import io.cutline.shard.ShardReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Some of a scan's readers, which one projection could serve. */
public final class Selection {
    /** In place of the number of a shard that is not read. No row is visible at it. */
    static final long UNREAD = Long.MIN_VALUE;

    private final Bundle bundle;
    private final List<ShardReader> readers = new ArrayList<>();
    private final BitSet lanes = new BitSet();
    private final long[] seqNos;

    Selection(Bundle bundle) {
        this.bundle = bundle;
        seqNos = new long[bundle.shards().size()];
        Arrays.fill(seqNos, UNREAD);
    }

    void add(int lane, List<ShardReader> group) {
        int member = bundle.firstMember(lane);
        for (ShardReader reader : group) {
            seqNos[member++] = reader.seqNo();
        }
        readers.addAll(group);
        lanes.set(lane);
    }

    public List<ShardReader> readers() {
        return readers;
    }

    Bundle bundle() {
        return bundle;
    }

    BitSet lanes() {
        return lanes;
    }

    boolean hasEveryLane() {
        return lanes.cardinality() == bundle.lanes().size();
    }

    /** By member. */
    long[] seqNos() {
        return seqNos;
    }
}
