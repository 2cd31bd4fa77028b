package io.cutline.cluster.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.shard.WriteResult;
import io.cutline.simulation.SimNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write fails while its leader's clock stands still, and no other clock shows that. It lies in a link, or in the log. */
class GivenUpWritesTest {
    @TempDir
    private Path folder;

    private boolean aCutPassesTheFailedWrite(boolean isInTheLog, boolean isSenderHeard) {
        WriteStory story = new WriteStory(folder, 1, false, List.of());
        story.write(story.documents, List.of("first"));
        story.sim.run(Duration.ofSeconds(2));
        SimNode leader = story.sim.node("n0").orElseThrow();
        story.vouchedAt(leader.nanoTime());
        CompletableFuture<Void> held = new CompletableFuture<>();
        if (isInTheLog) {
            story.disk = held;
        } else {
            story.delivery = (to, request) -> held.thenCompose(_ -> to.answer(request));
        }
        story.write(story.documents, List.of("failed"));
        story.sim.run(Duration.ofMillis(500));
        leader.clock().runAt(0);
        story.sim.run(Duration.ofSeconds(25));
        assertThat(story.answers.get("failed")).isCompletedWithValueMatching(WriteResult.Failed.class::isInstance);

        leader.clock().runAt(1);
        long instant = leader.nanoTime();
        if (isSenderHeard) {
            story.passOnGivenUpWrites();
        }
        Optional<Long> first = story.vouchedAt(instant);
        held.complete(null);
        story.sim.run(Duration.ofSeconds(2));
        long later = story.vouchedAt(leader.nanoTime()).orElseThrow();
        return first.isPresent() && first.get() < later;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noCutPassesItOnceItsSenderHasBeenHeard(boolean isInTheLog) {
        assertThat(aCutPassesTheFailedWrite(isInTheLog, true)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void expectedToFailNorIfItsSenderIsCutOff(boolean isInTheLog) {
        assertThat(aCutPassesTheFailedWrite(isInTheLog, false)).isTrue();
    }
}
