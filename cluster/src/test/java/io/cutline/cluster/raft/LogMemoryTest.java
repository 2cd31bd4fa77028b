package io.cutline.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.memory.ChildPool;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogMemoryTest {
    @Test
    void whatALogCachesCountsUntilItIsClosed(@TempDir Path folder) throws IOException {
        try (TestGroup group = new TestGroup(folder, new RaftSettings(Duration.ofMillis(500), 1 << 20, 1), "a")) {
            ChildPool memory = group.leader().memory;
            group.write(15, 100_000);
            TestGroup.eventually()
                    .untilAsserted(() -> assertThat(memory.usedBytes()).isBetween(1_400_000L, 1_700_000L));
            group.stop("a");
            assertThat(memory.usedBytes()).isZero();
        }
    }
}
