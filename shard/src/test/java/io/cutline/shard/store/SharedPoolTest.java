package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.settings.NodeSettings;
import io.cutline.shard.ScanSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store whose columns and memtables compete with queries for one small pool. */
class SharedPoolTest {
    private static final ScanSpec NUMBERS = new ScanSpec(OneShard.COLUMNS, Expr.TRUE, List.of(), List.of(2));

    @TempDir
    Path folder;

    private MemoryPool pool;
    private ChildPool queries;
    private Limits limits;

    private void withHeapOf(long bytes) {
        pool = MemoryPool.of(
                new NodeSettings(Map.of("cutline.memory", "70%", "cutline.node_query_memory", "100%"), bytes, 1));
        queries = pool.child(MemoryUse.QUERIES);
        limits = new Limits(pool, 1 << 26, Duration.ofHours(1));
    }

    @Test
    void columnsUseIdleMemoryAndLeaveTheHeapWhenAQueryNeedsIt() throws IOException {
        withHeapOf(3_000_000);
        int rows = 100_000;
        ChildPool columns = pool.child(MemoryUse.COLUMNS);
        try (OneShard one = new OneShard(folder, limits)) {
            one.putScattered(0, rows);
            one.shard.commit();
            List<List<Object>> before = one.rows(NUMBERS, rows - 1);
            assertThat(columns.usedBytes()).isGreaterThan(2 * columns.guaranteedBytes());
            assertThat(pool.child(MemoryUse.OFF_HEAP_COLUMNS).usedBytes()).isZero();

            long neverGivenBack = pool.child(MemoryUse.SEGMENTS).usedBytes();
            assertThat(neverGivenBack).isBetween((long) rows, 2L * rows);
            assertThat(queries.tryCharge(queries.limitBytes() - neverGivenBack)).isTrue();

            assertThat(columns.usedBytes()).isLessThanOrEqualTo(columns.guaranteedBytes());
            assertThat(pool.child(MemoryUse.OFF_HEAP_COLUMNS).usedBytes()).isPositive();
            assertThat(one.rows(NUMBERS, rows - 1)).isEqualTo(before);
        }
    }

    @Test
    void onlyAsManyColumnsGiveUpTheirNativeMemoryAsAJoinIndexNeeds() throws IOException {
        withHeapOf(3_000_000);
        int rows = 100_000;
        try (OneShard one = new OneShard(folder, limits)) {
            for (int first = 0; first < rows; first += rows / 2) {
                one.putScattered(first, first + rows / 2);
                one.shard.commit();
            }
            one.rows(NUMBERS, rows - 1);
            long most = queries.limitBytes() - pool.child(MemoryUse.SEGMENTS).usedBytes();
            assertThat(queries.tryCharge(most)).isTrue();
            ChildPool outside = pool.child(MemoryUse.OFF_HEAP_COLUMNS);
            outside.record(outside.guaranteedBytes());

            int columns = 0;
            while (one.store.columns().offHeap().vacate(1)) {
                columns++;
            }

            assertThat(columns).isEqualTo(2);
        }
    }

    @Test
    void aMemtableIsFlushedEarlyWhenThePoolIsShortAndGivesAllBack() throws IOException {
        withHeapOf(60_000_000);
        ChildPool memtables = pool.child(MemoryUse.MEMTABLES);
        try (OneShard one = new OneShard(folder, limits)) {
            int written = 0;
            while (memtables.usedBytes() <= memtables.guaranteedBytes() / 2) {
                one.put(written, written + 10);
                written += 10;
            }
            one.background.pass(1);
            one.background.runAll();
            assertThat(memtables.usedBytes()).isGreaterThan(memtables.guaranteedBytes() / 2);

            assertThat(queries.tryCharge(queries.limitBytes())).isTrue();
            one.background.pass(1);
            one.background.runAll();
            assertThat(memtables.usedBytes()).isLessThan(memtables.guaranteedBytes() / 2);
            one.put(written, written + 10);
        }
        assertThat(memtables.usedBytes()).isZero();
    }

    @Test
    void aMemtablesIndexOfTermsIsCountedOnce() throws IOException {
        withHeapOf(1 << 30);
        ChildPool memtables = pool.child(MemoryUse.MEMTABLES);
        try (OneShard one = new OneShard(folder, limits)) {
            one.put(1_000, 2_000);
            long documentBytes = memtables.usedBytes();
            ScanSpec byId = OneShard.spec(Expr.TRUE, new ScanSpec.Terms(0, Vector.of(Type.TEXT, List.of("d1007"))));
            assertThat(one.rows(byId, one.shard.maxSeqNo())).hasSize(1);
            one.background.pass(1);
            long indexBytes = memtables.usedBytes() - documentBytes;
            assertThat(indexBytes).isPositive();

            one.put(2_000, 2_100);

            assertThat(memtables.usedBytes()).isEqualTo(documentBytes + indexBytes + documentBytes / 10);
        }
    }
}
