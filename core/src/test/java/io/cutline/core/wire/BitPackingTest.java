package io.cutline.core.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BitPackingTest {
    private final Random random = new Random(1);

    @Test
    void numbersOfEveryWidthComeBackInAnyOrder() {
        for (int bits = 0; bits <= Long.SIZE; bits++) {
            for (int size : new int[] {0, 1, 2, 127, 128, 129, 1000}) {
                long mask = bits == 0 ? 0 : -1L >>> (Long.SIZE - bits);
                long base = random.nextLong();
                long[] values =
                        random.longs(size).map(value -> base + (value & mask)).toArray();
                assertThat(BitPacking.readLongs(new WireIn(packed(values)), size))
                        .isEqualTo(values);
                Arrays.parallelPrefix(values, Long::sum);
                assertThat(BitPacking.readLongs(new WireIn(packed(values)), size))
                        .isEqualTo(values);
            }
        }
    }

    @Test
    void oneInFiftyOfSixtyMillionTakesLittleMoreThanAByteEach() {
        long[] numbers = LongStream.range(50_000_000, 60_000_000)
                .filter(_ -> random.nextInt(50) == 0)
                .toArray();

        assertThat((double) packed(numbers).length / numbers.length).isLessThan(1.25);
    }

    private static byte[] packed(long[] values) {
        WireOut out = new WireOut();
        BitPacking.write(out, values);
        return out.toBytes();
    }
}
