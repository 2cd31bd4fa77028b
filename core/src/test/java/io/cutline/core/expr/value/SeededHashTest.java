package io.cutline.core.expr.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SeededHashTest {
    @Test
    void valuesOfEveryLengthAreSpread() {
        for (int length = 1; length <= 20; length++) {
            byte[] bytes = new byte[length];
            int count = length == 1 ? 1 << 8 : 1 << 16;
            long hashes = IntStream.range(0, count)
                    .mapToLong(value -> {
                        bytes[0] = (byte) (value >> 8);
                        bytes[bytes.length - 1] = (byte) value;
                        return SeededHash.of(bytes, 0, bytes.length);
                    })
                    .distinct()
                    .count();
            assertThat(hashes).as("%d bytes", length).isEqualTo(count);
        }
    }
}
