package io.cutline.cluster.recovery;

import io.cutline.cluster.data.Holdings;
import io.cutline.metadata.GroupInfo;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the other hosts of a group's voters said of their replicas. Learners are not asked: they count in no quorum, so nothing says
 * how far behind they are.
 */
record PeerReports(GroupInfo group, Map<String, ReplicaReport> byNode) {
    /**
     * Whether the group can do without whatever this node's replica held. A leader has every write, and so have any two of three
     * voters between them. One of three may have lagged, and an empty replica that joined it would make that the group's history.
     *
     * @param committed how far this node knows the log to have gone. Old disks look intact, and only this shows them up
     */
    boolean haveEveryWrite(long committed) {
        return haveLeader() || (meetsEveryQuorum(group.members(), this::isSound) && coverTarget() && reach(committed));
    }

    boolean haveLeader() {
        return byNode.values().stream().anyMatch(ReplicaReport::leads);
    }

    private static boolean meetsEveryQuorum(List<String> voters, Predicate<String> nodes) {
        return 2 * voters.stream().filter(nodes).count() >= voters.size();
    }

    /** A replica's files are checked as it opens. */
    private boolean isSound(String node) {
        return byNode.containsKey(node)
                && byNode.get(node).intact()
                && byNode.get(node).running().isPresent();
    }

    private Stream<ReplicaReport.Running> sound() {
        return byNode.keySet().stream().filter(this::isSound).flatMap(node -> byNode.get(node).running().stream());
    }

    /**
     * Once all newcomers vote, a member may have left, and writes may have been acknowledged without it. A newcomer may not have noted
     * yet that it is whole, but unless its own disk was lost, it has the log that it was filled with.
     */
    private boolean coverTarget() {
        Set<String> named =
                sound().flatMap(peer -> peer.status().members().stream()).collect(Collectors.toSet());
        List<String> newcomers = group.target().stream()
                .filter(node -> !group.members().contains(node))
                .toList();
        return newcomers.isEmpty()
                || !named.containsAll(newcomers)
                || meetsEveryQuorum(group.target(), node -> isSound(node) || isFilledNewcomer(node));
    }

    private boolean isFilledNewcomer(String node) {
        return !group.members().contains(node)
                && byNode.containsKey(node)
                && byNode.get(node).running().filter(peer -> reaches(peer, 0)).isPresent();
    }

    /** Whether a sound one of them has applied every write among these. */
    boolean contain(Holdings holdings) {
        return byNode.keySet().stream()
                .filter(this::isSound)
                .map(byNode::get)
                .anyMatch(report -> report.remains()
                        .filter(theirs -> holdings.areIn(
                                theirs.lineage(),
                                report.running().orElseThrow().status().appliedIndex()))
                        .isPresent());
    }

    /** Whether one of them has logged an entry at this index, and may soon show which. */
    boolean areAboutToApply(long index) {
        return byNode.values().stream()
                .anyMatch(report -> report.running()
                        .filter(peer ->
                                reaches(peer, index) && (peer.status().appliedIndex() < index || !report.intact()))
                        .isPresent());
    }

    /** Whether any of their logs goes that far. */
    boolean reach(long index) {
        return byNode.values().stream()
                .flatMap(report -> report.running().stream())
                .anyMatch(peer -> reaches(peer, index));
    }

    /** An older build does not say, and is given the benefit of the doubt. */
    private static boolean reaches(ReplicaReport.Running peer, long index) {
        return peer.syncedIndex().orElse(index) >= index;
    }
}
