package io.cutline.view;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RecentRunsTest {
    private static final long MILLISECOND = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

    @Test
    void aQueryIsTimedAgainEverMoreSeldomWhileItsViewLooksSlow() {
        RecentRuns runs = new RecentRuns();
        var cold = new ViewRequest.Run(5 * MILLISECOND, 6 * SECOND, 0);
        runs.note(1, cold, 0);
        runs.noteAnswer(1, 2 * MILLISECOND, 60 * SECOND);
        assertThat(runs.last(1)).contains(cold);
        runs.noteAnswer(1, 50 * MILLISECOND, 60 * SECOND);
        assertThat(runs.last(1)).isEmpty();

        runs.note(1, cold, 60 * SECOND);
        runs.noteAnswer(1, 50 * MILLISECOND, 70 * SECOND);
        assertThat(runs.last(1)).contains(cold);
        runs.noteAnswer(1, 50 * MILLISECOND, 90 * SECOND);
        assertThat(runs.last(1)).isEmpty();
    }

    @Test
    void aLightQueryIsWorthAViewOnlyOnceItsIndicesHaveBeenQuietForASecond() {
        RecentRuns runs = new RecentRuns();
        var light = new ViewRequest.Run(MILLISECOND, 5 * MILLISECOND, 7);
        runs.note(1, light, 0);
        assertThat(runs.lastIfWorthAView(1, 7, SECOND / 2)).isEmpty();
        runs.note(1, light, SECOND / 2);
        assertThat(runs.lastIfWorthAView(1, 7, SECOND)).contains(light);
        assertThat(runs.lastIfWorthAView(1, 8, SECOND)).isEmpty();
    }

    @Test
    void oneSlowRunDoesNotMakeItHeavyButSeveralDo() {
        RecentRuns runs = new RecentRuns();
        runs.note(1, new ViewRequest.Run(MILLISECOND, 5 * MILLISECOND, 0), 0);
        var slow = new ViewRequest.Run(MILLISECOND, SECOND, 1);
        runs.note(1, slow, 0);
        assertThat(runs.lastIfWorthAView(1, 2, 0)).isEmpty();
        runs.note(1, slow, 0);
        runs.note(1, slow, 0);
        assertThat(runs.lastIfWorthAView(1, 2, 0)).isPresent();
    }
}
