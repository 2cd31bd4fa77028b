package io.cutline.shard.projection;

import io.cutline.shard.part.LiveShard;
import java.util.List;

/**
 * The shards that one projection covers, in lanes. A scan reads whole lanes, and usually all of them.
 *
 * <p>A lane is a replication group, since any set of a node's groups may be asked for. Compared by identity, which is cheap.
 */
final class Bundle {
    private final List<List<LiveShard>> lanes;
    private final List<LiveShard> shards;

    Bundle(List<List<LiveShard>> lanes) {
        this.lanes = List.copyOf(lanes);
        shards = lanes.stream().flatMap(List::stream).toList();
    }

    List<List<LiveShard>> lanes() {
        return lanes;
    }

    /** Lane after lane. A shard's position here makes it a member of the projection. */
    List<LiveShard> shards() {
        return shards;
    }

    /** The position of a lane's first shard, or of the end. */
    int firstMember(int lane) {
        int members = 0;
        for (int earlier = 0; earlier < lane; earlier++) {
            members += lanes.get(earlier).size();
        }
        return members;
    }

    long rows() {
        return shards.stream().mapToLong(LiveShard::count).sum();
    }
}
