package io.cutline.harness.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PortsTest {
    @ParameterizedTest
    @CsvSource({"32768, 60999", "16384, 32767", "49152, 65535"})
    void noPortIsOneThatAnOutgoingConnectionMayTake(int low, int high) {
        assertThat(Ports.blocksApartFrom(low + "\t" + high, 181))
                .isNotEmpty()
                .allMatch(block -> block + 181 < low || (block > high && block + 181 <= 65_535));
    }
}
