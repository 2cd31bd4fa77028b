package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.settings.NodeSettings;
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
import java.util.concurrent.atomic.AtomicLong;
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

            assertThat(queries.tryCharge(queries.limitBytes())).isTrue();

            assertThat(columns.usedBytes()).isLessThanOrEqualTo(columns.guaranteedBytes());
            assertThat(pool.child(MemoryUse.OFF_HEAP_COLUMNS).usedBytes()).isPositive();
            assertThat(one.rows(NUMBERS, rows - 1)).isEqualTo(before);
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
<<<<<<< HEAD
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
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
=======
    void aFlushedMemtableCountsUntilItsLastReaderLeaves() throws IOException {
        withHeapOf(600_000_000);
        try (OneShard one = new OneShard(folder, limits)) {
            one.apply(List.of(wide("a", 3_000_000)));
            try (ShardReader _ = Scans.open(one.shard, 0)) {
                one.shard.commit();
                assertThat(allUsedBytes()).isGreaterThan(3_000_000);
            }
            one.background.runAll();
            assertThat(allUsedBytes()).isLessThan(100_000);
        }
    }

    @Test
    void readersThatHoldTooManyFlushedMemtablesFailAndTheNewestGoOn() throws IOException {
        withHeapOf(60_000_000);
        try (OneShard one = new OneShard(folder, limits)) {
            List<ShardReader> readers = new ArrayList<>();
            for (int i = 0; i < 10; i++) {
                one.apply(List.of(wide("d" + i, 3_000_000)));
                readers.add(Scans.open(one.shard, i));
                one.shard.commit();
            }
            Scanner scanner = one.store.scanner(OneShard.INDEX, NUMBERS);

            assertThatThrownBy(() -> Scans.rows(scanner, readers.getFirst(), -1))
                    .hasMessageContaining("cutline.memory");
            assertThat(Scans.rows(scanner, readers.getLast(), -1)).hasSize(10);
            assertThat(one.rows(NUMBERS, 0)).hasSize(1);
            assertThat(allUsedBytes()).isLessThan(16_000_000);
            readers.forEach(ShardReader::close);
        }
    }

    @Test
    void aFlushIsChargedForItsBuffers() throws IOException {
        withHeapOf(600_000_000);
        try (OneShard one = new OneShard(folder, limits)) {
            one.apply(List.of(wide("a", 8_000_000)));
            AtomicLong duringFlush = new AtomicLong();
            one.atNextDiskWrite = () -> duringFlush.set(allUsedBytes());
            one.shard.commit();
            assertThat(duringFlush.get()).isGreaterThan(16_000_000);
        }
    }

    @Test
    void aTinyUpdateOfAWideDocumentMakesRoomForItsBuffers() throws IOException {
        withHeapOf(600_000_000);
        ChildPool views = pool.child(MemoryUse.VIEWS);
        views.addRevoker(views::release);
        try (OneShard one = new OneShard(folder, limits)) {
            one.apply(List.of(wide("a", 8_000_000)));
            views.record(views.limitBytes());
            assertThat(queries.tryCharge(queries.limitBytes() - views.limitBytes() - 20_000_000))
                    .isTrue();
            assertThat(views.revokedBytes()).isZero();

            byte[] patch = "{\"n\": 2}".getBytes(StandardCharsets.UTF_8);
            one.apply(List.of(new Write.Update("a", patch, Optional.empty(), Optional.empty())));

            assertThat(views.revokedBytes()).isGreaterThan(40_000_000);
        }
    }

    private static Write wide(String id, int bytes) {
        String source = "{\"n\": 1, \"pad\": \"" + "x".repeat(bytes) + "\"}";
        return new Write.Index(id, source.getBytes(StandardCharsets.UTF_8), Optional.empty());
    }

    private long allUsedBytes() {
        return pool.children().stream().mapToLong(ChildPool::usedBytes).sum();
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
    }
}
