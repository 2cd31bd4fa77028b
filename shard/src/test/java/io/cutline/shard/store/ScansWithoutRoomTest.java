package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.value.Values;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.ShardReader;
import io.cutline.shard.Write;
import io.cutline.shard.column.CachedColumn;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.scan.Slice;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A look-up in a large segment, of which the cache has room for the key and not for the other column. */
class ScansWithoutRoomTest {
    private static final int ROWS = 1 << 18;
    private static final int KEYS = 5_000;

    @TempDir
    Path folder;

    private static Long numberOf(long row) {
        return row % 7 == 0 ? null : Values.mix(row);
    }

    private static Write document(long row) {
        String source = "{\"key\": \"k%d\", \"n\": %s}".formatted(row % KEYS, numberOf(row));
        return new Write.Index("d" + row, source.getBytes(StandardCharsets.UTF_8), Optional.empty());
    }

    private static void lookUp(OneShard one, int key) {
        var keys = List.of(new ScanSpec.Terms(1, Vector.of(Type.TEXT, List.of("k" + key))));
        List<Long> all = LongStream.iterate(key, row -> row < ROWS, row -> row + KEYS)
                .mapToObj(ScansWithoutRoomTest::numberOf)
                .toList();
        Expr positive = Exprs.compare(Op.GT, OneShard.N, new Expr.Literal(Type.BIGINT, 0L));

        assertThat(one.rows(new ScanSpec(OneShard.COLUMNS, Expr.TRUE, keys, List.of(2)), ROWS - 1))
                .isEqualTo(all.stream().map(n -> Arrays.<Object>asList(n)).toList());
        assertThat(one.rows(new ScanSpec(OneShard.COLUMNS, positive, keys, List.of(2)), ROWS - 1))
                .isEqualTo(all.stream()
                        .filter(n -> n != null && n > 0)
                        .map(List::<Object>of)
                        .toList());
    }

    @Test
    void aFewRowsOfAnEvictedColumnAreReadFromItsFile() throws IOException {
        MemoryPool pool = MemoryPool.withLimits(Map.of(MemoryUse.COLUMNS, 16L << 20, MemoryUse.OFF_HEAP_COLUMNS, 0L));
        try (OneShard one = new OneShard(folder, new Limits(pool, 1 << 28, Duration.ofHours(1)))) {
            one.apply(LongStream.range(0, ROWS)
                    .mapToObj(ScansWithoutRoomTest::document)
                    .toList());
            one.shard.commit();
            ColumnCache cache = one.store.columns();
            lookUp(one, 1);
            CachedColumn keys = column(one, 1);
            CachedColumn numbers = column(one, 2);
            assertThat(numbers.peek(ROWS, null)).isNotNull();
            cache.advance();
            cache.advance();

            long taken = cache.budgetBytes() - cache.bytes() + 1;
            cache.chargeProjections(taken);
            for (int second = 0; second < 100; second++) {
                lookUp(one, second);
                assertThat(numbers.peek(ROWS, null)).isNull();
                assertThat(keys.hasPostings()).isTrue();
                cache.advance();
            }

            cache.chargeProjections(-taken);
            lookUp(one, 1);
            assertThat(numbers.peek(ROWS, null)).isNotNull();
        }
    }

    private static CachedColumn column(OneShard one, int position) {
        try (ShardReader reader = Scans.open(one.shard, ROWS - 1)) {
            return Slice.of(List.of(reader))
                    .getFirst()
                    .part()
                    .columns()
                    .get(one.store.columns().field(OneShard.INDEX, OneShard.COLUMNS.get(position)));
        }
    }
}
