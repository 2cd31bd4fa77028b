package io.cutline.cluster.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.metadata.Timings;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatcherTest {
    private static final Duration PATIENCE = Duration.ofMillis(75);

    private final Simulation sim = new Simulation(1);
    private final List<List<String>> sent = new ArrayList<>();
    private final List<CompletableFuture<List<Integer>>> answers = new ArrayList<>();
    private final Batcher<String, Integer> batcher = new Batcher<>(sim.start("n"), Duration.ofMillis(20), items -> {
        sent.add(items);
        answers.add(new CompletableFuture<>());
        return answers.getLast();
    });

    @Test
    void aLoneWriterNeverWaitsThoughItWritesAgainTheMomentItIsAnswered() {
        batcher.add("a", 1).thenRun(() -> batcher.add("b", 1));
        answers.getFirst().complete(List.of(1));
        assertThat(sent).containsExactly(List.of("a"), List.of("b"));
    }

    @Test
    void onlyWritersThatOverlapAreSpaced() {
        List<Long> leftMillis = new ArrayList<>();
        Batcher<String, String> spaced =
                new Batcher<>(sim.start("m"), Duration.ofMillis(20), () -> Duration.ofMillis(150), items -> {
                    leftMillis.add(Duration.ofNanos(sim.nowNanos()).toMillis());
                    CompletableFuture<List<String>> answer = new CompletableFuture<>();
                    sim.after(Duration.ofMillis(10), () -> answer.complete(items));
                    return answer;
                });
        spaced.add("a", 1).thenRun(() -> {
            spaced.add("b", 1);
            spaced.add("c", 1).thenRun(() -> spaced.add("d", 1));
        });
        sim.run(Duration.ofSeconds(1));
        assertThat(leftMillis).containsExactly(0L, 10L, 160L, 170L);
    }

    @Test
    void patientItemsWaitForCompanyUntilTheirPatienceEnds() {
        overlapPatiently();
        sim.run(Duration.ofMillis(70));
        batcher.add("c", 1, PATIENCE);
        assertThat(sent).hasSize(1);
        sim.run(Duration.ofMillis(10));
        assertThat(sent).containsExactly(List.of("a"), List.of("b", "c"));
    }

    @Test
    void anItemWithoutPatienceTakesThemAlongAtOnce() {
        overlapPatiently();
        batcher.add("c", 1);
        assertThat(sent).containsExactly(List.of("a"), List.of("b", "c"));
    }

    @Test
    void soDoesOneThatMakesTheBatchWorthItsCost() {
        overlapPatiently();
        batcher.add("c", Batcher.SMALL_BYTES, PATIENCE);
        assertThat(sent).containsExactly(List.of("a"), List.of("b", "c"));
    }

    @Test
    void aLoneWriterDoesNotWaitHoweverPatient() {
        batcher.add("a", 1, PATIENCE).thenRun(() -> batcher.add("b", 1, PATIENCE));
        answers.getFirst().complete(List.of(1));
        assertThat(sent).containsExactly(List.of("a"), List.of("b"));
    }

    @Test
    void oneThatIsLeftAloneSoonStopsWaiting() {
        overlapPatiently();
        sim.run(PATIENCE.plusMillis(1));
        answers.getLast().complete(List.of(1));
        batcher.add("c", 1, PATIENCE);
        assertThat(sent).hasSize(2);

        sim.run(Duration.ofMillis(450));
        answers.getLast().complete(List.of(1));
        batcher.add("d", 1, PATIENCE);
        answers.getLast().complete(List.of(1));
        batcher.add("e", 1, PATIENCE);
        assertThat(sent).hasSize(5);
    }

    @Test
    void aBulksPatienceGrowsWithItsGroupsAndNewsOfACommitOutwaitsIt() {
        assertThat(IntStream.of(0, 1, 2, 3, 7, 20, 26, 112)
                        .mapToObj(groups -> Timings.patienceOfABulk(groups).toMillis()))
                .containsExactly(0L, 0L, 0L, 4L, 20L, 20L, 26L, 75L);
        assertThat(Timings.DEFAULT.commitLinger()).isGreaterThan(Timings.patienceOfABulk(Integer.MAX_VALUE));
    }

    private void overlapPatiently() {
        batcher.add("a", 1, PATIENCE);
        batcher.add("b", 1, PATIENCE);
        answers.getFirst().complete(List.of(1));
        assertThat(sent).hasSize(1);
    }

    @Test
    void whatArrivesMeanwhileLeavesTogetherAndEachGetsItsOwnResult() {
        batcher.add("a", 1);
        batcher.add("b", 1).cancel(false);
        CompletableFuture<Integer> c = batcher.add("c", 1);
        answers.getFirst().completeExceptionally(new IllegalStateException());
        answers.getLast().complete(List.of(2, 3));
        sim.run(Duration.ofSeconds(1));
        assertThat(sent).containsExactly(List.of("a"), List.of("b", "c"));
        assertThat(c).isCompletedWithValue(3);
    }

    @Test
    void aBatchThatIsNeverAnsweredHoldsUpTheNextOnlyBrieflyAndAFullOneNotAtAll() {
        batcher.add("a", 1);
        batcher.add("b", 1);
        sim.run(Duration.ofMillis(15));
        assertThat(sent).hasSize(1);
        sim.run(Duration.ofMillis(10));
        batcher.add("c", Batcher.FULL_BYTES);
        assertThat(sent).containsExactly(List.of("a"), List.of("b"), List.of("c"));
    }
}
