package io.cutline.cluster.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class FreeSpaceTest {
    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aDiskThatHangsHoldsUpOneReadingAndNoCaller() {
        CompletableFuture<Long> late = new CompletableFuture<>();
        AtomicInteger readings = new AtomicInteger();
        AtomicLong now = new AtomicLong();
        FreeSpace free = new FreeSpace(() -> readings.getAndIncrement() == 0 ? 100 : late.join(), now::get);
        for (int i = 0; i < 10; i++) {
            now.addAndGet(FreeSpace.FRESH_FOR.toNanos());
            assertThat(free.bytes()).isEqualTo(100);
        }
        late.complete(7L);
        await().atMost(Duration.ofSeconds(25)).until(() -> free.bytes() == 7);
        assertThat(readings).hasValue(2);
    }
}
