package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Write;
import io.cutline.shard.Write.Pinning.Step;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.JoinIndices;
import io.cutline.shard.join.Morsels;
import io.cutline.shard.join.NumberSource;
import io.cutline.shard.join.Origin;
import io.cutline.shard.numbering.KeysByNumber;
import io.cutline.shard.numbering.Renumbering;
import io.cutline.shard.numbering.Selection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two shards of orders join one of suppliers at a pin, on a manual clock. Each document is a key and a number. */
class PinnedJoinsTest {
    private static final UUID PIN = new UUID(0, 1);
    private static final UUID SUPPLIERS = new UUID(2, 2);
    private static final Column KEY = OneShard.COLUMNS.get(1);
    private static final int KEYS = 300;

    @TempDir
    Path folder;

    private final SplittableRandom random = new SplittableRandom(31);
    private final ManualBackground background = new ManualBackground();
    private LuceneShardStore store;
    private Replica suppliers;
    private List<Replica> orders;
    private int spellings;

    private record Row(String key, long n) {}

    private final class Replica {
        final Shard shard;
        final Map<String, Row> rows = new HashMap<>();
        List<Row> pinned;
        long seqNo;

        Replica(UUID index, int number) throws IOException {
            Path own = Files.createDirectories(folder.resolve(index + "-" + number));
            shard = store.open(own, new ShardStore.Settings(index, 0, number, OneShard.MAX_TERMS), _ -> {});
        }

        void apply(List<Write> writes) throws IOException {
            shard.apply(new Shard.Stamp(shard.appliedLogIndex() + 1, 1, 0), OneShard.MAPPING, writes);
        }

        /** Writes or deletes so many of so many ids. */
        void change(int count, int ids) throws IOException {
            List<Write> writes = new ArrayList<>();
            for (int i = 0; i < count; i++) {
                String id = "d" + random.nextInt(ids);
                Row row = new Row("k" + random.nextInt(KEYS), random.nextInt(50));
                boolean deletes = random.nextInt(5) == 0 && rows.remove(id) != null;
                writes.add(deletes ? new Write.Delete(id, Optional.empty()) : OneShard.document(id, row.key, row.n));
                if (!deletes) {
                    rows.put(id, row);
                }
            }
            apply(writes);
        }

        void pin() throws IOException {
            apply(List.of(new Write.Pinning(PIN, Step.HOLD), new Write.Pinning(PIN, Step.FIX)));
            seqNo = shard.maxSeqNo();
            pinned = List.copyOf(rows.values());
        }

        ShardReader open() {
            return ((Shard.Opened.Ready) shard.pins().openReader(PIN, seqNo)).reader();
        }
    }

    private void start(MemoryPool pool, int ordersEach) throws IOException {
        Limits limits = new Limits(pool, 1 << 26, Duration.ofSeconds(60), 1 << 30);
        store = TestStores.create(limits, background::nanoTime, background, LuceneShardStore::map);
        store.pinnedJoins().learnFrom(new Speller());
        suppliers = new Replica(SUPPLIERS, 0);
        orders = List.of(new Replica(OneShard.INDEX, 0), new Replica(OneShard.INDEX, 1));
        for (Replica replica : all()) {
            int ids = replica.equals(suppliers) ? KEYS : ordersEach;
            replica.change(2 * ids, ids);
            replica.pin();
        }
    }

    private static MemoryPool poolWith(long columnBytes) {
        return MemoryPool.withLimits(Map.of(MemoryUse.COLUMNS, columnBytes));
    }

    private List<Replica> all() {
        return List.of(suppliers, orders.get(0), orders.get(1));
    }

    /** Replaces some rows, and lets merges move them to archives. */
    private void age() throws IOException {
        for (Replica replica : all()) {
            replica.change(replica.pinned.size(), replica.pinned.size());
            replica.shard.commit();
        }
        pass(100);
        for (Replica replica : all()) {
            replica.shard.commit();
        }
        pass(1);
    }

    private void pass(int seconds) {
        for (int second = 0; second < seconds; second++) {
            background.pass(1);
            background.runAll();
        }
    }

    @AfterEach
    void stop() {
        store.close();
    }

    private static Expr below(long bound) {
        return Exprs.compare(Op.LT, OneShard.N, new Expr.Literal(Type.BIGINT, bound));
    }

    /** Each pair as the supplier's number and then the order's column. Empty if it is declined for good. */
    private Optional<List<String>> join(List<Replica> some, long supplierBound, long orderBound, int column) {
        Selection selected;
        try (ShardReader reader = suppliers.open()) {
            selected = store.pinnedJoins()
                    .numberings(PIN)
                    .scanner(
                            SUPPLIERS, KEY, new ScanSpec(OneShard.COLUMNS, below(supplierBound), List.of(), List.of(2)))
                    .select(List.of(reader), MemoryAccount.small());
        }
        var join = new IndexJoin(
                1, new Origin(SUPPLIERS, 1, KEY), selected.sets(), new int[1], false, IndexJoin.Match.PAIRS);
        List<Column> columns = List.of(Column.ID, KEY, OneShard.COLUMNS.get(2), KEY);
        var spec = new ScanSpec(columns, below(orderBound), List.of(), List.of(1, column));
        JoinIndices indices = store.pinnedJoins().joinIndices(PIN);
        var scanner = indices.scanner(OneShard.INDEX, spec, List.of(join), MemoryAccount.small());
        List<ShardReader> readers = some.stream().map(Replica::open).toList();
        try {
            Optional<Morsels> opened = scanner.open(readers, 0, join.size(), MemoryAccount.small());
            while (opened.isEmpty() && indices.readiness().isWorthAwaiting(OneShard.INDEX)) {
                background.runAll();
                opened = scanner.open(readers, 0, join.size(), MemoryAccount.small());
            }
            return opened.map(morsels -> {
                List<List<Object>> rows = new ArrayList<>();
                IntStream.range(0, morsels.count())
                        .forEach(at -> morsels.scan(at, Optional.empty(), batch -> rows.addAll(Scans.boxed(batch))));
                return rows.stream()
                        .map(row -> selected.values()
                                        .row(((Long) row.get(0)).intValue())
                                        .getFirst() + " " + row.get(1))
                        .sorted()
                        .toList();
            });
        } finally {
            readers.forEach(ShardReader::close);
        }
    }

    /** @param column 2 for the order's number, and 3 for its key */
    private void assertJoins(List<Replica> some, long supplierBound, long orderBound, int column) {
        List<String> expected = new ArrayList<>();
        for (Row supplier : suppliers.pinned) {
            some.stream()
                    .flatMap(replica -> replica.pinned.stream())
                    .filter(order ->
                            order.key.equals(supplier.key) && supplier.n < supplierBound && order.n < orderBound)
                    .forEach(order -> expected.add(supplier.n + " " + (column == 2 ? order.n : order.key)));
        }
        assertThat(expected).isNotEmpty();
        assertThat(join(some, supplierBound, orderBound, column))
                .contains(expected.stream().sorted().toList());
    }

    @Test
    void anIndexThatIsBuiltBeforeMergesGetsItsNextColumnsAfterThem() throws IOException {
        start(poolWith(1 << 26), 3000);
        assertJoins(orders, 20, 30, 2);
        int learnt = spellings;
        age();
        age();
        assertThat(all())
                .allMatch(replica -> replica.shard.pins().report().total().versions() > 0);
        assertJoins(orders, 50, 50, 3);
        assertJoins(orders.subList(1, 2), 10, 40, 2);
        assertThat(spellings).isEqualTo(learnt);
    }

    @Test
    void shardsThatComeLaterGetAnIndexOfTheirOwnFromSegmentsAndArchives() throws IOException {
        start(poolWith(1 << 26), 3000);
        age();
        assertJoins(orders.subList(0, 1), 25, 50, 2);
        age();
        assertJoins(orders, 40, 10, 3);
    }

    @Test
    void nothingIsLeftOnceThePinIsReleased() throws IOException {
        start(poolWith(1 << 26), 500);
        assertJoins(orders, 50, 50, 3);
        pass(2);
        assertThat(store.pinnedJoins().bytes()).isPositive();
        for (Replica replica : all()) {
            replica.apply(List.of(new Write.Pinning(PIN, Step.RELEASE)));
        }
        pass(2);
        assertThat(store.pinnedJoins().bytes()).isZero();
    }

    @Test
    void nothingIsLeftAfterAnHourWithoutAJoinAndTheNextBuildsItAgain() throws IOException {
        start(poolWith(1 << 26), 500);
        assertJoins(orders, 50, 50, 2);
        pass(3602);
        assertThat(store.pinnedJoins().bytes()).isZero();
        assertJoins(orders, 50, 50, 2);
    }

    @Test
    void aNodeWithoutRoomDeclinesAndDoesNotTryAgainForEachJoin() throws IOException {
        start(poolWith(900 << 10), 20_000);
        assertThat(join(orders, 50, 50, 2)).isEmpty();
        int tried = spellings;
        assertThat(tried).isPositive();
        assertThat(store.pinnedJoins().bytes()).isLessThan(1 << 10);
        pass(60);
        assertThat(join(orders, 50, 50, 2)).isEmpty();
        assertThat(spellings).isEqualTo(tried);
    }

    /** K31. At the real size the live join index fills the heap, and a named cut's could lie only there. */
    @Test
    void expectedToFailOneIsBuiltBesideALiveJoinIndexThatFillsTheHeap() throws IOException {
        start(poolWith(1 << 26), 20_000);
        store.columns().chargeProjections(store.columns().budgetBytes());

        assertThat(join(orders, 50, 50, 2)).isEmpty();
    }

    /** It answers with a few keys at a time. */
    private final class Speller implements NumberSource {
        @Override
        public CompletableFuture<List<Optional<KeysByNumber>>> spell(List<Range> ranges) {
            spellings++;
            return CompletableFuture.completedFuture(ranges.stream()
                    .map(range -> store.numberings()
                            .spell(
                                    suppliers.shard,
                                    range.name(),
                                    range.from(),
                                    Math.min(range.to(), range.from() + 70)))
                    .toList());
        }

        @Override
        public CompletableFuture<List<Optional<Renumbering>>> renumbering(List<Range> ranges) {
            throw new AssertionError("a pin has one epoch");
        }
    }
}
