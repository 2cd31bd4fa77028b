package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Deferrable;
import io.cutline.core.cpu.Priority;
import io.cutline.shard.Shard;
import io.cutline.shard.Write;
import io.cutline.shard.part.Part;
import io.cutline.shard.part.PartsReader;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A query has the node's only core until the test ends it, and a merge is due. The clock stands still. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MergesGiveWayTest {
    private static final int SEGMENTS = 4;
    private static final int DOCUMENTS_EACH = 1000;

    private final AtomicLong clock = new AtomicLong();

    /** On a clock that runs, background work gets ten slices a second, and one of them may finish the merge. */
    private final CpuScheduler cpu = new CpuScheduler(1, () -> 0);

    private final CompletableFuture<Void> query = new CompletableFuture<>();
    private final Background background = new BackgroundThreads(cpu, clock::get);
    private final LuceneShardStore store =
            TestStores.create(OneShard.ROOMY, clock::get, background, LuceneShardStore::map);
    private Shard shard;

    @BeforeEach
    void makeAMergeDue(@TempDir Path folder) throws IOException {
        cpu.executor(Priority.HEAVY).execute(query::join);
        shard = OneShard.open(store, folder);
        for (int i = 0; i < SEGMENTS; i++) {
            addSegment();
        }
        until(() -> cpu.runnable() > 0 || segments() < SEGMENTS);
        assertThat(segments()).isEqualTo(SEGMENTS);
    }

    @AfterEach
    void close() {
        query.complete(null);
        store.close();
    }

    private void addSegment() throws IOException {
        addDocuments();
        shard.commit();
    }

    private void addDocuments() throws IOException {
        List<Write> writes = LongStream.range(shard.count(), shard.count() + DOCUMENTS_EACH)
                .mapToObj(n -> OneShard.document("d" + n, n))
                .toList();
        shard.apply(new Shard.Stamp(shard.appliedLogIndex() + 1, 1, 0), OneShard.MAPPING, writes);
    }

    private long segments() throws IOException {
        shard.commit();
        try (Shard.CommitFiles files = shard.pinCommit()) {
            return files.names().stream().filter(name -> name.endsWith(".si")).count();
        }
    }

    private static void until(Callable<Boolean> condition) {
        await().atMost(Duration.ofSeconds(60)).until(condition);
    }

    @Test
    void itGoesOnOnceTheCoreIsFree() {
        query.complete(null);
        until(() -> segments() == 1);
    }

    @Test
    void itEndsHoweverLongTheNodeIsFull() {
        clock.addAndGet(BackgroundThreads.MERGES_WAIT.toNanos());
        until(() -> segments() == 1);
    }

    @Test
    void writesCommitsAndClosingDoNotWaitForIt() throws IOException {
        addSegment();
        assertThat(segments()).isEqualTo(SEGMENTS + 1);
        shard.close();
    }

    @Test
    void aCheckpointsFlushGivesWayTooUntilSomebodyWaitsForIt() throws Exception {
        addDocuments();
        int waiting = cpu.runnable();
        FutureTask<Long> checkpoint = new FutureTask<>(this::segments);
        Thread.ofPlatform().start(new Deferrable(cpu, () -> false, checkpoint));
        until(() -> cpu.runnable() > waiting || checkpoint.isDone());
        assertThat(checkpoint).isNotDone();
        shard.commit();
        assertThat(checkpoint.get()).isEqualTo(SEGMENTS + 1);
    }

    /** A memtable that has been flushed is charged to nothing. */
    @Test
    void itKeepsNoMemtableMeanwhile() throws IOException {
        addDocuments();
        WeakReference<Part> memtable = newestPart();
        shard.commit();
        until(() -> {
            System.gc();
            return memtable.refersTo(null);
        });
    }

    private WeakReference<Part> newestPart() {
        try (PartsReader reader = (PartsReader) Scans.open(shard, shard.maxSeqNo())) {
            return new WeakReference<>(reader.parts().getLast());
        }
    }

    @Test
    void columnsAndProjectionsDoNotWaitBehindMerges() {
        for (int i = 0; i < Runtime.getRuntime().availableProcessors() + 1; i++) {
            background.merge(query::join);
        }
        CompletableFuture.runAsync(() -> {}, background::build).join();
    }
}
