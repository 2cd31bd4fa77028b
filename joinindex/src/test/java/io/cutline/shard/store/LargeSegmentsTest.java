package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.ShardReader;
import io.cutline.shard.column.WarmSet;
import io.cutline.shard.join.Readiness;
import io.cutline.shard.part.PartsReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Columns of large segments take seconds to build, so they are built only where they are needed, and then ahead of need. */
class LargeSegmentsTest {
    private static final int FLUSHES = 14;
    private static final int ROWS_PER_FLUSH = 20_000;
    private static final ScanSpec ONE_ROW =
            OneShard.spec(Exprs.compare(Op.EQ, OneShard.N, new Expr.Literal(Type.BIGINT, 7L)));

    @TempDir
    Path folder;

    private OneShard open() throws IOException {
        MemoryPool pool = MemoryPool.withLimits(Map.of(MemoryUse.COLUMNS, 1L << 26));
        return new OneShard(folder, new Limits(pool, 1 << 27, Duration.ofSeconds(60), 1));
    }

    @Test
    void aLoadIsMergedOnceAndAStartWarmsOnlyWhatALookUpHadCached() throws IOException {
        try (OneShard one = open()) {
            for (long flush = 0; flush < FLUSHES; flush++) {
                one.put(flush * ROWS_PER_FLUSH, (flush + 1) * ROWS_PER_FLUSH);
                one.settle(5);
            }
            assertThat(segmentsOf(one)).isEqualTo(FLUSHES);
            one.settle(100);
            assertThat(segmentsOf(one)).isOne();

            assertThat(one.rows(ONE_ROW, one.shard.maxSeqNo())).containsExactly(List.of("d7", "k7", 7L));
            assertThat(one.store.dictionaryBytes())
                    .as("keywords loaded for one row")
                    .isZero();
            assertThat(one.store.joinIndices().readiness().wishes().getFirst().columns())
                    .map(WarmSet.Depth::column)
                    .containsExactly(OneShard.COLUMNS.get(2));
            one.delete(0, 1);
            one.shard.commit();
        }
        try (OneShard one = open()) {
            Readiness readiness = one.store.joinIndices().readiness();
            one.background.pass(1);
            assertThat(readiness.isWarming(OneShard.INDEX)).isTrue();
            one.background.runAll();
            assertThat(readiness.isWarming(OneShard.INDEX)).isFalse();
            long warmed = one.store.cachedBytes();
            assertThat(one.rows(ONE_ROW, one.shard.maxSeqNo())).hasSize(1);
            assertThat(one.store.cachedBytes()).isEqualTo(warmed).isPositive();
            assertThat(one.store.dictionaryBytes()).isZero();
        }
    }

    @Test
    void scatteredRowsGetTheirKeysAndIdsFromTheCacheOnceTheyHavePaidForIt() throws IOException {
        try (OneShard one = open()) {
            for (long flush = 0; flush < FLUSHES; flush++) {
                one.apply(LongStream.range(flush * ROWS_PER_FLUSH, (flush + 1) * ROWS_PER_FLUSH)
                        .mapToObj(n -> OneShard.document("d" + n, "k" + n, n % 100))
                        .toList());
                one.settle(5);
            }
            one.settle(100);
            List<List<Object>> expected = LongStream.iterate(7, n -> n < FLUSHES * ROWS_PER_FLUSH, n -> n + 100)
                    .mapToObj(n -> List.<Object>of("d" + n, "k" + n, 7L))
                    .toList();
            for (int scan = 0; scan < 4; scan++) {
                assertThat(one.rows(ONE_ROW, one.shard.maxSeqNo())).containsExactlyInAnyOrderElementsOf(expected);
            }
            assertThat(one.store.dictionaryBytes()).as("built by a scan").isZero();

            one.settle(1);

            assertThat(one.store.dictionaryBytes()).isPositive();
            assertThat(one.rows(ONE_ROW, one.shard.maxSeqNo())).containsExactlyInAnyOrderElementsOf(expected);
        }
    }

    @Test
    void aFewScatteredMatchesAreCountedOnceAScanHasBuiltTheirPostings() throws IOException {
        try (OneShard one = open()) {
            for (int flush = 0; flush < 26; flush++) {
                one.apply(LongStream.range(flush * 20_000L, (flush + 1) * 20_000L)
                        .mapToObj(n -> OneShard.document("d" + n, "k", n * 7919 % 13_000))
                        .toList());
            }
            try (ShardReader reader = Scans.open(one.shard, one.shard.maxSeqNo())) {
                Scanner scanner = one.store.scanner(OneShard.INDEX, ONE_ROW);
                assertThat(scanner.estimate(List.of(reader))).isNotEqualTo(40);
                assertThat(one.rows(ONE_ROW, reader.seqNo())).hasSize(40);
                assertThat(scanner.estimate(List.of(reader))).isEqualTo(40);
            }
        }
    }

    private static int segmentsOf(OneShard one) {
        try (ShardReader reader = Scans.open(one.shard, one.shard.maxSeqNo())) {
            return ((PartsReader) reader).parts().size();
        }
    }
}
