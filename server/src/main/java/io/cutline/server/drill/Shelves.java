package io.cutline.server.drill;

import io.cutline.cluster.data.LocalShards;
import io.cutline.cluster.state.Catalog;
import io.cutline.cluster.state.ClusterState;
import io.cutline.cluster.state.GroupInfo;
import io.cutline.cluster.state.IndexInfo;
import io.cutline.cluster.state.IndexSettings;
import io.cutline.cluster.state.NodeInfo;
import io.cutline.cut.Cut;
import io.cutline.cut.CutLease;
import io.cutline.cut.Cuts;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Write;
import io.cutline.shard.store.LuceneShardStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;

/** The {@link Library} in real shards, standing in for the whole index tier. One thread writes and takes cuts, so they are never torn. */
final class Shelves implements Catalog, Cuts, AutoCloseable {
    static final List<String> NODES = List.of("a", "b");
    private static final int GROUPS = 4;

    private record Lease(Cut cut, long ageMillis) implements CutLease {
        @Override
        public void close() {}
    }

    private final Path folder;
    private final RandomGenerator random;
    private final LuceneShardStore store = new LuceneShardStore(System::nanoTime);
    private final Map<UUID, List<Shard>> shards = new HashMap<>();
    private final ClusterState state;
    private long entries;
    private volatile Cut cut;

    Shelves(Path folder, RandomGenerator random) {
        this.folder = folder;
        this.random = random;
        state = new ClusterState(
                1,
                NODES.stream()
                        .collect(Collectors.toMap(
                                name -> name, name -> new NodeInfo(name, "", "", "", "", true, false))),
                Stream.of(Library.values()).collect(Collectors.toMap(Library::table, Shelves::describe)));
    }

    private static IndexInfo describe(Library table) {
        int each = table.shards / GROUPS;
        List<GroupInfo> groups = IntStream.range(0, GROUPS)
                .mapToObj(group -> {
                    List<String> holders = group < NODES.size() ? List.of(NODES.get(group)) : NODES;
                    return new GroupInfo(UUID.randomUUID(), group * each, each, holders, holders);
                })
                .toList();
        IndexSettings settings = new IndexSettings(table.shards, 1, IndexSettings.DEFAULT.maxTermsCount());
        return new IndexInfo(table.table(), UUID.randomUUID(), 0, true, settings, Library.MAPPING, groups);
    }

    void fill() throws IOException {
        for (Library table : Library.values()) {
            IndexInfo index = state.requireIndex(table.table());
            List<Shard> opened = new ArrayList<>();
            shards.put(index.uuid(), opened);
            for (int shard = 0; shard < table.shards; shard++) {
                ShardStore.Settings settings = new ShardStore.Settings(
                        index.uuid(),
                        index.groupOf(shard).firstShard(),
                        shard,
                        index.settings().maxTermsCount());
                opened.add(
                        store.open(Files.createDirectories(folder.resolve(table.table() + shard)), settings, _ -> {}));
            }
            for (int row = 0; row < table.rows; row++) {
                put(table, row);
            }
            for (Shard shard : opened) {
                shard.commit();
            }
        }
    }

    /** Replaces a few rows, takes a cut, and replaces more, so that readers have something to rewind. */
    void churn() throws IOException {
        replaceSome();
        Map<UUID, Cut.Numbers> numbers = new HashMap<>();
        shards.forEach((index, all) -> numbers.put(
                index,
                new Cut.Numbers(0, all.stream().mapToLong(Shard::maxSeqNo).toArray())));
        cut = new Cut(entries, numbers);
        replaceSome();
    }

    private void replaceSome() throws IOException {
        for (Library table : Library.values()) {
            for (int i = 0; i < table.rows / Library.BOOKS.rows; i++) {
                put(table, random.nextInt(table.rows));
            }
        }
    }

    private void put(Library table, int row) throws IOException {
        IndexInfo index = state.requireIndex(table.table());
        Write write = new Write.Index(
                String.valueOf(row), table.source(row, random).getBytes(StandardCharsets.UTF_8), Optional.empty());
        shards.get(index.uuid())
                .get(index.shardOf(write.id()))
                .apply(new Shard.Stamp(entries++, 1, 0), Library.MAPPING, List.of(write));
    }

    ShardStore store() {
        return store;
    }

    LocalShards heldBy(String node) {
        return (index, _, shard) -> state.indices().values().stream()
                .filter(known -> known.uuid().equals(index)
                        && known.groupOf(shard).members().contains(node))
                .findAny()
                .map(_ -> shards.get(index).get(shard));
    }

    @Override
    public ClusterState state() {
        return state;
    }

    @Override
    public CompletableFuture<ClusterState> sync() {
        return CompletableFuture.completedFuture(state);
    }

    @Override
    public Standing standingOf(IndexInfo index) {
        return Standing.UNKNOWN;
    }

    @Override
    public CompletableFuture<CutLease> acquire(Wanted wanted) {
        return CompletableFuture.completedFuture(new Lease(cut, 0));
    }

    @Override
    public void close() throws IOException {
        store.close();
        IOUtils.rm(folder);
    }
}
