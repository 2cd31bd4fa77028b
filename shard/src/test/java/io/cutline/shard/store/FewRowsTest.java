package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.eval.Evaluator;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.ShardReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A filter that few rows pass visits few, however those are scattered. Each scan's rows are checked against the evaluator's. */
class FewRowsTest {
    private static final int ROWS = 20_000;
    private static final int FEW = 1_000;
    private static final Expr KEY = new Expr.Ref(1, Type.TEXT);
    private static final List<String> PREFIXES = List.of("k", "k\u00e9", "k\uFFFD", "k\uD83D\uDE00", "k%");

    private final SplittableRandom random = new SplittableRandom(1);
    private OneShard one;

    @BeforeEach
    void load(@TempDir Path folder) throws IOException {
        one = new OneShard(folder, OneShard.ROOMY);
        put(0, ROWS);
        one.settle(100);
        // These replace some rows of the segment, and stay in a memtable.
        put(ROWS - 100, ROWS + 100);
    }

    @AfterEach
    void close() {
        one.close();
    }

    @Test
    void aRangeOfScatteredNumbersGetsPostingsOnceScansHaveCostAsMuch() {
        Expr range = between(OneShard.N, number(5_000), number(5_020));
        assertThat(visited(range)).isGreaterThan(ROWS / 2);
        for (int scan = 0; scan < 10; scan++) {
            visited(range);
        }
        assertThat(visited(range)).isLessThan(FEW);
        assertThat(visited(Exprs.or(List.of(
                        range,
                        between(OneShard.N, number(5_010), number(5_100)),
                        Exprs.compare(Op.LT, OneShard.N, number(9))))))
                .isLessThan(FEW);
    }

    @Test
    void aRangeThatManyRowsPassGetsNoPostings() {
        Expr half = Exprs.compare(Op.LT, OneShard.N, number(ROWS / 2));
        visited(half);
        long bytes = one.store.cachedBytes();
        for (int scan = 0; scan < 20; scan++) {
            visited(half);
        }
        assertThat(one.store.cachedBytes()).isEqualTo(bytes);
    }

    @Test
    void aRangeOrPrefixOfKeywordsIsLookedUp() {
        assertThat(visited(between(KEY, text("k1230"), text("k1250")))).isLessThan(FEW);
        for (String pattern : List.of("k123%", "k\uFFFD12%6", "k\uD83D\uDE0012_", "none%")) {
            assertThat(visited(Exprs.compare(Op.LIKE, KEY, text(pattern)))).isLessThan(FEW);
        }
    }

    @Test
    void anOrOfTwoColumnsIsLookedUpInBoth() {
        assertThat(visited(Exprs.or(
                        List.of(Exprs.compare(Op.EQ, KEY, text("k70")), Exprs.compare(Op.EQ, OneShard.N, number(9))))))
                .isLessThan(FEW);
    }

    @Test
    void randomFiltersGiveTheRowsThatTheEvaluatorPasses() {
        visited(Exprs.compare(Op.EQ, OneShard.N, number(1)));
        for (int filter = 0; filter < 300; filter++) {
            visited(condition(2));
        }
    }

    private Expr condition(int depth) {
        int n = random.nextInt(-10, ROWS + 10);
        int span = random.nextInt(-1, 1 << random.nextInt(10));
        String prefix = PREFIXES.get(random.nextInt(PREFIXES.size()));
        return switch (random.nextInt(depth == 0 ? 6 : 12)) {
            case 0, 1 -> between(OneShard.N, number(n), number(n + span));
            case 2 -> between(KEY, text(prefix + n), text(prefix + (n + span)));
            case 3 ->
                Exprs.compare(Op.LIKE, KEY, text(prefix.replace("%", "\\%") + n / 100 + (span % 2 == 0 ? "%" : "_%")));
            case 4 -> Exprs.compare(Op.STARTS_WITH, KEY, text(prefix + n / 100));
            case 5 -> Exprs.compare(List.of(Op.EQ, Op.NE, Op.LE, Op.GT).get(n & 3), OneShard.N, number(n));
            case 6 -> Exprs.not(condition(depth - 1));
            case 7 -> Exprs.and(List.of(condition(depth - 1), condition(depth - 1)));
            default -> Exprs.or(List.of(condition(depth - 1), condition(depth - 1), condition(0)));
        };
    }

    private long visited(Expr filter) {
        try (ShardReader reader = Scans.open(one.shard, one.shard.maxSeqNo())) {
            List<Object> found = new ArrayList<>();
            List<Object> expected = new ArrayList<>();
            scan(reader, Expr.TRUE, rows -> addNumbers(Evaluator.compile(filter).filter(rows), expected));
            long visited = scan(reader, filter, rows -> addNumbers(rows, found));
            assertThat(found).as("%s", filter).isEqualTo(expected);
            return visited;
        }
    }

    private long scan(ShardReader reader, Expr filter, Scanner.Rows sink) {
        var spec = new ScanSpec(
                List.of(Column.SEQ_NO, OneShard.COLUMNS.get(1), OneShard.COLUMNS.get(2)),
                filter,
                List.of(),
                List.of(0, 1, 2));
        return one.store.scanner(OneShard.INDEX, spec).scanAll(List.of(reader), Optional.empty(), sink);
    }

    private static boolean addNumbers(Batch rows, List<Object> into) {
        IntStream.range(0, rows.rows()).forEach(row -> into.add(rows.column(0).get(row)));
        return true;
    }

    private void put(int from, int to) throws IOException {
        one.apply(IntStream.range(from, to)
                .mapToObj(n -> OneShard.document("d" + n, PREFIXES.get(n % PREFIXES.size()) + n, random.nextInt(ROWS)))
                .toList());
    }

    private static Expr between(Expr column, Expr low, Expr high) {
        return Exprs.and(List.of(Exprs.compare(Op.GE, column, low), Exprs.compare(Op.LE, column, high)));
    }

    private static Expr number(long value) {
        return new Expr.Literal(Type.BIGINT, value);
    }

    private static Expr text(String value) {
        return new Expr.Literal(Type.TEXT, value);
    }
}
