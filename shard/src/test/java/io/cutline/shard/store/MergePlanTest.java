package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class MergePlanTest {
    @Test
    void garbageWaitsForMoreOnlyWhileThatComesFastAndNotBeyondAboutHalf() {
        assertThat(isRewritten(810, 0)).isFalse();
        assertThat(isRewritten(790, 0)).isTrue();
        assertThat(isRewritten(790, 19)).isTrue();
        assertThat(isRewritten(790, 20)).isFalse();
        assertThat(isRewritten(560, 500)).isFalse();
        assertThat(isRewritten(540, 500)).isTrue();
    }

    private static boolean isRewritten(int needed, int ending) {
        return MergePlan.choose(List.of(new MergePlan.Size(1000, needed, ending, 0, 0, false)), 20)
                .isPresent();
    }
}
