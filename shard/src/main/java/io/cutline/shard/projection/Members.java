package io.cutline.shard.projection;

import io.cutline.shard.part.LiveShard;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The shards of a projection: all that the node held of an index when it was built. Each is known by its position, group after group. */
final class Members {
    private final List<LiveShard> shards;
    private final int[] byShardNumber;
    /** By member. Groups are numbered afresh, from 0. */
    private final int[] groups;

    Members(Collection<? extends LiveShard> open) {
        // A shard's group changes when that splits, so it is read once.
        Map<LiveShard, Integer> groupOf = new HashMap<>();
        open.forEach(shard -> groupOf.put(shard, shard.settings().group()));
        shards = List.copyOf(groupOf.keySet().stream()
                .sorted(Comparator.<LiveShard>comparingInt(groupOf::get)
                        .thenComparingInt(shard -> shard.settings().shard()))
                .toList());
        int highest = shards.stream()
                .mapToInt(shard -> shard.settings().shard())
                .max()
                .orElse(-1);
        byShardNumber = new int[highest + 1];
        Arrays.fill(byShardNumber, -1);
        groups = new int[shards.size()];
        for (int member = 0; member < size(); member++) {
            byShardNumber[get(member).settings().shard()] = member;
            if (member > 0) {
                boolean same = groupOf.get(get(member)).equals(groupOf.get(get(member - 1)));
                groups[member] = groups[member - 1] + (same ? 0 : 1);
            }
        }
    }

    int size() {
        return shards.size();
    }

    LiveShard get(int member) {
        return shards.get(member);
    }

    /** -1 if it is no member. A shard that was closed and opened again is none. */
    int memberOf(LiveShard shard) {
        int number = shard.settings().shard();
        int member = number < byShardNumber.length ? byShardNumber[number] : -1;
        return member >= 0 && shards.get(member).equals(shard) ? member : -1;
    }

    int groupOf(int member) {
        return groups[member];
    }

    int groups() {
        return groups[size() - 1] + 1;
    }

    boolean isSameAs(Members other) {
        return shards.equals(other.shards);
    }

    long rows() {
        return shards.stream().mapToLong(LiveShard::count).sum();
    }
}
