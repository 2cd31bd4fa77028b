package io.cutline.exec.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.exec.task.Traffic;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ScanReportTest {
    @Test
    void aScanThatHasEndedNoLongerRefersToItsExchange() {
        ScanReport report = new ScanReport(null, null, List.of());
        AtomicInteger asked = new AtomicInteger();
        report.follow(() -> {
            asked.incrementAndGet();
            return Traffic.NONE;
        });
        report.ended();
        asked.set(0);
        assertThat(report.traffic()).isEqualTo(Traffic.NONE);
        assertThat(asked).hasValue(0);
    }
}
