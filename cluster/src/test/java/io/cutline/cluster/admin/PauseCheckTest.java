package io.cutline.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PauseCheckTest {
    @Test
    void aSurveyMayWaitForAHungNode() throws InterruptedException, ExecutionException {
        assertThat(awaitWakingAt(0, 500, 1000, 1500, 2000, 2100)).isEqualTo("answers");
    }

    @Test
    void aSurveyIsThrownAwayIfAPauseOutlastedItsTimeouts() {
        assertThatThrownBy(() -> awaitWakingAt(0, 10, 2100)).hasMessageContaining("look again");
    }

    @Test
    void soIsOneThatTookLongWithoutAPause() {
        assertThatThrownBy(() -> awaitWakingAt(0, 900, 1800, 2700, 3600, 4500, 5400))
                .hasMessageContaining("look again");
    }

    /** The answers are complete by the last of these times. */
    private static String awaitWakingAt(long... millis) throws InterruptedException, ExecutionException {
        CompletableFuture<String> answers = new CompletableFuture<>();
        var times = LongStream.of(millis).iterator();
        return PauseCheck.await(() -> answers, () -> {
            long now = times.nextLong();
            if (now == millis[millis.length - 2]) {
                answers.complete("answers");
            }
            return TimeUnit.MILLISECONDS.toNanos(now);
        });
    }
}
