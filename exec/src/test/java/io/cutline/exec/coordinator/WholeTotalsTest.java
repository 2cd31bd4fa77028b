package io.cutline.exec.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class WholeTotalsTest {
    /** Three shares have thresholds of 30 in all. Two of them have named the second key, and all the others. */
    private static WholeTotals withExcessOfThird(double excess) {
        return WholeTotals.of(new Batch(
                4,
                List.of(
                        Vector.of(Type.TEXT, Arrays.asList("first", "second", null, "third")),
                        Vector.of(Type.INTEGER, List.of(0L, 0L, 0L, 0L)),
                        Vector.of(Type.DOUBLE, List.of(100.0, 7.0, 30.0, excess)),
                        Vector.of(Type.BIGINT, List.of(3L, 2L, 3L, 3L)))));
    }

    @Test
    void aKeyThatOneShareLeftOutIsOnlyBounded() {
        WholeTotals whole = withExcessOfThird(5);

        assertThat(whole.asGroups(2, Type.BIGINT).row(0)).containsExactly("first", "first", 130L);
        assertThat(whole.asGroups(1, Type.NUMERIC).row(1)).containsExactly("third", BigDecimal.valueOf(35));
        assertThat(whole.keys().size()).isEqualTo(2);
        assertThat(whole.others()).isEqualTo(37);
    }

    @Test
    void aSumThatADoubleMayHaveRoundedIsOnlyBounded() {
        for (double excess : new double[] {0x1p53 - 30, Double.POSITIVE_INFINITY}) {
            WholeTotals whole = withExcessOfThird(excess);

            assertThat(whole.keys().size()).isOne();
            assertThat(whole.others()).isEqualTo(excess + 30);
        }
    }
}
