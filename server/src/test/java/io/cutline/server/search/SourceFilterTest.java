package io.cutline.server.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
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
}
