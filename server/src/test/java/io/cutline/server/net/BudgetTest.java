package io.cutline.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.settings.NodeSettings;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BudgetTest {
    @Test
    void smallRequestsHaveABoundedReserveWhileLargeOnesFillTheBudget() {
        ChildPool pool = MemoryPool.of(new NodeSettings(Map.of(), 1 << 30, 1)).child(MemoryUse.HTTP_REQUESTS);
        Budget budget = new Budget(pool);
        budget.newShare().grow(pool.limitBytes());
        try (Budget.Share small = budget.newShare()) {
            small.grow(1000);
            assertThatThrownBy(() -> small.grow(ChildPool.SMALL_BYTES)).hasMessageContaining("try again");
        }
        assertThat(pool.usedBytes()).isEqualTo(pool.limitBytes());
        assertThatThrownBy(() -> {
                    for (long taken = 0; taken < pool.guaranteedBytes(); taken += ChildPool.SMALL_BYTES) {
                        budget.newShare().grow(ChildPool.SMALL_BYTES);
                    }
                })
                .hasMessageContaining("try again");
    }
}
