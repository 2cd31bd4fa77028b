package io.cutline.shard.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NewFieldsTest {
    private static DocumentParser parserOf(int objects) {
        Map<String, Mapping.Dynamic> dynamic =
                new HashMap<>(Map.of(Mapping.ROOT, Mapping.Dynamic.TRUE, "empty.inner", Mapping.Dynamic.TRUE));
        IntStream.range(0, objects).forEach(i -> dynamic.put("o" + i, Mapping.Dynamic.TRUE));
        List<Mapping.Field> fields = IntStream.range(0, objects)
                .mapToObj(i -> new Mapping.Field("o" + i + ".f", FieldType.KEYWORD))
                .toList();
        return new DocumentParser(new Mapping(fields, dynamic, "", 0, 0));
    }

    private static void assertRefused(DocumentParser parser, String source, String reason) {
        assertThatThrownBy(() -> parser.parse(source.getBytes(UTF_8))).hasMessageContaining(reason);
    }

    private static long bytesToRefuse(DocumentParser parser) {
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long before = threads.getCurrentThreadAllocatedBytes();
        for (int i = 0; i < 100; i++) {
            assertRefused(parser, "{\"x\":[1,\"a\"]}", "[x]");
        }
        return threads.getCurrentThreadAllocatedBytes() - before;
    }

    @Test
    void aRefusalCostsNoMoreUnderALargeMapping() {
        long small = bytesToRefuse(parserOf(1));
        assertThat(bytesToRefuse(parserOf(900))).isLessThan(3 * small);
    }

    @Test
    void aNewFieldStillClashesWithObjects() {
        DocumentParser parser = parserOf(3);
        for (String source : List.of("{\"empty\":1}", "{\"x\":1,\"x.y\":2}", "{\"empty.inner\":1}")) {
            assertRefused(parser, source, "a value and an object");
        }
        assertRefused(parser, "{\"o1\":{\"g\":1}}", "send it again");
    }
}
