package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.shard.ShardReader;
import io.cutline.shard.Write;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.Morsels;
import io.cutline.shard.join.Totaller;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a join index computes from masks equals what its rows give, for keys of one row and of thousands, and each way to pack a column. */
class JoinTotalsTest {
    private static final int ROWS = 4000;

    @TempDir
    Path root;

    private final RandomGenerator random = new SplittableRandom(1);

    @ParameterizedTest(name = "{0} bits from {1} in steps of {2}, with NULLs: {3}")
    @CsvSource({
        "0, 7, 1, false, true",
        "3, -4, 1, true, true",
        "8, 0, 1, false, true",
        "21, 1, 1000, true, true",
        "28, -100000000, 1, false, true",
        "29, 0, 1, false, true",
        "57, 0, 1, false, false",
        "12, 4000000000000000000, 1, false, false"
    })
    void totalsAndMarksAreThoseOfTheRows(int bits, long base, long step, boolean nulls, boolean fits)
            throws IOException {
        LongSupplier values = () -> base + step * random.nextLong(1L << bits);
        try (JoinedShards node = new JoinedShards(root, 1 << 26)) {
            write(node, ROWS, values, nulls);
            node.awaitAnswer(check(node, atLeast(base), IndexJoin.Match.PAIRS));
            node.pass(2);
            write(node, ROWS / 50, values, nulls);

            for (int round = 0; round < 8; round++) {
                var match = round % 4 == 3 ? IndexJoin.Match.MEMBER_ONCE : IndexJoin.Match.PAIRS;
                JoinCheck check = check(node, round < 2 ? Expr.TRUE : atLeast(values.getAsLong()), match);
                List<ShardReader> readers = node.shards.subList(round % 3 % 2, 2).stream()
                        .map(shard -> Scans.open(shard, shard.maxSeqNo() - random.nextInt(40)))
                        .toList();
                if (round < 2) {
                    assertThat(totals(node, check, readers))
                            .as("whether it gave totals")
                            .isEqualTo(fits);
                }
                assertThat(node.answers(check, readers)).isTrue();
            }
        }
    }

    @Test
    void theRowsOfAKeyThatManyMembersShareAreReadOnce() throws IOException {
        try (JoinedShards node = new JoinedShards(root, 1 << 26)) {
            IntStream.range(0, 200).forEach(member -> node.origin.add("k" + member % 2));
            write(node, ROWS / 4, () -> random.nextLong(-50, 1000), true);
            node.awaitAnswer(node.everything());
            node.pass(2);
            write(node, ROWS / 50, () -> random.nextLong(-50, 1000), true);

            for (int round = 0; round < 8; round++) {
                assertThat(node.answers(check(node, atLeast(100L * round), IndexJoin.Match.PAIRS)))
                        .isTrue();
            }
            List<ShardReader> readers = node.shards.stream()
                    .map(shard -> Scans.open(shard, shard.maxSeqNo()))
                    .toList();
            try (Morsels morsels =
                    node.everything().open(node.store, OneShard.INDEX, readers).orElseThrow()) {
                Totaller totaller = morsels.totaller(new Totaller.Request(OptionalInt.empty(), List.of(2)), _ -> {})
                        .orElseThrow();
                IntStream.range(0, morsels.count()).forEach(morsel -> totaller.total(morsel, Double.NEGATIVE_INFINITY));
                assertThat(totaller.visited()).isLessThan(ROWS);
            } finally {
                readers.forEach(ShardReader::close);
            }
        }
    }

    private void write(JoinedShards node, int rows, LongSupplier values, boolean nulls) throws IOException {
        for (int shard = 0; shard < 2; shard++) {
            node.apply(
                    shard,
                    IntStream.range(0, rows)
                            .<Write>mapToObj(row -> {
                                int key = (int) (JoinedShards.KEYS * Math.pow(random.nextDouble(), 6));
                                String value =
                                        nulls && random.nextInt(100) == 0 ? "null" : Long.toString(values.getAsLong());
                                String source = "{\"key\": \"k" + key + "\", \"n\": " + value + "}";
                                return new Write.Index(
                                        "d" + row, source.getBytes(StandardCharsets.UTF_8), Optional.empty());
                            })
                            .toList());
        }
    }

    private static Expr atLeast(long value) {
        return Exprs.compare(Op.GE, OneShard.N, new Expr.Literal(Type.BIGINT, value));
    }

    private static JoinCheck check(JoinedShards node, Expr filter, IndexJoin.Match match) {
        return new JoinCheck(OneShard.spec(filter), node.origin.draw(1, 1, match));
    }

    private static boolean totals(JoinedShards node, JoinCheck check, List<ShardReader> readers) {
        try (Morsels morsels = check.open(node.store, OneShard.INDEX, readers).orElseThrow()) {
            List<List<Object>> rows = new ArrayList<>();
            IntStream.range(0, morsels.count())
                    .forEach(
                            morsel -> morsels.scan(morsel, Optional.empty(), batch -> rows.addAll(Scans.boxed(batch))));
            return new TotalsCheck(new Totaller.Request(OptionalInt.empty(), List.of(2)), rows).verify(morsels, false);
        }
    }
}
