package io.cutline.server.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.cutline.core.Glob;
import io.cutline.core.cpu.Effort;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SourceFilterTest {
    @Test
    void memoryDoesNotGrowWithTheSquareOfTheDepth() {
        String source = "{\"k\":1," + ("\"" + "x".repeat(20_000) + "\":{").repeat(98) + "\"a\":1" + "}".repeat(99);
        SourceFilter filter = new SourceFilter(true, List.of("k"), List.of());
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        assertThat(filter.apply("{\"a\":{\"k\":2},\"k\":{\"b\":3}}")).isEqualTo("{\"k\":{\"b\":3}}");

        long before = threads.getCurrentThreadAllocatedBytes();
        String kept = filter.apply(source);
        long allocated = threads.getCurrentThreadAllocatedBytes() - before;

        assertThat(kept).isEqualTo("{\"k\":1}");
        assertThat(allocated).isLessThan(16L * source.length());
    }

    @Test
    void aKeyCostsNoMoreForLyingUnderLongOnes() {
        String keys =
                IntStream.range(0, 50_000).mapToObj(i -> "\"k" + i + "\":1,").collect(Collectors.joining());
        String deep = "{" + ("\"" + "se".repeat(10_000) + "\":{").repeat(90) + keys + "\"secret\":1" + "}".repeat(91);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long before = threads.getCurrentThreadCpuTime();
        String kept = new SourceFilter(true, List.of(), List.of("*secret*")).apply(deep);
        assertThat(Duration.ofNanos(threads.getCurrentThreadCpuTime() - before)).isLessThan(Duration.ofSeconds(10));
        assertThat(kept.equals(deep.replace(",\"secret\":1", ""))).isTrue();
    }

    @Test
    void patternsMatchAPathAsTheyDoAllAtOnce() {
        Random random = new Random(1);
        for (int round = 0; round < 5000; round++) {
            String pattern = text(random, "ab.**", 6);
            List<String> keys = List.of(text(random, "aab.", 3), text(random, "ab", 3), text(random, "ab", 3));
            String source = "{\"%s\":{\"%s\":{\"%s\":1}}}".formatted(keys.toArray());
            boolean matches =
                    String.join(".", keys).matches(pattern.replace(".", "\\.").replace("*", ".*") + "(\\..*)?");
            assertThat(new SourceFilter(true, List.of(pattern), List.of()).apply(source))
                    .as(pattern)
                    .isEqualTo(matches ? source : "{}");
        }
    }

    @Test
    void matchingALongPatternCanBeStopped() {
        Runnable stop = () -> {
            throw new IllegalStateException("stopped");
        };
        assertThatThrownBy(() -> Effort.under(stop, () -> Glob.matches("*".repeat(100_000), "t")))
                .hasMessage("stopped");
    }

    private static String text(Random random, String letters, int most) {
        return random.ints(1 + random.nextInt(most), 0, letters.length())
                .mapToObj(i -> letters.substring(i, i + 1))
                .collect(Collectors.joining());
    }
}
