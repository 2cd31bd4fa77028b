package io.cutline.cluster.admin;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.cutline.cluster.disk.DiskRoom;
import io.cutline.cluster.placement.InitialPlacement;
import io.cutline.cluster.placement.Shortages;
import io.cutline.cluster.recovery.ReplicaCalls.Divergences;
import io.cutline.cluster.recovery.ReplicaCalls.NodeReport;
import io.cutline.cluster.recovery.ReplicaReport;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Followers;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.Health;
import io.cutline.metadata.IndexInfo;
import io.cutline.raft.RaftReplica;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Turns a survey into the cluster's health. */
final class Diagnosis {
    private final Survey survey;
    private final ClusterState state;
    private final List<String> fatal = new ArrayList<>();
    private final List<String> lesser = new ArrayList<>();
    private final List<Health.Replica> replicas = new ArrayList<>();

    private Diagnosis(Survey survey) {
        this.survey = survey;
        this.state = survey.state();
    }

    static Health of(Survey survey) {
        return new Diagnosis(survey).health();
    }

    private Health health() {
        if (survey.current()) {
            int nodes = (int) state.nodes().values().stream()
                    .filter(node -> node.up() && !node.draining())
                    .count();
            examine("the metadata", state.metadata(), InitialPlacement.votersAmong(nodes));
        } else {
            fatal.add("the metadata has no leader that this node can reach");
            noteAwaited("the metadata", List.of(state.metadata()), "cutline admin accept-metadata-loss");
            noteVotersIfJustStarted();
        }
        survey.reports().values().stream()
                .flatMap(report -> report.doubts().stream())
                .filter(doubt ->
                        doubt.outsider().filter(survey.reports()::containsKey).isEmpty())
                .distinct()
                .forEach(doubt -> (doubt.fatal() ? fatal : lesser).add(doubt.text()));
        state.indices().values().forEach(this::listReplicas);
        if (survey.leased()) {
            state.indices().values().forEach(this::examine);
            state.deletions().keySet().forEach(name -> lesser.add(state.describeDeletion(name)));
        } else if (!state.indices().isEmpty()) {
            fatal.add("this node's lease has lapsed, so it cannot tell which indices still exist, and names none");
        }
        Health.Status status =
                !fatal.isEmpty() ? Health.Status.RED : !lesser.isEmpty() ? Health.Status.YELLOW : Health.Status.GREEN;
        return new Health(
                status,
                state,
                survey.current(),
                new TreeMap<>(Maps.transformValues(
                        Maps.filterKeys(survey.reports(), state.nodes()::containsKey), NodeReport::newestLevel)),
                survey.leader(state.metadata()),
                List.copyOf(replicas),
                Streams.concat(
                                fatal.stream(),
                                lesser.stream(),
                                shortages().filter(_ -> survey.leased()),
                                differentZoneRules(),
                                forgottenReplicas(),
                                divergedReplicas(),
                                unfinishedIndices().filter(_ -> survey.leased()))
                        .toList());
    }

    /** They change no colour: a missing replica is yellow already, and a drain that waits lacks none. */
    private Stream<String> shortages() {
        Map<String, DiskRoom> rooms = new TreeMap<>();
        survey.reports().forEach((node, report) -> report.room().ifPresent(room -> rooms.put(node, room)));
        return new Shortages(state, rooms).describe();
    }

    /** It changes no colour, since a change of JDK goes node by node, and waits for green after each. */
    private Stream<String> differentZoneRules() {
        Map<String, List<String>> nodes = new TreeMap<>();
        new TreeMap<>(survey.reports())
                .forEach((node, report) -> report.zoneRules()
                        .ifPresent(edition -> nodes.computeIfAbsent(edition, _ -> new ArrayList<>())
                                .add(node)));
        return nodes.size() < 2
                ? Stream.empty()
                : Stream.of("the nodes' JDKs have different time zone rules, and may disagree on local times: " + nodes
                        + ". Give them all the same JDK");
    }

    /** They change no colour, since the cluster waits for none of them. */
    private Stream<String> forgottenReplicas() {
        return survey.reports().entrySet().stream()
                .filter(report -> !report.getValue().forgotten().isEmpty())
                .map(report ->
                        "node %s keeps replicas that may have the only copy of some writes: %s. Before you delete one, take it back with `cutline admin adopt`, or read it with: cutline salvage FOLDER"
                                .formatted(report.getKey(), report.getValue().forgotten()));
    }

    /** Nor do those that have been replaced. */
    private Stream<String> divergedReplicas() {
        return survey.reports().keySet().stream()
                .filter(node -> !divergencesOn(node).kept().isEmpty())
                .map(node ->
                        "node %s had replicas whose rows differed from their peers', which is a bug or a fault of its memory. They may have given wrong answers: %s"
                                .formatted(node, divergencesOn(node).kept()));
    }

    private Divergences divergencesOn(String node) {
        return Optional.ofNullable(survey.reports().get(node))
                .flatMap(NodeReport::divergences)
                .orElse(Divergences.NONE);
    }

    /** Nor do these, which only their restore can finish. */
    private Stream<String> unfinishedIndices() {
        return state.indices().values().stream().flatMap(index -> index.describeUnfinished().stream());
    }

    private void examine(IndexInfo index) {
        String override = Followers.overrideFor(index.name(), state);
        if (index.lostWrites()) {
            fatal.add(index.describeLoss(override));
        }
        if (index.restoring().isPresent()) {
            fatal.add(index.describeNotOpen());
        } else if (index.groups().stream().anyMatch(this::lacksSoundFiles)) {
            fatal.add(
                    "index [%s] waits for files that are damaged or missing. Put them back, or start the nodes that are away. "
                                    .formatted(index.name())
                            + "To go on with what is left, run: " + override);
        } else {
            examineVoters(index, override);
            // A node that is cut off hears from no replica, though all may be well.
            if (survey.current()) {
                noteAwaited("index [" + index.name() + "]", index.groups(), override);
            }
        }
        int wanted = index.settings().replicas() + 1;
        for (GroupInfo group : index.groups()) {
            examine(
                    "[%s] shards %d to %d"
                            .formatted(index.name(), group.firstShard(), group.firstShard() + group.shardCount() - 1),
                    group,
                    wanted);
        }
    }

    /** They are counted even without a lease, since a draining node is stopped when it has none. */
    private void listReplicas(IndexInfo index) {
        int wanted = index.settings().replicas() + 1;
        for (GroupInfo group : index.groups()) {
            for (int shard = group.firstShard(); group.holds(shard); shard++) {
                for (String node : group.hosts()) {
                    replicas.add(replica(index, group, shard, node));
                }
                for (int missing = group.hosts().size(); missing < wanted; missing++) {
                    replicas.add(unassigned(index, shard));
                }
            }
        }
    }

    private void noteAwaited(String what, List<GroupInfo> groups, String command) {
        List<String> awaited = groups.stream()
                .flatMap(group -> survey.awaited(group).stream())
                .distinct()
                .sorted()
                .toList();
        if (!awaited.isEmpty()) {
            fatal.add(
                    ("%s waits for %s, which may have writes that the other replicas lack. Start those nodes, or mend "
                                    + "the network. Only if they are gone for good, run: %s")
                            .formatted(what, awaited, command));
        }
    }

    /** A node that has had no state yet can ask no other, and has opened no replica but the metadata's. */
    private void noteVotersIfJustStarted() {
        survey.reports().values().stream()
                .filter(_ -> state.nodes().isEmpty())
                .flatMap(report -> report.replicas().values().stream())
                .flatMap(replica -> replica.running().stream())
                .map(ReplicaReport.Running::status)
                .filter(status -> status.role() == RaftReplica.Role.RECOVERING)
                .findAny()
                .ifPresent(status -> fatal.add(
                        ("this node has just started, and waits for the metadata's voters %s. Start every node, or mend "
                                        + "the network. Only if some are gone for good, run: cutline admin accept-metadata-loss")
                                .formatted(status.members())));
    }

    private void examineVoters(IndexInfo index, String override) {
        List<String> unlisted = index.groups().stream()
                .flatMap(group -> survey.unlistedVoters(group).stream())
                .distinct()
                .sorted()
                .toList();
        if (!unlisted.isEmpty()) {
            fatal.add(
                    ("index [%s] waits for replicas on %s, which only another history of the metadata had. Once every node that "
                                    + "can has rejoined, go on with what is left: %s")
                            .formatted(index.name(), unlisted, override));
        }
    }

    private boolean lacksSoundFiles(GroupInfo group) {
        return survey.leader(group).isEmpty()
                && group.voterHosts().stream()
                        .flatMap(node -> survey.report(group, node).stream())
                        .anyMatch(
                                report -> !report.intact() && !report.trouble().isEmpty());
    }

    private void examine(String what, GroupInfo group, int wanted) {
        if (!group.started() || survey.leader(group).isEmpty()) {
            fatal.add(what + ": no leader");
        }
        if (state.fences().isFrozen(group.id())) {
            fatal.add(what + ": frozen while accept-data-loss waits for leases to lapse");
        }
        if (survey.leader(group)
                .flatMap(node -> survey.report(group, node))
                .filter(ReplicaReport::uncleared)
                .filter(_ ->
                        state.indexOf(group.id()).filter(IndexInfo::lostWrites).isEmpty())
                .isPresent()) {
            fatal.add(
                    what
                            + ": the leader has yet to show that it has every write that cuts have held or nodes have witnessed. Bring the metadata back, if it is away");
        }
        int replicas = group.withoutGuests().readers().size();
        if (replicas < wanted) {
            lesser.add("%s: %d of %d replicas".formatted(what, replicas, wanted));
        }
        List<String> disputed = group.hosts().stream()
                .filter(node -> divergencesOn(node).disputed().contains(group.id()))
                .toList();
        if (!disputed.isEmpty()) {
            lesser.add(
                    "%s: the replicas on %s differ from another in their rows, and no majority says which is right. Bring back any voter that is away, or give the index two replicas"
                            .formatted(what, disputed));
        }
        examine(what, group, group.members(), group.target());
        examine(what, group, group.learners().members(), group.learners().target());
    }

    /** While a replica moves, either set of nodes will do. */
    private void examine(String what, GroupInfo group, List<String> members, List<String> target) {
        if (target.size() < members.size() || !target.stream().allMatch(node -> survey.isStarted(group, node))) {
            members.stream()
                    .filter(node -> !survey.isStarted(group, node))
                    .forEach(
                            node -> lesser.add("%s: the replica on %s %s".formatted(what, node, ailment(group, node))));
        }
    }

    private String ailment(GroupInfo group, String node) {
        if (!survey.reports().containsKey(node)) {
            return "does not answer";
        }
        return survey.report(group, node)
                .map(ReplicaReport::trouble)
                .filter(trouble -> !trouble.isEmpty())
                .map(trouble -> "is in trouble: " + trouble)
                .or(() -> survey.running(group, node)
                        .map(running -> running.status().role() == RaftReplica.Role.RECOVERING
                                ? "has restarted, and waits for its peers to vouch for it"
                                : "has not caught up"))
                .orElse("is not open yet");
    }

    private Health.Replica replica(IndexInfo index, GroupInfo group, int shard, String node) {
        if (!survey.reports().containsKey(node)) {
            return unassigned(index, shard);
        }
        Health.ReplicaState replicaState = !survey.isStarted(group, node)
                ? Health.ReplicaState.INITIALIZING
                : group.planned().contains(node) ? Health.ReplicaState.STARTED : Health.ReplicaState.RELOCATING;
        OptionalLong docs = survey.running(group, node).stream()
                .mapToLong(running -> running.documentCounts()[shard - group.firstShard()])
                .findFirst();
        return new Health.Replica(
                index.name(),
                shard,
                Optional.of(node),
                survey.leader(group).equals(Optional.of(node)),
                !group.members().contains(node) && group.learners().hosts().contains(node),
                replicaState,
                docs);
    }

    private static Health.Replica unassigned(IndexInfo index, int shard) {
        return new Health.Replica(
                index.name(),
                shard,
                Optional.empty(),
                false,
                false,
                Health.ReplicaState.UNASSIGNED,
                OptionalLong.empty());
    }
}
