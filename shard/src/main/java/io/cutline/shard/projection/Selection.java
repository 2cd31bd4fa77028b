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

    private final ProjectionScope scope;
    private final List<ShardReader> readers = new ArrayList<>();
    private final BitSet partitions = new BitSet();
    private final long[] seqNos;

    Selection(ProjectionScope scope) {
        this.scope = scope;
        seqNos = new long[scope.shards().size()];
        Arrays.fill(seqNos, UNREAD);
    }

    void add(int partition, List<ShardReader> group) {
        int member = scope.firstMember(partition);
        for (ShardReader reader : group) {
            seqNos[member++] = reader.seqNo();
        }
        readers.addAll(group);
        partitions.set(partition);
    }

    public List<ShardReader> readers() {
        return readers;
    }

    ProjectionScope scope() {
        return scope;
    }

    BitSet partitions() {
        return partitions;
    }

    boolean hasEveryPartition() {
        return partitions.cardinality() == scope.partitions().size();
    }

    /** By member. */
    long[] seqNos() {
        return seqNos;
    }
}
