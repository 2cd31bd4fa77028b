package io.cutline.cluster.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardsSideBySideTest {
    private static final int MANY_WRITES = 100_000;

    @Test
    void aSmallEntryIsAppliedInOrderByItsOwnThread() throws IOException {
        Thread own = Thread.currentThread();
        List<Integer> applied = new ArrayList<>();
        ShardsSideBySide.forEach(
                3, 1, shard -> applied.add(Thread.currentThread().equals(own) ? shard : -1));
        assertThat(applied).containsExactly(0, 1, 2);
    }

    @Test
    void eachShardOfALargeEntryIsAppliedOnce() throws IOException {
        var times = new AtomicIntegerArray(5000);
        ShardsSideBySide.forEach(times.length(), MANY_WRITES, times::incrementAndGet);
        assertThat(IntStream.range(0, times.length()).map(times::get)).containsOnly(1);
    }

    @Test
    void aFailureComesAsItWasThrownAndOnlyOnceNoShardIsBeingWritten() {
        var failure = new IOException("the disk is full");
        var running = new AtomicInteger();
        assertThatThrownBy(() -> ShardsSideBySide.forEach(5000, MANY_WRITES, shard -> {
                    if (shard == 2500) {
                        throw failure;
                    }
                    running.incrementAndGet();
                    Thread.onSpinWait();
                    running.decrementAndGet();
                }))
                .isSameAs(failure);
        assertThat(running).hasValue(0);
    }
}
