package io.cutline.cluster.admin;

import io.cutline.cluster.meta.Era;
import io.cutline.cluster.recovery.ReplicaCalls;
import io.cutline.cluster.recovery.ReplicaReport;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.Holder;
import io.cutline.metadata.LastServed;
import io.cutline.raft.RaftReplica;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What the nodes said of their replicas, all after one question was put.
 *
 * @param current whether the metadata's leader vouched for {@code state}
 * @param leased whether {@code state} surely has no index whose deletion had been acknowledged
 * @param greeted nodes that were listed as down, and that answered a greeting just before
 */
record Survey(
        ClusterState state,
        boolean current,
        boolean leased,
        Map<String, ReplicaCalls.NodeReport> reports,
        Set<String> greeted) {
    Survey(ClusterState state, boolean current, boolean leased, Map<String, ReplicaCalls.NodeReport> reports) {
        this(state, current, leased, reports, Set.of());
    }

    /** By a node whose lease is not in question, or has no bearing. */
    Survey(ClusterState state, boolean current, Map<String, ReplicaCalls.NodeReport> reports) {
        this(state, current, true, reports);
    }

    Optional<ReplicaReport> report(GroupInfo group, String node) {
        return Optional.ofNullable(reports.get(node))
                .map(report -> report.replicas().get(group.id()));
    }

    Optional<ReplicaReport.Running> running(GroupInfo group, String node) {
        return report(group, node).flatMap(ReplicaReport::running);
    }

    /** Of one of the {@link #survivors}. */
    RaftReplica.Sighting sighting(GroupInfo group, String node) {
        ReplicaReport.Running replica = running(group, node).orElseThrow();
        RaftReplica.Status status = replica.status();
        long lastIndex = Math.max(status.commitIndex(), replica.syncedIndex().orElse(-1L));
        return new RaftReplica.Sighting(status.term(), lastIndex, status.members(), replica.nanos());
    }

    Optional<String> leader(GroupInfo group) {
        return group.voterHosts().stream()
                .filter(node -> report(group, node).filter(ReplicaReport::leads).isPresent())
                .max(Comparator.comparingLong(
                        node -> running(group, node).orElseThrow().status().term()));
    }

    /**
     * The voters that a group without a leader waits for, and that the metadata gives no replica of it. Another history of the metadata
     * made them voters. A replica that has missed a move also names such nodes, so only the newest log of a majority counts.
     */
    List<String> unlistedVoters(GroupInfo group) {
        if (!current
                || leader(group).isPresent()
                || intact(group, group.members()).size() * 2 <= group.members().size()) {
            return List.of();
        }
        return intact(group, group.hosts()).stream()
                .max(Comparator.comparing(
                        node -> sighting(group, node),
                        Comparator.comparingLong(RaftReplica.Sighting::term)
                                .thenComparingLong(RaftReplica.Sighting::lastIndex)))
                .filter(node -> reports.get(node).stateVersion() <= state.version())
                .stream()
                .flatMap(node -> sighting(group, node).members().stream())
                .filter(voter -> !group.voterHosts().contains(voter))
                .toList();
    }

    /** Whether enough replicas are out of doubt for an ordinary election. */
    boolean canElect(GroupInfo group) {
        return mostVote(group, group.members()) || mostVote(group, group.target());
    }

    private boolean mostVote(GroupInfo group, List<String> nodes) {
        long voting = nodes.stream()
                .flatMap(node -> running(group, node).stream())
                .map(replica -> replica.status().role())
                .filter(role -> role != RaftReplica.Role.RECOVERING && role != RaftReplica.Role.FAILED)
                .count();
        return 2 * voting > nodes.size();
    }

    /** The absent nodes that may be voters of a group which lacks a leader, and a majority for some step of its move. */
    List<String> awaited(GroupInfo group) {
        boolean waits = group.started()
                && leader(group).isEmpty()
                && !Stream.of(group.members(), group.target(), group.voterHosts())
                        .allMatch(voters -> mostVote(group, voters));
        return group.voterHosts().stream()
                .filter(node -> waits && !reports.containsKey(node) && !(current && state.isUp(node)))
                .toList();
    }

    /** The hosts on which the group could go on. Learners make up for lost voters, those that have applied most first. */
    List<String> survivors(GroupInfo group) {
        List<String> voters = intact(group, group.voterHosts());
        Stream<String> learners = intact(group, group.learners().hosts()).stream()
                .filter(node -> !voters.contains(node))
                .sorted(Comparator.comparingLong(
                        node -> -running(group, node).orElseThrow().status().appliedIndex()))
                .limit(Math.max(0, GroupInfo.MAX_VOTERS - voters.size()));
        return Stream.concat(voters.stream(), learners).toList();
    }

    /**
     * The hosts of a group without a leader that are neither gone nor survivors, and have not said that they lack its data.
     * A replica that is still opening is such a one, and so is one on a full disk. Only a current state tells who is up.
     */
    List<String> undecided(GroupInfo group) {
        if (leader(group).isPresent()) {
            return List.of();
        }
        return group.hosts().stream()
                .filter(node -> reports.containsKey(node)
                        || greeted.contains(node)
                        || (current && (state.isUp(node) || runsOutside(node))))
                .filter(node -> report(group, node)
                                .filter(report -> isDecided(report) && !isAboutToJoin(node, report))
                                .isEmpty()
                        && !mayBeACopy(group, node))
                .toList();
    }

    /** Whether the node has lately been heard from in another history of the metadata. Its replicas come back if it rejoins. */
    private boolean runsOutside(String node) {
        return reports.values().stream()
                .flatMap(report -> report.doubts().stream())
                .anyMatch(doubt -> doubt.outsider().equals(Optional.of(node)));
    }

    /** Whether the node keeps an intact replica closed, since that may not be the one that last served. */
    boolean mayBeACopy(GroupInfo group, String node) {
        return report(group, node)
                .filter(report -> report.intact() && report.running().isEmpty())
                .filter(report -> report.awaitsAWitness()
                        || LastServed.in(state, group.id(), node)
                                .filter(note -> note.stop().isPresent()
                                        || !note.hasStayedWith(
                                                Holder.of(state.nodes().get(node))))
                                .isPresent())
                .isPresent();
    }

    /** The latest that any node has a version or a term of. */
    Era lastEra(GroupInfo metadata) {
        return Era.of(reports.keySet().stream()
                .mapToLong(node -> Math.max(
                        reports.get(node).stateVersion(),
                        running(metadata, node)
                                .map(running -> running.status().term())
                                .orElse(0L)))
                .reduce(0, Math::max));
    }

    private static boolean isDecided(ReplicaReport report) {
        return report.running()
                .map(running -> running.status().role() != RaftReplica.Role.FAILED)
                .orElse(!report.intact() && !report.trouble().isEmpty());
    }

    /** An only voter leads in a moment, and a newcomer that has just been made a voter is intact in a moment. */
    private static boolean isAboutToJoin(String node, ReplicaReport report) {
        return report.trouble().isEmpty()
                && report.running()
                        .map(ReplicaReport.Running::status)
                        .filter(status -> status.role() == RaftReplica.Role.FOLLOWER)
                        .map(RaftReplica.Status::members)
                        .filter(voters -> voters.contains(node) && (voters.size() == 1 || !report.intact()))
                        .isPresent();
    }

    private List<String> intact(GroupInfo group, List<String> nodes) {
        return nodes.stream()
                .filter(node -> report(group, node)
                        .filter(report -> report.intact() && report.running().isPresent())
                        .isPresent())
                .toList();
    }

    /** Whether the node's replica leads, or is a sound voter or learner that keeps up with the leader. */
    boolean isStarted(GroupInfo group, String node) {
        Optional<ReplicaReport> report = report(group, node).filter(ReplicaReport::intact);
        return report.isPresent()
                && leader(group)
                        .flatMap(leader -> running(group, leader))
                        .filter(leader -> leader.status().members().contains(node)
                                || group.learners().hosts().contains(node))
                        .filter(leader -> report.get().leads()
                                || report.get().isCaughtUpWith(leader.status().term(), leader.recentCommitIndex()))
                        .isPresent();
    }
}
