package io.cutline.cluster.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Deferrable;
import io.cutline.core.cpu.Priority;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Two groups on a node of two cores. The clock moves only when the test says so. */
class CheckpointsTest {
    private static final Duration PATIENCE = Duration.ofSeconds(20);
    private static final long AMPLE_DISK = 1L << 40;

    private static final class Group implements Checkpoints.Target {
        final AtomicInteger checkpoints = new AtomicInteger();
        volatile Runnable commit = () -> Deferrable.giveWay(() -> false);
        long bytes;
        int shards = 500;

        @Override
        public int shardCount() {
            return shards;
        }

        @Override
        public long appliedBytes() {
            return bytes;
        }

        @Override
        public void checkpoint(Runnable betweenShards) {
            commit.run();
            betweenShards.run();
            checkpoints.incrementAndGet();
        }
    }

    private final Group first = new Group();
    private final Group second = new Group();

    /** On a clock that runs, background work gets ten slices a second however full the node is. */
    private final CpuScheduler cpu = new CpuScheduler(2, () -> 0);

    private final AtomicLong clock = new AtomicLong();
    private final CompletableFuture<Void> queries = new CompletableFuture<>();
    private final Checkpoints checkpoints = new Checkpoints(() -> List.of(first, second), cpu, clock::get);

    @AfterEach
    void close() {
        queries.complete(null);
        checkpoints.close();
    }

    /** How many each group has had. */
    private List<Integer> after(Duration time, long spareDiskBytes) {
        clock.addAndGet(time.toNanos());
        assertThat(checkpoints.startDue(spareDiskBytes)).succeedsWithin(PATIENCE);
        return List.of(first.checkpoints.get(), second.checkpoints.get());
    }

    private List<Integer> afterASecond() {
        return after(Duration.ofSeconds(1), AMPLE_DISK);
    }

    @Test
    void aLongLogIsCheckpointedOnceAndAShortOneBesideItIsNot() {
        first.bytes = Checkpoints.MOST_BYTES_OF_GROUP / 2;
        second.bytes = 1;
        assertThat(afterASecond()).containsExactly(0, 0);
        first.bytes = Checkpoints.MOST_BYTES_OF_GROUP;
        assertThat(afterASecond()).containsExactly(1, 0);
        assertThat(afterASecond()).containsExactly(1, 0);
    }

    @Test
    void logsThatAreTooLongTogetherGoOneAtATime() {
        long spareDiskBytes = 400 << 20;
        first.bytes = spareDiskBytes / 8;
        second.bytes = spareDiskBytes / 8;
        assertThat(after(Duration.ZERO, spareDiskBytes)).containsExactlyInAnyOrder(0, 1);
    }

    @Test
    void aQuietLogIsCheckpointedSoonAndATrickleInTheEnd() {
        second.bytes = 1;
        for (int i = 0; i <= Checkpoints.OLDEST.toSeconds(); i++) {
            first.bytes++;
            List<Integer> made = afterASecond();
            if (i == Checkpoints.QUIET.toSeconds()) {
                assertThat(made).containsExactly(0, 1);
            }
        }
        assertThat(afterASecond()).containsExactly(1, 1);
    }

    @Test
    void aNodeWithFewShardsCheckpointsATrickleSooner() {
        first.shards = 1;
        second.shards = 1;
        for (int i = 0; i <= Checkpoints.LEAST_OLD.toSeconds(); i++) {
            first.bytes++;
            afterASecond();
        }
        assertThat(first.checkpoints).hasValue(1);
    }

    @Test
    void aCommitThatOutlastsItsSlotDoesNotPutOffTheNextGroup() {
        first.commit = queries::join;
        second.commit = () -> queries.complete(null);
        first.bytes = Checkpoints.MOST_BYTES_OF_GROUP;
        second.bytes = Checkpoints.MOST_BYTES_OF_GROUP;
        assertThat(afterASecond()).containsExactly(1, 1);
    }

    private CompletableFuture<Void> startBehindQueries() {
        for (int core = 0; core < cpu.cores(); core++) {
            cpu.executor(Priority.HEAVY).execute(queries::join);
        }
        first.bytes = Checkpoints.MOST_BYTES_OF_GROUP;
        CompletableFuture<Void> made = checkpoints.startDue(AMPLE_DISK);
        await().atMost(PATIENCE).until(() -> cpu.runnable() > 0 || made.isDone());
        assertThat(made).isNotDone();
        return made;
    }

    @Test
    void itWaitsWhileQueriesHaveAllTheCores() {
        CompletableFuture<Void> made = startBehindQueries();
        queries.complete(null);
        assertThat(made).succeedsWithin(PATIENCE);
    }

    @Test
    void aNodeThatIsAlwaysFullStillMakesThem() {
        CompletableFuture<Void> made = startBehindQueries();
        clock.addAndGet(Checkpoints.MOST_PUT_OFF.toNanos());
        assertThat(made).succeedsWithin(PATIENCE);
    }

    @Test
    void aLogThatGoesOnGrowingEndsTheWait() {
        CompletableFuture<Void> made = startBehindQueries();
        first.bytes += Checkpoints.MOST_BYTES_OF_GROUP;
        checkpoints.startDue(AMPLE_DISK);
        assertThat(made).succeedsWithin(PATIENCE);
    }

    @Test
    void aFullNodeThatStopsDoesNotWait() {
        startBehindQueries();
        assertThat(checkpoints.now()).succeedsWithin(PATIENCE);
        assertThat(second.checkpoints).hasValue(1);
    }
}
