package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.expr.Expr;
import io.cutline.shard.ScanSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a store does during a load, so that the first queries after it find their columns built and the cores free. */
class FirstLoadTest {
    private static final ScanSpec NUMBERS =
            new ScanSpec(List.of(OneShard.COLUMNS.get(2)), Expr.TRUE, List.of(), List.of(0));

    @TempDir
    Path folder;

    @Test
    void theFirstScanBuildsNothingAndColumnsThatNoScanWantsAreDropped() throws IOException {
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            one.put(0, 2000);
            one.shard.commit();
            one.put(2000, 3000);
            one.background.pass(1);
            one.background.runAll();
            long bytes = one.store.cachedBytes();

            assertThat(one.rows(NUMBERS, 2999)).hasSize(3000);
            assertThat(one.store.cachedBytes()).isEqualTo(bytes);

            assertThat(one.store.dictionaryBytes()).isPositive();
            one.background.pass(60);
            assertThat(one.store.dictionaryBytes()).isZero();
        }
    }

    @Test
    void theFirstLookUpOfAKeywordBuildsNothing() throws IOException {
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            one.put(0, 2000);
            one.shard.commit();
            long bytes = one.store.cachedBytes();

            var spec = new ScanSpec(OneShard.COLUMNS, Expr.TRUE, List.of(OneShard.keys(LongStream.of(7))), List.of(2));
            assertThat(one.rows(spec, 1999)).hasSize(1);
            assertThat(one.store.cachedBytes()).isEqualTo(bytes);
        }
    }

    @Test
    void columnsAreBuiltAheadOnlyWhileTheyAreFewBytes() throws IOException {
        try (OneShard one = new OneShard(folder, new Limits(1 << 22, 1 << 26, 1 << 26, Duration.ofHours(1)))) {
            one.put(0, 500);
            one.shard.commit();
            assertThat(one.store.cachedBytes()).isPositive();
            for (int from = 500; from < 10_000; from += 500) {
                one.put(from, from + 500);
                one.shard.commit();
                one.background.pass(1);
                one.background.runAll();
            }
            assertThat(one.store.cachedBytes()).isZero();
        }
    }
}
