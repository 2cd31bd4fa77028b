package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.knob.Tuning;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.settings.NodeSettings;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.ShardStore;
import io.cutline.shard.column.CachedColumn;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.ColumnSource;
import io.cutline.shard.column.PartColumns;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.Origin;
import io.cutline.shard.join.PlainOrigin;
import io.cutline.shard.join.ProjectionState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node has a large join index and columns that are in use, and a join by another key asks for a second. */
class JoinIndexRoomTest {
    private static final int ROWS = 50_000;
    private static final int SEGMENT_ROWS = 1 << 18;

    /** Less than a second join index takes, and more than the first needs for its upkeep. */
    private static final long LITTLE_BYTES = 512 << 10;

    private final PlainOrigin other = new PlainOrigin(
            OneShard.COLUMNS.get(2),
            1,
            new SplittableRandom(2),
            () -> LongStream.range(0, 100).<Object>mapToObj(n -> n).toList());
    private final MemoryPool pool = MemoryPool.of(
            new NodeSettings(Map.of("cutline.memory", "70%", "cutline.off_heap_memory", "32mb"), 1L << 30, 4));
    private final List<CachedColumn> columns = new ArrayList<>();
    private JoinedShards node;
    private long takenBytes;
    private int loads;

    @TempDir
    Path root;

    @BeforeEach
    void buildTheFirst() throws IOException {
        node = new JoinedShards(root, pool, 1);
        node.store.joinIndices().learnFrom(PlainOrigin.all(List.of(node.origin, other)));
        node.put(0, ROWS, n -> "k" + n % JoinedShards.KEYS);
        node.awaitAnswer(node.everything());
        node.pass(1);
    }

    @AfterEach
    void close() {
        pool.child(MemoryUse.PROJECTIONS).release(takenBytes);
        node.close();
    }

    @Test
    void oneThatCouldNeverFitLearnsNothingAndTakesNothing() {
        addColumns(2);
        takeBytes(pool.child(MemoryUse.PROJECTIONS).limitBytes()
                - pool.child(MemoryUse.PROJECTIONS).usedBytes()
                - LITTLE_BYTES);

        assertRefused();
    }

    @Test
    void oneThatWouldFitOnlyWithoutTheColumnsInUseLeavesThem() {
        addColumns(8);
        takeAllThatIsFree();

        assertRefused();
    }

    @Test
    void oneThatFitsIsBuilt() {
        addColumns(8);
        joinByOtherKey();
        work(5);

        assertThat(ready()).containsExactlyInAnyOrder(node.origin.origin, other.origin);
        assertThat(loads).isEqualTo(columns.size());
    }

    @Test
    void oneQueryAfterAQuietNightLeavesTheFirst() {
        takeAllThatIsFree();
        node.pass(3600);
        joinByOtherKey();
        node.pass(120);

        assertThat(ready()).containsExactly(node.origin.origin);
    }

    @Test
    void lookUpsByAnotherKeyAfterAQuietNightLeaveTheFirst() {
        takeAllThatIsFree();
        node.pass(3600);
        Scanner scanner = node.store.scanner(
                OneShard.INDEX,
                new ScanSpec(
                        OneShard.COLUMNS,
                        Expr.TRUE,
                        List.of(new ScanSpec.Terms(2, Vector.of(Type.BIGINT, List.of(3L, 4L)))),
                        List.of(2)));
        for (int second = 0; second < 20; second++) {
            for (Shard shard : node.shards) {
                try (ShardReader reader = Scans.open(shard, shard.maxSeqNo())) {
                    List<List<Object>> rows = new ArrayList<>();
                    scanner.scanAll(List.of(reader), Optional.empty(), batch -> rows.addAll(Scans.boxed(batch)));
                    assertThat(rows).hasSize(2);
                }
            }
            node.pass(1);
        }

        assertThat(ready()).containsExactly(node.origin.origin);
    }

    @Test
    void oneJoinThatReadsAnotherColumnAfterAQuietNightLeavesTheUsualOnes() {
        try (Tuning.Applied _ = buildIn(20)) {
            takeAllThatIsFree();
            takeBytes(LITTLE_BYTES / 2);
            node.pass(3600);
            var spec =
                    new ScanSpec(List.of(Column.SHARD, OneShard.COLUMNS.get(1)), Expr.TRUE, List.of(), List.of(0, 1));
            node.answers(new JoinCheck(spec, node.origin.draw(1, 1, IndexJoin.Match.PAIRS)));
            node.pass(60);

            work(1);
        }
    }

    @Test
    void joinsByAnotherKeyGetItsRoomOnlyOnceTheyHaveComeForAsLongAsItsBuildTakes() {
        int secondsToBuild = 20;
        try (Tuning.Applied _ = buildIn(secondsToBuild)) {
            takeAllThatIsFree();
            node.pass(700);
            for (int second = 0; second < secondsToBuild - 5; second++) {
                joinByOtherKey();
                node.pass(1);
            }
            assertThat(ready()).containsExactly(node.origin.origin);

            for (int second = 0; second < 10; second++) {
                joinByOtherKey();
                node.pass(1);
            }
            assertThat(ready()).doesNotContain(node.origin.origin);
        }
    }

    @Test
    void joinsThatHaveTurnedToAnotherKeyGetItsRoom() {
        takeAllThatIsFree();
        node.pass(700);
        for (int second = 0; second < 15; second++) {
            joinByOtherKey();
            node.pass(1);
        }

        assertThat(node.store.joinIndices().states())
                .extracting(state -> state.origin().orElseThrow())
                .containsExactly(other.origin);
        assertThat(other.numbersSpelled()).isPositive();
    }

    @Test
    void aCopyOfTheIndexLacksRoomUntilTheJoinsPause() throws IOException {
        UUID copy = new UUID(2, 2);
        node.shards.add(node.store.open(
                Files.createDirectories(root.resolve("copy")),
                new ShardStore.Settings(copy, 0, 0, OneShard.MAX_TERMS),
                _ -> {}));
        node.apply(
                2,
                IntStream.range(0, 2 * ROWS)
                        .mapToObj(n -> OneShard.document("d" + n, n))
                        .toList());
        node.shards.removeLast();
        work(10);
        var readiness = node.store.joinIndices().readiness();
        assertThat(readiness.lackOfRoom(OneShard.INDEX, copy)).isEmpty();

        takeAllThatIsFree();
        assertThat(readiness.lackOfRoom(OneShard.INDEX, copy))
                .hasValueSatisfying(why -> assertThat(why).contains("no room"));

        node.pass(31);
        assertThat(readiness.lackOfRoom(OneShard.INDEX, copy)).isEmpty();
    }

    /** Running sums are made only in what is free beyond that room. */
    @Test
    void columnsLeaveRoomToRewriteASlabThatABusyKeyHasMadeLarge() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        for (int shard = 0; shard < 2; shard++) {
            node.apply(
                    shard,
                    IntStream.range(0, 2 * ROWS)
                            .mapToObj(n -> OneShard.document(
                                    Long.toHexString(random.nextLong()), "k1", random.nextLong(100, Long.MAX_VALUE)))
                            .toList());
        }
        work(40);
        long indexBytes = node.store.joinIndices().states().getFirst().offHeapBytes();
        var projections = pool.child(MemoryUse.PROJECTIONS);
        var field = node.store.columns().field(new UUID(3, 3), new Column("amount", Type.BIGINT));
        long columnBytes = 4L * SEGMENT_ROWS;
        addColumns(8);
        takeBytes(projections.allowanceBytes() - projections.usedBytes() - columnBytes - indexBytes / 3);
        node.pass(1);
        long before = node.store.columns().offHeapBytes();

        new PartColumns(node.store.columns(), new Segment()).get(field).codes(SEGMENT_ROWS);

        assertThat(node.store.columns().offHeapBytes()).isEqualTo(before);
    }

    /** As if the first join index took so many seconds to build. */
    private static Tuning.Applied buildIn(int seconds) {
        return Tuning.apply(Tuning.of(Map.of("room_claim.rows_built_per_tick", 2 * ROWS / seconds), _ -> false));
    }

    private void assertRefused() {
        joinByOtherKey();
        work(20);

        assertThat(loads).as("builds of columns").isEqualTo(columns.size());
        assertThat(other.numbersSpelled()).isZero();
        assertThat(ready()).containsExactly(node.origin.origin);
        assertThat(node.store.joinIndices().readiness().isWorthAwaiting(OneShard.INDEX))
                .isFalse();
        assertThat(node.store.joinIndices().states())
                .filteredOn(state -> state.origin().orElseThrow().equals(other.origin))
                .singleElement()
                .satisfies(state -> assertThat(state.problem().orElseThrow()).contains("no room"));
    }

    /** The usual joins, and scans of the columns. */
    private void work(int seconds) {
        for (int second = 0; second < seconds; second++) {
            assertThat(node.answers(
                            new JoinCheck(JoinedShards.firstRows(), node.origin.draw(1, 1, IndexJoin.Match.PAIRS))))
                    .isTrue();
            columns.forEach(column -> column.codes(SEGMENT_ROWS));
            node.pass(1);
        }
    }

    /** Waits for its numbers too, since they are learnt on a thread that the clock knows nothing of. */
    private void joinByOtherKey() {
        node.answers(new JoinCheck(JoinedShards.firstRows(), other.draw(2, 1, IndexJoin.Match.PAIRS)));
        await().atMost(Duration.ofMinutes(1))
                .until(() -> node.store.joinIndices().states().stream()
                        .noneMatch(state -> state.stage() == ProjectionState.Stage.LEARNING));
    }

    /** Each takes about a megabyte outside the heap. */
    private void addColumns(int count) {
        var field = node.store.columns().field(new UUID(3, 3), new Column("amount", Type.BIGINT));
        for (int column = 0; column < count; column++) {
            columns.add(new PartColumns(node.store.columns(), new Segment()).get(field));
            columns.getLast().codes(SEGMENT_ROWS);
        }
        assertThat(node.store.columns().offHeapBytes()).isGreaterThanOrEqualTo((long) count << 20);
    }

    private void takeAllThatIsFree() {
        var projections = pool.child(MemoryUse.PROJECTIONS);
        takeBytes(projections.allowanceBytes() - projections.usedBytes() - LITTLE_BYTES);
    }

    /** As if the first join index were that much larger. */
    private void takeBytes(long bytes) {
        takenBytes += bytes;
        pool.child(MemoryUse.PROJECTIONS).record(bytes);
    }

    private List<Origin> ready() {
        return node.store.joinIndices().states().stream()
                .filter(state -> state.stage() == ProjectionState.Stage.READY)
                .flatMap(state -> state.origin().stream())
                .toList();
    }

    private final class Segment implements ColumnSource {
        @Override
        public int rows() {
            return SEGMENT_ROWS;
        }

        @Override
        public boolean isSealed() {
            return true;
        }

        @Override
        public boolean load(Column column, int upTo, Codes.Builder into) {
            loads++;
            new Random(0).ints(upTo - into.size()).forEach(into::add);
            return true;
        }
    }
}
