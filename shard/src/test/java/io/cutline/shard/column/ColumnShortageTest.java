package io.cutline.shard.column;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Priority;
import io.cutline.core.cpu.QueueDelay;
import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.settings.NodeSettings;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each query looks a key up in every large segment. The cache has room for all their codes, and for only some of their postings. */
class ColumnShortageTest {
    private static final int ROWS = 1 << 18;
    private static final int SEGMENTS = 16;

    private final ColumnCache cache = new ColumnCache(
            MemoryPool.withLimits(Map.of(MemoryUse.COLUMNS, 16L << 20, MemoryUse.OFF_HEAP_COLUMNS, 0L)));
    private final SharedField field = cache.field(new UUID(1, 1), new Column("buyer", Type.BIGINT));
    private final List<CachedColumn> columns = Stream.generate(() -> new CachedColumn(cache, field, new Segment()))
            .limit(SEGMENTS)
            .toList();
    private int loads;
    private int sorts;
    private int looks;

    private final class Segment implements ColumnSource {
        @Override
        public int rows() {
            looks++;
            return ROWS;
        }

        @Override
        public boolean isSealed() {
            return true;
        }

        @Override
        public boolean load(Column column, int upTo, Codes.Builder into) {
            loads++;
            new Random(0).ints(upTo - into.size(), 0, 1 << 20).forEach(into::add);
            return true;
        }
    }

    /** As a scan does, which reads the codes where it gets no postings. */
    private void lookUp() {
        for (CachedColumn column : columns) {
            assertThat(column.codes(ROWS)).isNotNull();
            boolean had = column.hasPostings();
            sorts += column.postings(ROWS) != null && !had ? 1 : 0;
        }
        cache.advance();
    }

    @Test
    void whatWouldBeEvictedAgainIsNotSorted() {
        lookUp();
        sorts = 0;
        for (int query = 0; query < 10; query++) {
            lookUp();
        }

        assertThat(sorts).isZero();
        assertThat(loads).isEqualTo(SEGMENTS);
        assertThat(columns).anyMatch(CachedColumn::hasPostings);
        assertThat(cache.bytes()).isLessThanOrEqualTo(cache.budgetBytes());
    }

    @Test
    void aShortageThatLastsDoesNotSortAgainEveryFewSeconds() {
        lookUp();
        sorts = 0;
        for (int second = 0; second < 100; second++) {
            lookUp();
        }

        assertThat(sorts).isZero();
        assertThat(loads).isEqualTo(SEGMENTS);
    }

    @Test
    void whatAScanHoldsStaysChargedUntilItEnds() {
        CachedColumn held = columns.getFirst();
        new ColumnPins().during(() -> {
            Postings postings = held.postings(ROWS);
            long bytes = held.bytes();
            cache.chargeProjections(cache.budgetBytes());
            for (int second = 0; second < 3; second++) {
                cache.advance();
                cache.tidy();
            }

            assertThat(held.bytes()).isEqualTo(bytes);
            assertThat(held.postings(ROWS)).isSameAs(postings);
            return true;
        });
        cache.advance();
        cache.advance();
        cache.tidy();

        assertThat(held.bytes()).isZero();
    }

    @Test
    void theDoorSeesThoseWhoWaitToBuildWhatHadNoRoom() {
        AtomicLong nanos = new AtomicLong();
        CpuScheduler cpu = new CpuScheduler(2, nanos::get);
        CachedColumn column = columns.getFirst();
        column.lose();
        CompletableFuture<?> scan;
        cache.builds.turn.lock();
        try {
            scan = CompletableFuture.runAsync(() -> column.postings(ROWS), cpu.executor(Priority.NORMAL));
            while (!cache.builds.turn.hasQueuedThreads()) {
                Thread.onSpinWait();
            }
            nanos.addAndGet(1_000_000_000);

            assertThat(cpu.delay().heavyNanos()).isEqualTo(1_000_000_000);
        } finally {
            cache.builds.turn.unlock();
        }
        scan.join();
        assertThat(cpu.delay()).isEqualTo(QueueDelay.NONE);
    }

    @Test
    void chargesThatItCanFreeNothingForDoNotEachLookAtEveryColumn() {
        MemoryPool pool = MemoryPool.of(
                new NodeSettings(Map.of("cutline.memory", "70%", "cutline.off_heap_memory", "64mb"), 1L << 30, 4));
        ColumnCache full = new ColumnCache(pool);
        full.noteJoinIndices(true);
        SharedField amount = full.field(new UUID(1, 1), new Column("amount", Type.BIGINT));
        for (int segment = 0; segment < 8; segment++) {
            new CachedColumn(full, amount, new Segment()).codes(ROWS);
        }
        full.chargeProjections(full.budgetBytes());
        var queries = pool.child(MemoryUse.QUERIES);

        for (int second = 0; second < 2; second++) {
            looks = 0;
            assertThat(queries.makeRoom(queries.allowanceBytes())).isFalse();
            assertThat(looks).isPositive();
            looks = 0;
            assertThat(queries.makeRoom(queries.allowanceBytes())).isFalse();
            assertThat(looks).isZero();
            full.advance();
        }
    }

    @Test
    void postingsComeBackWithTheRoom() {
        lookUp();
        assertThat(columns).anyMatch(column -> !column.hasPostings());
        List<CachedColumn> some = columns.subList(SEGMENTS - 4, SEGMENTS);
        columns.subList(0, SEGMENTS - 4).forEach(CachedColumn::release);
        some.forEach(CachedColumn::dropPostings);

        assertThat(some).allMatch(column -> column.postings(ROWS) != null);
    }
}
