package io.cutline.exec.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.simulation.Seeds;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Keys that travel as numbers, in both directions and through relays. */
class KeyNumbersTest {
    private static final Duration BETWEEN_SCANS = Duration.ofMillis(20);

    @Test
    void everyKeyArrivesAsItsTextThroughRestartsAndDroppedDictionaries() {
        AtomicInteger asNumbers = new AtomicInteger();
        AtomicInteger asText = new AtomicInteger();
        Seeds.run(60, seed -> {
            SimulatedScans scans = SimulatedScans.withKeys(
                    seed, seed % 3 == 0 ? Branching.FLAT : new Branching(1, 2 + (int) (seed % 2)), true);
            ExchangeTest.scanThroughFaults(scans, seed);
            assertThat(scans.keys().mistakes).as("seed %d", seed).isEmpty();
            asNumbers.addAndGet(Math.min(scans.keys().listsAsNumbers, scans.keys().pagesAsNumbers));
            asText.addAndGet(scans.keys().listsAsText);
        });
        assertThat(asNumbers).hasPositiveValue();
        assertThat(asText).hasPositiveValue();
    }

    @Test
    void aRestartCostsOnlyTime() {
        assertThat(restartingEachWorker(false).mistakes).isEmpty();
    }

    @Test
    void aTranslationThatSurvivesItsOriginsRestartIsCaught() {
        assertThat(restartingEachWorker(true).mistakes).isNotEmpty();
    }

    private static SimulatedKeys restartingEachWorker(boolean namesSurvive) {
        SimulatedScans scans = SimulatedScans.withKeys(1, Branching.FLAT, false);
        scans.keys().namesSurvive = namesSurvive;
        scans.fickleness = 0.2;
        scans.load(20, BETWEEN_SCANS);
        for (String worker : SimulatedScans.WORKERS) {
            scans.node(worker).crash();
            scans.startWorker(worker);
            scans.load(20, Duration.ofMillis(500));
        }
        assertThat(scans.finish())
                .allSatisfy(result -> assertThat(result.rows()).isEqualTo(SimulatedScans.ALL_ROWS));
        return scans.keys();
    }

    @Test
    void onceWarmFewListsWaitForText() {
        SimulatedScans scans = SimulatedScans.withKeys(3, new Branching(1, 2), false);
        scans.load(300, BETWEEN_SCANS);
        scans.finish();
        double early = scans.keys().count("cutline.key_lists.delayed");
        scans.load(300, BETWEEN_SCANS);
        scans.finish();

        assertThat(early).isPositive();
        assertThat(scans.keys().count("cutline.key_lists.delayed") - early).isLessThan(early / 4);
        assertThat(scans.keys().listsAsText).isZero();
    }
}
