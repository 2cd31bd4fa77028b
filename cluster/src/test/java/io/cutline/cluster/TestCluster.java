package io.cutline.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.cluster.data.LedgerChecks;
import io.cutline.cluster.meta.MetadataClient;
import io.cutline.cluster.witness.Findings;
import io.cutline.cluster.witness.TestimonyLog;
import io.cutline.core.access.Rights;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.Admin;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.Health;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.NodeTraits;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.shard.store.JoinIndexProvider;
import io.cutline.simulation.Stalls;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.awaitility.core.ConditionFactory;

/** Real nodes in this JVM, with sockets and disks, known by number. It remembers each acknowledged document. */
final class TestCluster implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofSeconds(90);
    static final Mapping MAPPING = new Mapping(List.of(new Mapping.Field("n", FieldType.LONG)));
    private static final int FIRST_PORT = 12_200;
    private static final int PORTS = 10;

    /** Stands in for the ledger, since no cuts are made here. */
    final Map<UUID, LedgerChecks.Floor> floors = new ConcurrentHashMap<>();

    private final Path root;
    private final ServerSocket reservation = reservePorts();
    private final Map<Integer, ClusterNode> running = new ConcurrentHashMap<>();
    private final Map<String, Long> acknowledged = new HashMap<>();
    private List<String> seeds;
    private boolean seedsKeptUp = true;
    private boolean founded;
    private Duration rebuildAfter = Duration.ofMinutes(10);
    private Duration writeLease = Duration.ofSeconds(15);

    /** Nodes 0 to {@code seeds - 1} are the seeds. None is started. When all first run, the cluster is founded. */
    TestCluster(Path root, int seeds) {
        this.root = root;
        seeds(seeds);
    }

    /** For the nodes that start from now on. */
    void seeds(int count) {
        seeds = IntStream.range(0, count)
                .mapToObj(node -> "localhost:" + port(node))
                .toList();
    }

    /** As under {@code cutline node}. Otherwise a sole seed lets the cluster grow, as under {@code cutline cluster}. */
    TestCluster startedByHand() {
        seedsKeptUp = false;
        return this;
    }

    /** Holding a block's first port keeps other tests off it, also while a node is down. */
    private static ServerSocket reservePorts() {
        for (int port = FIRST_PORT; ; port += PORTS) {
            try {
                return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
            } catch (IOException taken) {
                assertThat(port).as("a free block of ports").isLessThan(FIRST_PORT + 79 * PORTS);
            }
        }
    }

    static ConditionFactory eventually() {
        return await().atMost(PATIENCE);
    }

    /** For what must not happen: longer than a node takes to go on alone. */
    static ConditionFactory throughout() {
        return eventually().during(Duration.ofSeconds(4)).atMost(Duration.ofSeconds(20));
    }

    static String name(int node) {
        return "n" + node;
    }

    static int number(String name) {
        return Integer.parseInt(name.substring(1));
    }

    private int port(int node) {
        return reservation.getLocalPort() + 1 + node;
    }

    Path disk(int node) {
        return root.resolve(name(node));
    }

    Path folder(int node, GroupInfo group) {
        return disk(node).resolve("groups").resolve(group.id().toString());
    }

    TestCluster rebuildAfter(Duration time) {
        rebuildAfter = time;
        return this;
    }

    /** Before any node starts. */
    TestCluster writeLease(Duration length) {
        writeLease = length;
        return this;
    }

    TestCluster start(int... nodes) throws IOException {
        for (int node : nodes) {
            startAs(node, name(node), disk(node));
        }
        return this;
    }

    ClusterNode startAs(int node, String name, Path disk) throws IOException {
        InetSocketAddress bind = new InetSocketAddress(InetAddress.getLoopbackAddress(), port(node));
        NodeConfig config = new NodeConfig(
                name,
                disk,
                bind,
                "127.0.0.1:" + port(node),
                "",
                "",
                "",
                NodeTraits.DEFAULT,
                seeds,
                seedsKeptUp,
                rebuildAfter,
                writeLease,
                Optional.empty());
        running.put(node, ClusterNode.start(config, JoinIndexProvider.NONE, _ -> floors, new SimpleMeterRegistry()));
        if (!founded && IntStream.range(0, seeds.size()).allMatch(running::containsKey)) {
            founded = true;
            node(node).found(PATIENCE);
        }
        return node(node);
    }

    ClusterNode node(int node) {
        return running.get(node);
    }

    private ClusterNode any() {
        return node(Collections.min(running.keySet()));
    }

    Admin admin() {
        return any().admin();
    }

    /** As the first node that has any sees it: one that has just started knows nothing yet. */
    ClusterState state() {
        return running.keySet().stream()
                .sorted()
                .map(node -> node(node).catalog().state())
                .filter(state -> state.version() > 0)
                .findFirst()
                .orElse(ClusterState.EMPTY);
    }

    List<GroupInfo> groups(String index) {
        return state().requireIndex(index).groups();
    }

    void crash(int... nodes) {
        Arrays.stream(nodes).parallel().forEach(node -> running.remove(node).halt());
    }

    /** Crashes a node, and waits until no only replica would need its word after a crash of its own. */
    void crashAndExcuse(int node) {
        crash(node);
        eventually()
                .until(() -> running.values().stream()
                        .filter(other -> state().metadata()
                                .members()
                                .contains(other.transport().self()))
                        .map(voter -> (TestimonyLog) voter.metadataBlob())
                        .map(log -> new Findings(log.testimony(), List.of(name(node)), log.witnessRoll()))
                        .allMatch(findings -> state().dataGroups()
                                .allMatch(
                                        group -> findings.awaitedBy(group.id()).isEmpty())));
    }

    interface Deafness extends AutoCloseable {
        @Override
        void close();
    }

    /** Hangs the thread by which a node hears the metadata, and waits until it is listed as down. It must not be a voter. */
    Deafness deafen(int node) {
        CompletableFuture<Void> woken = new CompletableFuture<>();
        ((MetadataClient) node(node).catalog()).listen(_ -> woken.join());
        admin().putUser("news", Optional.of(UUID.randomUUID().toString()), Optional.of(Rights.NONE), Optional.empty());
        eventually().until(() -> !state().isUp(name(node)));
        return () -> woken.complete(null);
    }

    void stop(int node) {
        running.remove(node).close();
    }

    void wipe(int node) throws IOException {
        IOUtils.rm(disk(node));
    }

    Path copyDisk(int node) throws IOException {
        Path replica = root.resolve("replica-of-" + name(node));
        try (Stream<Path> files = Files.walk(disk(node))) {
            for (Path file : files.toList()) {
                Files.copy(file, replica.resolve(disk(node).relativize(file)));
            }
        }
        return replica;
    }

    void restoreDisk(int node, Path replica) throws IOException {
        wipe(node);
        Files.move(replica, disk(node));
    }

    /** As if an earlier build had last run on their folders, so that none can tell that the metadata has gone back. */
    void forgetStoredStates(int... nodes) throws IOException {
        for (int node : nodes) {
            IOUtils.rm(disk(node).resolve("state"));
        }
    }

    /** The first health, as that node sees it, to have a problem with this text. */
    Health awaitProblem(int node, String part) {
        return eventually()
                .until(
                        () -> node(node).admin().health().join(),
                        health -> health.problems().toString().contains(part));
    }

    /** For nodes that an override gave up, and that must not have joined by themselves, for this reason. */
    TestCluster rejoin(String reason, int... nodes) {
        try (Stalls stalls = new Stalls(root)) {
            for (int node : nodes) {
                eventually().pollInSameThread().until(() -> tryToRejoin(node, reason, stalls));
            }
        }
        return this;
    }

    /** A stall may cost the other history its leader just after the advice. The command is then refused, and changes nothing. */
    private boolean tryToRejoin(int node, String reason, Stalls stalls) {
        Health health = awaitProblem(node, reason);
        assertThat(health.status()).isEqualTo(Health.Status.RED);
        assertThat(health.problems().toString()).containsOnlyOnce("cutline admin rejoin");
        assertThat(node(node).joined()).isNotDone();
        CompletableFuture<Boolean> joined = node(node).rejoin(_ -> {});
        eventually().until(joined::isDone);
        if (joined.isCompletedExceptionally() && stalls.anyLasted(Duration.ofMillis(250))) {
            assertThat(joined.exceptionNow())
                    .hasMessageContaining("no other history of the metadata that has a leader");
            return false;
        }
        assertThat(joined).isCompletedWithValue(true);
        return true;
    }

    Health awaitHealth(Health.Status status) {
        running.values().forEach(node -> assertThat(node.joined()).succeedsWithin(PATIENCE));
        Health health = admin().awaitHealth(status, PATIENCE).join();
        assertThat(health.status().isAtLeast(status))
                .as("%s, but: %s", status, health.problems())
                .isTrue();
        return health;
    }

    Health awaitGreen() {
        return awaitHealth(Health.Status.GREEN);
    }

    void createIndex(String name, int shards, int replicas) {
        admin().createIndex(name, new IndexSettings(shards, replicas, 65_000), MAPPING)
                .join();
    }

    /** Adds new documents, all of which must be acknowledged. */
    void write(String index, int count) {
        write(any(), index, count);
    }

    void write(ClusterNode through, String index, int count) {
        long first = acknowledged.getOrDefault(index, 0L);
        List<Write> writes = LongStream.range(first, first + count)
                .<Write>mapToObj(n -> new Write.Index(
                        "d" + n, ("{\"n\":" + n + "}").getBytes(StandardCharsets.UTF_8), Optional.empty()))
                .toList();
        assertThat(through.documents()
                        .write(state().requireIndex(index), writes)
                        .join())
                .allMatch(WriteResult.Applied.class::isInstance);
        acknowledged.put(index, first + count);
    }

    long count(String index) {
        return any().documents().count(state().requireIndex(index)).join();
    }

    /** The leaders have every acknowledged document, and so in time has each replica. */
    void assertNothingLost(String index) {
        assertEveryReplicaHas(index, acknowledged.get(index));
    }

    void assertEveryReplicaHas(String index, long expected) {
        assertThat(count(index)).isEqualTo(expected);
        eventually()
                .untilAsserted(() -> assertThat(admin().health().join().replicas().stream()
                                .filter(replica -> replica.index().equals(index))
                                .mapToLong(replica -> replica.docs().orElse(0))
                                .sum())
                        .isEqualTo(expected
                                * (state().requireIndex(index).settings().replicas() + 1)));
    }

    void assertIsKeptAsForgotten(int node, GroupInfo group) {
        eventually()
                .ignoreExceptions()
                .untilAsserted(() -> assertThat(disk(node).resolve("forgotten"))
                        .isDirectoryRecursivelyContaining("glob:**/" + group.id() + "-*/whole"));
    }

    @Override
    public void close() throws IOException {
        crash(running.keySet().stream().mapToInt(node -> node).toArray());
        reservation.close();
    }
}
