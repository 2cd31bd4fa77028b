package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.SortKey;
import io.cutline.core.expr.value.Values;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.ShardReader;
import io.cutline.shard.Write;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a scan touches, and what it keeps in memory. Whether its answers are right is the property test's business. */
class ScanCostTest {
    private static final int ROWS = 20_000;

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {1, 10, 1000, OneShard.MAX_TERMS})
    void aTermListVisitsAtMostTwiceItsMatches(int keys) throws IOException {
        try (OneShard one = loaded()) {
            ScanSpec spec = OneShard.spec(
                    Expr.TRUE, OneShard.keys(LongStream.range(0, keys).map(n -> n * ROWS / keys)));
            assertThat(one.rows(spec, ROWS - 1)).hasSize(keys);
            assertThat(visited(one, spec, Optional.empty(), _ -> true)).isBetween((long) keys, 2L * keys);
        }
    }

    @Test
    void aProjectionVisitsOnlyItsKeysKeepsTiesAndGoesWhenIdle() throws IOException {
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            one.apply(LongStream.range(0, ROWS)
                    .mapToObj(n -> OneShard.document("d" + (ROWS - n), n % 20))
                    .toList());
            one.settle(100);
            ScanSpec spec = new ScanSpec(
                    List.of(Column.ID, Column.SHARD, OneShard.COLUMNS.get(1)),
                    Expr.TRUE,
                    List.of(new ScanSpec.Terms(2, Vector.of(Type.TEXT, List.of("k3", "k4")))),
                    List.of(0, 1, 2));
            List<List<Object>> all = one.rows(spec, ROWS - 1);
            one.background.pass(60);
            long bytesWithout = one.store.cachedBytes();
            for (int scan = 0; scan < 5; scan++) {
                assertThat(visited(one, spec, Optional.empty(), _ -> true)).isEqualTo(ROWS / 10);
                one.background.pass(1);
                one.background.runAll();
            }
            assertThat(one.store.projectedScans()).isPositive();
            SortKey allTied = new SortKey(1, true, true);
            Scans.Top top = new Scans.Top(allTied, 10);
            visited(one, spec, Optional.of(allTied), top);
            assertThat(top.rows)
                    .isEqualTo(
                            all.stream().sorted(Scans.order(allTied)).limit(10).toList());

            assertThat(one.store.cachedBytes()).isGreaterThan(bytesWithout);
            one.background.pass(700);
            one.background.runAll();
            assertThat(one.store.cachedBytes()).isEqualTo(bytesWithout);
        }
    }

    @Test
    void whereMemoryIsShortAProjectionReplacesColumnsAndPostingsUnlessTheyAreWantedAgain() throws IOException {
        MemoryPool pool = MemoryPool.withLimits(Map.of(MemoryUse.COLUMNS, 25L * ROWS));
        try (OneShard one = new OneShard(folder, new Limits(pool, 1 << 26, Duration.ofSeconds(60)))) {
            one.apply(LongStream.range(0, ROWS)
                    .mapToObj(n -> OneShard.document("d" + n, "k" + n % 20, Values.mix(n)))
                    .toList());
            one.settle(100);
            ScanSpec spec =
                    new ScanSpec(OneShard.COLUMNS, Expr.TRUE, List.of(OneShard.keys(LongStream.of(0))), List.of(2));
            List<List<Object>> all = one.rows(spec, ROWS - 1);
            long bytesWithout = one.store.cachedBytes();
            IntConsumer scanFor = seconds -> {
                for (int second = 0; second < seconds; second++) {
                    assertThat(visited(one, spec, Optional.empty(), _ -> true)).isEqualTo(ROWS / 20);
                    one.background.pass(1);
                    one.background.runAll();
                }
            };

            scanFor.accept(130);
            assertThat(one.store.cachedBytes()).isLessThan(bytesWithout / 2);

            assertThat(one.rows(spec, ROWS - 1)).isEqualTo(all);
            scanFor.accept(130);
            assertThat(one.store.cachedBytes()).isGreaterThanOrEqualTo(bytesWithout);
        }
    }

    @Test
    void aLongerListIsRefused() throws IOException {
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            ScanSpec spec = OneShard.spec(Expr.TRUE, OneShard.keys(LongStream.rangeClosed(0, OneShard.MAX_TERMS)));
            assertThatThrownBy(() -> one.store.scanner(OneShard.INDEX, spec))
                    .isInstanceOfSatisfying(
                            CutlineException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.TOO_MANY_TERMS));
        }
    }

    @Test
    void aLongerListIsRefusedWhereverItStandsInTheFilter() throws IOException {
        Expr longest = in(OneShard.MAX_TERMS);
        Expr longer = in(OneShard.MAX_TERMS + 1);
        Expr missing = Exprs.call(Op.IS_NULL, Type.BOOLEAN, OneShard.N);
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            assertThat(one.rows(OneShard.spec(Exprs.and(List.of(longest, Exprs.not(in(1))))), -1))
                    .isEmpty();
            for (Expr filter : List.of(
                    longer, Exprs.not(longer), Exprs.or(List.of(missing, longer)), Exprs.or(List.of(longest, in(1))))) {
                assertThatThrownBy(() -> one.store.scanner(OneShard.INDEX, OneShard.spec(filter)))
                        .isInstanceOfSatisfying(
                                CutlineException.class,
                                e -> assertThat(e.code()).isEqualTo(ErrorCode.TOO_MANY_TERMS));
            }
        }
    }

    private static Expr in(int terms) {
        Stream<Expr> values = LongStream.range(0, terms).mapToObj(n -> new Expr.Literal(Type.BIGINT, n));
        return new Expr.Call(
                Op.IN,
                Type.BOOLEAN,
                Stream.concat(Stream.of(OneShard.N), values).toList());
    }

    @Test
    void aRangeSkipsBlocksAndASortStopsAtItsBound() throws IOException {
        try (OneShard one = loaded()) {
            ScanSpec few = OneShard.spec(Exprs.compare(Op.LT, OneShard.N, new Expr.Literal(Type.BIGINT, 100L)));
            assertThat(visited(one, few, Optional.empty(), _ -> true)).isLessThan(200);
            for (SortKey key : List.of(new SortKey(2, true, true), new SortKey(2, false, false))) {
                assertThat(visited(one, OneShard.spec(Expr.TRUE), Optional.of(key), new Scans.Top(key, 100)))
                        .isLessThan(300);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aSortByAKeywordIsSparedTheRowsBeyondItsBound(boolean descending, boolean nullsFirst) throws IOException {
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            for (int part = 0; part < 3; part++) {
                one.shard.commit();
                // Later ids come first, so a row that ties with the bound is wanted.
                one.apply(IntStream.range(part * ROWS / 2, (part + 1) * ROWS / 2)
                        .<Write>mapToObj(n -> new Write.Index(
                                "d" + (999_999 - n),
                                (n % 9_000 == 0 ? "{}" : "{\"key\": \"k" + n % 1_000 + "\"}")
                                        .getBytes(StandardCharsets.UTF_8),
                                Optional.empty()))
                        .toList());
            }
            SortKey key = new SortKey(1, descending, nullsFirst);
            Scans.Top top = new Scans.Top(key, 40);
            visited(one, OneShard.spec(Expr.TRUE), Optional.of(key), top);

            assertThat(top.rows)
                    .isEqualTo(one.rows(OneShard.spec(Expr.TRUE), one.shard.maxSeqNo()).stream()
                            .sorted(Scans.order(key))
                            .limit(40)
                            .toList());
            assertThat(top.offered).isLessThan(ROWS / 2);
        }
    }

    @Test
    void aSortThatResumesAfterSomeRowSkipsThoseBefore() throws IOException {
        try (OneShard one = loaded()) {
            Expr last = new Expr.Literal(Type.BIGINT, ROWS / 2L);
            Expr tied = Exprs.and(List.of(
                    Exprs.compare(Op.EQ, OneShard.N, last),
                    Exprs.compare(Op.GT, new Expr.Ref(0, Type.TEXT), new Expr.Literal(Type.TEXT, "d"))));
            ScanSpec after = OneShard.spec(Exprs.or(List.of(Exprs.compare(Op.GT, OneShard.N, last), tied)));
            SortKey key = new SortKey(2, false, false);
            assertThat(visited(one, after, Optional.of(key), new Scans.Top(key, 10)))
                    .isLessThan(2_000);
        }
    }

    @Test
    void aScanThatStopsAfterEachPageGivesEveryRowOnce() throws IOException {
        try (OneShard one = loaded();
                ShardReader reader = Scans.open(one.shard, ROWS - 1)) {
            Scanner scanner = one.store.scanner(OneShard.INDEX, OneShard.spec(Expr.TRUE));
            List<List<Object>> rows = new ArrayList<>();
            List<Long> ends = new ArrayList<>(List.of(-1L));
            for (int page = 0; page < ends.size(); page++) {
                scanner.scan(reader, ends.getLast(), (batch, through) -> {
                    rows.addAll(Scans.boxed(batch));
                    ends.add(through);
                    return false;
                });
            }
            assertThat(ends).hasSizeGreaterThan(4);
            assertThat(rows).hasSize(ROWS).isEqualTo(Scans.rows(scanner, reader, -1));
        }
    }

    @Test
    void anEstimateIsNear() throws IOException {
        try (OneShard one = loaded();
                ShardReader reader = Scans.open(one.shard, ROWS - 1)) {
            ScanSpec quarter =
                    OneShard.spec(Exprs.compare(Op.LT, OneShard.N, new Expr.Literal(Type.BIGINT, ROWS / 4L)));
            assertThat(one.store.scanner(OneShard.INDEX, quarter).estimate(List.of(reader)))
                    .isBetween(ROWS / 6L, ROWS / 3L);
        }
    }

    @Test
    void aRowThatIsNotVisibleRaisesNoError() throws IOException {
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            one.put(0, 5);
            one.delete(0, 1);
            one.put(0, 1);
            Expr quotient = Exprs.call(Op.DIVIDE, Type.BIGINT, OneShard.N, OneShard.N);
            ScanSpec spec = OneShard.spec(Exprs.compare(Op.LE, quotient, OneShard.N));
            assertThat(one.rows(spec, 5)).hasSize(4);
            assertThatThrownBy(() -> one.rows(spec, 6)).isInstanceOf(CutlineException.class);
        }
    }

    @Test
    void uniqueKeywordsStayWithinTheBudget() throws IOException {
        long budget = 100_000;
        try (OneShard one = new OneShard(folder, new Limits(budget, 1 << 26, 1 << 26, Duration.ofSeconds(60)))) {
            for (int from = 0; from < ROWS; from += 2000) {
                one.put(from, from + 2000);
                one.settle(1);
                assertThat(one.rows(OneShard.spec(Expr.TRUE, OneShard.keys(LongStream.of(0, from + 1))), from + 1999))
                        .hasSize(2);
                assertThat(one.store.cachedBytes()).isBetween(1L, budget);
            }
        }
    }

    @Test
    void columnsThatOutgrowTheBudgetLeaveTheHeap() throws IOException {
        long budget = 330_000;
        try (OneShard one = new OneShard(folder, new Limits(budget, 1 << 26, 1 << 26, Duration.ofSeconds(60)))) {
            one.putScattered(0, ROWS);
            one.shard.commit();
            Expr seven = Exprs.compare(Op.EQ, OneShard.N, new Expr.Literal(Type.BIGINT, Values.mix(7)));
            ScanSpec spec = new ScanSpec(OneShard.COLUMNS, seven, List.of(), List.of(2));

            assertThat(one.rows(spec, ROWS - 1)).hasSize(1);
            long offHeap = one.store.offHeapBytes();
            assertThat(one.rows(spec, ROWS - 1)).hasSize(1);

            assertThat(offHeap).isGreaterThan(budget);
            assertThat(one.store.offHeapBytes()).as("nothing is built again").isLessThanOrEqualTo(offHeap);
            assertThat(one.store.cachedBytes()).isBetween(1L, budget);
        }
    }

    @Test
    void aShardThatOpensBuildsTheColumnsThatWereInUse() throws IOException {
        long inUse;
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            one.put(0, 2000);
            assertThat(one.rows(OneShard.spec(Expr.TRUE, OneShard.keys(LongStream.of(5))), 1999))
                    .hasSize(1);
            one.shard.commit();
            inUse = one.store.cachedBytes();
        }
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            one.settle(1);

            assertThat(one.store.cachedBytes()).isPositive().isEqualTo(inUse);
        }
    }

    @Test
    void aDictionaryDoesNotGrowForEverUnderChurn() throws IOException {
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            for (int from = 0; from < 2 * ROWS; from += 500) {
                one.put(from, from + 500);
                one.delete(from - 500, from);
                one.settle(30);
                assertThat(one.rows(OneShard.spec(Expr.TRUE), one.shard.maxSeqNo()))
                        .hasSize(500);
                assertThat(one.store.cachedBytes()).isLessThan(1_000_000);
            }
        }
    }

    /** Two segments and a memtable. */
    private OneShard loaded() throws IOException {
        OneShard one = new OneShard(folder, OneShard.ROOMY);
        one.put(0, 12_000);
        one.shard.commit();
        one.put(12_000, 18_000);
        one.shard.commit();
        one.put(18_000, ROWS);
        return one;
    }

    private static long visited(OneShard one, ScanSpec spec, Optional<SortKey> first, Scanner.Rows sink) {
        try (ShardReader reader = Scans.open(one.shard, one.shard.maxSeqNo())) {
            return one.store.scanner(OneShard.INDEX, spec).scanAll(List.of(reader), first, sink);
        }
    }
}
