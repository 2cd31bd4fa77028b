package io.cutline.cluster.data;

import io.cutline.cluster.data.SplitStory.Bug;
import io.cutline.cluster.data.SplitStory.Step;
import io.cutline.cluster.health.PeerHealth;
import io.cutline.cluster.meta.Command;
import io.cutline.cluster.placement.SplitPlanner;
import io.cutline.cluster.raft.Machine;
import io.cutline.cluster.raft.ModelReplica;
import io.cutline.cluster.raft.RaftReplica;
import io.cutline.cluster.raft.TermChecks;
import io.cutline.cluster.recovery.SealWatch;
import io.cutline.cluster.state.ClusterState;
import io.cutline.cluster.state.GroupChange;
import io.cutline.cluster.state.GroupInfo;
import io.cutline.core.rpc.Rpc;
import io.cutline.shard.Shard;
import io.cutline.simulation.SimNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;

/**
 * One process in the simulation of splits. Its machines, leaders, timelines and folders are the real ones, over a model of Raft with
 * the real recovery gate. It stands in for the replica manager's threads, and takes their steps by the same rules.
 */
final class SplitNode {
    /** What a node keeps across a crash. */
    record Disk(Path root, Map<UUID, ModelReplica.Disk> logs, Set<UUID> whole, Set<UUID> inheriting) {
        Disk(Path root) {
            this(root, new TreeMap<>(), new TreeSet<>(), new TreeSet<>());
        }

        Path folder(UUID group) {
            return root.resolve(group.toString());
        }

        Disk copyTo(Path other) throws IOException {
            try (Stream<Path> files = Files.walk(Files.createDirectories(root))) {
                for (Path file : files.toList()) {
                    Files.copy(file, other.resolve(root.relativize(file)));
                }
            }
            Disk copy = new Disk(other, new TreeMap<>(logs), new TreeSet<>(whole), new TreeSet<>(inheriting));
            copy.logs.replaceAll((_, log) -> log.duplicate());
            return copy;
        }
    }

    public record Report(boolean intact, boolean running, Optional<Machine.Position> durableSeal) {}

    /** Thrown through the code under test, to end a process in the middle of a step. */
    static final class Crash extends RuntimeException {}

    private static final Rpc<UUID, Report> REPORT = Rpc.of("report", Rpc.Lane.CONTROL, UUID.class, Report.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    final SimNode node;
    final Map<UUID, Open> replicas = new TreeMap<>();
    final SplitTimelines splits;
    private final TermChecks termChecks;
    private final SplitStory story;
    private final Disk disk;
    private final SplitStory.View view;
    private final Set<UUID> withIntactPeer = new HashSet<>();
    private final Set<UUID> passedOver = new HashSet<>();
    private final Set<UUID> announced = new HashSet<>();
    private boolean slowToOpen;

    SplitNode(SplitStory story, SimNode node, Disk disk) {
        this.story = story;
        this.node = node;
        this.disk = disk;
        view = story.viewFor(node);
        termChecks = new TermChecks(node, node, this::trustedTerm);
        splits = new SplitTimelines(
                group -> Optional.ofNullable(replicas.get(group)).map(replica -> replica.machine),
                () -> story.bug == Bug.PARENT_TRUSTS_ITS_OWN_METADATA ? view.sync() : story.sync(node),
                termChecks);
        var _ = new Documents(node, node, new PeerHealth(node, node), view);
        node.serve(
                GroupCalls.STATUS,
                (_, group) -> CompletableFuture.completedFuture(
                        replicas.containsKey(group)
                                ? replicas.get(group).leader.leading()
                                : new GroupCalls.Leading.No()));
        node.serve(
                GroupCalls.REQUEST,
                (_, request) -> replicas.containsKey(request.group())
                        ? replicas.get(request.group()).leader.answer(request)
                        : CompletableFuture.completedFuture(new GroupCalls.Reply.NotLeader()));
        node.serve(
                REPORT,
                (_, group) -> CompletableFuture.completedFuture(new Report(
                        disk.whole().contains(group),
                        replicas.containsKey(group),
                        Optional.ofNullable(replicas.get(group)).flatMap(Open::durableSeal))));
        node.repeat(Duration.ofMillis(50), () -> story.unchecked(this::reconcile));
    }

    private OptionalLong trustedTerm(UUID group) {
        Open replica = replicas.get(group);
        return replica != null && replica.isTrusted()
                ? OptionalLong.of(replica.raft.status().term())
                : OptionalLong.empty();
    }

    List<GroupInfo> assigned() {
        return view.state()
                .dataGroups()
                .filter(group -> group.isOn(node.self()))
                .toList();
    }

    /** Whether it has every replica that it should have by the newest metadata, and all may vote. */
    boolean hasRecovered() {
        return story.state
                .dataGroups()
                .filter(group -> group.isOn(node.self()))
                .map(group -> replicas.get(group.id()))
                .allMatch(replica -> replica != null
                        && replica.isTrusted()
                        && replica.machine.seal().isEmpty());
    }

    boolean hasClosedDeleted() {
        return !view.state().deletions().isEmpty() && replicas.isEmpty();
    }

    private void reconcile() throws IOException {
        List<GroupInfo> assigned = assigned();
        slowToOpen = false;
        try {
            for (GroupInfo group : assigned) {
                if (replicas.containsKey(group.id())) {
                    replicas.get(group.id()).tend(group);
                } else if (!inherit(group)) {
                    openIfPossible(group);
                }
            }
        } catch (Crash _) {
            node.crash();
            return;
        }
        if (slowToOpen) {
            // Its parent must stay.
            return;
        }
        Set<UUID> held = new TreeSet<>(disk.logs().keySet());
        held.addAll(disk.inheriting());
        assigned.forEach(group -> held.remove(group.id()));
        for (UUID left : held) {
            Optional.ofNullable(replicas.remove(left)).ifPresent(replica -> replica.raft.close());
            delete(left);
        }
    }

    private void delete(UUID group) throws IOException {
        List.of(disk.logs().keySet(), disk.whole(), disk.inheriting(), withIntactPeer)
                .forEach(set -> set.remove(group));
        IOUtils.rm(disk.folder(group));
    }

    private boolean inherit(GroupInfo child) throws IOException {
        Optional<UUID> parent = child.origin().map(GroupInfo.Origin::parent).filter(disk.logs()::containsKey);
        if (disk.logs().containsKey(child.id()) || passedOver.contains(child.id())) {
            return false;
        }
        Optional<GroupMachine> running = parent.map(replicas::get).map(replica -> replica.machine);
        if (running.flatMap(GroupMachine::seal).isPresent()) {
            running.get().checkpoint(() -> {});
        }
        Optional<Inheritance> found = parent.isEmpty()
                ? Optional.empty()
                : Inheritance.find(child, disk.folder(parent.get()), disk.folder(child.id()), running);
        if (found.isEmpty()) {
            passedOver.add(child.id());
            delete(child.id());
            return false;
        }
        disk.inheriting().add(child.id());
        if (announced.add(child.id())) {
            found.get().announce(termChecks);
            story.reached(Step.INHERITING, node.self());
        }
        if (running.isPresent() && story.random.nextBoolean()) {
            // A real child takes a while to open, and answers term checks meanwhile.
            slowToOpen = true;
            return true;
        }
        found.get().moveFiles(_ -> {});
        mayCrashWhileMoving();
        disk.logs().put(child.id(), story.group(child).beginLog());
        disk.whole().add(child.id());
        disk.inheriting().remove(child.id());
        Timeline timeline = new Timeline(node);
        Open replica = new Open(child, found.get().open(this::openShard, timeline), timeline);
        story.born(child, replica.machine);
        if (story.bug == Bug.TRUSTED_FROM_DISK && running.isEmpty()) {
            replica.raft.trust();
        } else if (story.bug == Bug.OUTCOMES_NOT_INHERITED) {
            replica.machine.recent().restartAt(-1);
        }
        story.reached(Step.INHERITED, node.self());
        return true;
    }

    private void mayCrashWhileMoving() {
        if (story.crashesWhileMoving(node.self())) {
            throw new Crash();
        }
    }

    private Shard openShard(Path folder, int number) throws IOException {
        ListShard shard = ListShard.in(folder);
        shard.beforeMove = this::mayCrashWhileMoving;
        shard.onWrite = (id, mapping) -> story.applied(number, shard.maxSeqNo(), id, mapping);
        return shard;
    }

    private void openIfPossible(GroupInfo group) throws IOException {
        if (disk.logs().containsKey(group.id()) || withIntactPeer.contains(group.id())) {
            disk.logs().putIfAbsent(group.id(), new ModelReplica.Disk());
            Timeline timeline = new Timeline(node);
            var _ = new Open(
                    group, new GroupMachine(disk.folder(group.id()), group, this::openShard, timeline), timeline);
            return;
        }
        for (String peer : group.voterHosts()) {
            node.call(peer, REPORT, group.id(), TIMEOUT).thenAccept(report -> {
                if (report.intact()) {
                    withIntactPeer.add(group.id());
                }
            });
        }
    }

    /** An open replica. */
    final class Open implements ModelReplica.Host {
        final GroupMachine machine;
        final Timeline timeline;
        final ModelReplica raft;
        private final GroupLeader leader;
        private GroupInfo group;
        private Optional<SealWatch> watch = Optional.empty();

        Open(GroupInfo group, GroupMachine machine, Timeline timeline) throws IOException {
            this.group = group;
            this.machine = machine;
            this.timeline = timeline;
            if (story.bug != Bug.OPEN_CHILD_REPORTS_ITS_FIRST_TERM) {
                termChecks.opened(group.id());
            }
            raft = new ModelReplica(node, story.group(group), disk.logs().get(group.id()), machine, this, story.random);
            leader = new GroupLeader(raft, machine, timeline, story.headroom, node, InstantSource.fixed(Instant.EPOCH));
            replicas.put(group.id(), this);
            machine.whenSealed().thenRun(() -> {
                story.reached(Step.SEAL_APPLIED, node.self());
                node.schedule(Duration.ofMillis(story.random.nextInt(story.random.nextBoolean() ? 50 : 1_500)), () -> {
                    checkpoint();
                    story.reached(Step.SEAL_DURABLE, node.self());
                });
            });
        }

        boolean isTrusted() {
            return raft.status().role() != RaftReplica.Role.RECOVERING;
        }

        Optional<Machine.Position> durableSeal() {
            return machine.files().checkpoint().seal();
        }

        void checkpoint() {
            if (equals(replicas.get(group.id()))) {
                story.unchecked(() -> machine.checkpoint(() -> {}));
            }
        }

        private void tend(GroupInfo now) {
            watch = watch.filter(_ -> now.equals(group));
            group = now;
            raft.expectMembers(group.members());
            RaftReplica.Status status = raft.status();
            if (isTrusted() && status.members().contains(node.self())) {
                disk.whole().add(group.id());
            }
            if (status.role() != RaftReplica.Role.LEADER) {
                watch = Optional.empty();
            } else if (machine.seal().isPresent() && status.members().containsAll(group.members())) {
                finish(machine.seal().get());
            } else if (story.random.nextInt(4) == 0) {
                step(status);
            }
        }

        /** It does not wait for the voters to be well, as a real leader would, which only makes things harder. */
        private void step(RaftReplica.Status status) {
            ClusterState state = view.state();
            if (group.moving() && story.group(group).hasMovedTo(group.target())) {
                story.submit(
                        node,
                        new Command.ChangeGroups(List.of(new GroupChange(group, group.settledOn(group.target())))));
            } else if (group.learners().moving()) {
                story.submit(
                        node,
                        new Command.ChangeGroups(List.of(new GroupChange(
                                group, group.withLearners(group.learners().settled())))));
            } else if (group.splitting() && !group.moving()) {
                leader.appendSeal(status.term());
                story.reached(Step.SEAL_APPENDED, node.self());
            } else {
                List<Integer> shards =
                        SplitPlanner.plan(state, state.indexOf(group).orElseThrow(), group, 1);
                if (!shards.isEmpty()) {
                    story.submit(node, new Command.BeginSplit(group, shards));
                }
            }
        }

        private void finish(Machine.Position seal) {
            SealWatch sealed = watch.orElseGet(() -> new SealWatch(
                    group, Duration.ofMillis(story.random.nextInt(600)).toNanos()));
            watch = Optional.of(sealed);
            if (sealed.isOver(node.nanoTime())
                    || (story.bug == Bug.FINISHED_WITHOUT_A_MAJORITY
                            && durableSeal().isPresent())) {
                watch = Optional.empty();
                story.submit(
                        node, new Command.FinishSplit(group, group.children(seal.term(), seal.index(), story.random)));
                story.reached(Step.FINISH_PROPOSED, node.self());
            }
            for (String peer : sealed.unsealed()) {
                node.call(peer, REPORT, group.id(), TIMEOUT)
                        .whenComplete((report, failure) -> sealed.heard(
                                peer,
                                failure == null && report.durableSeal().equals(Optional.of(seal)),
                                failure == null && report.running()));
            }
        }

        @Override
        public GroupInfo placement() {
            return group;
        }

        @Override
        public void installFirstState() throws IOException {
            machine.install(story.firstStateOf(group));
        }

        @Override
        public void violated(String what) {
            story.violations.add(what + " on " + node.self());
        }

        @Override
        public String toString() {
            return machine.seal() + " " + raft;
        }
    }
}
