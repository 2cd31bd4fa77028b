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
}
