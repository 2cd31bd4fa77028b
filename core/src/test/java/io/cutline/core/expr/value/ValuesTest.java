package io.cutline.core.expr.value;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Interval;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ValuesTest {
    @Test
    void textIsOrderedAsItsUtf8Bytes() {
        List<String> texts =
                List.of("", "A", "a", "ab", "é", "\uD7FF", "\uE000", "\uFFFD", "\uD83D\uDE00", "\uD83D\uDE01");
        for (String a : texts) {
            for (String b : texts) {
                int bytes =
                        Arrays.compareUnsigned(a.getBytes(StandardCharsets.UTF_8), b.getBytes(StandardCharsets.UTF_8));
                assertThat(Integer.signum(Values.compareText(a, b)))
                        .as("%s and %s", a, b)
                        .isEqualTo(Integer.signum(bytes));
            }
        }
    }

    @Test
    void valuesThatSqlCallsEqualHashAlike() {
        List<Vector> pairs = List.of(
                Vector.of(Type.DOUBLE, List.of(0.0, -0.0)),
                Vector.of(Type.DOUBLE, List.of(Double.NaN, Double.longBitsToDouble(-1))),
                Vector.of(Type.NUMERIC, List.of(new BigDecimal("10"), new BigDecimal("10.00"))),
                Vector.of(Type.INTERVAL, List.of(new Interval(1, 0, 0), new Interval(0, 29, Intervals.DAY))));
        for (Vector pair : pairs) {
            assertThat(SeededHash.of(pair, 0)).isEqualTo(SeededHash.of(pair, 1));
            assertThat(Values.equal(pair, 0, pair, 1)).isTrue();
            assertThat(Values.hash(pair, 0)).isEqualTo(Values.hash(pair, 1));
            assertThat(Values.key(pair.get(0))).isEqualTo(Values.key(pair.get(1)));
        }
    }

    @Test
    void orderedBitsRiseWithTheDouble() {
        assertThat(Stream.of(
                                Double.NEGATIVE_INFINITY,
                                -2.0,
                                -1.0,
                                0.0,
                                Double.MIN_VALUE,
                                Double.POSITIVE_INFINITY,
                                Double.NaN)
                        .map(Values::orderedBits)
                        .toList())
                .isSorted()
                .doesNotHaveDuplicates();
    }
}
