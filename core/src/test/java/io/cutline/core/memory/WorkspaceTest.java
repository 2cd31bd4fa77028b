package io.cutline.core.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WorkspaceTest {
    private static final long MB = 1 << 20;

    private final ChildPool pool = MemoryPool.alone(MemoryUse.INDEXING, 100 * MB);

    @Test
    void onlyTheOldestExceedsThePoolAndOrdinaryWorkNeverWaits() throws InterruptedException {
        Thread waiter;
        try (Workspace oldest = new Workspace(pool)) {
            oldest.cover(60 * MB);
            use(30 * MB).join();
            waiter = use(200 * MB);
            assertThat(waiter.join(Duration.ofMillis(200))).isFalse();
            oldest.cover(150 * MB);
            use(MB).join();
            assertThat(pool.usedBytes()).isEqualTo(150 * MB);
        }
        waiter.join();
        assertThat(pool.usedBytes()).isZero();
    }

    private Thread use(long bytes) {
        return Thread.startVirtualThread(() -> {
            try (Workspace workspace = new Workspace(pool)) {
                workspace.cover(bytes);
            }
        });
    }
}
