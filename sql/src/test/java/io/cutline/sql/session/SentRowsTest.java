package io.cutline.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class SentRowsTest {
    private static Batch of(Type type, Object... values) {
        return new Batch(values.length, List.of(Vector.of(type, Arrays.asList(values))));
    }

    private static Batch numbers(Object... values) {
        return of(Type.BIGINT, values);
    }

    private static Optional<Batch> rest(Batch sent, Batch... secondRun) {
        SentRows rows = new SentRows();
        rows.add(sent);
        Queue<Batch> batches = new ArrayDeque<>(List.of(secondRun));
        return rows.skipIn(() -> Optional.ofNullable(batches.poll()));
    }

    @Test
    void aRunThatBeginsWithTheSameRowsTakesOver() {
        Batch left =
                rest(numbers(1L, null, 3L), numbers(3L), numbers(1L, null, 4L)).orElseThrow();

        assertThat(left.rows()).isOne();
        assertThat(left.row(0)).containsExactly(4L);
    }

    @Test
    void noOtherDoes() {
        assertThat(rest(numbers(1L, 2L), numbers(1L))).isEmpty();
        assertThat(rest(numbers(1L, 4L), numbers(2L, 3L))).isEmpty();
        assertThat(rest(numbers(1L, 1L), numbers(2L, 2L))).isEmpty();
        assertThat(rest(numbers(1L, 0L), numbers(1L, null))).isEmpty();
        assertThat(rest(of(Type.TEXT, "Aa"), of(Type.TEXT, "BB"))).isEmpty();
        assertThat(rest(of(Type.DOUBLE, 0.0), of(Type.DOUBLE, -0.0))).isEmpty();
        assertThat(rest(of(Type.NUMERIC, new BigDecimal("1.0")), of(Type.NUMERIC, new BigDecimal("1.00"))))
                .isEmpty();
        Vector up = numbers(1L, 2L).column(0);
        Vector down = numbers(2L, 1L).column(0);
        assertThat(rest(new Batch(2, List.of(up, up)), new Batch(2, List.of(up, down))))
                .isEmpty();
    }

    /** K59: shards answer in no fixed order. */
    @Test
    void expectedToFailARunThatHasTheSameRowsLaterTakesOver() {
        assertThat(rest(numbers(1L, 2L), numbers(1L, 3L, 2L))).isEmpty();
    }
}
