package io.cutline.cluster.state;

import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * A run of one index's shards that share a Raft log, and so a leader and a set of nodes.
 *
 * @param members the nodes that hold its copies
 * @param target the nodes that should. It differs from {@code members} while a copy moves
 */
public record GroupInfo(UUID id, int firstShard, int shardCount, List<String> members, List<String> target) {
    public boolean holds(int shard) {
        return shard >= firstShard && shard < firstShard + shardCount;
    }

    /** Every node that may have a copy now. */
    public List<String> hosts() {
        return Stream.concat(members.stream(), target.stream()).distinct().toList();
    }
}
