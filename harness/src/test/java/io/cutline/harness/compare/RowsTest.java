package io.cutline.harness.compare;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowsTest {
    @Test
    void theTypeOfANumberAndTheLastDigitsOfADoubleDoNotMatter() {
        assertThat(row(7L, 0.1 + 0.2, null).matches(row(BigInteger.valueOf(7), new BigDecimal("0.3"), null)))
                .isTrue();
    }

    @Test
    void everyOtherDifferenceDoes() {
        assertThat(row(10_000_000_000L).matches(row(10_000_000_001L))).isFalse();
        assertThat(row(1.0).matches(row(1.000001))).isFalse();
        assertThat(row(1.0).matches(row(Double.NaN))).isFalse();
        assertThat(row("a", null).matches(row("a", ""))).isFalse();
        assertThat(row("a").matches(new Rows(List.of(List.of("a"), List.of("a")))))
                .isFalse();
    }

    private static Rows row(Object... values) {
        return new Rows(List.of(Arrays.asList(values)));
    }
}
