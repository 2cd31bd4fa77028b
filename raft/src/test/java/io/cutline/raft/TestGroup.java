package io.cutline.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.NoReply;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.ThreadScheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.net.health.PeerHealth;
import io.cutline.net.transport.NettyTransport;
import io.cutline.raft.recovery.Roll;
import io.cutline.simulation.Stalls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.awaitility.core.ConditionFactory;

/** One group on real Ratis and real sockets in this JVM, with a record of what it has acknowledged. */
final class TestGroup implements AutoCloseable {
    static final RaftSettings SETTINGS = new RaftSettings(Duration.ofMillis(500), 16 << 10, 1);

    /** So that no ordinary election, on a busy machine, does what a test expects of something else. */
    static final RaftSettings PATIENT = new RaftSettings(Duration.ofSeconds(3), 16 << 10, 1);

    /** A stall of the machine that, on top of the time between heartbeats, may rightly start an election. */
    static final Duration ELECTION_STALL = Duration.ofMillis(250);

    private final UUID id = UUID.randomUUID();
    private final Path root;
    private final RaftSettings settings;
    private final List<String> founders;
    private final Map<String, Node> nodes = new ConcurrentHashMap<>();
    private final Set<List<String>> cutLinks = ConcurrentHashMap.newKeySet();
    private final Set<List<String>> barredCalls = ConcurrentHashMap.newKeySet();
    private final Map<String, Rpc<?, ?>> failingCalls = new ConcurrentHashMap<>();
    private final Map<Sender, Duration> delays = new ConcurrentHashMap<>();
    private final Map<Rpc<?, ?>, Duration> callDelays = new ConcurrentHashMap<>();
    private final Set<Rpc<?, ?>> sureCalls = ConcurrentHashMap.newKeySet();
    private final List<String> acknowledged = new CopyOnWriteArrayList<>();
    private final AtomicInteger attempts = new AtomicInteger();

    /** Sees each append before the links do, so that a test can cut one at an exact entry. */
    volatile BiConsumer<String, List<LogEntryProto>> beforeAppendTo = (_, _) -> {};

    final class Node implements Transport {
        final NettyTransport network;
        final ThreadScheduler scheduler;
        final PeerHealth health;
        final RatisHost host;
        final List<Throwable> failures = new CopyOnWriteArrayList<>();

        volatile ListMachine machine;
        volatile RaftReplica replica;

        Node(String name) throws IOException {
            network = new NettyTransport(name, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            scheduler = new ThreadScheduler(name);
            health = new PeerHealth(this, scheduler);
            network.tellOfClosures(health::checkIfDead);
            host = new RatisHost(this, scheduler, health, settings);
        }

        @Override
        public String self() {
            return network.self();
        }

        /** A cut link loses requests one way and replies the other, in silence. */
        @Override
        public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, Duration timeout) {
            Rpc<?, ?> failing = failingCalls.get(self());
            if (failing != null && failing.name().equals(rpc.name())) {
                return CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.error("the test fails ", rpc.name()));
            }
            if (sureCalls.contains(rpc)) {
                return network.call(node, rpc, request, Duration.ofMinutes(1));
            }
            if (request instanceof Calls.Append append) {
                beforeAppendTo.accept(
                        node,
                        Futures.unchecked(() -> AppendEntriesRequestProto.parseFrom(append.message()))
                                .getEntriesList());
            }
            CompletableFuture<R> reply = new CompletableFuture<>();
            if (!cutLinks.contains(List.of(self(), node)) && !barredCalls.contains(List.of(self(), node))) {
                late(
                                new Sender(self(), rpc.lane()),
                                late(callDelays.get(rpc), CompletableFuture.completedFuture(request)))
                        .thenCompose(_ -> late(new Sender(node, rpc.lane()), network.call(node, rpc, request, timeout)))
                        .whenComplete((value, failure) -> {
                            if (failure != null) {
                                reply.completeExceptionally(CutlineException.of(failure));
                            } else if (!cutLinks.contains(List.of(node, self()))) {
                                reply.complete(value);
                            }
                        });
            }
            CompletableFuture.delayedExecutor(
                            Math.min(timeout.toMillis(), 10_000), TimeUnit.MILLISECONDS, Runnable::run)
                    .execute(() -> reply.completeExceptionally(new NoReply(node, "timed out")));
            return reply;
        }

        @Override
        public <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler) {
            network.serve(rpc, handler);
        }

        RaftReplica.Role role() {
            return replica.status().role();
        }

        long term() {
            return replica.status().term();
        }

        void meet(Node other) {
            other.network.learn(self(), "127.0.0.1:" + network.port());
            network.learn(other.self(), "127.0.0.1:" + other.network.port());
        }

        void stop() {
            network.close();
            host.close();
            scheduler.close();
        }
    }

    TestGroup(Path root, String... founders) throws IOException {
        this(root, SETTINGS, founders);
    }

    TestGroup(Path root, RaftSettings settings, String... founders) throws IOException {
        this.settings = settings;
        this.root = root;
        this.founders = List.of(founders);
        start(founders);
    }

    /** One whose lead outlasts a stall of the machine that is shorter than the timeout: nobody replaces a leader that seems to lag. */
    static TestGroup steady(Path root, Duration electionTimeout, String... founders) throws IOException {
        TestGroup group = new TestGroup(root, new RaftSettings(electionTimeout, 16 << 10, 1), founders);
        group.forbidTakeovers();
        return group;
    }

    static ConditionFactory eventually() {
        return await().atMost(Duration.ofSeconds(60)).pollDelay(Duration.ZERO).pollInterval(Duration.ofMillis(10));
    }

    /** For what must not happen: several election timeouts, and several recovery elections. */
    static ConditionFactory throughout() {
        return eventually().during(Duration.ofSeconds(3)).atMost(Duration.ofSeconds(20));
    }

    void start(String... names) throws IOException {
        for (String name : names) {
            start(name, founders);
        }
    }

    /** The replica goes by its log's word on who the voters are. */
    void start(String name, List<String> members) throws IOException {
        open(name, members).replica.expectMembers(new Roll(List.of(), List.of()));
    }

    /** The replica has yet to be told whom to expect. */
    Node open(String name, List<String> members) throws IOException {
        return open(name, root.resolve(name), members);
    }

    /** Starts another node of this name, on an empty disk. The first runs on, and is the caller's to stop. */
    Node replace(String name) throws IOException {
        Node node = open(name, root.resolve(name + ".new"), founders);
        node.replica.expectMembers(new Roll(List.of(), List.of()));
        return node;
    }

    private Node open(String name, Path disk, List<String> members) throws IOException {
        Node node = new Node(name);
        try {
            node.machine = new ListMachine(disk.resolve("machine"));
            node.replica = node.host.open(id, disk.resolve("raft"), members, node.machine, node.failures::add);
        } catch (IOException e) {
            node.stop();
            throw e;
        }
        enlist(node);
        return node;
    }

    /** Makes this the node that the others reach under its name. */
    void enlist(Node node) {
        nodes.put(node.self(), node);
        nodes.values().forEach(node::meet);
    }

    void stop(String... names) {
        try (ExecutorService stoppers = Executors.newCachedThreadPool()) {
            Stream.of(names).map(nodes::remove).forEach(node -> stoppers.execute(node::stop));
        }
    }

    UUID id() {
        return id;
    }

    Node node(String name) {
        return nodes.get(name);
    }

    Collection<Node> nodes() {
        return nodes.values();
    }

    void cut(String from, String to) {
        cutLinks.add(List.of(from, to));
    }

    /** As a firewall may: it can still answer that node's calls. */
    void barCalls(String from, String to) {
        barredCalls.add(List.of(from, to));
    }

    /** That node's calls of this one kind fail at once. */
    void failCalls(String from, Rpc<?, ?> rpc) {
        failingCalls.put(from, rpc);
    }

    void forbidTakeovers() {
        nodes.keySet().forEach(name -> failCalls(name, Takeover.SHUN));
    }

    /** Calls of this kind meet none of the test's faults, and outlast a stall of the machine. */
    void alwaysDeliver(Rpc<?, ?> rpc) {
        sureCalls.add(rpc);
    }

    void mendCalls(String from) {
        failingCalls.remove(from);
    }

    void isolate(String name) {
        for (String other : nodes.keySet()) {
            if (!other.equals(name)) {
                cut(name, other);
                cut(other, name);
            }
        }
    }

    private record Sender(String node, Rpc.Lane lane) {}

    /** Delays all that one node sends in these lanes. */
    void slowDown(String name, Duration delay, Rpc.Lane... lanes) {
        Stream.of(lanes).forEach(lane -> delays.put(new Sender(name, lane), delay));
    }

    /** Delays the requests of this one kind, whoever sends them. */
    void slowDown(Rpc<?, ?> rpc, Duration delay) {
        callDelays.put(rpc, delay);
    }

    private <T> CompletableFuture<T> late(Sender sender, CompletableFuture<T> message) {
        return late(delays.get(sender), message);
    }

    private static <T> CompletableFuture<T> late(Duration delay, CompletableFuture<T> message) {
        return delay == null
                ? message
                : message.thenApplyAsync(
                        value -> value, CompletableFuture.delayedExecutor(delay.toNanos(), TimeUnit.NANOSECONDS));
    }

    void mendLinks() {
        cutLinks.clear();
    }

    void heal() {
        mendLinks();
        barredCalls.clear();
        failingCalls.clear();
        delays.clear();
        callDelays.clear();
    }

    void wipe(String name) throws IOException {
        IOUtils.rm(root.resolve(name));
    }

    void backUp(String name) throws IOException {
        try (Stream<Path> files = Files.walk(root.resolve(name))) {
            for (Path file : files.toList()) {
                Files.copy(
                        file,
                        root.resolve(name + ".old").resolve(root.resolve(name).relativize(file)));
            }
        }
    }

    void restore(String name) throws IOException {
        moveDisk(name + ".old", name);
    }

    void moveDisk(String from, String to) throws IOException {
        wipe(to);
        Files.move(root.resolve(from), root.resolve(to));
    }

    LogFolder log(String name) {
        return new LogFolder(root.resolve(name).resolve("raft"), id);
    }

    Optional<Node> currentLeader() {
        return nodes.values().stream()
                .filter(node -> node.role() == RaftReplica.Role.LEADER)
                .max(Comparator.comparingLong(Node::term));
    }

    Node leader() {
        return eventually().until(this::currentLeader, Optional::isPresent).orElseThrow();
    }

    /** Hands the lead to this node. */
    Node leader(String name) {
        eventually().ignoreExceptions().until(() -> {
            leader().replica.transferLeadership(name).join();
            return leader().self().equals(name);
        });
        return node(name);
    }

    void changeMembers(List<String> members) {
        changeMembers(this::leader, members);
    }

    void changeMembersAt(String leader, List<String> members) {
        changeMembers(() -> leader(leader), members);
    }

    /** A stall may end a leadership, and the next leader is then asked. Any other failure fails the test. */
    private void changeMembers(Supplier<Node> leader, List<String> members) {
        try (Stalls stalls = new Stalls(root)) {
            eventually().until(() -> {
                RatisReplica asked = (RatisReplica) leader.get().replica;
                long term = asked.term();
                try {
                    asked.changeMembers(members).join();
                    return true;
                } catch (CompletionException failure) {
                    if (asked.running().leads(term) || !stalls.anyLasted(ELECTION_STALL)) {
                        throw failure;
                    }
                    return false;
                }
            });
        }
    }

    /** Tries once. Each attempt has a value of its own, so a value that is applied twice shows. */
    boolean tryWrite(int bytes) {
        String value = attempts.incrementAndGet() + "x".repeat(bytes);
        Optional<Node> leader = currentLeader();
        boolean written = leader.isPresent()
                && leader.get()
                        .replica
                        .submit(leader.get().term(), value.getBytes(StandardCharsets.UTF_8))
                        .orTimeout(5, TimeUnit.SECONDS)
                        .handle((_, failure) -> failure == null)
                        .join();
        if (written) {
            acknowledged.add(value);
        }
        return written;
    }

    void write(int count, int bytes) {
        for (int i = 0; i < count; i++) {
            if (!tryWrite(bytes)) {
                eventually().until(() -> tryWrite(bytes));
            }
        }
    }

    /** Submits without waiting, so that the entries travel and are synced in batches. */
    void writeAtOnce(int count) {
        Node leader = leader();
        for (int i = 0; i < count; i++) {
            leader.replica.submit(
                    leader.term(), String.valueOf(attempts.incrementAndGet()).getBytes(StandardCharsets.UTF_8));
        }
    }

    /** Writes enough to fill several files, makes it durable, and waits until the start of each log has gone. */
    void writeAndTruncate() throws IOException {
        write(12, 8 << 10);
        Map<String, Long> starts = new HashMap<>();
        for (Node node : nodes.values()) {
            eventually().until(() -> node.machine.entries().contains(acknowledged.getLast()));
            starts.put(node.self(), node.machine.entries().size() - 6L);
        }
        // Only now: a leader that truncated sooner would send a slow replica a snapshot, which leaves it no log at all.
        for (Node node : nodes.values()) {
            node.machine.commit();
        }
        starts.forEach((name, start) ->
                eventually().until(() -> log(name).segments().getFirst().start() > start));
    }

    /** Every running replica is trusted, and holds the same entries: all that were acknowledged, in order, none twice. */
    void assertWhole() {
        write(1, 0);
        eventually()
                .until(() -> nodes.values().stream()
                        .allMatch(node -> node.role() != RaftReplica.Role.RECOVERING
                                && node.machine.entries().contains(acknowledged.getLast())));
        List<String> entries = leader().machine.entries();
        assertThat(entries).doesNotHaveDuplicates().containsSubsequence(acknowledged);
        for (Node node : nodes.values()) {
            assertThat(node.machine.entries()).isEqualTo(entries);
            assertThat(node.failures).isEmpty();
        }
    }

    @Override
    public void close() {
        stop(nodes.keySet().toArray(String[]::new));
    }
}
