package io.cutline.core.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.settings.NodeSettings;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TurnsTest {
    private static final long JOB_BYTES = 2 << 20;

    private final MemoryPool pool = MemoryPool.of(NodeSettings.inForce());
    private final ChildPool work = pool.child(MemoryUse.WIDE_DOCUMENTS);
    private final Turns turns = new Turns(pool);

    @Test
    void jobsThatShareALaneAreEachCharged() {
        try (Turns.Turn _ = turns.take(JOB_BYTES);
                Turns.Turn _ = turns.take(JOB_BYTES)) {
            assertThat(work.usedBytes()).isEqualTo(2 * JOB_BYTES);
        }
        assertThat(work.usedBytes()).isZero();
    }

    @Test
    void whileFixedBudgetsFillThePoolJobsGoOneAtATime() {
        ChildPool budget = pool.child(MemoryUse.SHORT_REQUESTS).part(work.limitBytes());
        assertThat(budget.tryCharge(work.limitBytes())).isTrue();
        assertThat(budget.tryCharge(1)).isFalse();
        CompletableFuture<Void> second;
        try (Turns.Turn first = turns.take(JOB_BYTES)) {
            second = CompletableFuture.runAsync(() -> turns.take(JOB_BYTES).close());
            while (!first.isAwaited() && !second.isDone()) {
                Thread.onSpinWait();
            }
            assertThat(second).isNotDone();
        }
        second.join();
    }
}
