package io.cutline.core.expr.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonbTest {
    @Test
    void exponentsAreNotWrittenOutBeyondTheBound() {
        String exponents = "[" + "1e9999,".repeat(50_000) + "1]";
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();

        assertThatThrownBy(() -> Jsonb.normalized(exponents)).hasMessageContaining("too long when written out");

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(200L * exponents.length());
    }

    @Test
    void numbersAreWrittenAsNumericsAndKeysByTheirBytes() {
        assertThat(Jsonb.normalized("{\"é\":[1e3,0e5,-0.0,1.50e1,-12E-3],\"b\":1,\"ab\":2,\"b\":3}"))
                .isEqualTo("{\"b\": 3, \"ab\": 2, \"é\": [1000, 0, 0.0, 15.0, -0.012]}");
        assertThatThrownBy(() -> Jsonb.normalized("{\"a\":1e999999,\"a\":1}")).hasMessageContaining("overflows");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"b": {"a": 1}, "c": "a", "d": ["a"]} | false
            {"b": [{}], "a": null}                | true
            [["a"], {"a": "a"}, 1]                | false
            [[], "a"]                             | true
            "a"                                   | true
            "b"                                   | false
            {}                                    | false
            """)
    void onlyTheTopLevelHasAText(String json, boolean has) {
        assertThat(Jsonb.has(json, "a")).isEqualTo(has);
    }
}
