package io.cutline.exec.exchange;

import io.cutline.metadata.GroupInfo;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * An index's groups in an order in which neighbours share nodes, so that few nodes cover any stretch of it. By number,
 * neighbours share none.
 *
 * @param places of each group in that order, by its first shard
 * @param nodes how many hold a replica
 * @param basis the groups as they were when that order was found
 */
record Chain(List<GroupInfo> groups, Map<Integer, Integer> places, int nodes, List<GroupInfo> basis) {
    /** An order is kept until more than one group in so many has moved. */
    private static final int STALE_AT_ONE_IN = 8;

    /** Where there are few nodes, a task has many groups and is long. So they are not counted as fewer sets than this. */
    private static final int FEWEST_SETS = 64;

    /** About how many tasks a light scan of a stretch of so many groups takes, since those of one set of nodes share one. */
    int tasksFor(int stretch) {
        int sets = Math.max(nodes / groups.getFirst().readers().size(), FEWEST_SETS);
        return Math.min(stretch, Math.ceilDiv(stretch * sets, groups.size()));
    }

    static Chain of(List<GroupInfo> groups) {
        Map<String, List<Integer>> groupsByNode = new HashMap<>();
        for (int group = 0; group < groups.size(); group++) {
            for (String node : groups.get(group).readers()) {
                groupsByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(group);
            }
        }
        Map<Integer, Integer> places = new HashMap<>();
        BitSet placed = new BitSet();
        int group = 0;
        for (int place = 0; place < groups.size(); place++) {
            places.put(groups.get(group).firstShard(), place);
            placed.set(group);
            group = closest(groups.get(group), groupsByNode, placed);
        }
        return new Chain(groups, places, groupsByNode.size(), groups);
    }

    /**
     * For the same groups, in the same order if few have moved. A move joins two sets, which would shift every range between them. That gives
     * hundreds of small nodes new peers, and some their first work as relays.
     */
    Chain followedBy(List<GroupInfo> now) {
        Chain fresh = of(now);
        if (now.size() != basis.size()) {
            return fresh;
        }
        long moved = IntStream.range(0, now.size())
                .filter(at -> !basis.get(at).readers().containsAll(now.get(at).readers()))
                .count();
        return moved * STALE_AT_ONE_IN > now.size() ? fresh : new Chain(now, places, fresh.nodes, basis);
    }

    /** Of those not yet placed, the group that shares most nodes with this one, or else the first. */
    private static int closest(GroupInfo last, Map<String, List<Integer>> groupsByNode, BitSet placed) {
        Map<Integer, Integer> shared = new TreeMap<>();
        last.readers().stream()
                .flatMap(node -> groupsByNode.get(node).stream())
                .filter(group -> !placed.get(group))
                .forEach(group -> shared.merge(group, 1, Integer::sum));
        return shared.isEmpty()
                ? placed.nextClearBit(0)
                : Collections.max(shared.entrySet(), Map.Entry.comparingByValue())
                        .getKey();
    }
}
