package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.shard.Write;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a lease keeps on disk, in a shard whose small and large documents share segments. */
class HistoryWeightTest {
    private static final int SMALL = 2_000;
    private static final long LARGE_BYTES = 200_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private OneShard one;
    private long held;

    @BeforeEach
    void holdBothSizes(@TempDir Path folder) throws IOException {
        one = new OneShard(folder, OneShard.ROOMY);
        putLarge(0, 20);
        one.put(0, 10);
        hold();
    }

    @AfterEach
    void close() {
        one.close();
        assertThat(one.failures).isEmpty();
    }

    @Test
    void smallUpdatesWeighLittleFlushedOrNot() throws IOException {
        rewriteSmall();
        assertThat(weighFrom(held)).as("the ten that were flushed").isBetween(1L, 1000L);
        one.settle(1);
        assertThat(weighFrom(held)).isBetween(1L, 100L * SMALL);
    }

    @Test
    void soTheyDoAmongNewLargeDocumentsThroughMerges() throws IOException {
        for (int round = 1; round <= 5; round++) {
            putLarge(20 * round, 20 * round + 10);
            rewriteSmall();
            one.settle(1);
            assertThat(weighFrom(held)).isBetween(1L, 100L * SMALL * round);
        }
    }

    @Test
    void soDoSmallDeletesBesideLargeRowsTooFewToBeSampled() throws IOException {
        putLarge(20, 40);
        one.put(10, 3 * SMALL);
        hold();
        one.delete(0, SMALL);
        one.settle(1);
        assertThat(weighFrom(held)).isBetween(1L, 100L * SMALL);
    }

    @Test
    void largeUpdatesAmongSmallDocumentsAreSuspectedAndWeighInFull() throws IOException {
        one.put(10, 3 * SMALL);
        for (int round = 0; round < 15; round++) {
            putLarge(0, 2);
        }
        long younger = one.shard.maxSeqNo();
        rewriteSmall();
        one.settle(1);
        assertThat(weighFrom(held)).isBetween(27 * LARGE_BYTES, 45 * LARGE_BYTES);
        assertThat(one.shard.historyFrom(held).suspectedDiskBytes()).isGreaterThan(27 * LARGE_BYTES);
        assertThat(weighFrom(younger)).isBetween(1L, 100L * SMALL);
        assertThat(weighFrom(Long.MAX_VALUE)).isZero();
    }

    private void hold() throws IOException {
        held = one.shard.maxSeqNo();
        one.shard.lease("held", held, Duration.ofHours(1));
        one.settle(1);
    }

    private long weighFrom(long seqNo) {
        one.background.pass(4);
        one.shard.weighHistory();
        one.background.runAll();
        return one.shard.historyFrom(seqNo).diskBytes();
    }

    private void rewriteSmall() throws IOException {
        for (int done = 0; done < SMALL; done += 10) {
            one.put(0, 10);
        }
    }

    private void putLarge(int from, int to) throws IOException {
        byte[] noise = new byte[(int) LARGE_BYTES];
        for (int n = from; n < to; n++) {
            random.nextBytes(noise);
            String source = "{\"body\": \"" + Base64.getEncoder().encodeToString(noise) + "\"}";
            one.apply(List.of(new Write.Index("large" + n, source.getBytes(StandardCharsets.UTF_8), Optional.empty())));
        }
    }
}
