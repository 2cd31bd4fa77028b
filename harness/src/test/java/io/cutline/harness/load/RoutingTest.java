package io.cutline.harness.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.stream.LongStream;
import org.apache.commons.codec.digest.MurmurHash3;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoutingTest {
    private static final int SHARDS = 7;

    @ParameterizedTest
    @ValueSource(longs = {0, 999_999_000, 2_147_483_000, 3_999_999_000L})
    void countingInDigitsPicksTheIdsWhoseTextHashesToTheShards(long from) {
        var wanted = new BitSet();
        wanted.set(2, 5);
        assertThat(new Routing(SHARDS, wanted).idsIn(from, from + 2_000).toArray())
                .isEqualTo(LongStream.range(from, from + 2_000)
                        .filter(id -> wanted.get(Math.floorMod(
                                MurmurHash3.hash32x86(String.valueOf(id).getBytes(StandardCharsets.UTF_8)), SHARDS)))
                        .toArray());
    }
}
