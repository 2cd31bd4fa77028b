package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.value.Values;
import io.cutline.core.knob.Tuning;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.core.memory.MemoryUse;
import io.cutline.shard.BloomFilter;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The ways in which a join by numbers could give a wrong row, one at a time. Each answer is compared with nested loops. */
class JoinIndexTest {
    private static final int ROWS = 1000;

    @TempDir
    Path root;

    private JoinedShards built() throws IOException {
        JoinedShards node = new JoinedShards(root, 1 << 26);
        node.put(0, ROWS, n -> n % 10 == 0 ? "nobody's" + n % 7 : "k" + n % JoinedShards.KEYS);
        node.awaitAnswer(node.everything());
        return node;
    }

    @Test
    void aNewNumberFindsTheRowsThatItsKeyHasLongHadOrTheJoinIsDeclined() throws IOException {
        try (JoinedShards node = built()) {
            node.origin.setDown(true);
            Stream.of("nobody's3", "k1", "nobody's3", null).forEach(node.origin::add);
            assertThat(node.answers(node.everything())).isFalse();

            node.origin.setDown(false);
            node.awaitAnswer(node.everything());
            node.pass(2);
            node.put(0, ROWS / 2, _ -> "nobody's3");
            assertThat(node.answers(node.everything()))
                    .as("once its rows have moved to the number")
                    .isTrue();
        }
    }

    @Test
    void bothEpochsAnswerWhileASlabIsRewrittenAndNoKeyIsSpelledAgain() throws IOException {
        try (JoinedShards node = built()) {
            JoinCheck old = node.everything();
            node.origin.renumber(0, key -> !key.equals("k1"));
            node.origin.endOldEpochs();
            JoinCheck renumbered = node.everything();
            node.awaitAnswer(renumbered);

            for (int second = 0; second < 3; second++) {
                node.put(second, 50, n -> "k" + n);
                assertThat(node.answers(old)).isTrue();
                assertThat(node.answers(renumbered)).isTrue();
                node.pass(1);
            }
            assertThat(node.origin.numbersSpelled()).isEqualTo(JoinedShards.KEYS);
            assertThat(node.store
                            .joinIndices()
                            .locate(node.origin.origin, Vector.of(Type.TEXT, List.of("k1")))
                            .orElseThrow())
                    .extracting(set -> set.extent().name().epoch() + ": " + set.size())
                    .containsExactly("2: 0", "1: 0", "1: 0");

            node.origin.add("k1");
            node.awaitAnswer(node.everything());
        }
    }

    @Test
    void numbersThatAnOriginGivesAgainAfterALossAreLearntAfresh() throws IOException {
        try (JoinedShards node = built()) {
            IntStream.range(0, 20).forEach(n -> node.origin.add("k" + n));
            JoinCheck before = node.everything();
            node.awaitAnswer(before);

            IntStream.range(0, 3).forEach(shard -> node.origin.loseWrites(shard, () -> "nobody's1"));

            node.awaitAnswer(node.everything());
            assertThat(node.answers(before))
                    .as("nobody knows any more what they spelled")
                    .isFalse();
        }
    }

    @Test
    void aReaderBelowWhatHasBeenMergedIsDeclined() throws IOException {
        try (JoinedShards node = built()) {
            Shard shard = node.shards.getFirst();
            ShardReader old = Scans.open(shard, shard.maxSeqNo());
            node.put(0, ROWS, _ -> "k2");
            node.pass(80);

            assertThat(node.answers(node.everything(), List.of(old))).isFalse();
            assertThat(node.answers(node.everything())).isTrue();
        }
    }

    @Test
    void aLeasedNumberHoldsMergesBackOnlyWhileItIsRead() throws IOException {
        try (JoinedShards node = built()) {
            Shard shard = node.shards.getFirst();
            node.shards.forEach(each -> each.lease("an export", ROWS - 1, Duration.ofHours(1)));
            node.put(0, ROWS, _ -> "k2");
            for (int page = 0; page < 10; page++) {
                node.pass(10);
                assertThat(node.answers(node.everything(), List.of(Scans.open(shard, ROWS - 1))))
                        .isTrue();
            }

            node.pass(40);

            assertThat(node.answers(node.everything(), List.of(Scans.open(shard, ROWS - 1))))
                    .isFalse();
        }
    }

    @Test
    void aColumnOfFewValuesGetsMoreThanItsTableHolds() throws IOException {
        try (JoinedShards node = new JoinedShards(root, 1 << 26)) {
            for (int values : new int[] {256, 257, 600}) {
                node.apply(
                        0,
                        IntStream.range(0, ROWS)
                                .mapToObj(n -> OneShard.document("d" + n, "k" + n % 9, Values.mix(n % values)))
                                .toList());
                for (Op op : List.of(Op.GE, Op.LT, Op.EQ, Op.NE)) {
                    Expr filter = Exprs.compare(op, OneShard.N, new Expr.Literal(Type.BIGINT, Values.mix(256)));
                    JoinCheck check =
                            new JoinCheck(OneShard.spec(filter), node.origin.draw(1, 1, IndexJoin.Match.PAIRS));
                    node.awaitAnswer(check);
                    node.pass(20);
                    assertThat(node.answers(check)).isTrue();
                }
            }
        }
    }

    /** One key has more rows than a morsel, and only the rows in the middle of each key pass. */
    @Test
    void largeSlabsAreDividedAndLongKeysAreReadThrough() throws IOException {
        try (JoinedShards node = new JoinedShards(root, 1 << 26)) {
            IntStream.range(0, 2400).forEach(n -> node.origin.add("k" + (JoinedShards.KEYS + n % 2300)));
            node.put(0, 70_000, n -> "k" + (n % 3 == 0 ? 5 : n % 2600));
            Expr middle = Exprs.and(List.of(
                    Exprs.compare(Op.GE, OneShard.N, new Expr.Literal(Type.BIGINT, 30_000L)),
                    Exprs.compare(Op.LT, OneShard.N, new Expr.Literal(Type.BIGINT, 30_900L))));
            for (IndexJoin.Match match :
                    List.of(IndexJoin.Match.PAIRS, IndexJoin.Match.ROW_ONCE, IndexJoin.Match.MEMBER_ONCE)) {
                node.awaitAnswer(new JoinCheck(OneShard.spec(middle), node.origin.draw(1, 1, match)));
            }
        }
    }

    /** The second column of text is too long for one field, and some rows are in tails, ended, or merged out of their shards. */
    @Test
    void furtherColumnsAreAddedToTheRowsWhereTheyLie() throws IOException {
        try (JoinedShards node = new JoinedShards(root, 1 << 26)) {
            node.put(0, 20_000, n -> "k" + n % JoinedShards.KEYS);
            List<Column> columns = new ArrayList<>(List.of(OneShard.COLUMNS.get(1)));
            for (Column next : List.of(Column.SEQ_NO, OneShard.COLUMNS.get(2), Column.ID, Column.SOURCE)) {
                columns.add(next);
                node.put(100 * columns.size(), 100 * columns.size() + 150, n -> "k" + n % 7);
                node.pass(80);
                node.shards.getFirst().commit();
                long lagging = node.shards.getLast().maxSeqNo();
                node.put(0, 400, n -> "k" + n % 11);
                ScanSpec spec = new ScanSpec(
                        List.copyOf(columns),
                        Expr.TRUE,
                        List.of(),
                        IntStream.range(0, columns.size()).boxed().toList());
                JoinCheck check = new JoinCheck(spec, node.origin.draw(0, 0.3, IndexJoin.Match.PAIRS));
                node.awaitAnswer(check);
                assertThat(node.answers(check, List.of(Scans.open(node.shards.getLast(), lagging))))
                        .as("rows that are copied afresh serve no earlier reader")
                        .isEqualTo(columns.size() > 2);
            }
        }
    }

    /** The key's rows lie in the run and in the tail, and some of both have ended. */
    @Test
    void oneKeyIsReadInOrderAPageAtATime() throws IOException {
        try (JoinedShards node = new JoinedShards(root, 1 << 26)) {
            node.put(0, 20_000, n -> "k" + (n % 5 == 0 ? n % 7 : 5));
            node.awaitAnswer(node.everything());
            node.put(100, 1500, n -> "k" + (5 + n % 2));
            Expr some = Exprs.compare(Op.GE, OneShard.N, new Expr.Literal(Type.BIGINT, 300L));
            ScanSpec ofKey =
                    OneShard.spec(some).withTerms(List.of(new ScanSpec.Terms(1, Vector.of(Type.TEXT, List.of("k5")))));
            for (Shard shard : node.shards) {
                try (ShardReader reader = Scans.open(shard, shard.maxSeqNo() - 200)) {
                    long before = node.store.projectedScans();
                    assertThat(Scans.pageByPage(node.store.scanner(OneShard.INDEX, ofKey), reader))
                            .isEqualTo(
                                    Scans.rows(node.store.scanner(OneShard.INDEX, OneShard.spec(some)), reader, -1)
                                            .stream()
                                            .filter(row -> row.get(1).equals("k5"))
                                            .toList());
                    assertThat(node.store.projectedScans() - before)
                            .as("pages from the slab")
                            .isGreaterThan(2);
                }
            }
        }
    }

    @Test
    void aBloomFiltersKeysAreChargedAndIncludeThoseThatCameAfterItsFirstScan() throws IOException {
        try (JoinedShards node = built()) {
            node.put(ROWS, 28_000, n -> "k" + n);
            node.awaitAnswer(node.everything());
            BloomFilter filter = new BloomFilter(6000);
            filter.addAll(Vector.of(
                    Type.TEXT,
                    IntStream.rangeClosed(22_000, 28_000).mapToObj(n -> "k" + n).toList()));
            Scanner scanner = node.store.scanner(
                    OneShard.INDEX,
                    new ScanSpec(OneShard.COLUMNS, Expr.TRUE, List.of(), List.of(2))
                            .withBloomPredicates(List.of(new ScanSpec.BloomPredicate(1, filter))));
            for (int expected : new int[] {6000, 6001}) {
                List<List<Object>> rows = new ArrayList<>();
                List<Long> charges = new ArrayList<>();
                try (ShardReader reader = Scans.open(
                        node.shards.getFirst(), node.shards.getFirst().maxSeqNo())) {
                    scanner.scanAll(List.of(reader), Optional.empty(), new Scanner.Rows() {
                        @Override
                        public boolean accept(Batch batch) {
                            return rows.addAll(Scans.boxed(batch));
                        }

                        @Override
                        public MemoryAccount memory() {
                            return charges::add;
                        }
                    });
                }
                assertThat(rows)
                        .filteredOn(row -> (Long) row.getFirst() >= 22_000)
                        .hasSize(expected);
                assertThat(charges).anyMatch(bytes -> bytes > 0);
                assertThat(charges.stream().mapToLong(Long::longValue).sum()).isZero();
                node.put(28_000, 28_001, n -> "k" + n);
            }
        }
    }

    @Test
    void aColumnThatThereIsNoRoomForLeavesTheOtherJoinsAnswered() throws IOException {
        try (JoinedShards node = new JoinedShards(root, 300_000)) {
            node.put(0, 10_000, n -> "k" + n % JoinedShards.KEYS);
            ScanSpec narrow = new ScanSpec(OneShard.COLUMNS.subList(1, 3), Expr.TRUE, List.of(), List.of(0, 1));
            ScanSpec wide =
                    new ScanSpec(List.of(OneShard.COLUMNS.get(1), Column.SOURCE), Expr.TRUE, List.of(), List.of(0, 1));
            JoinCheck withoutSources = new JoinCheck(narrow, node.origin.draw(0, 0.1, IndexJoin.Match.PAIRS));
            node.awaitAnswer(withoutSources);

            for (int second = 0; second < 3; second++) {
                assertThat(node.answers(
                                new JoinCheck(wide, withoutSources.joins().getFirst())))
                        .isFalse();
                node.pass(1);
                assertThat(node.answers(withoutSources)).isTrue();
            }
        }
    }

    /** There is room for two runs and a half. Were it to look for more, it would drop columns and sums that joins use. */
    @Test
    void aRewriteWaitsForTheRoomThatASlowScanHolds() throws IOException {
        ScanSpec narrow = new ScanSpec(OneShard.COLUMNS.subList(1, 3), Expr.TRUE, List.of(), List.of(0, 1));
        try (JoinedShards node = new JoinedShards(root, 1 << 26)) {
            node.put(0, 10_000, n -> "k" + n % JoinedShards.KEYS);
            JoinCheck join = new JoinCheck(narrow, node.origin.draw(0, 1, IndexJoin.Match.PAIRS));
            node.awaitAnswer(join);
            node.pass(60);
            ChildPool pool = node.pool.child(MemoryUse.PROJECTIONS);
            long run = pool.usedBytes();
            long ballast = pool.limitBytes() - 5 * run / 2;
            pool.record(ballast);
            List<ShardReader> readers = node.shards.stream()
                    .map(shard -> Scans.open(shard, shard.maxSeqNo()))
                    .toList();
            try (Morsels _ = join.open(node.store, OneShard.INDEX, readers).orElseThrow()) {
                readers.forEach(ShardReader::close);
                for (int rewrite = 0; rewrite < 2; rewrite++) {
                    node.put(0, 10_000, n -> "k" + n % JoinedShards.KEYS);
                    node.pass(100);
                }
                assertThat(pool.refusals()).isPositive();
                assertThat(node.store.joinIndices().states().getFirst().problem())
                        .isEmpty();
            } finally {
                pool.release(ballast);
            }
            assertThat(node.answers(join)).isTrue();
        }
    }

    @Test
    void anIndexThatHasNoRoomForANewLayoutStillTakesANewColumn() throws IOException {
        try (Tuning.Applied _ = Tuning.apply(Tuning.of(Map.of("homes.few_keys", 8), _ -> false));
                JoinedShards node = new JoinedShards(root, 170_000)) {
            node.put(0, 10_000, n -> "k" + n % (4 * JoinedShards.KEYS));
            List<Column> columns = OneShard.COLUMNS.subList(1, 3);
            var keys = new ScanSpec(columns.subList(0, 1), Expr.TRUE, List.of(), List.of(0));
            node.awaitAnswer(new JoinCheck(keys, node.origin.draw(0, 1, IndexJoin.Match.PAIRS)));

            // Most of its keys then lie out of the origin's order.
            IntStream.range(JoinedShards.KEYS, 4 * JoinedShards.KEYS).forEach(n -> node.origin.add("k" + n));
            PlainOrigin.Drawn grown = node.origin.draw(0, 1, IndexJoin.Match.PAIRS);
            node.awaitAnswer(new JoinCheck(keys, grown));
            JoinCheck wider = new JoinCheck(new ScanSpec(columns, Expr.TRUE, List.of(), List.of(0, 1)), grown);
            for (int second = 0; second < 5 && !node.answers(wider); second++) {
                node.pass(1);
            }

            assertThat(node.answers(wider)).isTrue();
        }
    }

    /** Dictionaries may take 6 MB. Another index's keywords have filled them, and the origin's take nearly half. */
    @Test
    void otherDictionariesGiveWayToTheKeysOfAJoinIndex() throws IOException {
        try (JoinedShards node = new JoinedShards(root, 10 << 20, 1 << 26)) {
            UUID other = new UUID(9, 9);
            Shard crowding = node.store.open(
                    Files.createDirectory(root.resolve("other")), new ShardStore.Settings(other, 0, 0, 10), _ -> {});
            crowding.apply(
                    new Shard.Stamp(0, 1, 0),
                    OneShard.MAPPING,
                    IntStream.range(0, 10_000)
                            .mapToObj(n -> OneShard.document("d" + n, n + "x".repeat(200), n))
                            .toList());
            try (ShardReader reader = Scans.open(crowding, crowding.maxSeqNo())) {
                assertThat(Scans.rows(node.store.scanner(other, OneShard.spec(Expr.TRUE)), reader, -1))
                        .hasSize(10_000);
            }
            IntStream.range(0, 6000).forEach(n -> node.origin.add(n + "y".repeat(200)));
            node.put(0, 100, n -> "k" + n);

            node.awaitAnswer(node.everything());

            node.pass(1);
            assertThat(node.store.dictionaryBytes()).isLessThan(4 << 20);
        }
    }

    /** Small ones may take 3.5 MB together, and the keys of each take 2.8. */
    @Test
    void theKeysOfSmallIndicesCountInTheirShareOfTheHeap() throws IOException {
        try (JoinedShards node = new JoinedShards(root, 10 << 20, 1 << 26, Integer.MAX_VALUE)) {
            PlainOrigin other =
                    new PlainOrigin(OneShard.COLUMNS.get(1), 1, new SplittableRandom(2), () -> List.of("k1"));
            node.store.joinIndices().learnFrom(PlainOrigin.all(List.of(node.origin, other)));
            IntStream.range(0, 6000).forEach(n -> node.origin.add(n + "y".repeat(200)));
            node.put(0, 100, n -> "k" + n);
            node.awaitAnswer(node.everything());
            node.pass(1);
            node.awaitAnswer(new JoinCheck(OneShard.spec(Expr.TRUE), other.draw(1, 1, IndexJoin.Match.PAIRS)));
            node.pass(1);
            assertThat(node.answers(node.everything())).isFalse();
            assertThat(node.store.joinIndices().states())
                    .map(state -> state.origin().orElseThrow())
                    .containsExactly(other.origin);
        }
    }

    /** As above. Both are joined all the time, and then only the one that has lost. */
    @Test
    void oneThatHasLostItsShareOfTheHeapIsNotBuiltAgainUntilItWouldStay() throws IOException {
        try (JoinedShards node = new JoinedShards(root, 10 << 20, 1 << 26, Integer.MAX_VALUE)) {
            PlainOrigin other =
                    new PlainOrigin(OneShard.COLUMNS.get(1), 1, new SplittableRandom(2), () -> List.of("k1"));
            node.store.joinIndices().learnFrom(PlainOrigin.all(List.of(node.origin, other)));
            IntStream.range(0, 6000).forEach(n -> node.origin.add(n + "y".repeat(200)));
            IntStream.range(0, 6000).forEach(n -> other.add(n + "y".repeat(200)));
            node.put(0, 100, n -> "k" + n);
            JoinCheck first = node.everything();
            JoinCheck second = new JoinCheck(OneShard.spec(Expr.TRUE), other.draw(1, 1, IndexJoin.Match.PAIRS));
            node.awaitAnswer(first);
            node.pass(1);
            node.awaitAnswer(second);
            node.pass(1);

            for (int seconds = 0; seconds < 200; seconds += 5) {
                assertThat(node.answers(second)).isTrue();
                assertThat(node.answers(first)).isFalse();
                assertThat(node.store.joinIndices().states())
                        .map(state -> state.origin().orElseThrow())
                        .containsExactly(other.origin);
                node.pass(5);
            }

            node.pass(60);
            node.awaitAnswer(first);
        }
    }

    /** Writes, merges, new numbers, moves and epochs each have a thread, or share the clock's. */
    @Test
    void joinsAreRightBesideAWriterAndChangesOfEpoch() throws Exception {
        try (JoinedShards node = built();
                ExecutorService threads = Executors.newCachedThreadPool()) {
            AtomicInteger answered = new AtomicInteger();
            AtomicInteger seconds = new AtomicInteger();
            AtomicBoolean failed = new AtomicBoolean();
            List<IOConsumer<RandomGenerator>> roles = List.of(
                    random -> write(node, random, seconds),
                    _ -> node.background.runAll(),
                    random -> answered.addAndGet(join(node, random)),
                    random -> answered.addAndGet(join(node, random)));
            List<Callable<Object>> loops = roles.stream()
                    .<Callable<Object>>map(role -> () -> {
                        RandomGenerator random = new SplittableRandom(roles.indexOf(role));
                        try {
                            while (!failed.get()
                                    && (answered.get() < Integer.getInteger("joins", 300) || seconds.get() < 150)) {
                                role.accept(random);
                            }
                        } catch (IOException | RuntimeException | Error e) {
                            failed.set(true);
                            throw e;
                        }
                        return role;
                    })
                    .toList();
            for (Future<Object> loop : threads.invokeAll(loops)) {
                loop.get();
            }
        }
    }

    /** It joins too, so that it cannot leave the others far behind. */
    private static void write(JoinedShards node, RandomGenerator random, AtomicInteger seconds) throws IOException {
        for (int entry = 0; entry < 20; entry++) {
            node.apply(
                    random.nextInt(2),
                    Stream.generate(() -> "d" + random.nextInt(ROWS))
                            .limit(5)
                            .map(id -> random.nextInt(3) == 0
                                    ? new Write.Delete(id, Optional.empty())
                                    : OneShard.document(id, anyKey(random), random.nextInt(ROWS)))
                            .toList());
        }
        IntStream.range(0, 4).forEach(_ -> node.origin.add(anyKey(random)));
        if (seconds.incrementAndGet() % 3 == 0) {
            node.origin.renumber(random.nextInt(3), _ -> random.nextInt(8) > 0);
        }
        node.background.pass(1);
        join(node, random);
    }

    private static String anyKey(RandomGenerator random) {
        return "k" + random.nextInt(1 + random.nextInt(2 * JoinedShards.KEYS));
    }

    /** 1 if it is answered. */
    private static int join(JoinedShards node, RandomGenerator random) {
        Expr filter = Exprs.compare(Op.GE, OneShard.N, new Expr.Literal(Type.BIGINT, random.nextLong(ROWS)));
        var match = List.of(IndexJoin.Match.PAIRS, IndexJoin.Match.ROW_ONCE, IndexJoin.Match.MEMBER_ONCE)
                .get(random.nextInt(3));
        JoinCheck check = new JoinCheck(OneShard.spec(filter), node.origin.draw(1, random.nextDouble(), match));
        List<ShardReader> readers = new ArrayList<>();
        for (Shard shard : node.shards.subList(random.nextInt(2), 2)) {
            if (shard.openReader(shard.maxSeqNo() - random.nextInt(50))
                    instanceof Shard.Opened.Ready(ShardReader reader)) {
                readers.add(reader);
            }
        }
        return !readers.isEmpty() && node.answers(check, readers) ? 1 : 0;
    }
}
