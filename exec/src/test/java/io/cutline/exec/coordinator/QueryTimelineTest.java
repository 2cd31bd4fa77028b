package io.cutline.exec.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.cpu.QueueDelay;
import io.cutline.core.data.Type;
import io.cutline.exec.exchange.CallObserver;
import io.cutline.exec.task.ScanReply;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class QueryTimelineTest {
    private static final ScanReply.Work WORK = new ScanReply.Work(0, 300_000, 200_000, QueueDelay.NONE);

    private final AtomicLong clock = new AtomicLong(1_000_000);
    private final QueryTimeline timeline = new QueryTimeline(clock::get);

    @Test
    void timesAreMicrosecondsFromTheStartOfTheQuery() {
        clock.set(1_010_000);
        timeline.admitted();
        clock.set(1_030_000);
        timeline.planned();
        timeline.scan("small", false).answered("a", 1_040_000, 400_000, WORK, 7);
        timeline.scan("large", true).answered("b", 1_500_000, 600_000, WORK, 9);
        clock.set(2_200_000);

        assertThat(timeline.line(List.of(Type.BOOLEAN, Type.DOUBLE), 50_000))
                .isEqualTo("columns=BOOLEAN/DOUBLE admitted=10 planned=30 ended=1200 cpu=50 calls=2"
                        + " 0,small,scan,a,40,400,300,200,7 1,large,join,b,500,600,300,200,9");
    }

    @Test
    void requestsBeyondTheLimitAreOnlyCounted() {
        CallObserver scan = timeline.scan("large", false);
        for (int call = 0; call < 1000; call++) {
            scan.answered("a", 1_000_000, 400_000, WORK, 7);
        }

        assertThat(timeline.line(List.of(), 0).split(" "))
                .contains("calls=1000")
                .filteredOn(word -> word.startsWith("0,large"))
                .hasSize(QueryTimeline.MOST_CALLS);
    }
}
