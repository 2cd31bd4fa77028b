package io.cutline.cluster.placement;

import io.cutline.metadata.GroupInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The replicas that are on their way to each node. Those of stalled groups hold up no sound group. They do hold up each other, since
 * all may get going at once.
 */
final class Arrivals {
    private final Set<UUID> stalledGroups;
    private final NodeCounts advancing;
    private final NodeCounts stalled;
    private final int most;

    Arrivals(List<GroupInfo> groups, Set<UUID> stalledGroups, int most) {
        this.most = most;
        this.stalledGroups = stalledGroups;
        advancing = count(groups.stream().filter(group -> !stalledGroups.contains(group.id())));
        stalled = count(groups.stream().filter(group -> stalledGroups.contains(group.id())));
    }

    /** For moves on paper. */
    static Arrivals unlimited() {
        return new Arrivals(List.of(), Set.of(), Integer.MAX_VALUE);
    }

    private static NodeCounts count(Stream<GroupInfo> groups) {
        return NodeCounts.of(groups.flatMap(group ->
                group.planned().stream().filter(node -> !group.readers().contains(node))));
    }

    void add(String node) {
        advancing.add(node, 1);
    }

    Comparator<String> fewestFirst() {
        return advancing.fewestFirst();
    }

    boolean haveRoomFor(GroupInfo group, String node) {
        int ahead = advancing.get(node) + (stalledGroups.contains(group.id()) ? stalled.get(node) : 0);
        return ahead < most;
    }
}
