package io.cutline.shard.column;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowSetTest {
    @Test
    void rowsComeBackRisingAndOnceHoweverFewOrFarApart() {
        RandomGenerator random = new SplittableRandom(1);
        RowSet set = new RowSet();
        for (int round = 0; round < 1000; round++) {
            set = random.nextBoolean() ? new RowSet() : set;
            int[] some = random.ints(random.nextInt(1 << random.nextInt(12)), 0, 1 << random.nextInt(22))
                    .toArray();
            int[] added = IntStream.concat(
                            Arrays.stream(some), Arrays.stream(some).limit(20))
                    .toArray();
            Arrays.stream(added).forEach(set::add);

            IntStream.Builder taken = IntStream.builder();
            int[] rows = new int[64 << random.nextInt(4)];
            for (int count = round % 2 == 0 ? set.take(rows) : 0; count > 0; count = set.take(rows)) {
                Arrays.stream(rows, 0, count).forEach(taken);
            }
            Arrays.stream(set.takeAll()).forEach(taken);
            assertThat(taken.build().toArray())
                    .isEqualTo(Arrays.stream(added).sorted().distinct().toArray());
        }
    }
}
