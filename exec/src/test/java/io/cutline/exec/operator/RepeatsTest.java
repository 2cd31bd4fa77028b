package io.cutline.exec.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepeatsTest {
    @Test
    void skippingRepeatsChangesNoNumber() {
        for (int seed = 0; seed < 300; seed++) {
            RandomGenerator random = new SplittableRandom(seed);
            int rows = random.nextInt(600);
            List<Vector> columns = new ArrayList<>();
            for (int i = random.nextInt(3); i > 0; i--) {
                columns.add(
                        switch (random.nextInt(5)) {
                            case 0, 1 -> stretches(random, rows, Type.BIGINT, 0L, 1L, null);
                            case 2, 3 -> stretches(random, rows, Type.TEXT, "a", "b", null);
                            default -> stretches(random, rows, Type.DOUBLE, 0.0, 1.0, null);
                        });
            }
            Batch keys = new Batch(rows, columns);
            assertThat(Repeats.numbers(keys, RepeatsTest::hashes))
                    .as("seed %d", seed)
                    .isEqualTo(hashes(keys));
        }
    }

    private static Vector stretches(RandomGenerator random, int rows, Type type, Object... pool) {
        List<Object> values = new ArrayList<>();
        int longest = 1 << random.nextInt(7);
        while (values.size() < rows) {
            values.addAll(Collections.nCopies(1 + random.nextInt(longest), pool[random.nextInt(pool.length)]));
        }
        return Vector.of(type, values.subList(0, rows));
    }

    private static int[] hashes(Batch keys) {
        return IntStream.range(0, keys.rows())
                .map(row -> keys.row(row).toString().hashCode())
                .toArray();
    }
}
