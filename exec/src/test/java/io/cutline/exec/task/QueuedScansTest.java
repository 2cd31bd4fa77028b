package io.cutline.exec.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Priority;
import io.cutline.core.memory.Memory;
import io.cutline.core.rpc.ThreadScheduler;
import io.cutline.core.wire.Codec;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class QueuedScansTest {
    @Test
    void largeRequestsAreChargedWhileTheyWaitForACore() {
        Memory node = Memory.ofNode(3 << 20);
        CpuScheduler cpu = new CpuScheduler(1);
        CompletableFuture<Void> busy = new CompletableFuture<>();
        cpu.executor(Priority.HEAVY).execute(busy::join);
        // Nobody waits for it, so it is never unpacked.
        ScanRequest request = new ScanRequest(
                UUID.randomUUID(),
                Optional.of(Packed.encoded(Codec.of(byte[].class), new byte[2 << 20])),
                List.of(),
                false,
                0,
                1,
                Priority.HEAVY,
                false,
                Optional.empty(),
                List.of(),
                Optional.empty(),
                Optional.empty());
        try (ThreadScheduler scheduler = new ThreadScheduler("test");
                Worker worker = new Worker(
                        (_, _, _) -> Optional.empty(),
                        null,
                        scheduler,
                        () -> node.forQuery(1 << 30, 1 << 30),
                        cpu,
                        1 << 20)) {
            assertThat(worker.start(request, false)).isNotDone();
            assertThat(worker.start(request, false)).isCompletedExceptionally();
            busy.complete(null);
            await().atMost(Duration.ofSeconds(60)).until(() -> node.used() == 0);
        } finally {
            busy.complete(null);
        }
    }
}
