package io.cutline.cluster.data;

import io.cutline.cluster.health.PeerHealth;
import io.cutline.cluster.meta.Command;
import io.cutline.cluster.raft.Machine;
import io.cutline.cluster.raft.ModelReplica;
import io.cutline.cluster.state.Catalog;
import io.cutline.cluster.state.ClusterState;
import io.cutline.cluster.state.GroupChange;
import io.cutline.cluster.state.GroupInfo;
import io.cutline.cluster.state.IndexInfo;
import io.cutline.cluster.state.IndexSettings;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.shard.Lookup;
import io.cutline.shard.Version;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;

/**
 * One seed of the simulation of splits. An index of one group splits again and again while clients write and read it, and faults
 * strike at the steps of each split. Groups move, learners come and go, the mapping grows, and the index may be deleted.
 */
final class SplitStory {
    enum Bug {
        NONE,
        /** A child is trusted although it was made from the files of a parent that was not running. */
        TRUSTED_FROM_DISK,
        /** A child takes a resent write that its parent had applied for a new one. */
        OUTCOMES_NOT_INHERITED,
        /** A sealed parent vouches for its last numbers for as long as it leads. */
        SEALED_PARENT_VOUCHES,
        /** A sealed parent vouches for them for as long as its node's copy of the metadata lists no children. */
        PARENT_TRUSTS_ITS_OWN_METADATA,
        /** A node answers term checks for a child as if it had not opened it yet. */
        OPEN_CHILD_REPORTS_ITS_FIRST_TERM,
        /** The children take the parent's place as soon as its leader has its own shards on disk. */
        FINISHED_WITHOUT_A_MAJORITY
    }

    enum Step {
        SEAL_APPENDED,
        SEAL_APPLIED,
        SEAL_DURABLE,
        FINISH_PROPOSED,
        FINISHED,
        INHERITING,
        INHERITED
    }

    private static final List<String> NODES = List.of("a", "b", "c", "d", "e", "f");
    private static final String INDEX = "i";
    private static final int SHARDS = 8;
    private static final int ROUNDS = 150;

    final Bug bug;
    final RandomGenerator random;
    final Headroom headroom;
    final List<String> violations = new ArrayList<>();

    /** How often a sealed group was vouched for, and how often a child that had no leader yet. */
    final int[] vouchedInSplits = new int[2];

    /** The metadata, which is taken to be sound. Each process learns of it late. */
    ClusterState state;

    private final Simulation sim;
    private final Path folder;

    private final Map<UUID, ModelReplica.Group> groups = new HashMap<>();
    private final Map<UUID, Path> firstStates = new HashMap<>();
    private final Map<String, SplitNode> nodes = new TreeMap<>();
    private final Map<String, SplitNode.Disk> disks = new TreeMap<>();
    private final Map<String, SplitNode.Disk> backups = new TreeMap<>();
    private final List<Client> clients = new ArrayList<>();

    /** By shard, the write that has each number. */
    private final List<List<String>> history =
            Stream.<List<String>>generate(ArrayList::new).limit(SHARDS).toList();

    private final long[] acknowledged =
            LongStream.generate(() -> -1).limit(SHARDS).toArray();
    private final List<String> saved = new ArrayList<>();
    private final Map<String, Integer> leastFields = new HashMap<>();
    private final List<CompletableFuture<?>> calls = new ArrayList<>();
    private Optional<String> lostItsDisk = Optional.empty();
    private int pushedFields;
    private int names;
    private boolean calm;
    private boolean fenced;

    /** A process's copy of the metadata. The first is current, as a quorum confirms it after the process has begun. */
    final class View implements Catalog {
        private ClusterState known = state;

        @Override
        public ClusterState state() {
            return known;
        }

        @Override
        public CompletableFuture<ClusterState> sync() {
            return CompletableFuture.completedFuture(known);
        }
    }

    private record Client(Documents documents, View view) {
        Optional<IndexInfo> index() {
            return view.state().index(INDEX);
        }
    }

    SplitStory(long seed, Bug bug, Path folder) throws IOException {
        this.bug = bug;
        this.folder = Files.createDirectories(folder);
        sim = new Simulation(seed);
        random = sim.random();
        headroom = new Headroom(folder);
        GroupInfo first = new GroupInfo(new UUID(0, 1), 0, SHARDS, NODES.subList(0, 3), NODES.subList(0, 3));
        IndexInfo created = new IndexInfo(
                INDEX, new UUID(0, 2), 0, true, new IndexSettings(SHARDS, 2, 1, 1), Mapping.EMPTY, List.of(first));
        state = new ClusterState(1, Map.of(), Map.of(INDEX, created));
        for (String name : NODES) {
            disks.put(name, new SplitNode.Disk(newFolder()));
            if (first.isOn(name)) {
                disks.get(name).logs().put(first.id(), new ModelReplica.Disk());
                disks.get(name).whole().add(first.id());
            }
            start(name);
        }
        for (String name : List.of("client 1", "client 2")) {
            SimNode node = sim.start(name);
            View view = viewFor(node);
            clients.add(new Client(new Documents(node, node, new PeerHealth(node, node), view), view));
        }
    }

    /** The first violation, if any. */
    Optional<String> run() throws IOException {
        sim.run(Duration.ofSeconds(1));
        boolean deletes = random.nextInt(5) == 0;
        for (int round = 0; round < ROUNDS && violations.isEmpty(); round++) {
            clients.forEach(this::use);
            cut();
            operate(deletes && round > ROUNDS / 2);
            sim.run(Duration.ofMillis(random.nextInt(400)));
        }
        if (violations.isEmpty()) {
            recover();
        }
        IOUtils.rm(folder);
        return violations.stream().findFirst();
    }

    /** How many groups the index has, or had when it was deleted. */
    int groupCount() {
        return state.index(INDEX)
                .map(IndexInfo::groups)
                .orElseGet(() -> state.deletions().get(INDEX).groups())
                .size();
    }

    View viewFor(SimNode node) {
        View view = new View();
        int slowness = random.nextInt(4) == 0 ? 20 : 2;
        node.repeat(Duration.ofMillis(50), () -> {
            if (random.nextInt(slowness) == 0 && !sim.network().isBlocked("metadata", node.self())) {
                view.known = state;
            }
        });
        return view;
    }

    /** The metadata as it is when the question arrives. It never completes if a message is lost. */
    CompletableFuture<ClusterState> sync(SimNode from) {
        CompletableFuture<ClusterState> answer = new CompletableFuture<>();
        sim.network().send(from.self(), "metadata", () -> {
            ClusterState current = state;
            sim.network().send("metadata", from.self(), () -> from.execute(() -> answer.complete(current)));
        });
        return answer;
    }

    void submit(SimNode from, Command command) {
        sim.network().send(from.self(), "metadata", () -> {
            ClusterState before = state;
            state = command.applyTo(state);
            if (command instanceof Command.FinishSplit && !state.equals(before)) {
                reached(Step.FINISHED, from.self());
            }
        });
    }

    ModelReplica.Group group(GroupInfo group) {
        return groups.computeIfAbsent(
                group.id(),
                id -> new ModelReplica.Group(
                        id,
                        group.origin().map(GroupInfo.Origin::voters).orElse(group.members()),
                        group.origin().map(Inheritance::sealOf).orElse(Machine.Position.NONE)));
    }

    /** Keeps a child's first state, as the snapshot that a leader would send to an empty replica. */
    void born(GroupInfo child, GroupMachine machine) throws IOException {
        if (!firstStates.containsKey(child.id())) {
            Path snapshot = Files.createDirectories(newFolder());
            for (int shard = child.firstShard(); child.holds(shard); shard++) {
                ((ListShard) machine.files().shard(shard)).saveIn(snapshot.resolve(GroupFiles.nameOfShard(shard)));
            }
            GroupFiles.writeCheckpoint(snapshot, machine.files().checkpoint());
            firstStates.put(child.id(), snapshot);
        }
    }

    Path firstStateOf(GroupInfo child) throws IOException {
        return new SplitNode.Disk(firstStates.get(child.id()))
                .copyTo(newFolder())
                .root();
    }

    private Path newFolder() {
        return folder.resolve("folder " + names++);
    }

    private void use(Client client) {
        client.index().ifPresent(index -> {
            write(client, index);
            if (!saved.isEmpty()) {
                String id = saved.get(Math.max(0, saved.size() - 1 - random.nextInt(5)));
                calls.add(client.documents()
                        .get(index, id, _ -> {})
                        .thenAccept(
                                found -> check(found instanceof Lookup.Found, "a read missed the acknowledged " + id)));
            }
            if (random.nextInt(5) == 0) {
                int least = saved.size();
                calls.add(client.documents()
                        .count(index)
                        .thenAccept(count -> check(
                                count >= least
                                        && count
                                                <= history.stream()
                                                        .mapToInt(List::size)
                                                        .sum(),
                                "a count was wrong")));
            }
        });
    }

    private CompletableFuture<List<WriteResult>> write(Client client, IndexInfo index) {
        List<Write> writes = IntStream.rangeClosed(0, random.nextInt(6))
                .<Write>mapToObj(_ -> new Write.Create("doc" + names++, new byte[0]))
                .toList();
        writes.forEach(write -> leastFields.put(write.id(), pushedFields));
        boolean afterFence = fenced;
        // Without the mapping, as from a node that has not heard of it.
        CompletableFuture<List<WriteResult>> call = client.documents().write(index.withMapping(Mapping.EMPTY), writes);
        calls.add(call.thenAccept(results -> {
            for (int i = 0; i < writes.size(); i++) {
                if (results.get(i) instanceof WriteResult.Applied(var _, Version version)) {
                    String id = writes.get(i).id();
                    int shard = index.shardOf(id);
                    check(
                            history.get(shard).indexOf(id) == version.seqNo(),
                            id + " was answered with another's number");
                    check(!afterFence, "a deleted index took a write");
                    acknowledged[shard] = Math.max(acknowledged[shard], version.seqNo());
                    saved.add(id);
                }
            }
        }));
        return call;
    }

    /** Some replica has given a write its number. */
    void applied(int shard, long seqNo, String id, Mapping mapping) {
        List<String> known = history.get(shard);
        if (seqNo == known.size()) {
            check(!known.contains(id), id + " was applied twice");
            known.add(id);
        }
        check(known.get((int) seqNo).equals(id), "a committed write was replaced");
        check(mapping.fields().size() >= leastFields.get(id), "a write was parsed by an old mapping");
    }

    /** Asks every replica about this instant, a little later. What any one vouches for must lie within the bounds of a cut. */
    private void cut() {
        long[] revealed = acknowledged.clone();
        long[] committed =
                history.stream().mapToLong(shard -> shard.size() - 1L).toArray();
        for (SplitNode process : nodes.values()) {
            long reading = process.node.nanoTime();
            BiConsumer<GroupInfo, long[]> judge = (group, seqNos) -> {
                for (int shard = group.firstShard(); group.holds(shard); shard++) {
                    long seqNo = seqNos[shard - group.firstShard()];
                    check(seqNo >= revealed[shard] && seqNo <= committed[shard], "a cut would have torn");
                }
            };
            process.node.schedule(Duration.ofMillis(1 + random.nextInt(200)), () -> {
                for (SplitNode.Open replica : process.replicas.values()) {
                    vouched(replica, reading)
                            .thenAccept(
                                    answer -> answer.ifPresent(seqNos -> judge.accept(replica.placement(), seqNos)));
                }
                for (GroupInfo group : process.assigned()) {
                    process.splits
                            .committedAt(group, reading, reading)
                            .thenAccept(answer -> answer.ifPresent(numbers -> {
                                vouchedInSplits[group.splitting() ? 0 : 1]++;
                                judge.accept(group, numbers.seqNos());
                            }));
                }
            });
        }
    }

    private CompletableFuture<Optional<long[]>> vouched(SplitNode.Open replica, long reading) {
        if (bug == Bug.SEALED_PARENT_VOUCHES && replica.durableSeal().isPresent()) {
            return replica.raft
                    .confirmLeadership(replica.raft.status().term())
                    .thenApply(leads -> Optional.of(
                                    replica.machine.files().checkpoint().seqNos())
                            .filter(_ -> leads));
        }
        return replica.timeline
                .committedAt(replica.raft, reading, reading)
                .thenApply(answer -> answer.map(Timeline.Vouched::seqNos));
    }

    private void operate(boolean mayDelete) throws IOException {
        String name = anyNode();
        switch (random.nextInt(24)) {
            case 0, 1, 2, 3, 4, 5 -> heal();
            case 6 -> strike(name);
            case 7 -> backUp(name);
            case 8 ->
                nodes.get(name).replicas.values().stream()
                        .filter(_ -> nodes.get(name).node.isRunning())
                        .forEach(SplitNode.Open::checkpoint);
            default -> state.index(INDEX).ifPresent(index -> administer(index, mayDelete));
        }
        lostItsDisk = lostItsDisk.filter(lost -> !nodes.get(lost).hasRecovered());
        fenced |= state.deletions().values().stream()
                .anyMatch(deletion -> deletion.unfenced(node -> nodes.get(node).hasClosedDeleted())
                        .isEmpty());
    }

    private void administer(IndexInfo index, boolean mayDelete) {
        GroupInfo group = index.groups().get(random.nextInt(index.groups().size()));
        List<String> outside =
                new ArrayList<>(NODES.stream().filter(node -> !group.isOn(node)).toList());
        Collections.shuffle(outside, random);
        int choice = random.nextInt(24);
        if (choice < 2 && index.groups().size() == index.settings().groups()) {
            state = new Command.SetGroups(INDEX, Math.min(SHARDS, index.groups().size() + random.nextInt(1, 3)))
                    .applyTo(state);
        } else if (choice == 2 && !group.moving() && !outside.isEmpty()) {
            List<String> target = new ArrayList<>(group.members());
            Collections.shuffle(target, random);
            for (int replaced = Math.min(outside.size(), random.nextBoolean() ? 1 : 3); replaced > 0; replaced--) {
                target.set(replaced - 1, outside.get(replaced - 1));
            }
            state = state.withChanges(List.of(new GroupChange(group, group.movingTo(List.copyOf(target)))));
        } else if (choice == 3) {
            List<String> learners = outside.stream().limit(random.nextInt(2)).toList();
            state = state.withChanges(List.of(
                    new GroupChange(group, group.withLearners(group.learners().movingTo(learners)))));
        } else if (choice == 4) {
            state = new Command.PutMapping(
                            INDEX, new Mapping(List.of(new Mapping.Field("f" + names++, FieldType.LONG))))
                    .applyTo(state);
            IndexInfo mapped = state.requireIndex(INDEX);
            calls.add(clients.getFirst()
                    .documents()
                    .pushMapping(mapped)
                    .thenRun(() -> pushedFields =
                            Math.max(pushedFields, mapped.mapping().fields().size())));
        } else if (mayDelete && group.splitting()) {
            state = new Command.DeleteIndex(INDEX).applyTo(state);
        }
    }

    /** A split's steps last milliseconds, so faults at random times would seldom meet one. */
    void reached(Step step, String name) {
        if (calm) {
            return;
        }
        if (step == Step.SEAL_APPENDED) {
            clients.forEach(this::use);
        }
        sim.after(Duration.ofMillis(random.nextInt(100)), this::cut);
        int lot = random.nextInt(step == Step.FINISHED ? 4 : 12);
        sim.after(
                Duration.ZERO,
                () -> unchecked(() -> {
                    if (lot == 0) {
                        strike(random.nextBoolean() ? name : anyNode());
                    } else if (lot == 1) {
                        backUp(name);
                    } else if (lot == 2 && step == Step.SEAL_DURABLE) {
                        backUp(name);
                        sim.after(Duration.ofSeconds(3), () -> rollBackBesideALaggard(name, backups.get(name)));
                    }
                }));
    }

    boolean crashesWhileMoving(String name) {
        boolean crashes = !calm && random.nextInt(25) == 0;
        if (crashes && random.nextBoolean()) {
            unchecked(() -> backUp(name));
        }
        return crashes;
    }

    private void strike(String name) throws IOException {
        switch (random.nextInt(11)) {
            case 0 -> nodes.get(name).node.crash();
            case 1 -> start(name);
            // A power cut. Shards keep only what they had committed.
            case 2 -> NODES.forEach(this::start);
            case 3 -> nodes.get(name).node.pause();
            case 4 ->
                sim.network()
                        .isolate(
                                name,
                                Stream.concat(NODES.stream(), Stream.of("metadata"))
                                        .toList());
            case 5 -> clients.forEach(_ -> sim.network().block(name, "client " + random.nextInt(1, 3)));
            case 6 -> sim.network().delayMessages(0.3, Duration.ofMillis(300));
            case 7 -> replaceDisk(name, new SplitNode.Disk(newFolder()));
            case 8 -> rollBackBesideALaggard(name, disks.get(name).copyTo(newFolder()));
            default -> replaceDisk(name, backups.getOrDefault(name, new SplitNode.Disk(newFolder())));
        }
    }

    /** One node misses some writes. Then another loses them, and the two are left to themselves. */
    private void rollBackBesideALaggard(String name, SplitNode.Disk older) {
        if (calm) {
            return;
        }
        String lagging = state.dataGroups()
                .filter(group -> group.members().contains(name))
                .flatMap(group -> group.members().stream())
                .filter(other -> !other.equals(name))
                .findFirst()
                .orElse(name);
        sim.network().isolate(lagging, NODES);
        sim.after(
                Duration.ofSeconds(4),
                () -> unchecked(() -> {
                    if (!calm) {
                        sim.network().heal();
                        NODES.stream()
                                .filter(other -> !other.equals(name) && !other.equals(lagging))
                                .forEach(other -> sim.network().isolate(other, NODES));
                        replaceDisk(name, older);
                    }
                }));
    }

    private void backUp(String name) throws IOException {
        backups.put(name, disks.get(name).copyTo(newFolder()));
    }

    /** One disk at a time is lost, which is what the promises cover. */
    private void replaceDisk(String name, SplitNode.Disk older) throws IOException {
        if (lostItsDisk.orElse(name).equals(name)) {
            lostItsDisk = Optional.of(name);
            disks.put(name, older.copyTo(newFolder()));
            start(name);
        }
    }

    private void start(String name) {
        nodes.put(name, new SplitNode(this, sim.start(name), disks.get(name)));
    }

    private void heal() {
        sim.network().heal();
        for (String name : NODES) {
            if (nodes.get(name).node.hasCrashed()) {
                start(name);
            }
            nodes.get(name).node.resume();
        }
    }

    private String anyNode() {
        return NODES.get(random.nextInt(NODES.size()));
    }

    private void recover() {
        calm = true;
        for (int second = 0; second < 180 && (second < 2 || !isAtRest()); second++) {
            heal();
            sim.run(Duration.ofSeconds(1));
        }
        check(
                isAtRest(),
                "the index did not recover: " + state
                        + nodes.values().stream()
                                .map(node -> "\n" + node.node.self() + node.replicas)
                                .toList());
        state.index(INDEX).ifPresent(index -> {
            List<WriteResult> last = new ArrayList<>();
            write(clients.getFirst(), index).thenAccept(last::addAll);
            sim.runUntil(() -> !last.isEmpty(), Duration.ofSeconds(30));
            check(
                    !last.isEmpty() && last.stream().allMatch(WriteResult.Applied.class::isInstance),
                    "writes did not recover");
            check(
                    sim.runUntil(() -> index.groups().stream().allMatch(this::isEverywhere), Duration.ofSeconds(60)),
                    "some replica lacks writes");
        });
    }

    private boolean isAtRest() {
        return calls.stream().allMatch(CompletableFuture::isDone)
                && state.index(INDEX).stream()
                        .allMatch(index ->
                                index.groups().size() == index.settings().groups())
                && state.dataGroups().noneMatch(GroupInfo::moving)
                && nodes.values().stream().allMatch(SplitNode::hasRecovered)
                && clients.stream().allMatch(client -> client.view().state().equals(state));
    }

    private boolean isEverywhere(GroupInfo group) {
        return group.readers().stream()
                .map(name -> nodes.get(name).replicas.get(group.id()))
                .allMatch(replica -> replica != null
                        && IntStream.range(group.firstShard(), group.firstShard() + group.shardCount())
                                .allMatch(shard -> ((ListShard)
                                                replica.machine.files().shard(shard))
                                        .ids()
                                        .equals(history.get(shard))));
    }

    private void check(boolean condition, String otherwise) {
        if (!condition) {
            violations.add(otherwise);
        }
    }

    void unchecked(IORunnable step) {
        try {
            step.run();
        } catch (IOException e) {
            violations.add(e.toString());
        }
    }
}
