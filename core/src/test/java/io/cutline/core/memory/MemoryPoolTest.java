package io.cutline.core.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.CutlineException;
import io.cutline.core.settings.NodeSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
    private static final long HEAP = 100_000_000;
    private static final long CAPACITY = 70_000_000;

    private final MemoryPool pool = MemoryPool.of(new NodeSettings(Map.of("cutline.memory", "70%"), HEAP, 4));
    private final ChildPool queries = pool.child(MemoryUse.QUERIES);
    private final List<MemoryUse> asked = new ArrayList<>();

    private ChildPool fullCache(MemoryUse use, long bytes) {
        ChildPool cache = pool.child(use);
        cache.addRevoker(wanted -> {
            asked.add(use);
            cache.release(wanted);
        });
        assertThat(cache.tryCharge(Math.min(bytes, cache.allowanceBytes()))).isTrue();
        return cache;
    }

    private Memory query() {
        return Memory.of(queries).forQuery(HEAP, HEAP);
    }

    private long heapUsed() {
        return pool.children().stream()
                .filter(child -> child.use().isOnHeap())
                .mapToLong(ChildPool::usedBytes)
                .sum();
    }

    private static void fill(ChildPool child) {
        while (child.tryCharge(10_000)) {}
    }

    @Test
    void allAtTheirLimitsFitTogether() {
        pool.children().forEach(MemoryPoolTest::fill);
        assertThat(heapUsed()).isBetween(CAPACITY - 100_000, CAPACITY);
    }

    @Test
    void columnsMayUseWhatIsIdle() {
        assertThat(fullCache(MemoryUse.COLUMNS, HEAP).usedBytes()).isGreaterThan(HEAP * 4 / 10);
    }

    @Test
    void plansGoFirstAndThenColumnsDownToTheirGuarantee() {
        ChildPool plans = fullCache(MemoryUse.PLANS, 2_800_000);
        ChildPool columns = fullCache(MemoryUse.COLUMNS, 42_200_000);
        Memory query = query();

        query.add(3_000_000);
        assertThat(asked).containsExactly(MemoryUse.PLANS);
        assertThat(plans.usedBytes()).isGreaterThan(plans.guaranteedBytes());

        query.add(32_000_000);
        assertThat(asked).containsExactly(MemoryUse.PLANS, MemoryUse.PLANS, MemoryUse.COLUMNS);
        assertThat(plans.usedBytes()).isEqualTo(plans.guaranteedBytes());
        assertThat(plans.revokedBytes()).isEqualTo(2_800_000 - plans.guaranteedBytes());

        fill(pool.child(MemoryUse.HTTP_REQUESTS));
        fill(pool.child(MemoryUse.WRITES));
        assertThat(columns.usedBytes()).isEqualTo(columns.guaranteedBytes());
        assertThat(plans.tryCharge(100_000)).isFalse();
    }

    @Test
    void whatCouldNotBeGrantedAnywayCostsTheCachesNothing() {
        fullCache(MemoryUse.COLUMNS, HEAP);
        assertThatThrownBy(() -> query().add(HEAP / 2)).hasMessageContaining("cutline.node_query_memory");
        assertThat(asked).isEmpty();
    }

    @Test
    void heavyQueriesStopNeitherWritesNorLightQueries() {
        fill(pool.child(MemoryUse.COLUMNS));
        Memory heavy = query();
        assertThatThrownBy(() -> {
                    while (true) {
                        heavy.add(10_000);
                    }
                })
                .isInstanceOf(CutlineException.class)
                .hasMessageContaining("cutline.memory");

        for (MemoryUse use : List.of(MemoryUse.WRITES, MemoryUse.HTTP_REQUESTS, MemoryUse.MEMTABLES)) {
            assertThat(pool.child(use).tryCharge(HEAP / 25)).as("%s", use).isTrue();
        }
        for (int i = 0; i < 30; i++) {
            query().add(100_000);
        }
    }

    @Test
    void queriesGetOnWhileWhatCannotBeRefusedOverrunsThePool() {
        long guarantee = queries.guaranteedBytes();
        Memory node = Memory.of(queries);
        Memory heavy = node.forQuery(HEAP, HEAP);
        pool.child(MemoryUse.SEGMENTS).record(CAPACITY);
        heavy.add(2 * guarantee);
        assertThat(heavy.tryKeep(2 * guarantee + 1)).isFalse();
        for (int round = 0; round < 2; round++) {
            List<Memory> light =
                    Stream.generate(() -> node.forQuery(HEAP, HEAP)).limit(10).toList();
            light.forEach(query -> query.add(guarantee / 10));
            assertThat(node.forQuery(HEAP, HEAP).tryKeep(guarantee / 10)).isFalse();
            light.forEach(Memory::close);
        }
    }

    @Test
    void aCacheInAPartOfAChildGivesWayToo() {
        ChildPool cache = pool.child(MemoryUse.SEGMENTS).part(CAPACITY);
        cache.addRevoker(cache::release);
        cache.record(CAPACITY / 2);
        query().add(CAPACITY / 3);
        assertThat(heapUsed()).isLessThan(CAPACITY * 2 / 3);
    }

    @Test
    void threadsThatRaceNeverHoldTooMuchAndLeaveNothingBehind() {
        AtomicLong granted = new AtomicLong();
        try (var threads = Executors.newFixedThreadPool(4)) {
            Stream.of(MemoryUse.PLANS, MemoryUse.COLUMNS, MemoryUse.QUERIES, MemoryUse.QUERIES)
                    .map(use -> CompletableFuture.runAsync(() -> churn(use, granted), threads))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        assertThat(heapUsed()).isZero();
    }

    private void churn(MemoryUse use, AtomicLong granted) {
        SplittableRandom random = new SplittableRandom(use.name().hashCode());
        for (int i = 0; i < 200_000; i++) {
            long bytes = random.nextLong(HEAP * 4 / 10);
            try (Memory account = Memory.of(pool.child(use)).forQuery(HEAP, HEAP)) {
                if (account.part().tryKeep(bytes)) {
                    assertThat(granted.addAndGet(bytes)).isLessThanOrEqualTo(CAPACITY);
                    granted.addAndGet(-bytes);
                }
            }
        }
    }

    @Test
    void theLastResortIsUsedAgainIfARivalTakesWhatItFreed() {
        ChildPool full = MemoryPool.alone(MemoryUse.QUERIES, 1000);
        full.record(1000);
        List<Long> freed = new ArrayList<>();
        full.setLastResort(bytes -> {
            full.release(bytes);
            if (freed.isEmpty()) {
                assertThat(full.tryCharge(bytes)).as("the rival's charge").isTrue();
            }
            return freed.add(bytes);
        });

        assertThat(Memory.of(full).forQuery(1000, 1000).tryKeep(1)).isTrue();
        assertThat(freed).hasSize(2);
    }
}
