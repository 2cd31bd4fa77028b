package io.cutline.view.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.simulation.Collisions;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Rows with one hash code take no longer than others. */
@Timeout(value = Collisions.SECONDS_ALLOWED, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TupleTest {
    private final List<String> values = Collisions.strings().subList(0, 1 << 17);

    @Test
    void inABag() {
        Bag bag = new Bag();
        values.forEach(value -> bag.add(List.of(value), 1));
        values.stream().skip(1).forEach(value -> bag.add(List.of(value), -1));

        assertThat(bag.weights().keySet()).containsExactly(List.of(values.getFirst()));
    }

    @Test
    void asKeysOfTwoColumns() {
        Batch rows = new Batch(values.size(), List.of(Vector.of(Type.TEXT, values)));
        Keys keys = new Keys(List.of(0, 0), List.of(true, true));

        assertThat(IntStream.range(0, values.size())
                        .mapToObj(row -> keys.of(rows, row))
                        .distinct()
                        .count())
                .isEqualTo(values.size());
    }
}
