package io.cutline.exec.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import io.cutline.cluster.data.LocalShards;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Mapping;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.rpc.ThreadScheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.core.settings.NodeSettings;
import io.cutline.cut.Cut;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.joinindex.SlabJoinIndexProvider;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.NodeInfo;
import io.cutline.net.health.PeerHealth;
import io.cutline.plan.logical.Plan;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.shard.join.JoinIndices;
import io.cutline.shard.numbering.Numberings;
import io.cutline.shard.store.LuceneShardStore;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Four engines over real shards, two replicas of each. The last node holds none, so it must ask for its counts. */
public class TestCluster implements AutoCloseable {
    public static final List<String> NODES = List.of("n0", "n1", "n2", "n3");
    public static final EngineSettings SETTINGS = settings(8 << 20);

    private record Place(String node, UUID index, int shard) {}

    private record Node(LuceneShardStore store, QueryEngine engine, QueryEngine.Host host, MeterRegistry meters) {}

    public final TestNetwork network = new TestNetwork();
    private final Path folder;
    private final ThreadScheduler scheduler = new ThreadScheduler("test");
    private final Map<String, Node> nodes = new TreeMap<>();
    private final Map<Place, Shard> shards = new ConcurrentHashMap<>();
    private final Map<String, IndexInfo> indices = new ConcurrentHashMap<>();
    private final Map<String, NodeInfo> members = new ConcurrentHashMap<>();
    private long logIndex;

    public TestCluster(Path folder, EngineSettings settings) {
        this(folder, settings, ProjectionMode.inForce());
    }

    public TestCluster(Path folder, EngineSettings settings, ProjectionMode projections) {
        this(folder, settings, projections, (_, store) -> store.joinIndices());
    }

    /** @param joinIndices gives those that a node's engine is to use */
    TestCluster(
            Path folder,
            EngineSettings settings,
            ProjectionMode projections,
            BiFunction<String, ShardStore, JoinIndices> joinIndices) {
        this(folder, settings, projections, joinIndices, UnaryOperator.identity());
    }

    /** With other nodes than the usual four. */
    TestCluster(Path folder, EngineSettings settings, List<String> names) {
        this(
                folder,
                settings,
                ProjectionMode.inForce(),
                (_, store) -> store.joinIndices(),
                UnaryOperator.identity(),
                names);
    }

    TestCluster(
            Path folder,
            EngineSettings settings,
            ProjectionMode projections,
            BiFunction<String, ShardStore, JoinIndices> joinIndices,
            UnaryOperator<Numberings> numberings) {
        this(folder, settings, projections, joinIndices, numberings, NODES);
    }

    private TestCluster(
            Path folder,
            EngineSettings settings,
            ProjectionMode projections,
            BiFunction<String, ShardStore, JoinIndices> joinIndices,
            UnaryOperator<Numberings> numberings,
            List<String> names) {
        this.folder = folder;
        MetadataView catalog = new MetadataView() {
            @Override
            public ClusterState state() {
                return new ClusterState(1, members, indices);
            }

            @Override
            public CompletableFuture<ClusterState> sync() {
                return CompletableFuture.completedFuture(state());
            }
        };
        for (String name : names) {
            LuceneShardStore store = new LuceneShardStore(
                    projections,
                    SlabJoinIndexProvider::new,
                    MemoryPool.of(NodeSettings.inForce()),
                    new CpuScheduler(1),
                    System::nanoTime);
            store.numberings().proposeThrough(this::renumber);
            LocalShards local = (index, _, shard) -> Optional.ofNullable(shards.get(new Place(name, index, shard)));
            MeterRegistry meters = new SimpleMeterRegistry();
            var host = new QueryEngine.Host(
                    new PeerHealth(network.join(name), scheduler),
                    scheduler,
                    catalog,
                    local,
                    with(store, joinIndices.apply(name, store), numberings.apply(store.numberings())),
                    spillFolder(name));
            QueryEngine engine = new QueryEngine(host, settings, meters);
            nodes.put(name, new Node(store, engine, host, meters));
        }
    }

    private static ShardStore with(ShardStore store, JoinIndices indices, Numberings numberings) {
        return indices.equals(store.joinIndices()) && numberings.equals(store.numberings())
                ? store
                : Reflection.newProxy(ShardStore.class, (_, method, args) -> {
                    try {
                        return switch (method.getName()) {
                            case "joinIndices" -> indices;
                            case "numberings" -> numberings;
                            default -> method.invoke(store, args);
                        };
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }

    public Path spillFolder(String node) {
        return folder.resolve(node + "-spill");
    }

    public static EngineSettings settings(long pageBytes) {
        return new EngineSettings(256 << 20, 512 << 20, 2, pageBytes);
    }

    /** Makes an index with two shards in each of its groups. */
    public void create(String name, Mapping mapping, int groupCount, int maxTerms) throws IOException {
        create(name, mapping, groupCount, maxTerms, group -> List.of(NODES.get(group % 3), NODES.get((group + 1) % 3)));
    }

    void create(String name, Mapping mapping, int groupCount, int maxTerms, IntFunction<List<String>> membersOf)
            throws IOException {
        UUID uuid = UUID.randomUUID();
        List<GroupInfo> groups = new ArrayList<>();
        for (int group = 0; group < groupCount; group++) {
            List<String> members = membersOf.apply(group);
            groups.add(new GroupInfo(UUID.randomUUID(), 2 * group, 2, members, members));
        }
        var settings = new IndexSettings(2 * groupCount, 1, maxTerms);
        IndexInfo index = new IndexInfo(name, uuid, 0, true, settings, mapping, groups);
        for (int shard = 0; shard < settings.shards(); shard++) {
            for (String node : index.groupOf(shard).members()) {
                Path path = Files.createDirectories(folder.resolve(node + "-" + uuid + "-" + shard));
                var own = new ShardStore.Settings(uuid, shard / 2, shard, maxTerms);
                Shard replica = nodes.get(node).store().open(path, own, _ -> {});
                replica.lease("test", -1, Duration.ofHours(1));
                shards.put(new Place(node, uuid, shard), replica);
            }
        }
        indices.put(name, index);
    }

    /** Writes rows, which have a value for each field of the mapping, under the ids 0 and up. */
    public void load(String name, List<List<Object>> rows) throws IOException {
        write(
                name,
                IntStream.range(0, rows.size())
                        .mapToObj(id -> put(name, "" + id, rows.get(id)))
                        .toList());
    }

    public Write put(String name, String id, List<Object> row) {
        return new Write.Index(
                id, json(indices.get(name).mapping(), row).getBytes(StandardCharsets.UTF_8), Optional.empty());
    }

    public synchronized void write(String name, List<Write> all) throws IOException {
        IndexInfo index = indices.get(name);
        Map<Integer, List<Write>> byShard = new TreeMap<>();
        all.forEach(write -> byShard.computeIfAbsent(index.shardOf(write.id()), _ -> new ArrayList<>())
                .add(write));
        Shard.Stamp stamp = new Shard.Stamp(logIndex++, 1, 0);
        for (var writes : byShard.entrySet()) {
            for (String node : index.groupOf(writes.getKey()).members()) {
                Shard replica = shards.get(new Place(node, index.uuid(), writes.getKey()));
                assertThat(replica.apply(stamp, index.mapping(), writes.getValue()))
                        .hasOnlyElementsOfType(WriteResult.Applied.class);
            }
        }
    }

    /** Stands in for a shard's log. */
    private synchronized CompletableFuture<?> renumber(UUID index, int shard, Write.Renumber entry) {
        Shard.Stamp stamp = new Shard.Stamp(logIndex++, 1, 0);
        Mapping mapping = indices.values().stream()
                .filter(each -> each.uuid().equals(index))
                .findAny()
                .orElseThrow()
                .mapping();
        try {
            for (String node : nodes.keySet()) {
                Shard replica = shards.get(new Place(node, index, shard));
                if (replica != null) {
                    replica.apply(stamp, mapping, List.of(entry));
                }
            }
            return CompletableFuture.completedFuture(null);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** The node no longer serves its replicas, though the catalog still names it. */
    public synchronized void closeReplicas(String node) {
        for (Place place : List.copyOf(shards.keySet())) {
            if (place.node().equals(node)) {
                shards.remove(place).close();
            }
        }
    }

    /** Turns the rows in memory into segments, on one node's replicas. */
    public void commit(String node) throws IOException {
        for (var replica : shards.entrySet()) {
            if (replica.getKey().node().equals(node)) {
                replica.getValue().commit();
            }
        }
    }

    private static String json(Mapping mapping, List<Object> row) {
        List<String> fields = new ArrayList<>();
        for (Mapping.Field field : mapping.fields()) {
            Object value = row.get(fields.size());
            fields.add("\"" + field.name() + "\":" + (value instanceof String text ? '"' + text + '"' : value));
        }
        return "{" + String.join(",", fields) + "}";
    }

    /** Everything written so far. */
    public Cut cut() {
        Map<UUID, Cut.Numbers> numbers = new HashMap<>();
        for (IndexInfo index : indices.values()) {
            long[] seqNos = new long[index.settings().shards()];
            Arrays.setAll(
                    seqNos,
                    shard -> shards.get(new Place(index.groupOf(shard).members().getFirst(), index.uuid(), shard))
                            .maxSeqNo());
            numbers.put(index.uuid(), new Cut.Numbers(0, seqNos));
        }
        return new Cut(1, numbers);
    }

    /** Pins everything written so far, on every replica. */
    synchronized Cut nameCut() throws IOException {
        UUID pin = UUID.randomUUID();
        Shard.Stamp stamp = new Shard.Stamp(logIndex++, 1, 0);
        List<Write> entries = List.of(
                new Write.Pinning(pin, Write.Pinning.Step.HOLD), new Write.Pinning(pin, Write.Pinning.Step.FIX));
        for (IndexInfo index : indices.values()) {
            for (var replica : shards.entrySet()) {
                if (replica.getKey().index().equals(index.uuid())) {
                    replica.getValue().apply(stamp, index.mapping(), entries);
                }
            }
        }
        return new Cut(1, cut().indices(), 0, List.of(), Optional.of(new Cut.Name("named", pin)));
    }

    PeerHealth health(String node) {
        return nodes.get(node).host().health();
    }

    Transport transport(String node) {
        return nodes.get(node).host().transport();
    }

    public QueryEngine engine(String node) {
        return nodes.get(node).engine();
    }

    /** Lists the node among the cluster's members, and gives its place there, for a layer above the engine. */
    protected QueryEngine.Host join(String node) {
        members.put(node, new NodeInfo(node, "", "", "", "", true, false));
        return nodes.get(node).host();
    }

    protected MeterRegistry meters(String node) {
        return nodes.get(node).meters();
    }

    protected Map<String, IndexInfo> indices() {
        return Map.copyOf(indices);
    }

    public Engine.Query query(Plan plan, Cut cut) {
        return query(plan, cut, Engine.DynamicFilterMode.AUTO);
    }

    public Engine.Query query(Plan plan, Cut cut, Engine.DynamicFilterMode dynamicFilterMode) {
        return new Engine.Query(plan, List.of(), indices, cut, dynamicFilterMode);
    }

    public Execution start(String node, Plan plan) {
        return engine(node).start(query(plan, cut()));
    }

    public static List<List<Object>> rows(Execution execution) {
        List<List<Object>> rows = new ArrayList<>();
        for (Optional<Batch> batch = execution.next(); batch.isPresent(); batch = execution.next()) {
            IntStream.range(0, batch.get().rows()).mapToObj(batch.get()::row).forEach(rows::add);
        }
        return rows;
    }

    /** A gauge's sum over the nodes. */
    public double gauge(String name) {
        return nodes.values().stream()
                .mapToDouble(node -> node.meters().get(name).gauge().value())
                .sum();
    }

    /** A counter's sum over the nodes. */
    public long count(String name, String... tags) {
        return nodes.values().stream()
                .mapToLong(node ->
                        (long) node.meters().get(name).tags(tags).counter().count())
                .sum();
    }

    public long queryBytes() {
        return nodes.values().stream()
                .mapToLong(node -> node.engine().pool().child(MemoryUse.QUERIES).usedBytes())
                .sum();
    }

    public long projectedScans() {
        return nodes.values().stream()
                .mapToLong(node -> node.store().projectedScans())
                .sum();
    }

    public void awaitIdle() {
        List<String> gauges = List.of(
                "cutline.query.spill",
                "cutline.queries.running",
                "cutline.queries.queued",
                "cutline.scans.running",
                "cutline.fragments.held");
        await().atMost(Duration.ofSeconds(60)).untilAsserted(() -> {
            assertThat(queryBytes()).isZero();
            gauges.forEach(name -> assertThat(gauge(name)).as(name).isZero());
        });
    }

    @Override
    public void close() {
        nodes.values().forEach(node -> node.engine().close());
        shards.values().forEach(Shard::close);
        nodes.values().forEach(node -> node.store().close());
        scheduler.close();
    }
}
