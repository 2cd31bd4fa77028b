package io.cutline.cut;

import io.cutline.cluster.data.LocalShards;
import io.cutline.cluster.data.LogLineage;
import io.cutline.cluster.data.ReplyGates;
import io.cutline.cluster.data.Timeline;
import io.cutline.cluster.data.Timelines;
import io.cutline.cluster.write.GivenUpWrites;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.LeaderTime;
import io.cutline.metadata.MetadataBlob;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.NodeTraits;
import io.cutline.metadata.OtherClocks;
import io.cutline.metadata.Timings;
import io.cutline.net.health.Detours;
import io.cutline.net.health.PeerHealth;
import io.cutline.net.relay.Tree;
import io.cutline.raft.LeaderLog;
import io.cutline.raft.RaftReplica;
import io.cutline.raft.recovery.Machine;
import io.cutline.simulation.ModelLog;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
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
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Simulated nodes that run the real timelines and cut service over model logs, with writers and readers. */
final class CutWorld {
    /** Each of a group's numbers stands for three nodes in a row, from that one on. Index c, if any, has no replicas. */
    record Shape(int nodes, Tree tree, int[] groupsOfA, int[] groupsOfB, int[] groupsOfC, NodeTraits traits) {
        static final Shape FLAT = new Shape(5, Tree.DEFAULT, new int[] {0, 1}, new int[] {2});

        /** Three levels, with leaders at each. */
        static final Shape DEEP = new Shape(10, new Tree(2), new int[] {0, 2}, new int[] {4, 6});

        /** Enough small nodes for one beat a cut. The metadata's voters are listed, and so stand by. */
        static final Shape SMALL = new Shape(
                17, new Tree(3), new int[] {0, 2}, new int[] {4, 8}, new int[0], new NodeTraits(1, true, true));

        Shape(int nodes, Tree tree, int[] groupsOfA, int[] groupsOfB) {
            this(nodes, tree, groupsOfA, groupsOfB, new int[0], NodeTraits.DEFAULT);
        }

        Shape withLoneShardsOn(int... holders) {
            return new Shape(nodes, tree, groupsOfA, groupsOfB, holders, traits);
        }
    }

    enum Bug {
        NONE,
        NO_REFUSAL_CHECK,
        /** A leader gives what it has when it is asked, and not what it had when its gate closed. */
        NUMBERS_AT_OPENING,
        NO_LEADERSHIP_CHECK,
        NO_VACANCY_CHECK,
        NEWEST_READERS,
        LEDGER_FORGOTTEN
    }

    /** One write, with the true times that no node knows. Its sequence number is its place in its group's log. */
    static final class Write {
        final long sentNanos;
        long revealedNanos = Long.MAX_VALUE;
        /** The latest that it was sent in, which alone can commit it. */
        long term;

        Write(long sentNanos) {
            this.sentNanos = sentNanos;
        }
    }

    /** A group of one shard. */
    record Group(UUID id, UUID index, int shard, ModelLog<Write> log) {}

    private record Replica(ModelLog<Write>.Replica raft, Timeline timeline, List<Timeline.Note> notes) {}

    final Simulation sim;
    final List<String> nodes;
    final List<Group> groups = new ArrayList<>();
    final ModelLog<byte[]> metadata;
    ClusterState state;

    /** How often a follower has replaced a leader that lagged. */
    int takeovers;

    /** The true time from sending to acknowledgement, of the slowest write since a story last cleared it. */
    long slowestWriteNanos;

    /** By node, a state that it shows in place of the true one. */
    final Map<String, ClusterState> laggingStates = new HashMap<>();

    private OtherClocks otherClocks = OtherClocks.NONE;

    /** By node, its shards, where a test has any. */
    final Map<String, LocalShards> shards = new HashMap<>();

    /** The groups whose leaders vouch for no instant just now. */
    final Set<UUID> declining = new HashSet<>();

    /** By group, how long its leader takes to vouch for an instant. */
    final Map<UUID, Duration> answerDelays = new HashMap<>();

    private final Bug bug;
    private final Tree tree;
    private final Map<String, CutService> services = new HashMap<>();
    private final Map<String, Map<UUID, Replica>> replicas = new HashMap<>();

    /** By node, the wire level in force there. */
    final Map<String, WireLevel> levels = new HashMap<>();

    final Map<String, GivenUpWrites> givenUp = new HashMap<>();
    final Map<String, LeaderTime> skippedTo = new HashMap<>();

    /** Is told of a node, and its reading from before the instant that it is asked about. */
    BiConsumer<String, Long> onQuestion = (_, _) -> {};

    /** Whether the gates' own timers fire at any time, as they may on a faulty clock. */
    boolean gateTimersErr;

    CutWorld(long seed, Bug bug, Shape shape) {
        this(seed, bug, shape, WireLevel.NEWEST);
    }

    /** @param level the newest of the build that the nodes run, and the one in force */
    CutWorld(long seed, Bug bug, Shape shape, int level) {
        this.sim = new Simulation(seed);
        this.bug = bug;
        this.tree = shape.tree();
        this.nodes = IntStream.range(0, shape.nodes())
                .mapToObj(i -> "n" + i)
                .sorted()
                .toList();
        this.metadata = new ModelLog<>(sim, nodes.subList(0, 3));
        Map<String, NodeInfo> infos = new TreeMap<>();
        nodes.forEach(name -> infos.put(name, new NodeInfo(name, "", "", "", "", true, false, shape.traits())));
        state = new ClusterState(
                1, infos, Map.of("a", index("a", 3, shape.groupsOfA()), "b", index("b", 3, shape.groupsOfB())));
        if (shape.groupsOfC().length > 0) {
            state = state.withIndex(index("c", 1, shape.groupsOfC()));
        }
        if (Timings.of(state).areSparing()) {
            state = state.withVoters(new GroupInfo(new UUID(0, 0), 0, 0, metadata.members(), metadata.members()));
        }
        nodes.forEach(name -> levels.put(name, new WireLevel(level, level)));
        nodes.forEach(this::start);
        logs().forEach(log ->
                log.elect(log.members().get(0), log.members().get(log.members().size() / 2)));
    }

    private IndexInfo index(String name, int copies, int... firstNodes) {
        UUID uuid = new UUID(0, sim.random().nextLong());
        List<GroupInfo> infos = new ArrayList<>();
        for (int first : firstNodes) {
            List<String> members =
                    List.copyOf(nodes.subList(first, first + copies).reversed());
            groups.add(
                    new Group(new UUID(1, sim.random().nextLong()), uuid, infos.size(), new ModelLog<>(sim, members)));
            infos.add(new GroupInfo(groups.getLast().id(), infos.size(), 1, members, members));
        }
        return new IndexInfo(
                name, uuid, 0, true, new IndexSettings(infos.size(), copies - 1, 100), Mapping.EMPTY, infos);
    }

    List<ModelLog<?>> logs() {
        return Stream.<ModelLog<?>>concat(Stream.of(metadata), groups.stream().map(Group::log))
                .toList();
    }

    SimNode node(String name) {
        return sim.node(name).orElseThrow();
    }

    CutService cuts(String name) {
        return services.get(name);
    }

    /** Starts the node again with a build of that level, while level 8 stays in force. */
    void restartWithBuild(String name, int newest) {
        levels.put(name, new WireLevel(8, newest));
        node(name).crash();
        start(name);
    }

    void start(String name) {
        SimNode node = sim.start(name);
        node.clock().runAt(1 + sim.random().nextDouble(-90e-6, 90e-6));
        ReplyGates gates = new ReplyGates(withErringTimers(node), () -> Timings.of(state), levels.get(name));
        Map<UUID, Replica> local = new HashMap<>();
        for (Group group : groups.stream()
                .filter(each -> each.log().members().contains(name))
                .toList()) {
            Timeline timeline = new Timeline(gates);
            List<Timeline.Note> notes = new ArrayList<>();
            AtomicReference<LogLineage> lineage =
                    new AtomicReference<>(LogLineage.unknownThrough(Machine.Position.NONE));
            timeline.committed(new long[] {-1}, lineage.get());
            Consumer<Integer> apply = count -> {
                Write write = group.log().committed().get(count - 1);
                lineage.set(lineage.get().then(new Machine.Position(write.term, count - 1), write.sentNanos));
                notes.add(timeline.committed(new long[] {count - 1}, lineage.get()));
            };
            local.put(group.id(), new Replica(group.log().open(node, apply), timeline, notes));
        }
        replicas.put(name, local);
        ModelLog<byte[]>.Replica metadataReplica = metadata.open(node, _ -> {});
        PeerHealth health = new PeerHealth(node, node);
        List<ModelLog<?>> own =
                logs().stream().filter(log -> log.members().contains(name)).toList();
        node.repeat(Duration.ofMillis(200), () -> own.forEach(log -> replaceLeaderIfItLags(name, health, log)));
        CutService service = new CutService(
                new Detours(health.transport(), node, health, catalog(name)::state),
                node,
                health,
                catalog(name),
                metadataBlob(metadataReplica),
                timelines(name, gates, local),
                givenUp.compute(name, (_, _) -> new GivenUpWrites()),
                shardsOf(name),
                sim.random(),
                tree);
        services.put(name, service);
        service.start();
    }

    /** Looks them up at each call, since a story gives a node its shards once it has started. */
    private LocalShards shardsOf(String node) {
        LocalShards none = (_, _, _) -> Optional.empty();
        return (LocalShards) Proxy.newProxyInstance(
                LocalShards.class.getClassLoader(),
                new Class<?>[] {LocalShards.class},
                (_, method, arguments) -> method.invoke(shards.getOrDefault(node, none), arguments));
    }

    /** What a real follower does. A leader that is dead or cut off is left to an election, which is for the story to call. */
    private void replaceLeaderIfItLags(String follower, PeerHealth health, ModelLog<?> log) {
        health.watchVoters(log.members());
        log.leader()
                .filter(leader -> !leader.equals(follower))
                .ifPresent(leader -> health.alliesAgainst(leader, log.members()).stream()
                        .filter(ally -> isHeard(leader, follower) && isHeard(ally, follower) && isHeard(follower, ally))
                        .findFirst()
                        .ifPresent(ally -> {
                            takeovers++;
                            log.elect(follower, ally);
                            log.tellTerm(follower, leader);
                        }));
    }

    private boolean isHeard(String from, String to) {
        return !node(from).hasCrashed() && !sim.network().isBlocked(from, to);
    }

    private Scheduler withErringTimers(SimNode node) {
        return new Scheduler() {
            @Override
            public long nanoTime() {
                return node.nanoTime();
            }

            @Override
            public Timer schedule(Duration delay, Runnable task) {
                return node.schedule(
                        gateTimersErr
                                ? Duration.ofNanos(
                                        (long) Math.pow(10, sim.random().nextDouble(4, 9)))
                                : delay,
                        task);
            }

            @Override
            public void execute(Runnable task) {
                node.execute(task);
            }
        };
    }

    private Timelines timelines(String name, ReplyGates gates, Map<UUID, Replica> local) {
        return new Timelines() {
            @Override
            public ReplyGates gates() {
                return gates;
            }

            @Override
            public void skipTo(UUID group, LeaderTime expiry) {
                skippedTo.put(name, expiry);
            }

            @Override
            public CompletableFuture<Optional<Timeline.Vouched>> committedAt(UUID group, long early, long late) {
                onQuestion.accept(name, early);
                CompletableFuture<Void> due = new CompletableFuture<>();
                Optional.ofNullable(answerDelays.get(group))
                        .ifPresentOrElse(delay -> sim.after(delay, () -> due.complete(null)), () -> due.complete(null));
                return local.containsKey(group) && !declining.contains(group)
                        ? vouch(local.get(group), group, early, late).thenCombine(due, (answer, _) -> answer)
                        : due.thenApply(_ -> Optional.empty());
            }
        };
    }

    private CompletableFuture<Optional<Timeline.Vouched>> vouch(Replica replica, UUID group, long early, long late) {
        Led led = new Led(replica.raft(), bug);
        long refreshed = early - Math.floorMod(early + group.getLeastSignificantBits(), 1_000_000_000L);
        return switch (bug) {
            case NO_REFUSAL_CHECK -> replica.timeline().committedAt(led, early, early - 1);
            case NUMBERS_AT_OPENING -> replica.timeline().committedAt(led, late, late);
            case NEWEST_READERS -> replica.timeline().committedAt(led, refreshed, refreshed);
            default -> replica.timeline().committedAt(led, early, late);
        };
    }

    private record Led(ModelLog<Write>.Replica replica, Bug bug) implements LeaderLog {
        @Override
        public RaftReplica.Status status() {
            RaftReplica.Role role =
                    replica.leadingTerm().isPresent() ? RaftReplica.Role.LEADER : RaftReplica.Role.FOLLOWER;
            return new RaftReplica.Status(role, replica.leadingTerm().orElse(0), Optional.empty(), List.of(), 0, 0);
        }

        @Override
        public CompletableFuture<Object> submit(long term, byte[] entry) {
            throw new AssertionError("a cut writes to no shard's log");
        }

        @Override
        public CompletableFuture<Boolean> confirmLeadership(long term) {
            return bug == Bug.NO_LEADERSHIP_CHECK
                    ? CompletableFuture.completedFuture(true)
                    : replica.confirmLeadership(term);
        }

        @Override
        public OptionalLong handedOverTerm() {
            return replica.handedOverTerm();
        }

        @Override
        public CompletableFuture<Boolean> confirmVacancy(long term) {
            return bug == Bug.NO_VACANCY_CHECK ? CompletableFuture.completedFuture(true) : replica.confirmVacancy(term);
        }
    }

    /** The indices whose losses an assembler has told the metadata of. */
    final Set<String> notedLosses = new TreeSet<>();

    /** The metadata goes back to its first entries, in a new history that n0 leads. */
    void acceptMetadataLoss(int entriesKept) {
        start("n0");
        metadata.force(entriesKept, RaftReplica.TERMS_SKIPPED_BY_FORCE);
        state = state.withHistory(state.history().afterLoss(1000, state.version(), List.of()));
        metadata.elect("n0", "n1");
    }

    private MetadataBlob metadataBlob(ModelLog<byte[]>.Replica replica) {
        return new MetadataBlob() {
            @Override
            public OptionalLong leadingTerm() {
                return replica.leadingTerm();
            }

            @Override
            public long cutIds() {
                return replica.leadingTerm().orElse(0) < RaftReplica.TERMS_SKIPPED_BY_FORCE
                        ? 0
                        : state.history().lastLoss().cutIds();
            }

            @Override
            public long stateVersion() {
                return state.version();
            }

            @Override
            public byte[] current() {
                return replica.applied() == 0 || bug == Bug.LEDGER_FORGOTTEN
                        ? new byte[0]
                        : metadata.committed().get(replica.applied() - 1);
            }

            @Override
            public CompletableFuture<Long> post(long term, byte[] value) {
                return replica.append(term, value).thenApply(_ -> state.version());
            }

            @Override
            public void noteLoss(long term, IndexInfo index) {
                notedLosses.add(index.name());
            }
        };
    }

    void tellEveryNode(OtherClocks said) {
        otherClocks = said;
    }

    private MetadataView catalog(String node) {
        return new MetadataView() {
            @Override
            public ClusterState state() {
                return laggingStates.getOrDefault(node, state);
            }

            @Override
            public OtherClocks otherClocks() {
                return otherClocks;
            }

            @Override
            public CompletableFuture<ClusterState> sync() {
                return laggingStates.containsKey(node)
                        ? CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.error("no leader answers"))
                        : CompletableFuture.completedFuture(state);
            }
        };
    }

    /** Sends one write to every replica that believes that it leads. Only the true leader can commit it. */
    void write(Group group) {
        Write write = new Write(sim.nowNanos());
        for (String member : group.log().members()) {
            Replica replica = replicas.get(member).get(group.id());
            write.term = Math.max(write.term, replica.raft().leadingTerm().orElse(0));
            replica.raft()
                    .leadingTerm()
                    .ifPresent(term -> node(member)
                            .execute(() -> replica.raft()
                                    .append(term, write)
                                    .thenCompose(place -> replica.timeline()
                                            .reveal(replica.notes().get(place)))
                                    .thenRun(() -> acknowledge(write))));
        }
    }

    private void acknowledge(Write write) {
        write.revealedNanos = Math.min(write.revealedNanos, sim.nowNanos());
        slowestWriteNanos = Math.max(slowestWriteNanos, write.revealedNanos - write.sentNanos);
    }

    void every(Duration meanGap, Runnable task) {
        sim.after(Duration.ofNanos((long) (sim.random().nextExponential() * meanGap.toNanos())), () -> {
            task.run();
            every(meanGap, task);
        });
    }

    void keepWriting() {
        every(Duration.ofMillis(8), () -> write(pick(groups)));
    }

    <T> T pick(List<T> items) {
        return items.get(sim.random().nextInt(items.size()));
    }

    Cuts.Wanted wanted(boolean latest, String... indices) {
        return new Cuts.Wanted(
                Stream.of(indices).map(state.indices()::get).toList(), 0, latest, Duration.ofSeconds(30));
    }
}
