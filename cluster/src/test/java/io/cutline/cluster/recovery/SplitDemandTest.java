package io.cutline.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SplitDemandTest {
    private static final long SECOND = 1_000_000_000L;

    /** The most that is asked for while a small group takes so many writes a second. */
    private static int mostGroups(long perSecond, int seconds) {
        SplitDemand demand = new SplitDemand(200_000, 200_000);
        return IntStream.range(0, 600)
                .map(second ->
                        demand.groupsFor(1_000, 5_000_000 + perSecond * Math.min(second, seconds), second * SECOND))
                .max()
                .orElseThrow();
    }

    @Test
    void neitherAShortBurstNorALongTrickleCallsForASplit() {
        assertThat(mostGroups(60_000, 3)).isEqualTo(1);
        assertThat(mostGroups(3_000, 600)).isEqualTo(1);
    }

    @Test
    void aBulkLoadCallsForItsGroupsWithinSeconds() {
        assertThat(mostGroups(30_000, 7)).isEqualTo(9);
        assertThat(mostGroups(5_000, 600)).isEqualTo(2);
    }

    @Test
    void documentsCallForGroupsWithoutAnyWrite() {
        assertThat(new SplitDemand(200_000, 200_000).groupsFor(700_000, 700_000, 0))
                .isEqualTo(4);
    }
}
