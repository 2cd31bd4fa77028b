package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.ShardReader;
import io.cutline.shard.Write;
import io.cutline.shard.join.Totaller;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Totals are held against those of the documents that were written. */
class SliceTotalsTest {
    private static final int ROWS = 20_011;
    private static final Expr HAS_KEY = Exprs.call(Op.IS_NOT_NULL, Type.BOOLEAN, new Expr.Ref(1, Type.TEXT));

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Integer, Row> rows = new HashMap<>();
    private long totalledRows;

    private record Row(String key, Long n) {}

    @Test
    void totalsAreThoseOfTheRowsThatEachReaderSees(@TempDir Path folder) throws IOException {
        try (var one = new OneShard(folder, OneShard.ROOMY)) {
            put(one, IntStream.range(0, ROWS - 500), 1);
            // It ends within a stretch of the segment.
            Map<Integer, Row> earlier = Map.copyOf(rows);
            long earlierSeqNo = one.shard.maxSeqNo();
            put(one, IntStream.range(ROWS - 500, ROWS), 1);
            one.settle(1);
            for (int round = 0; round < 4; round++) {
                for (int query = 0; query < 20; query++) {
                    check(one, earlier, earlierSeqNo);
                    check(one, rows, one.shard.maxSeqNo());
                }
                put(one, random.ints(300, 0, ROWS), 1);
                int from = random.nextInt(ROWS - 3000);
                one.delete(from, from + 3000);
                IntStream.range(from, from + 3000).forEach(rows::remove);
            }
            assertThat(totalledRows).isGreaterThan(10L * ROWS);
        }
    }

    @Test
    void sumsThatMightOverflowAreLeftToTheSink(@TempDir Path folder) throws IOException {
        try (var one = new OneShard(folder, OneShard.ROOMY)) {
            put(one, IntStream.range(0, ROWS), Long.MAX_VALUE / ROWS);
            one.settle(1);
            for (int query = 0; query < 8; query++) {
                check(one, rows, one.shard.maxSeqNo());
            }
            assertThat(totalledRows).isZero();
        }
    }

    private void put(OneShard one, IntStream ids, long scale) throws IOException {
        List<Write> writes = new ArrayList<>();
        ids.forEach(id -> {
            Row row = new Row(
                    random.nextInt(20) == 0 ? null : "k" + random.nextInt(5),
                    random.nextInt(20) == 0 ? null : scale * (id - random.nextInt(200)));
            rows.put(id, row);
            String source = "{\"key\": %s, \"n\": %s}".formatted(row.key == null ? null : '"' + row.key + '"', row.n);
            writes.add(new Write.Index("d" + id, source.getBytes(StandardCharsets.UTF_8), Optional.empty()));
        });
        one.apply(writes);
    }

    private void check(OneShard one, Map<Integer, Row> seen, long seqNo) {
        long least = random.nextInt(-300, ROWS);
        boolean ranged = random.nextBoolean();
        boolean keyed = random.nextBoolean();
        boolean grouped = random.nextBoolean();
        Expr filter = Exprs.and(List.of(
                ranged ? Exprs.compare(Op.GE, OneShard.N, new Expr.Literal(Type.BIGINT, least)) : Expr.TRUE,
                keyed ? HAS_KEY : Expr.TRUE));
        Map<List<Object>, BigInteger> expected = new HashMap<>();
        seen.values().stream()
                .filter(row -> (!ranged || (row.n != null && row.n >= least)) && (!keyed || row.key != null))
                .forEach(row -> addRow(expected, grouped ? row.key : null, row.n));
        Map<List<Object>, BigInteger> found = new HashMap<>();
        var spec = new ScanSpec(OneShard.COLUMNS, filter, List.of(), List.of(1, 2));
        var request = new Totaller.Request(grouped ? OptionalInt.of(0) : OptionalInt.empty(), List.of(1));
        try (ShardReader reader = Scans.open(one.shard, seqNo)) {
            one.store
                    .scanner(OneShard.INDEX, spec)
                    .totalAll(List.of(reader), request, totals -> addTotals(found, totals, grouped), batch -> {
                        IntStream.range(0, batch.rows())
                                .mapToObj(batch::row)
                                .forEach(row -> addRow(found, grouped ? row.get(0) : null, (Long) row.get(1)));
                        return true;
                    });
        }
        assertThat(found).as("%s at %d", filter, seqNo).isEqualTo(expected);
    }

    private void addTotals(Map<List<Object>, BigInteger> into, Batch totals, boolean grouped) {
        for (int i = 0; i < totals.rows(); i++) {
            List<Object> row = totals.row(i);
            List<Object> numbers = row.subList(grouped ? 1 : 0, row.size());
            add(into, grouped ? row.getFirst() : null, numbers);
            totalledRows += (Long) numbers.getFirst();
        }
    }

    private static void addRow(Map<List<Object>, BigInteger> into, Object group, Long n) {
        add(into, group, List.of(1L, n == null ? 0L : 1L, n == null ? 0L : n));
    }

    private static void add(Map<List<Object>, BigInteger> into, Object group, List<Object> numbers) {
        for (int i = 0; i < numbers.size(); i++) {
            into.merge(List.of(String.valueOf(group), i), BigInteger.valueOf((Long) numbers.get(i)), BigInteger::add);
        }
    }
}
