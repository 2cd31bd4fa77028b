package io.cutline.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.raft.TestGroup.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Raft's threads wake only when they have work, and do not sleep through any. */
class WakesTest {
    @TempDir
    Path folder;

    @Test
    void aSignalBeforeTheWaitIsKeptAndSeveralCountAsOne() throws InterruptedException {
        Signal signal = new Signal(Duration.ZERO);
        signal.signal();
        signal.signal();
        assertThat(signal.await(1, TimeUnit.MINUTES)).isTrue();
        assertThat(signal.await(1, TimeUnit.MILLISECONDS)).isFalse();
    }

    @Test
    void followersTakeAppendsWithoutRatissPool() throws IOException {
        try (TestGroup group = TestGroup.steady(folder, Duration.ofSeconds(30), "wakes1", "wakes2", "wakes3")) {
            group.write(20, 10);
            group.assertWhole();
            assertThat(Thread.getAllStackTraces().keySet())
                    .extracting(Thread::getName)
                    .anyMatch(name -> name.startsWith("wakes2@"))
                    .noneMatch(name -> name.matches("wakes.-server-thread.*"));
        }
    }

    /** Heartbeats are 12 s apart. The first commit comes while its news would wait for an entry, and the second after that. */
    @Test
    void followersHearOfACommitLongBeforeTheNextHeartbeat() throws IOException {
        try (TestGroup group = TestGroup.steady(folder, Duration.ofMinutes(1), "a", "b", "c")) {
            Node leader = group.leader();
            for (Duration delay : new Duration[] {Duration.ZERO, Duration.ofMillis(300)}) {
                group.slowDown(Calls.APPEND, delay);
                group.write(1, 10);
                long index = leader.replica.status().appliedIndex();
                TestGroup.eventually()
                        .atMost(Duration.ofSeconds(8))
                        .until(() -> group.node("b").replica.status().appliedIndex() >= index
                                && group.node("c").replica.status().appliedIndex() >= index);
            }
        }
    }
}
