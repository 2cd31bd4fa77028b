package io.cutline.exec.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class GuestDemandTest {
    private static final IndexInfo INDEX =
            new IndexInfo("small", new UUID(0, 1), 0, true, IndexSettings.DEFAULT, Plans.MAPPING, List.of());

    private final GuestDemand demand = new GuestDemand();
    private long seqNo;

    private boolean isWantedAfter(int scans, int writesEach, double documents, double mostDocuments) {
        for (int scan = 0; scan < scans; scan++) {
            seqNo += writesEach;
            demand.noteScan(INDEX, new long[] {seqNo}, documents, mostDocuments);
        }
        return demand.endPeriod().contains(INDEX.uuid());
    }

    @Test
    void aSmallIndexIsWantedAfterTwoBusyPeriodsAndForFiveMinutesMore() {
        assertThat(isWantedAfter(500, 20, 60_000, 4e6)).isFalse();
        assertThat(isWantedAfter(500, 20, 60_000, 4e6)).isTrue();

        for (int period = 1; period <= 30; period++) {
            assertThat(isWantedAfter(0, 0, 60_000, 4e6)).isEqualTo(period < 30);
        }
    }

    @Test
    void oneThatIsSeldomReadOrMuchWrittenOrNotSmallIsNot() {
        for (int period = 0; period < 3; period++) {
            assertThat(isWantedAfter(50, 0, 60_000, 4e6)).isFalse();
        }
        for (int period = 0; period < 3; period++) {
            assertThat(isWantedAfter(500, 100, 60_000, 4e6)).isFalse();
        }
        for (int period = 0; period < 3; period++) {
            assertThat(isWantedAfter(500, 0, 600_000, 4e7) || isWantedAfter(500, 0, 60_000, 100_000))
                    .isFalse();
        }
    }
}
