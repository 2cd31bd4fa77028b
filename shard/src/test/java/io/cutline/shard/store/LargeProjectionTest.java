package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.ShardReader;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.column.Dictionaries;
import io.cutline.shard.column.Dictionary;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.part.LiveShard;
import io.cutline.shard.projection.Need;
import io.cutline.shard.projection.Projections;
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
            Dictionaries dictionaries = one.store.dictionaries();
            dictionaries.replace(
                    dictionaries.of(OneShard.INDEX, OneShard.COLUMNS.get(1)).name());
            scanFor(one, byKeyword, 10);
            assertThat(one.background.tasksForIdleCores).hasValue(1);
        }
    }

    @ParameterizedTest
    @CsvSource({"10, true", "5000, false"})
    void aBuildIsGivenUpIfTooManyWritesWaitForIt(int writes, boolean built) throws IOException {
        MemoryPool pool = MemoryPool.withLimits(Map.of(MemoryUse.COLUMNS, 1L << 20));
        ColumnCache cache = new ColumnCache(pool);
        try (OneShard one = loaded(ROWS, 1 << 26, 1 << 26);
                ShardReader reader = Scans.open(one.shard, ROWS - 1)) {
            InvocationHandler writtenOnceOpened = (_, method, arguments) -> {
                if (method.getName().equals("openReader")) {
                    one.put(0, writes);
                    cache.advance();
                }
                return method.invoke(one.shard, arguments);
            };
            var busy = (LiveShard) Proxy.newProxyInstance(
                    LiveShard.class.getClassLoader(), new Class<?>[] {LiveShard.class}, writtenOnceOpened);
            SharedField key = cache.field(OneShard.INDEX, OneShard.COLUMNS.get(2));
            ChildPool memory = pool.child(MemoryUse.PROJECTIONS);
            try (Projections projections = projectionsOf(busy, cache, memory)) {
                for (int asked = 0; asked < 3; asked++) {
                    projections.sharing(List.of(reader), new Need(key, Set.of(key), ROWS, ROWS));
                }
                projections.maintain();
                assertThat(memory.usedBytes() > 0).isEqualTo(built);
            }
        }
    }

    /** The node keeps 100 KB of writes for those who follow them, and each step of this build sees 70 KB at a time. */
    @ParameterizedTest
    @CsvSource({"1, true", "4, false"})
    void aLongBuildKeepsUpWithTheWritesOrIsGivenUpAtOnce(int entriesPerStep, boolean built) throws IOException {
        MemoryPool pool = MemoryPool.withLimits(Map.of(MemoryUse.COLUMNS, 1L << 26, MemoryUse.MEMTABLES, 100_000L));
        ColumnCache cache = new ColumnCache(pool);
        SharedField key = cache.field(OneShard.INDEX, OneShard.COLUMNS.get(2));
        Need need = new Need(key, Set.of(key), ROWS, ROWS);
        ChildPool memory = pool.child(MemoryUse.PROJECTIONS);
        try (OneShard one = new OneShard(folder, new Limits(pool, 1 << 27, Duration.ofSeconds(60), ROWS))) {
            one.put(0, ROWS);
            int[] steps = {0};
            InvocationHandler writtenAtEachStep = (_, method, arguments) -> {
                if (method.getName().equals("lastChange") && steps[0]++ < 6) {
                    for (int entry = 0; entry < entriesPerStep; entry++) {
                        one.put(0, 400);
                    }
                    cache.advance();
                }
                return method.invoke(one.shard, arguments);
            };
            var busy = (LiveShard) Proxy.newProxyInstance(
                    LiveShard.class.getClassLoader(), new Class<?>[] {LiveShard.class}, writtenAtEachStep);
            try (Projections projections = projectionsOf(busy, cache, memory)) {
                try (ShardReader reader = Scans.open(one.shard, ROWS - 1)) {
                    for (int asked = 0; asked < 3; asked++) {
                        projections.sharing(List.of(reader), need);
                    }
                }
                projections.maintain();

                assertThat(memory.usedBytes() > 0).isEqualTo(built);
                try (ShardReader reader = Scans.open(one.shard, one.shard.maxSeqNo())) {
                    projections.read(List.of(reader), need).close();
                }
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

    @Test
    void itsRowsArePutInTheOrderOfTheNumbersThatItsKeysComeAs() throws IOException {
        int keys = 200_000;
        ColumnCache there = new ColumnCache(MemoryPool.withLimits(Map.of(MemoryUse.COLUMNS, 1L << 27)));
        Dictionary origin = there.of(OneShard.INDEX, OneShard.COLUMNS.get(1));
        // It has the keys of every second row, backwards, and many that no row has.
        LongStream.range(0, keys).forEach(n -> origin.intern("k" + 2 * (keys - 1 - n)));
        ScanSpec spec = new ScanSpec(
                OneShard.COLUMNS,
                Expr.TRUE,
                List.of(OneShard.keys(LongStream.concat(LongStream.range(0, 1000), LongStream.of(ROWS - 1, ROWS)))),
                List.of(2, 1));
        try (OneShard one = loaded(ROWS, 1 << 27, 1 << 26)) {
            scanFor(one, spec, 10);
            Dictionary own = one.store.dictionaries().of(OneShard.INDEX, OneShard.COLUMNS.get(1));
            own.translationFrom(origin.name())
                    .learn(there.spell(origin.name(), new int[0], 0, keys).orElseThrow());
            scanFor(one, spec, 30);
            assertThat(one.background.tasksForIdleCores)
                    .as("builds after the first")
                    .hasValue(1);

            long projected = one.store.projectedScans();
            List<List<Object>> rows = new ArrayList<>();
            try (ShardReader reader = Scans.open(one.shard, ROWS - 1)) {
                one.store
                        .scanner(OneShard.INDEX, spec)
                        .scanAll(List.of(reader), Optional.empty(), batch -> rows.addAll(Scans.boxed(batch)));
            }
            assertThat(one.store.projectedScans()).isEqualTo(projected + 1);
            assertThat(rows).hasSize(1001).containsExactlyInAnyOrderElementsOf(one.rows(spec, ROWS - 1));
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
