package io.cutline.cluster.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.write.Documents;
import io.cutline.cluster.write.Portion;
import io.cutline.core.data.Mapping;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.wire.Codec;
import io.cutline.metadata.ClientPresence;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.NodeInfo;
import io.cutline.net.health.PeerHealth;
import io.cutline.net.relay.Tree;
import io.cutline.raft.LeaderLog;
import io.cutline.raft.RaftReplica;
import io.cutline.raft.recovery.Machine;
import io.cutline.shard.Lookup;
import io.cutline.shard.Version;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.simulation.ModelLog;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The real path from a write's node to its leader's shard, over a model log, with the faults that can befall it. */
final class WriteStory {
    static final List<String> MEMBERS = List.of("n0", "n1", "n2");

    record Logged(long term, byte[] entry) {}

    boolean someHangUp;
    Portion portion = Portion.WHOLE;
    Instant wallTime = Instant.EPOCH;
    long lostNanos;

    /** Lost time that the replies to the next confirmation will show. */
    long unnoticedNanos;

    /** Stands between the network and each leader. */
    BiFunction<GroupLeader, GroupCalls.Request, CompletableFuture<GroupCalls.Reply>> delivery = GroupLeader::answer;

    private long noticedNanos = Long.MAX_VALUE;
    CompletableFuture<Void> disk = CompletableFuture.completedFuture(null);
    private final Path folder;
    private final long seed;
    private final boolean restarts;
    private final List<String> relays;
    private final GroupInfo group;
    final IndexInfo index;
    private final ClusterState state;
    final Simulation sim;
    final ModelLog<Logged> log;
    final Documents documents;
    final List<Documents> crowd;
    final Map<String, Map<Integer, ListShard>> shards = new ConcurrentHashMap<>();
    private final Map<String, GroupLeader> leaders = new HashMap<>();
    private final Map<String, GroupMachine> machines = new HashMap<>();
    final Map<String, CompletableFuture<WriteResult>> answers = new LinkedHashMap<>();
    private final List<CompletableFuture<Lookup>> readsOfAcknowledged = new ArrayList<>();

    WriteStory(Path folder, long seed, boolean restarts, List<String> relays) {
        this(folder, seed, restarts, relays, List.of());
    }

    WriteStory(Path folder, long seed, boolean restarts, List<String> relays, List<String> others) {
        this.folder = folder;
        this.relays = relays;
        int shardCount = others.isEmpty() ? 1 : 2;
        group = new GroupInfo(new UUID(0, 1), 0, shardCount, MEMBERS, MEMBERS);
        index = new IndexInfo(
                "i", new UUID(0, 2), 0, true, new IndexSettings(shardCount, 2, 1), Mapping.EMPTY, List.of(group));
        Map<String, NodeInfo> nodes = Stream.of(List.of("client"), others, relays, MEMBERS)
                .flatMap(List::stream)
                .filter(_ -> !relays.isEmpty())
                .collect(Collectors.toMap(name -> name, name -> new NodeInfo(name, "", "", "", "", true, false)));
        state = new ClusterState(1, nodes, Map.of("i", index));
        this.seed = seed;
        this.restarts = restarts;
        sim = new Simulation(seed);
        log = new ModelLog<>(sim, MEMBERS);
        MEMBERS.forEach(this::start);
        log.elect("n0", "n1");
        relays.forEach(name -> documentsOn(sim.start(name)));
        documents = documentsOn(sim.start("client"));
        crowd = others.stream().map(name -> documentsOn(sim.start(name))).toList();
    }

    private Documents documentsOn(SimNode node) {
        return new Documents(node, node, new PeerHealth(node, node), new FixedCatalog(state), new Tree(2));
    }

    Collection<WriteResult> run() {
        for (int step = 0; step < 400; step++) {
            write(documents, List.of("doc" + step));
            if (!crowd.isEmpty()) {
                writeInACrowd(step);
            }
            if (sim.random().nextInt(10) == 0) {
                fault();
            }
            if (!relays.isEmpty() && sim.random().nextInt(40) == 0) {
                failARelay();
            }
            sim.run(Duration.ofMillis(sim.random().nextInt(20)));
        }
        sim.network().heal();
        sim.run(Duration.ofSeconds(2));
        log.elect("n0", "n1");
        sim.run(Duration.ofSeconds(30));
        judge(shards.get("n0"));
        if (!crowd.isEmpty()) {
            assertThat(log.committed())
                    .as("seed %d: a shared entry", seed)
                    .anyMatch(logged -> Codec.of(WriteEntry.class)
                                    .decode(logged.entry())
                                    .parts()
                                    .size()
                            > 1);
        }
        return answers.values().stream().map(CompletableFuture::join).toList();
    }

    private void judge(Map<Integer, ListShard> applied) {
        applied.values()
                .forEach(shard -> assertThat(shard.ids()).as("seed %d", seed).doesNotHaveDuplicates());
        answers.forEach((id, answer) -> {
            assertThat(answer).as("seed %d: %s", seed, id).isCompleted();
            if (answer.join() instanceof WriteResult.Applied(var _, Version version)) {
                assertThat(applied.get(index.shardOf(id)).ids().indexOf(id))
                        .as("seed %d: the number of %s", seed, id)
                        .isEqualTo(version.seqNo());
            }
        });
        assertThat(readsOfAcknowledged)
                .as("seed %d", seed)
                .isNotEmpty()
                .allMatch(read -> read.getNow(null) instanceof Lookup.Found);
    }

    /** What a cut's round brings from the client's node to the leader. */
    void passOnGivenUpWrites() {
        documents.givenUp().nameInARound(Set.of()).values().forEach(leaders.get("n0")::skipTo);
    }

    Optional<Long> vouchedAt(long nanos) {
        sim.run(Duration.ofMillis(200));
        var vouched = leaders.get("n0").committedAt(nanos, nanos);
        sim.run(Duration.ofSeconds(1));
        return vouched.resultNow().map(word -> word.seqNos()[0]);
    }

    void writeAndHangUp(Documents on, List<String> ids, Duration after) {
        long goneNanos = sim.nowNanos() + after.toNanos();
        new ClientPresence(() -> CompletableFuture.completedFuture(sim.nowNanos() < goneNanos))
                .run(() -> write(on, ids));
    }

    private void writeInACrowd(int step) {
        if (someHangUp) {
            writeAndHangUp(crowd.getFirst(), List.of("hasty " + step), Duration.ofMillis(step % 50));
        }
        for (int bulk = sim.random().nextInt(4); bulk > 0; bulk--) {
            String prefix = "bulk " + step + "." + bulk + " doc";
            write(
                    crowd.get(sim.random().nextInt(crowd.size())),
                    IntStream.rangeClosed(0, sim.random().nextInt(3))
                            .mapToObj(i -> prefix + i)
                            .toList());
        }
    }

    void write(Documents on, List<String> ids) {
        CompletableFuture<List<WriteResult>> results = on.write(
                index,
                ids.stream().<Write>map(id -> new Write.Create(id, new byte[0])).toList(),
                portion);
        for (String id : ids) {
            expect(id, results.thenApply(all -> all.get(ids.indexOf(id))));
        }
    }

    private void expect(String id, CompletableFuture<WriteResult> answer) {
        answers.put(id, answer);
        answer.thenAccept(result -> {
            if (result instanceof WriteResult.Applied
                    && id.startsWith("doc")
                    && sim.random().nextInt(4) == 0) {
                // A new node knows no leader, so it may well ask a deposed one.

                readsOfAcknowledged.add(
                        documentsOn(sim.start("reader of " + id)).get(index, id, _ -> {}));
            }
        });
    }

    void failARelay() {
        String name = relays.get(sim.random().nextInt(relays.size()));
        SimNode node = sim.node(name).orElseThrow();
        switch (sim.random().nextInt(4)) {
            case 0 -> node.crash();
            case 1 -> {
                node.pause();
                sim.after(Duration.ofMillis(sim.random().nextInt(4000)), node::resume);
            }
            case 2 -> sim.network().block(name, "client");
            default -> documentsOn(sim.start(name));
        }
    }

    void fault() {
        int chosen = sim.random().nextInt(3);
        String name = MEMBERS.get(chosen);
        SimNode node = sim.node(name).orElseThrow();
        switch (sim.random().nextInt(restarts ? 9 : 6)) {
            case 0, 1 -> log.elect(name, MEMBERS.get((chosen + 1 + sim.random().nextInt(2)) % 3));
            case 2 -> {
                node.pause();
                sim.after(Duration.ofMillis(sim.random().nextInt(1500)), node::resume);
            }
            case 3 -> sim.network().block(name, "client");
            case 4 -> sim.network().delayMessages(0.3, Duration.ofMillis(100));
            case 5 -> sim.network().heal();
            case 6 -> unchecked(() -> machines.get(name).checkpoint(() -> {}));
            // A checkpoint cut short leaves a shard ahead of it.
            case 7 -> shards.get(name).get(0).commit();
            default -> start(name);
        }
    }

    private void start(String name) {
        unchecked(() -> {
            SimNode node = sim.start(name);
            Path data = Files.createDirectories(folder.resolve(seed + name));
            Timeline timeline = new Timeline(node);
            GroupMachine machine = new GroupMachine(
                    data,
                    group,
                    (_, shard) -> shards.computeIfAbsent(name, _ -> new ConcurrentHashMap<>())
                            .computeIfAbsent(shard, _ -> new ListShard())
                            .reopen(),
                    timeline,
                    GroupMemory.in(MemoryPool.withLimits(Map.of())));
            machines.put(name, machine);
            Led led = new Led(node, machine);
            GroupLeader leader = new GroupLeader(
                    led,
                    machine,
                    timeline,
                    new WriteGate(data),
                    node,
                    () -> wallTime,
                    since -> since <= noticedNanos ? lostNanos : 0);
            leaders.put(name, leader);
            documentsOn(node);
            node.serve(GroupCalls.STATUS, (_, _) -> CompletableFuture.completedFuture(leader.leading()));
            node.serve(GroupCalls.REQUEST, (_, request) -> delivery.apply(leader, request));
        });
    }

    private final class Led implements LeaderLog {
        private final ModelLog<Logged>.Replica replica;
        private final Map<Integer, List<Outcome>> outcomes = new HashMap<>();

        Led(SimNode node, GroupMachine machine) {
            long replayAfter = machine.durable().index();
            replica = log.open(node, count -> {
                Logged logged = log.committed().get(count - 1);
                if (count - 1 > replayAfter) {
                    unchecked(() -> outcomes.put(
                            count - 1, machine.apply(new Machine.Position(logged.term(), count - 1), logged.entry())));
                }
            });
        }

        @Override
        public RaftReplica.Status status() {
            RaftReplica.Role role =
                    replica.leadingTerm().isPresent() ? RaftReplica.Role.LEADER : RaftReplica.Role.FOLLOWER;
            return new RaftReplica.Status(
                    role,
                    replica.leadingTerm().orElse(0),
                    Optional.empty(),
                    MEMBERS,
                    replica.applied() - 1,
                    replica.applied() - 1);
        }

        @Override
        public CompletableFuture<Object> submit(long term, byte[] entry) {
            return disk.thenCompose(_ -> replica.appendInOrder(term, new Logged(term, entry)))
                    .thenApply(outcomes::get);
        }

        @Override
        public CompletableFuture<Boolean> confirmLeadership(long term) {
            return replica.confirmLeadership(term).whenComplete((_, _) -> {
                noticedNanos = unnoticedNanos > 0 ? sim.node("n0").orElseThrow().nanoTime() : noticedNanos;
                lostNanos += unnoticedNanos;
                unnoticedNanos = 0;
            });
        }
    }

    private interface Io {
        void run() throws IOException;
    }

    private static void unchecked(Io io) {
        try {
            io.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
