package io.cutline.cluster.admin;

import io.cutline.cluster.recovery.CopyCalls;
import io.cutline.cluster.recovery.CopyReport;
import io.cutline.cluster.state.ClusterState;
import io.cutline.cluster.state.GroupInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What the nodes said of their copies, all after one question was put.
 *
 * @param current whether the metadata's leader vouched for {@code state}
 */
record Survey(ClusterState state, boolean current, Map<String, CopyCalls.NodeReport> reports) {
    Optional<CopyReport> report(GroupInfo group, String node) {
        return Optional.ofNullable(reports.get(node))
                .map(report -> report.copies().get(group.id()));
    }

    Optional<CopyReport.Running> running(GroupInfo group, String node) {
        return report(group, node).flatMap(CopyReport::running);
    }

    Optional<String> leader(GroupInfo group) {
        return group.hosts().stream()
                .filter(node -> report(group, node).filter(CopyReport::leads).isPresent())
                .max(Comparator.comparingLong(
                        node -> running(group, node).orElseThrow().status().term()));
    }

    /** The hosts on which the group could go on. */
    List<String> survivors(GroupInfo group) {
        return group.hosts().stream()
                .filter(node -> report(group, node)
                        .filter(report -> report.intact() && report.running().isPresent())
                        .isPresent())
                .toList();
    }

    /** Whether the node's copy leads, or is a sound voter that keeps up with the leader. */
    boolean isStarted(GroupInfo group, String node) {
        Optional<CopyReport> report = report(group, node).filter(CopyReport::intact);
        return report.isPresent()
                && leader(group)
                        .flatMap(leader -> running(group, leader))
                        .filter(leader -> leader.status().members().contains(node))
                        .filter(leader -> report.get().leads()
                                || report.get().isCaughtUpWith(leader.status().term(), leader.recentCommitIndex()))
                        .isPresent();
    }
}
