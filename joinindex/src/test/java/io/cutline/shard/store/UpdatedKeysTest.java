package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.expr.Expr;
import io.cutline.core.expr.SortKey;
import io.cutline.core.expr.value.Values;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.ShardReader;
import io.cutline.shard.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A projection guesses an updated row's key from the row that replaces it. */
class UpdatedKeysTest {
    private static final int ROWS = 20_000;

    @TempDir
    Path folder;

    @Test
    void aRowEndsWhetherItsUpdateKeepsItsKeyOrNot() throws IOException {
        MemoryPool pool = MemoryPool.withLimits(Map.of(MemoryUse.COLUMNS, 25L * ROWS));
        try (OneShard one = new OneShard(folder, new Limits(pool, 1 << 26, Duration.ofSeconds(60)))) {
            one.apply(LongStream.range(0, ROWS)
                    .mapToObj(n -> OneShard.document("d" + n, "k" + n % 20, Values.mix(n)))
                    .toList());
            one.settle(100);
            ScanSpec spec =
                    new ScanSpec(OneShard.COLUMNS, Expr.TRUE, List.of(OneShard.keys(LongStream.of(0))), List.of(2));
            // Until the key's own column has left the crowded cache, since nothing need be guessed before.
            for (int second = 0; second < 130; second++) {
                assertThat(rows(one, spec)).hasSize(ROWS / 20);
                one.background.pass(1);
                one.background.runAll();
            }
            List<List<Object>> expected = new ArrayList<>(rows(one, spec));
            long projected = one.store.projectedScans();

            one.apply(List.of(
                    OneShard.document("d0", "k1", -1),
                    OneShard.document("d1", "k0", -2),
                    new Write.Delete("d20", Optional.empty()),
                    OneShard.document("d40", "new", -3),
                    OneShard.document("d60", "k0", -4)));

            LongStream.of(0, 20, 40, 60).forEach(n -> expected.remove(List.<Object>of(Values.mix(n))));
            expected.addAll(List.of(List.of(-2L), List.of(-4L)));
            assertThat(rows(one, spec)).containsExactlyInAnyOrderElementsOf(expected);
            assertThat(one.store.projectedScans()).isGreaterThan(projected);
        }
    }

    private static List<List<Object>> rows(OneShard one, ScanSpec spec) {
        Scans.Top all = new Scans.Top(new SortKey(0, true, true), ROWS);
        try (ShardReader reader = Scans.open(one.shard, one.shard.maxSeqNo())) {
            one.store.scanner(OneShard.INDEX, spec).scanAll(List.of(reader), Optional.empty(), all);
        }
        return all.rows;
    }
}
