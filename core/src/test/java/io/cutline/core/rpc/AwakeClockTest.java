package io.cutline.core.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AwakeClockTest {
    @Test
    void everyReadingLeavesOutJustTheLeapsBeforeIt() {
        AtomicLong millis = new AtomicLong();
        try (var scheduler = new ThreadScheduler("test", () -> MILLISECONDS.toNanos(millis.get()))) {
            AwakeClock clock = scheduler.awakeClock();
            LongStream.of(500, 10_500, 11_000, 13_000, 13_200).forEach(reading -> {
                millis.set(reading);
                clock.look();
            });

            assertThat(LongStream.of(100, 7_000, 10_600, 12_000, 13_200, 20_000)
                            .map(reading -> NANOSECONDS.toMillis(clock.at(MILLISECONDS.toNanos(reading)))))
                    .containsExactly(100L, 500L, 600L, 1_000L, 1_200L, 8_000L);
        }
    }
}
