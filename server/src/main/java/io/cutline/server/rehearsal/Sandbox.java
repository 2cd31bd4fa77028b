package io.cutline.server.rehearsal;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Mapping;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.ThreadScheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.core.settings.NodeSettings;
import io.cutline.cut.Cut;
import io.cutline.cut.CutLease;
import io.cutline.cut.Cuts;
import io.cutline.exec.coordinator.EngineSettings;
import io.cutline.exec.coordinator.QueryEngine;
import io.cutline.joinindex.SlabJoinIndexProvider;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.MetadataView;
import io.cutline.net.health.PeerHealth;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Write;
import io.cutline.shard.store.LuceneShardStore;
import io.cutline.sql.session.SqlService;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** SQL over shards of its own. It shares nothing with the node but the JVM, and has no log and no port. */
final class Sandbox implements MetadataView, Cuts, AutoCloseable {
    private static final int SHARDS = 8;

    private final ThreadScheduler timers = new ThreadScheduler("rehearsal-timers");
    private final Map<UUID, Held> indices = new ConcurrentHashMap<>();
    private final Path folder;
    private final LuceneShardStore store;
    private final QueryEngine engine;
    final SqlService sql;
    private volatile ClusterState state = ClusterState.EMPTY;
    private long entries;

    private record Held(IndexInfo index, Map<Integer, Shard> shards) {}

    Sandbox(Path folder) {
        this.folder = folder;
        MemoryPool pool = MemoryPool.of(NodeSettings.inForce());
        CpuScheduler cpu = new CpuScheduler(2);
        store = new LuceneShardStore(ProjectionMode.inForce(), SlabJoinIndexProvider::new, pool, cpu, System::nanoTime);
        Transport transport = new Mirror();
        var host = new QueryEngine.Host(
                new PeerHealth(transport, timers),
                timers,
                this,
                (index, _, shard) -> Optional.of(indices.get(index).shards.get(shard)),
                store,
                folder.resolve("spill"));
        engine = new QueryEngine(host, EngineSettings.fromSystem(), pool, cpu, new SimpleMeterRegistry());
        sql = new SqlService(this, this, engine, transport, timers, InstantSource.system());
        store.numberings()
                .proposeThrough((index, shard, entry) ->
                        CompletableFuture.runAsync(() -> apply(indices.get(index), shard, List.of(entry)), timers));
    }

    void create(String name, Mapping mapping) throws IOException {
        var settings = new IndexSettings(SHARDS, 0, IndexSettings.DEFAULT.maxTermsCount());
        List<GroupInfo> groups = List.of(half(0, Mirror.HERE), half(SHARDS / 2, "there"));
        Held held =
                new Held(new IndexInfo(name, UUID.randomUUID(), 0, true, settings, mapping, groups), new HashMap<>());
        for (int shard = 0; shard < SHARDS; shard++) {
            var own = new ShardStore.Settings(held.index.uuid(), 2 * shard / SHARDS, shard, settings.maxTermsCount());
            held.shards.put(
                    shard, store.open(Files.createDirectories(folder.resolve(name + "-" + shard)), own, _ -> {}));
        }
        indices.put(held.index.uuid(), held);
        Map<String, IndexInfo> byName = new HashMap<>(state.indices());
        byName.put(name, held.index);
        state = new ClusterState(byName.size(), Map.of(), byName);
    }

    private static GroupInfo half(int firstShard, String node) {
        return new GroupInfo(UUID.randomUUID(), firstShard, SHARDS / 2, List.of(node), List.of(node));
    }

    void write(String name, List<Write> writes) {
        Held held = indices.get(state.requireIndex(name).uuid());
        writes.stream()
                .collect(Collectors.groupingBy(write -> held.index.shardOf(write.id())))
                .forEach((shard, own) -> apply(held, shard, own));
    }

    private synchronized void apply(Held held, int shard, List<Write> writes) {
        try {
            held.shards.get(shard).apply(new Shard.Stamp(++entries, 1, 0), held.index.mapping(), writes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Turns the rows so far into segments. */
    void flush() throws IOException {
        for (Held held : indices.values()) {
            for (Shard shard : held.shards.values()) {
                shard.commit();
            }
        }
    }

    @Override
    public ClusterState state() {
        return state;
    }

    @Override
    public CompletableFuture<ClusterState> sync() {
        return completedFuture(state);
    }

    @Override
    public Standing standingOf(IndexInfo index) {
        return Standing.UNKNOWN;
    }

    @Override
    public synchronized CompletableFuture<CutLease> acquire(Wanted wanted) {
        record Lease(Cut cut, long ageMillis) implements CutLease {
            @Override
            public void close() {}
        }
        Map<UUID, Cut.Numbers> numbers = new HashMap<>();
        indices.forEach((index, held) -> {
            long[] seqNos = new long[SHARDS];
            Arrays.setAll(seqNos, shard -> held.shards.get(shard).maxSeqNo());
            numbers.put(index, new Cut.Numbers(0, seqNos));
        });
        return completedFuture(new Lease(new Cut(entries, numbers, state.version()), 0));
    }

    @Override
    public void close() {
        timers.close();
        engine.close();
        store.close();
    }

    /** Answers for every node, and encodes what would travel. */
    private static final class Mirror implements Transport {
        static final String HERE = "here";

        private final Map<String, Handler<byte[], byte[]>> handlers = new ConcurrentHashMap<>();

        @Override
        public String self() {
            return HERE;
        }

        @Override
        public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, Duration timeout) {
            return handlers.get(rpc.name())
                    .handle(HERE, rpc.request().encode(request))
                    .thenApply(rpc.reply()::decode);
        }

        @Override
        public <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler) {
            handlers.put(
                    rpc.name(),
                    (from, request) ->
                            handler.handle(from, rpc.request().decode(request)).thenApply(rpc.reply()::encode));
        }
    }
}
