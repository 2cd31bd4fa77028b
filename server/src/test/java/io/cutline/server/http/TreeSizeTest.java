package io.cutline.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.cutline.core.access.Caller;
import io.cutline.server.net.Budget;
import java.lang.management.ManagementFactory;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every endpoint but those for documents reads its body in this way. */
class TreeSizeTest {
    @ParameterizedTest
    @CsvSource({"x,1", "é,1", "€,1", "\\u20ac,1", "x,4", "€,4", "x,10000", "€,10000"})
    void longStringsAreChargedWhatTheyTakeAndNoMore(String last, int strings) {
        String text = '"' + "x".repeat(4_000_000 / strings) + last + '"';
        byte[] body = ("{\"a\":[" + (text + ",").repeat(strings) + "1]}").getBytes(UTF_8);
        byte[] one = ("{\"a\":" + text + "}").getBytes(UTF_8);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        Budget budget = new Budget(40_000_000);
        try (Budget.Share memory = budget.newShare()) {
            Request request = new Request(Map.of(), body, memory, null, Caller.UNRESTRICTED, false);
            assertThat(request.bareJson().get("a").size()).isEqualTo(strings + 1);
            long before = threads.getCurrentThreadAllocatedBytes();
            assertThat(Json.parse(one, "the body").size()).isOne();
            long forTheLast = threads.getCurrentThreadAllocatedBytes() - before;
            long forTheOthers = 2L * text.length() * (strings - 1);
            assertThat(forTheOthers + forTheLast).isLessThan(budget.usedBytes());
        }
    }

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
