package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Write;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.Morsels;
import io.cutline.shard.join.PlainOrigin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Two shards of {@link OneShard}'s documents on a manual clock, with a join index by their keyword that counts as large. */
final class JoinedShards implements AutoCloseable {
    static final int KEYS = 300;

    final PlainOrigin origin;
    final List<Shard> shards = new CopyOnWriteArrayList<>();
    final MemoryPool pool;
    ManualBackground background;
    LuceneShardStore store;

    private final Path root;
    private final int manyRows;

    /** Each of the origin's three shards has a hundred of the keys. */
    JoinedShards(Path root, long projectionBytes) throws IOException {
        this(root, 1L << 28, projectionBytes);
    }

    JoinedShards(Path root, long columnBytes, long projectionBytes) throws IOException {
        this(root, columnBytes, projectionBytes, 1);
    }

    JoinedShards(Path root, long columnBytes, long projectionBytes, int manyRows) throws IOException {
        this(
                root,
                MemoryPool.withLimits(Map.of(MemoryUse.COLUMNS, columnBytes, MemoryUse.PROJECTIONS, projectionBytes)),
                manyRows);
    }

    JoinedShards(Path root, MemoryPool pool, int manyRows) throws IOException {
        this.manyRows = manyRows;
        this.root = root;
        this.pool = pool;
        int[] next = {0};
        origin = new PlainOrigin(
                OneShard.COLUMNS.get(1),
                3,
                new SplittableRandom(1),
                () -> Stream.<Object>generate(() -> "k" + next[0]++)
                        .limit(KEYS / 3)
                        .toList());
        start();
    }

    void start() throws IOException {
        background = new ManualBackground();
        Limits limits = new Limits(pool, 1 << 26, Duration.ofSeconds(60), manyRows);
        store = TestStores.create(limits, background::nanoTime, background, LuceneShardStore::map);
        store.saveJoinIndicesIn(root.resolve("joins"));
        store.joinIndices().learnFrom(origin);
        shards.clear();
        for (int shard = 0; shard < 2; shard++) {
            var settings = new ShardStore.Settings(OneShard.INDEX, shard, shard, OneShard.MAX_TERMS);
            shards.add(store.open(Files.createDirectories(folderOf(shard)), settings, _ -> {}));
        }
    }

    Path folderOf(int shard) {
        return root.resolve("shard-" + shard);
    }

    List<Path> savedFiles() throws IOException {
        try (Stream<Path> files = Files.walk(root.resolve("joins"))) {
            return files.filter(Files::isRegularFile).sorted().toList();
        }
    }

    void apply(int shard, List<Write> writes) throws IOException {
        shards.get(shard)
                .apply(new Shard.Stamp(shards.get(shard).appliedLogIndex() + 1, 1, 0), OneShard.MAPPING, writes);
    }

    /** Writes the documents from one up to another to each shard. */
    void put(int from, int to, IntFunction<String> key) throws IOException {
        for (int shard = 0; shard < shards.size(); shard++) {
            apply(
                    shard,
                    IntStream.range(from, to)
                            .mapToObj(n -> OneShard.document("d" + n, key.apply(n), n))
                            .toList());
        }
    }

    void pass(int seconds) {
        for (int second = 0; second < seconds; second++) {
            background.pass(1);
            background.runAll();
        }
    }

    /** A join with all the origin's numbers. */
    JoinCheck everything() {
        return new JoinCheck(OneShard.spec(Expr.TRUE), origin.draw(1, 1, IndexJoin.Match.PAIRS));
    }

    /** Reads only the first hundred documents of each shard, which are soon checked. */
    static ScanSpec firstRows() {
        return OneShard.spec(Exprs.compare(Op.LT, OneShard.N, new Expr.Literal(Type.BIGINT, 100L)));
    }

    boolean answers(JoinCheck check) {
        return answers(
                check,
                shards.stream()
                        .map(shard -> Scans.open(shard, shard.maxSeqNo()))
                        .toList());
    }

    /** False if it is declined. Otherwise its rows must be those that the shards' own parts give. It closes the readers. */
    boolean answers(JoinCheck check, List<ShardReader> readers) {
        try (Morsels morsels = check.open(store, OneShard.INDEX, readers).orElse(null)) {
            if (morsels != null) {
                Scanner plain = store.scanner(OneShard.INDEX, check.spec());
                check.verify(
                        morsels,
                        readers.stream()
                                .flatMap(reader -> Scans.rows(plain, reader, -1).stream())
                                .toList());
                check.verifyKeys(morsels);
            }
            return morsels != null;
        } finally {
            readers.forEach(ShardReader::close);
        }
    }

    /** Numbers are learnt on a thread of their own, for which the clock does not wait. */
    void awaitAnswer(JoinCheck check) {
        long deadline = System.nanoTime() + Duration.ofMinutes(1).toNanos();
        while (!answers(check)) {
            assertThat(System.nanoTime() - deadline)
                    .as("it is declined for ever")
                    .isNegative();
            background.runAll();
        }
    }

    @Override
    public void close() {
        store.close();
        assertThat(pool.child(MemoryUse.PROJECTIONS).usedBytes())
                .as("native memory left after closing")
                .isZero();
    }
}
