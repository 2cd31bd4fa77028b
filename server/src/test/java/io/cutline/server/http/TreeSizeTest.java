package io.cutline.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.cutline.core.access.Caller;
import io.cutline.server.net.Budget;
import java.lang.management.ManagementFactory;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every endpoint but those for documents reads its body in this way. */
class TreeSizeTest {
    /** Some of what is allocated is garbage at once, such as the arrays of a list that grows. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "{}",
                "[]",
                "[1]",
                "[[[[1]]]]",
                "{\"a\":1}",
                "{\"\":{\"\":{}}}",
                "\"a\"",
                "\"\\\"\"",
                "1",
                "123456",
                "null"
            })
    void aBodyIsChargedAboutWhatParsingItAllocates(String item) {
        byte[] body = ("{\"a\":[" + (item + ",").repeat(200_000) + item + "]}").getBytes(UTF_8);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        assertThat(Json.parse(body, "the body").size()).isOne();
        Budget budget = new Budget(1L << 30);
        try (Budget.Share memory = budget.newShare()) {
            long before = threads.getCurrentThreadAllocatedBytes();
            int items = new Request(Map.of(), body, memory, null, Caller.UNRESTRICTED, false)
                    .json()
                    .get("a")
                    .size();
            long allocated = threads.getCurrentThreadAllocatedBytes() - before;
            assertThat(items).isEqualTo(200_001);
            assertThat(allocated).isLessThan(budget.usedBytes() / 4 * 5);
        }
    }
}
