package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.joinindex.build.Need;
import io.cutline.joinindex.build.ProjectedRows;
import io.cutline.joinindex.build.Projections;
import io.cutline.joinindex.slab.Sought;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.ShardReader;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.part.LiveShard;
import io.cutline.shard.part.PartsReader;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which projections a large index gets, and what a node does until it has them. Here an index is large from a few rows on. */
class LargeProjectionTest {
    private static final int ROWS = 20_000;
    private static final ScanSpec MANY_KEYS = lookUp(LongStream.range(0, 1000));

    @TempDir
    Path folder;

    @Test
    void aNodeSaysThatItIsColdUntilItHasBuiltWithoutWaitingForIdleCores() throws IOException {
        try (OneShard one = loaded(ROWS, 1 << 26, 1 << 26)) {
            assertThat(sharing(one, lookUp(LongStream.of(1))))
                    .as("a cheap scan")
                    .isEqualTo(Scanner.Sharing.NONE);
            for (int asked = 0; asked < 3; asked++) {
                assertThat(sharing(one, MANY_KEYS)).isEqualTo(Scanner.Sharing.NONE_YET);
            }
            assertThat(one.store.offHeapBytes()).isZero();
            pass(one);
            assertThat(sharing(one, MANY_KEYS)).isEqualTo(Scanner.Sharing.GROUP);
            assertThat(one.background.tasksForIdleCores).hasValue(0);
        }
    }

    @Test
    void aNodeThatHasNoRoomForOneIsNotColdForEver() throws IOException {
        try (OneShard one = loaded(ROWS, 1 << 26, ROWS)) {
            for (int asked = 0; asked < 3; asked++) {
                assertThat(sharing(one, MANY_KEYS)).isEqualTo(Scanner.Sharing.NONE_YET);
            }
            pass(one);
            assertThat(sharing(one, MANY_KEYS)).isEqualTo(Scanner.Sharing.NONE);
        }
    }

    @Test
    void keysThatWouldNotFitOnTheHeapGetNone() throws IOException {
        long budget = 25L * ROWS;
        try (OneShard one = loaded(ROWS, budget, 1 << 26)) {
            scanFor(one, MANY_KEYS, 10);

            assertThat(one.store.projectedScans()).isZero();
            assertThat(one.store.cachedBytes()).isLessThan(budget);
        }
    }

    /** Each takes 0.7 MB of the heap for its keys. */
    @Test
    void projectionsThatTogetherTakeTooMuchHeapAreDroppedIdlestFirst() throws IOException {
        try (OneShard one = loaded(ROWS, 3 << 20, 1 << 26)) {
            var bySeqNo = new ScanSpec(
                    List.of(Column.ID, Column.SHARD, Column.SEQ_NO), Expr.TRUE, MANY_KEYS.terms(), List.of(2));
            scanFor(one, MANY_KEYS, 10);
            scanFor(one, bySeqNo, 10);
            long projected = one.store.projectedScans();

            scanFor(one, MANY_KEYS, 1);
            assertThat(one.store.projectedScans()).isEqualTo(projected);
            scanFor(one, bySeqNo, 1);
            assertThat(one.store.projectedScans()).isEqualTo(projected + 1);
        }
    }

    @Test
    void theArraysThatItReplacesGoThoughMemoryIsNotShort() throws IOException {
        try (OneShard one = loaded(ROWS, 1 << 26, 1 << 26)) {
            scanFor(one, MANY_KEYS, 10);
            long withArrays = one.store.cachedBytes();
            scanFor(one, MANY_KEYS, 130);
            assertThat(one.store.cachedBytes()).isLessThan(withArrays - 2 * ROWS);
        }
    }

    @Test
    void aLookUpOfAFewRowsAmongManyGetsNone() throws IOException {
        try (OneShard one = loaded(300_000, 1 << 26, 1 << 26)) {
            scanFor(one, lookUp(LongStream.of(7)), 200);
            assertThat(one.store.offHeapBytes()).isZero();
            scanFor(one, MANY_KEYS, 20);
            long projected = one.store.projectedScans();
            scanFor(one, lookUp(LongStream.of(7)), 1);
            assertThat(one.store.projectedScans())
                    .as("it reads one that is there")
                    .isEqualTo(projected + 1);
        }
    }

    @Test
    void itIsBuiltAgainOnIdleCoresOnceItsDictionaryIsReplaced() throws IOException {
        ScanSpec byKeyword = new ScanSpec(
                OneShard.COLUMNS, Expr.TRUE, List.of(OneShard.keys(LongStream.range(0, 1000))), List.of(2));
        try (OneShard one = loaded(ROWS, 1 << 26, 1 << 26)) {
            scanFor(one, byKeyword, 10);
            assertThat(one.background.tasksForIdleCores).hasValue(0);
            ColumnCache columns = one.store.columns();
            columns.replaceDictionary(columns.field(OneShard.INDEX, OneShard.COLUMNS.get(1)));
            scanFor(one, byKeyword, 10);
            assertThat(one.background.tasksForIdleCores).hasValue(1);
        }
    }

    /** The writes since its runs may take half a megabyte. The shard's own history of them is over long before the build is. */
    @ParameterizedTest
    @CsvSource({"10, true", "20000, false"})
    @SuppressWarnings("ReferenceEquality")
    void theWritesDuringALongBuildAreFollowedUnlessTheyAreTooMany(int writes, boolean built) throws IOException {
        MemoryPool pool = MemoryPool.withLimits(Map.of(MemoryUse.COLUMNS, 1L << 21));
        ColumnCache cache = new ColumnCache(pool);
        SharedField key = cache.field(OneShard.INDEX, OneShard.COLUMNS.get(2));
        Need need = new Need(key, Set.of(key), ROWS, ROWS);
        ChildPool memory = pool.child(MemoryUse.PROJECTIONS);
        try (OneShard one = loaded(ROWS, 1 << 26, 1 << 26)) {
            InvocationHandler writtenOnceOpened = (proxy, method, arguments) -> {
                if (method.getName().equals("openReader") && one.shard.maxSeqNo() < ROWS) {
                    one.put(0, writes);
                    one.settle(100);
                }
                return method.getName().equals("equals") ? proxy == arguments[0] : method.invoke(one.shard, arguments);
            };
            var busy = (LiveShard) Proxy.newProxyInstance(
                    LiveShard.class.getClassLoader(), new Class<?>[] {LiveShard.class}, writtenOnceOpened);
            try (Projections projections = projectionsOf(busy, cache, memory)) {
                List<ShardReader> newest = List.of(new PartsReader(busy, ROWS + writes - 1, List.of(), () -> {}));
                for (int asked = 0; asked < 3; asked++) {
                    projections.sharing(newest, need);
                }
                projections.maintain();
                projections.maintain();

                assertThat(memory.usedBytes() > 0).isEqualTo(built);
                projections
                        .read(newest, need, (homes, _) -> Optional.of(Sought.ofIds(homes, new int[1])))
                        .ifPresent(ProjectedRows::close);
                assertThat(projections.scansServed()).isEqualTo(built ? 1 : 0);
            }
        }
    }

    private static Projections projectionsOf(LiveShard shard, ColumnCache cache, ChildPool memory) {
        var builders = new Projections.Builders(Runnable::run, Runnable::run);
        return new Projections(
                ProjectionMode.AUTO, ROWS, cache, memory, List.of(shard), Runnable::run, builders, () -> 0);
    }

    @Test
    void aFieldThatIsFirstReadDuringTheBuildIsInIt() throws IOException {
        MemoryPool pool = MemoryPool.withLimits(Map.of(MemoryUse.COLUMNS, 1L << 26));
        ColumnCache cache = new ColumnCache(pool);
        SharedField key = cache.field(OneShard.INDEX, OneShard.COLUMNS.get(2));
        var narrow = new Need(key, Set.of(key), ROWS, ROWS);
        var wide = new Need(key, Set.of(key, cache.field(OneShard.INDEX, Column.ID)), ROWS, ROWS);
        List<Runnable> builds = new ArrayList<>();
        try (OneShard one = loaded(ROWS, 1 << 26, 1 << 26);
                ShardReader reader = Scans.open(one.shard, ROWS - 1);
                var projections = new Projections(
                        ProjectionMode.AUTO,
                        ROWS,
                        cache,
                        pool.child(MemoryUse.PROJECTIONS),
                        List.of((LiveShard) one.shard),
                        Runnable::run,
                        new Projections.Builders(builds::add, builds::add),
                        () -> 0)) {
            for (int asked = 0; asked < 3; asked++) {
                projections.sharing(List.of(reader), narrow);
            }
            projections.maintain();
            assertThat(projections.sharing(List.of(reader), wide)).isEqualTo(Scanner.Sharing.NONE_YET);
            builds.getFirst().run();
            assertThat(projections.sharing(List.of(reader), wide)).isEqualTo(Scanner.Sharing.GROUP);
        }
    }

    private static ScanSpec lookUp(LongStream numbers) {
        var terms = new ScanSpec.Terms(2, Vector.of(Type.BIGINT, numbers.boxed().toList()));
        return new ScanSpec(OneShard.COLUMNS, Expr.TRUE, List.of(terms), List.of(2));
    }

    private OneShard loaded(int rows, long columnBytes, long projectionBytes) throws IOException {
        var pool =
                MemoryPool.withLimits(Map.of(MemoryUse.COLUMNS, columnBytes, MemoryUse.PROJECTIONS, projectionBytes));
        OneShard one = new OneShard(folder, new Limits(pool, 1 << 27, Duration.ofSeconds(60), ROWS));
        one.put(0, rows);
        one.settle(100);
        return one;
    }

    private static void pass(OneShard one) {
        one.background.pass(1);
        one.background.runAll();
    }

    private static void scanFor(OneShard one, ScanSpec spec, int seconds) {
        for (int second = 0; second < seconds; second++) {
            try (ShardReader reader = Scans.open(one.shard, one.shard.maxSeqNo())) {
                one.store.scanner(OneShard.INDEX, spec).scanAll(List.of(reader), Optional.empty(), _ -> true);
            }
            pass(one);
        }
    }

    private static Scanner.Sharing sharing(OneShard one, ScanSpec spec) {
        try (ShardReader reader = Scans.open(one.shard, one.shard.maxSeqNo())) {
            return one.store.scanner(OneShard.INDEX, spec).sharing(List.of(reader), Optional.empty());
        }
    }
}
