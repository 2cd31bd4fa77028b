package io.cutline.cluster.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.disk.Roster;
import io.cutline.cluster.meta.Command;
import io.cutline.cluster.meta.Era;
import io.cutline.cluster.meta.LossPlan;
import io.cutline.cluster.meta.RollCall;
import io.cutline.cluster.meta.Succession;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupChange;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.Holder;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.LastServed;
import io.cutline.metadata.NodeInfo;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Nodes that take one whole step at a time, with the product's code making each decision about histories and starts. Raft is a model:
 * any majority in reach elects its longest log, so old disks take the metadata back more often than they really would. Each index has
 * one group with one replica, since then no peer makes up for a wrong decision.
 */
final class HistoryWorld {
    record Write(ClusterState under, int epoch, int number) {}

    record Log(long term, ClusterState state) {}

    static final class Disk {
        Roster roster;
        long stopToken;
        ClusterState stored = ClusterState.EMPTY;
        Optional<Log> log = Optional.empty();
        Optional<LossPlan> plan = Optional.empty();
        final Map<UUID, List<Integer>> replicas = new TreeMap<>();

        Disk(Roster roster) {
            this.roster = roster;
        }

        Disk copy() {
            Disk copy = new Disk(roster);
            copy.stored = stored;
            copy.stopToken = stopToken;
            copy.log = log;
            copy.plan = plan;
            copy.replicas.putAll(replicas);
            return copy;
        }
    }

    static final class Node {
        final String name;
        String address;
        Disk disk;
        boolean running = true;
        int side;

        /** Its disk has gone back with no change of address, which only the ledger can show. */
        boolean wasSetBack;

        Node(String name, Disk disk) {
            this.name = name;
            this.address = name;
            this.disk = disk;
        }

        long history() {
            return disk.roster.history();
        }

        NodeInfo info() {
            return new NodeInfo(name, address, "", "", "", true, false);
        }
    }

    final class Leader {
        private final Node node;
        private final long term = ++terms;
        private final long reign = random.nextLong(1, Long.MAX_VALUE);
        private final RollCall rollCall = new RollCall();
        private final Map<UUID, Integer> doubtful = new HashMap<>();
        ClusterState state;

        Leader(Node node) {
            this.node = node;
            state = node.disk.log.orElseThrow().state();
        }

        boolean serves() {
            return state.history().id() == node.history()
                    && state.history().witnesses().isEmpty();
        }

        void log(Command command, boolean byClient) {
            logOn(state, command, byClient);
        }

        private void logOn(ClusterState parent, Command command, boolean byClient) {
            ClusterState next = Succession.next(state, command, reign);
            if (next.version() != state.version()) {
                truth.add(parent, next, byClient);
                if (next.history().id() != state.history().id()) {
                    firstStates.put(next.history().id(), next);
                }
                state = next;
            }
            votersAround(node).forEach(voter -> voter.disk.log = Optional.of(new Log(term, state)));
        }
    }

    final RandomGenerator random;
    final List<Node> nodes = new ArrayList<>();
    final Genealogy truth = new Genealogy();

    /** What has happened, so that a test can tell that its stories get anywhere. */
    final Set<String> seen = new TreeSet<>();

    private final Map<Long, Leader> leaders = new HashMap<>();
    private final Map<Long, List<String>> voters = new HashMap<>();
    private final Map<Long, ClusterState> firstStates = new HashMap<>();
    private final Map<UUID, List<Write>> acknowledged = new HashMap<>();
    private final Set<UUID> emptiedByOperator = new HashSet<>();
    private long terms;
    private long stops;
    private int writes;

    HistoryWorld(long seed) {
        random = new SplittableRandom(seed);
        List<String> founders = List.of("n0", "n1", "n2");
        GroupInfo group = new GroupInfo(new UUID(0, 1), 0, 0, founders, founders);
        voters.put(0L, founders);
        IntStream.range(0, 5).forEach(i -> nodes.add(new Node("n" + i, new Disk(new Roster(0, group, Map.of())))));
        nodes.getFirst().disk.log = Optional.of(new Log(0, ClusterState.EMPTY));
        leaderOf(nodes.getFirst()).orElseThrow().log(new Command.SetVoters(group, 0), false);
        nodes.forEach(this::poll);
    }

    /** After any fault. */
    void deposeLeaders() {
        leaders.clear();
    }

    List<Node> inReach(Node from) {
        return nodes.stream()
                .filter(node -> node.running && node.side == from.side)
                .toList();
    }

    private List<Node> peersOf(Node from) {
        return inReach(from).stream()
                .filter(node -> node.history() == from.history())
                .toList();
    }

    private List<Node> votersAround(Node from) {
        return peersOf(from).stream()
                .filter(node -> voters.get(from.history()).contains(node.name))
                .toList();
    }

    private Optional<Leader> leaderOf(Node caller) {
        List<Node> around = votersAround(caller);
        if (!caller.running || 2 * around.size() <= voters.get(caller.history()).size()) {
            return Optional.empty();
        }
        return Optional.ofNullable(leaders.get(caller.history()))
                .or(() -> around.stream()
                        .filter(voter -> voter.disk.log.isPresent())
                        .max(Comparator.comparing(
                                voter -> voter.disk.log.orElseThrow(),
                                Comparator.comparingLong(Log::term)
                                        .thenComparingLong(log -> log.state().version())))
                        .map(this::elect));
    }

    private Leader elect(Node node) {
        Leader leader = new Leader(node);
        leaders.put(node.history(), leader);
        node.disk
                .plan
                .filter(plan -> plan.history() == node.history()
                        && plan.history() != leader.state.history().id())
                .ifPresent(plan -> leader.logOn(
                        leader.state.ancestry().isBetterThan(plan.newest().ancestry()) ? leader.state : plan.newest(),
                        new Command.BeginHistory(plan, voters.get(plan.history())),
                        true));
        leader.state.indices().values().stream()
                .filter(index -> !index.open())
                .forEach(index -> leader.doubtful.put(groupOf(index).id(), index.epoch()));
        return leader;
    }

    /** Gives the leader, if that has served the node. */
    Optional<Leader> poll(Node node) {
        Optional<Leader> found = leaderOf(node).filter(Leader::serves);
        ClusterState stored = node.disk.stored.history().id() == node.history() ? node.disk.stored : ClusterState.EMPTY;
        found.ifPresent(leader -> {
            boolean wentBack = !truth.descends(leader.state, stored);
            leader.rollCall.hear(node.name, stored.ancestry().tip(), leader.state);
            leader.rollCall.objectionTo(leader.state).ifPresent(objection -> leader.log(objection, false));
            assertThat(leader.serves())
                    .as("the metadata serves unless it has gone back")
                    .isEqualTo(!wentBack);
            if (wentBack) {
                seen.add("gone back");
            } else {
                leader.log(new Command.SeeNodes(List.of(node.info()), false), false);
                adopt(node, leader.state);
            }
        });
        return found.filter(Leader::serves);
    }

    private static void adopt(Node node, ClusterState state) {
        node.disk.stored = state;
        node.disk.roster = Roster.of(state);
        node.disk.plan = Optional.empty();
        node.disk.replicas.keySet().removeIf(group -> !lists(state, group, node));
    }

    private static boolean lists(ClusterState state, UUID group, Node node) {
        return state.dataGroups().anyMatch(listed -> listed.id().equals(group) && listed.isOn(node.name));
    }

    private static GroupInfo groupOf(IndexInfo index) {
        return index.groups().getFirst();
    }

    private GroupInfo newGroupOn(Node node) {
        return GroupInfo.unstarted(new UUID(1, random.nextLong()), 0, 1, List.of(node.name));
    }

    void createIndex(Node node, Leader leader, String name) {
        if (leader.state.index(name).isEmpty()) {
            var settings = new IndexSettings(1, 0, 1);
            var index = new IndexInfo(
                    name, new UUID(2, random.nextLong()), 0, false, settings, Mapping.EMPTY, List.of(newGroupOn(node)));
            leader.log(new Command.CreateIndex(index), true);
        }
    }

    /** Starts or opens the node's replica of the index, if it has one that may. It must then hold every write, and takes another. */
    boolean write(Node node, Leader leader, IndexInfo index) {
        GroupInfo group = groupOf(index);
        if (!group.isOn(node.name) || !(group.started() ? open(node, leader, group) : start(node, leader, index))) {
            return false;
        }
        adopt(node, leader.state);
        List<Integer> held = node.disk.replicas.get(group.id());
        List<Write> all = acknowledged.computeIfAbsent(index.uuid(), _ -> new ArrayList<>());
        assertThat(all)
                .filteredOn(write -> !node.wasSetBack
                        && isOwedIn(leader.state, index, write)
                        && truth.descends(leader.state, write.under()))
                .extracting(Write::number)
                .as("the writes that a replica which serves must have")
                .isSubsetOf(held);
        all.add(new Write(leader.state, index.epoch(), ++writes));
        node.disk.replicas.put(
                group.id(), Stream.concat(held.stream(), Stream.of(writes)).toList());
        return true;
    }

    /** Whether no operator has given it up. */
    private static boolean isOwedIn(ClusterState state, IndexInfo index, Write write) {
        return write.epoch() == index.epoch()
                && write.under().history().id() == state.history().id();
    }

    private boolean start(Node node, Leader leader, IndexInfo index) {
        GroupInfo group = groupOf(index);
        Command start = new Command.ChangeGroups(List.of(new GroupChange(group, group.settledOn(group.members()))));
        if (leader.rollCall.forbids(start, leader.state, leader.doubtful)) {
            seen.add("start held back");
            return false;
        }
        Set<Integer> witnessed = nodes.stream()
                .filter(other -> leader.state.nodes().containsKey(other.name))
                .flatMap(other -> other.disk.replicas.values().stream().flatMap(List::stream))
                .collect(Collectors.toSet());
        node.disk.replicas.putIfAbsent(group.id(), List.of());
        assertThat(acknowledged.getOrDefault(index.uuid(), List.of()))
                .filteredOn(write -> !emptiedByOperator.contains(group.id()) && isOwedIn(leader.state, index, write))
                .extracting(Write::number)
                .filteredOn(witnessed::contains)
                .as("an index starts with the writes that a listed node has")
                .isSubsetOf(node.disk.replicas.get(group.id()));
        leader.log(start, false);
        return true;
    }

    private boolean open(Node node, Leader leader, GroupInfo group) {
        if (!node.disk.replicas.containsKey(group.id())) {
            return false;
        }
        Optional<LastServed> note = LastServed.in(leader.state, group.id(), node.name);
        if (note.filter(known -> !known.vouchesFor(Holder.of(node.info()), lastWrite(node, group.id())))
                .isPresent()) {
            seen.add("copy held back");
            return false;
        }
        note.filter(known -> !known.address().equals(node.address))
                .ifPresent(_ -> seen.add("moved after a clean stop"));
        note.ifPresent(known -> leader.log(new Command.Resume(known, node.address, Optional.empty()), false));
        return true;
    }

    private static LastServed.Stop lastWrite(Node node, UUID group) {
        return new LastServed.Stop(1, node.disk.replicas.get(group).size(), node.disk.stopToken);
    }

    void stopCleanly(Node node, Leader leader) {
        node.disk.stopToken = ++stops;
        leader.log(
                new Command.NoteStops(LastServed.missingFor(node.info(), leader.state).stream()
                        .filter(note -> node.disk.replicas.containsKey(note.group()))
                        .map(note -> note.stoppedAt(lastWrite(node, note.group())))
                        .toList()),
                false);
        node.running = false;
    }

    /** As the planner does, with no client asking. */
    void move(Node from, Leader leader, IndexInfo index, Node to) {
        if (peersOf(from).contains(to)
                && poll(to).isPresent()
                && groupOf(index).started()
                && write(from, leader, index)) {
            GroupInfo group = groupOf(index);
            leader.log(
                    new Command.ChangeGroups(List.of(new GroupChange(group, group.settledOn(List.of(to.name))))),
                    false);
            adopt(to, leader.state);
            to.disk.replicas.put(group.id(), from.disk.replicas.get(group.id()));
            to.wasSetBack |= from.wasSetBack;
            adopt(from, leader.state);
        }
    }

    /** A replica in reach goes on as it is, and any other gives way to an empty one on the node that was asked. */
    void acceptDataLoss(Node asked, Leader leader, IndexInfo index) {
        GroupInfo group = groupOf(index);
        boolean survives = peersOf(asked).stream()
                .anyMatch(node -> group.isOn(node.name) && node.disk.replicas.containsKey(group.id()));
        GroupChange change = new GroupChange(group, survives ? group : newGroupOn(asked));
        if (!survives) {
            emptiedByOperator.add(change.to().id());
        }
        leader.log(new Command.AcceptLoss(index.name(), List.of(change), List.of()), true);
    }

    /** @param cutShort whether it forces only the first survivor */
    void acceptMetadataLoss(Node asked, Instant clock, boolean cutShort) {
        List<Node> present = peersOf(asked);
        List<Node> survivors = votersAround(asked).stream()
                .filter(node -> node.disk.log.isPresent())
                .toList();
        if (!asked.running || survivors.isEmpty() || poll(asked).isPresent()) {
            return;
        }
        String best = StoredStates.best(
                asked.name,
                present.stream()
                        .collect(Collectors.toMap(
                                node -> node.name,
                                node -> new StoredStates.Summary(node.disk.stored.ancestry(), false))));
        ClusterState newest = present.stream()
                .filter(node -> node.name.equals(best))
                .findAny()
                .orElseThrow()
                .disk
                .stored;
        List<ClusterState> states =
                present.stream().map(node -> node.disk.stored).toList();
        assertIsTheBest(newest, states, truth::descends);
        assertIsTheBest(newest, states, truth::hasChangesOf);
        assertThat(truth.hasChangesOf(newest, asked.disk.stored))
                .as("the side that was asked is kept")
                .isTrue();

        long version = Stream.concat(
                        states.stream(),
                        survivors.stream()
                                .map(node -> node.disk.log.orElseThrow().state()))
                .mapToLong(ClusterState::version)
                .max()
                .orElseThrow();
        LossPlan plan = new LossPlan(
                random.nextLong(1, Long.MAX_VALUE), Era.of(version).next(clock, random), namesOf(present), newest);
        voters.put(plan.history(), namesOf(survivors));
        for (Node survivor : cutShort ? survivors.subList(0, 1) : survivors) {
            survivor.disk.plan = Optional.of(plan);
            survivor.disk.roster =
                    survivor.disk.roster.inHistory(newest.history().path(), plan.history());
        }
        seen.add("override");
    }

    private static void assertIsTheBest(
            ClusterState chosen, List<ClusterState> states, BiPredicate<ClusterState, ClusterState> covers) {
        Predicate<ClusterState> coversAll = state -> states.stream().allMatch(other -> covers.test(state, other));
        assertThat(coversAll.test(chosen))
                .as("the override starts from a state that has it all, if any has")
                .isEqualTo(states.stream().anyMatch(coversAll));
    }

    private static List<String> namesOf(List<Node> some) {
        return some.stream().map(node -> node.name).toList();
    }

    /** The node hears of the other's history, and joins it by itself if it may, or else if an operator says so. */
    void meet(Node node, Node other, boolean ordered) {
        if (!node.running || !inReach(node).contains(other) || node.history() == other.history()) {
            return;
        }
        poll(other).map(leader -> leader.state).ifPresent(theirs -> {
            Crossing crossing =
                    new Crossing(node.name, node.disk.stored, theirs, List.copyOf(node.disk.replicas.keySet()));
            Predicate<UUID> theyHave = group -> peersOf(other).stream()
                    .filter(host -> lists(theirs, group, host))
                    .flatMap(host -> host.disk.replicas.getOrDefault(group, List.of()).stream())
                    .toList()
                    .containsAll(node.disk.replicas.get(group));
            if (ordered) {
                crossing.leftBehind().forEach(node.disk.replicas::remove);
                node.disk.log = Optional.empty();
                adopt(node, theirs);
            } else if (!node.disk.roster.descendsFrom(other.history())
                    && poll(node).isEmpty()) {
                crossing.objection(theyHave)
                        .ifPresentOrElse(_ -> seen.add("stayed apart"), () -> cross(node, theirs, theyHave));
            }
        });
    }

    private void cross(Node node, ClusterState theirs, Predicate<UUID> theyHave) {
        assertThat(truth.hasChangesOf(theirs, node.disk.stored))
                .as("a node that joins by itself drops no change")
                .isTrue();
        // A replica that was given up before the histories parted would have gone in either.
        ClusterState parted = firstStates.get(theirs.history().id());
        assertThat(node.disk.replicas.keySet())
                .as("a node that joins by itself drops no write")
                .allMatch(group -> lists(theirs, group, node)
                        || theyHave.test(group)
                        || (truth.descends(parted, lastWrittenUnder(node, group)) && !lists(parted, group, node)));
        node.disk.roster = Roster.of(theirs);
        seen.add("joined by itself");
    }

    private ClusterState lastWrittenUnder(Node node, UUID group) {
        int last = node.disk.replicas.get(group).getLast();
        return acknowledged.values().stream()
                .flatMap(List::stream)
                .filter(write -> write.number() == last)
                .findAny()
                .orElseThrow()
                .under();
    }
}
