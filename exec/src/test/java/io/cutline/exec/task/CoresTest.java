package io.cutline.exec.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CoresTest {
    @Test
    void aRequestWaitsForItsFirstTurnBehindOtherNewRequestsButNotBehindHeavyOnes() {
        try (Cores cores = new Cores(4)) {
            List<Cores.Turn> heavy =
                    Stream.generate(() -> cores.new Turn(true)).limit(4).toList();
            List<Cores.Turn> light =
                    Stream.generate(() -> cores.new Turn(false)).limit(4).toList();
            heavy.forEach(Cores.Turn::close);
            assertThat(cores.free()).isEqualTo(4);

            Thread fifth = Thread.ofPlatform().daemon().start(() -> cores.new Turn(false).close());
            await().until(() -> fifth.getState() == Thread.State.WAITING);
            assertThat(cores.free()).as("threads offered while a request waits").isZero();

            light.getFirst().close();
            await().until(() -> !fifth.isAlive());
            assertThat(cores.free()).isEqualTo(4);
        }
    }
}
