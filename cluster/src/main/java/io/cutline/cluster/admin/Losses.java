package io.cutline.cluster.admin;

import io.cutline.cluster.data.Remains;
import io.cutline.cluster.placement.InitialPlacement;
import io.cutline.cluster.recovery.ReplicaReport;
import io.cutline.metadata.GroupChange;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** What each group of an index goes on from, when an operator accepts a loss: whatever keeps the most. */
record Losses(Survey survey, IndexInfo index, RandomGenerator random) {
    List<GroupChange> changes() {
        return index.groups().stream()
                .flatMap(group -> whatIsLeft(group).map(left -> change(group, left)).stream())
                .toList();
    }

    private static GroupChange change(GroupInfo group, GroupInfo left) {
        boolean givesUpVoter = !left.equals(group) && !left.rescue().survivors().containsAll(group.voterHosts());
        return new GroupChange(group, left.excusedIf(group.rescue().excused() || givesUpVoter));
    }

    /** Whether the survivors must be told to go on by themselves. A salvaged replica does so unasked. */
    static boolean needsForce(Survey survey, GroupChange change) {
        return change.to().started()
                && !change.to().equals(change.from())
                && !change.to().rescue().salvaged()
                && survey.leader(change.from()).isEmpty();
    }

    /** Empty if the group goes on as it is. */
    private Optional<GroupInfo> whatIsLeft(GroupInfo group) {
        Optional<String> leader = survey.leader(group);
        if (leader.isEmpty()) {
            return Optional.of(withoutLeader(group));
        }
        if (!index.lostWrites()) {
            return Optional.empty();
        }
        // A learner that came back later with the lost writes would stop the index again.
        boolean missesLearner =
                !survey.reports().keySet().containsAll(group.learners().hosts());
        List<String> voters =
                survey.running(group, leader.get()).orElseThrow().status().members();
        return best(group, node -> !voters.contains(node) && hasMore(group, node, leader.get()))
                .map(group::salvagedOn)
                .or(() -> Optional.of(group.rescuedOn(voters)).filter(_ -> missesLearner));
    }

    private GroupInfo withoutLeader(GroupInfo group) {
        // The next epoch opens such a replica as it is. The group is still listed, so that the original's lease is
        // waited out.
        if (group.voterHosts().stream().anyMatch(node -> survey.mayBeACopy(group, node))) {
            return group;
        }
        List<String> survivors = survey.survivors(group);
        return best(group, node -> survivors.stream().allMatch(survivor -> outlasts(group, node, survivor)))
                .map(group::salvagedOn)
                .orElseGet(() -> survivors.isEmpty()
                        ? InitialPlacement.replacement(survey.state(), index.settings(), group, random)
                        : group.rescuedOn(survivors));
    }

    /** With no leader, a replica that has restarted has applied only part of its log. */
    private boolean outlasts(GroupInfo group, String node, String survivor) {
        ReplicaReport.Running log = survey.running(group, survivor).orElseThrow();
        Remains own = remains(group, node).orElseThrow();
        return hasMore(group, node, survivor)
                && !survey.report(group, node).orElseThrow().intact()
                && own.lineage().last().index() > log.syncedIndex().orElse(Long.MAX_VALUE)
                && own.lineage().last().term() >= log.status().term();
    }

    private boolean hasMore(GroupInfo group, String node, String other) {
        return remains(group, other)
                .filter(remains(group, node).orElseThrow()::extend)
                .isPresent();
    }

    private Optional<String> best(GroupInfo group, Predicate<String> fit) {
        return group.hosts().stream()
                .filter(node -> remains(group, node).isPresent())
                .filter(fit)
                .max(Comparator.comparing(node -> remains(group, node).orElseThrow(), Remains.BY_WORTH));
    }

    private Optional<Remains> remains(GroupInfo group, String node) {
        return survey.report(group, node).flatMap(ReplicaReport::remains);
    }
}
