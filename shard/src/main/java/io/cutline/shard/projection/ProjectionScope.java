package io.cutline.shard.projection;

import io.cutline.shard.part.LiveShard;
import java.util.List;

/**
 * The shards that one projection covers, in partitions. A scan reads whole partitions, and usually all of them.
 *
 * <p>A partition is a replication group, since any set of a node's groups may be asked for. Compared by identity, which is cheap.
 */
final class ProjectionScope {
    private final List<List<LiveShard>> partitions;
    private final List<LiveShard> shards;

    ProjectionScope(List<List<LiveShard>> partitions) {
        this.partitions = List.copyOf(partitions);
        shards = partitions.stream().flatMap(List::stream).toList();
    }

    List<List<LiveShard>> partitions() {
        return partitions;
    }

    /** Partition after partition. A shard's position here makes it a member of the projection. */
    List<LiveShard> shards() {
        return shards;
    }

    /** The position of a partition's first shard, or of the end. */
    int firstMember(int partition) {
        int members = 0;
        for (int earlier = 0; earlier < partition; earlier++) {
            members += partitions.get(earlier).size();
        }
        return members;
    }

    long rows() {
        return shards.stream().mapToLong(LiveShard::count).sum();
    }
}
