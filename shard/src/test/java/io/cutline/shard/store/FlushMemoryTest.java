package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.shard.Lookup;
import io.cutline.shard.Shard;
import io.cutline.shard.Write;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.util.IORunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What it takes to move documents to Lucene is bounded for a whole node, whatever they say and however many shards it has. */
class FlushMemoryTest {
    private static final Mapping TEXTS = new Mapping(List.of(new Mapping.Field("body", FieldType.TEXT)));
    private static final long MEMTABLE_BYTES = 1 << 20;

    private final MemoryPool pool =
            MemoryPool.withLimits(Map.of(MemoryUse.MEMTABLES, 16L << 20, MemoryUse.WIDE_DOCUMENTS, 24L << 20));
    private final ChildPool wide = pool.child(MemoryUse.WIDE_DOCUMENTS);
    private final Limits limits = new Limits(pool, MEMTABLE_BYTES, Duration.ofHours(1));
    private final ManualBackground background = new ManualBackground();
    private final AtomicInteger atDisk = new AtomicInteger();
    private final List<FutureTask<Void>> tasks = new ArrayList<>();
    private volatile CompletableFuture<Void> diskWorks = CompletableFuture.completedFuture(null);
    private volatile boolean diskFails;
    private LuceneShardStore store = storeWith(limits);

    @TempDir
    Path folder;

    @AfterEach
    void close() {
        diskWorks.complete(null);
        store.close();
    }

    @Test
    void manyDifferentWordsEndASegmentBeforeTheMemtableEnds() throws IOException {
        Shard shard = OneShard.open(store, folder);
        for (int version = 0; version < 8; version++) {
            apply(shard, words("d" + version % 3, version, 15_000));
        }
        apply(shard, new Write.Delete("d0", Optional.empty()));
        assertThat(segmentsAfterCommit(shard)).isGreaterThan(1);
        shard.close();

        Shard reopened = OneShard.open(store, folder);
        assertThat(reopened.get("d0")).isInstanceOf(Lookup.Deleted.class);
        assertThat(((Lookup.Found) reopened.get("d1")).source())
                .isEqualTo(words("d1", 7, 15_000).source());
        assertThat(((Lookup.Found) reopened.get("d2")).source())
                .isEqualTo(words("d2", 5, 15_000).source());
    }

    @Test
    void wideDocumentsAreFlushedOneAtATimeAndChargedAndSmallOnesPassThem() throws Exception {
        List<Shard> shards = open(3);
        apply(shards.get(0), words("d", 0, 100_000));
        apply(shards.get(1), words("d", 0, 100_000));
        apply(shards.get(2), words("d", 0, 10));
        diskWorks = new CompletableFuture<>();

        runUntilItWaits(shards.get(0)::commit);
        runUntilItWaits(shards.get(1)::commit);
        assertThat(atDisk).hasValue(1);
        assertThat(wide.usedBytes()).isPositive();
        runUntilItWaits(shards.get(2)::commit);
        assertThat(atDisk).hasValue(2);

        finish();
    }

    @Test
    void aFullMemtableOfShortTextsIsFlushedWhileWideDocumentsWaitForOneAnother() throws Exception {
        List<Shard> shards = open(3);
        for (int version = 0; version < 50; version++) {
            apply(shards.get(2), words("d" + version, version, 1000));
        }
        diskWorks = new CompletableFuture<>();

        for (Shard shard : shards.subList(0, 2)) {
            runUntilItWaits(() -> apply(shard, words("d", 0, 300_000)));
        }
        assertThat(atDisk).hasValue(1);
        runUntilItWaits(shards.get(2)::commit);
        assertThat(atDisk).hasValue(2);

        finish();
    }

    @Test
    void aWideDocumentTakesNoneOfTheThreadsThatFlushOthers() throws IOException {
        Limits roomy = new Limits(pool, 4 * MEMTABLE_BYTES, Duration.ofHours(1));
        try (var other = TestStores.create(roomy, background::nanoTime, background, LuceneShardStore::map)) {
            apply(OneShard.open(other, folder), words("d", 0, 400_000));
            assertThat(background.wideFlushes()).isEqualTo(1);
        }
    }

    @Test
    void aTinyUpdateOfAWideDocumentWaitsUntilAnotherHasBeenFlushed() throws Exception {
        List<Shard> shards = open(2);
        for (Shard shard : shards) {
            apply(shard, words("d", 0, 300_000));
        }
        Write update =
                new Write.Update("d", "{\"n\":1}".getBytes(StandardCharsets.UTF_8), Optional.empty(), Optional.empty());
        diskWorks = new CompletableFuture<>();

        shards.forEach(shard -> runUntilItWaits(() -> apply(shard, update)));
        assertThat(shards).map(Shard::maxSeqNo).containsExactly(1L, 0L);

        finish();
        assertThat(shards).map(Shard::maxSeqNo).containsOnly(1L);
    }

    @Test
    void aMergeReadsOnlySoManySegmentsWithWideDocumentsAndIsCharged() throws Exception {
        Shard shard = OneShard.open(store, folder);
        byte[] source = ("{\"pad\":\"" + "x".repeat(15 << 20) + "\"}").getBytes(StandardCharsets.UTF_8);
        for (int segment = 0; segment < 6; segment++) {
            apply(shard, new Write.Index("d" + segment, source, Optional.empty()));
        }
        diskWorks = new CompletableFuture<>();

        runUntilItWaits(background::runAll);
        assertThat(wide.usedBytes()).isPositive();
        finish();

        assertThat(segmentsAfterCommit(shard)).isEqualTo(3);
    }

    @Test
    void writersWhoseMemtablesAreEachBelowTheAverageCannotOutrunTheFlushes() {
        MemtableMemory memory = new MemtableMemory(limits);
        long held = 0;
        for (long bytes = MEMTABLE_BYTES; bytes > MEMTABLE_BYTES / 2; bytes -= 1000) {
            MemtableMemory.Held shard = new MemtableMemory.Held(bytes, 0);
            memory.resize(MemtableMemory.Held.NOTHING, shard);
            if (memory.pressureOn(shard, 0) == MemtableMemory.Pressure.FLUSH_NOW) {
                memory.resize(shard, MemtableMemory.Held.NOTHING);
            } else {
                held += bytes;
            }
        }
        assertThat(held).isLessThanOrEqualTo(20 << 20);
    }

    @Test
    void wideDocumentsThatFillTheMemtablesMakeNoOtherWriterFlushOrPause() throws Exception {
        List<Shard> shards = openRoomy(3);
        apply(shards.get(0), padded(11));
        diskWorks = new CompletableFuture<>();
        runUntilItWaits(() -> apply(shards.get(1), padded(11)));
        assertThat(pool.child(MemoryUse.MEMTABLES).usedBytes()).isGreaterThan(20 << 20);

        assertThat(waits(() -> apply(shards.get(2), words("d", 0, 1000)))).isFalse();
        assertThat(background.pausedNanos()).isZero();

        finish();
    }

    @Test
    void theNextWideDocumentWaitsUntilThoseBeyondTheShareAreFlushedInTheBackground() throws Exception {
        List<Shard> shards = openRoomy(2);
        apply(shards.get(0), padded(3));
        awaitRoom(shards.get(1));
        apply(shards.get(1), padded(3));

        runUntilItWaits(() -> awaitRoom(shards.get(0)));
        background.runAll();
        tasks.getLast().get(60, TimeUnit.SECONDS);
    }

    @Test
    void aShardThatFailsGivesUpItsPartOfTheShare() throws Exception {
        List<Shard> shards = openRoomy(2);
        apply(shards.get(0), padded(5));
        runUntilItWaits(() -> awaitRoom(shards.get(1)));

        diskFails = true;
        background.runAll();
        tasks.getLast().get(60, TimeUnit.SECONDS);
    }

    /** As an update's do, which are found to be wide only as they are applied. */
    @Test
    void wideDocumentsThatHaveNotWaitedForRoomPassTheShareByOneAtMost() throws IOException {
        for (Shard shard : openRoomy(5)) {
            apply(shard, padded(3));
            assertThat(pool.child(MemoryUse.MEMTABLES).usedBytes()).isLessThan(7 << 20);
        }
    }

    @Test
    void aModestDocumentNeitherWaitsNorIsFlushedByItsWriterWhileOthersFillTheShare() throws Exception {
        store.close();
        MemoryPool larger = MemoryPool.withLimits(Map.of(MemoryUse.MEMTABLES, 64L << 20));
        store = storeWith(new Limits(larger, 32 * MEMTABLE_BYTES, Duration.ofHours(1)));
        List<Shard> shards = open(3);
        apply(shards.get(0), padded(12));
        apply(shards.get(1), padded(12));
        diskWorks = new CompletableFuture<>();
        runUntilItWaits(() -> awaitRoom(shards.get(0)));

        assertThat(waits(() -> {
                    try (Shard.Room _ = shards.get(2).awaitRoomForWideDocuments(2 << 20)) {
                        apply(shards.get(2), padded(2));
                    }
                }))
                .isFalse();

        diskWorks.complete(null);
        background.runAll();
        finish();
    }

    private static void awaitRoom(Shard shard) {
        shard.awaitRoomForWideDocuments(3 << 20).close();
    }

    private void beforeDiskWrite() throws IOException {
        if (diskFails) {
            throw new IOException("the disk has failed");
        }
        if (!diskWorks.isDone()) {
            atDisk.incrementAndGet();
            diskWorks.join();
        }
    }

    /** Shards that only the limit of all memtables binds. */
    private List<Shard> openRoomy(int count) throws IOException {
        store.close();
        store = storeWith(new Limits(pool, 16 * MEMTABLE_BYTES, Duration.ofHours(1)));
        return open(count);
    }

    private LuceneShardStore storeWith(Limits chosen) {
        return TestStores.create(
                chosen, background::nanoTime, background, path -> new FaultyDisk(path, this::beforeDiskWrite));
    }

    private List<Shard> open(int count) throws IOException {
        List<Shard> shards = new ArrayList<>();
        for (int number = 0; number < count; number++) {
            shards.add(OneShard.open(store, folder.resolve("shard" + number)));
        }
        return shards;
    }

    private void runUntilItWaits(IORunnable work) {
        assertThat(waits(work)).isTrue();
    }

    /** Runs it until it ends, or waits for the disk, a turn or room. */
    private boolean waits(IORunnable work) {
        tasks.add(new FutureTask<>(() -> {
            work.run();
            return null;
        }));
        Thread thread = Thread.ofPlatform().daemon().start(tasks.getLast());
        await().atMost(Duration.ofSeconds(60))
                .until(() -> !thread.isAlive()
                        || (List.of(thread.getStackTrace())
                                        .toString()
                                        .matches(".*(CompletableFuture.join|Semaphore.acquire|awaitRoom).*")
                                && thread.getState().name().endsWith("WAITING")));
        return thread.isAlive();
    }

    private void finish() throws Exception {
        diskWorks.complete(null);
        for (FutureTask<Void> task : tasks) {
            task.get();
        }
        assertThat(wide.usedBytes()).isZero();
    }

    private static long segmentsAfterCommit(Shard shard) throws IOException {
        shard.commit();
        try (Shard.CommitFiles commit = shard.pinCommit()) {
            return commit.names().stream().filter(name -> name.endsWith(".cfs")).count();
        }
    }

    private static void apply(Shard shard, Write write) throws IOException {
        shard.apply(new Shard.Stamp(shard.appliedLogIndex() + 1, 1, 0), TEXTS, List.of(write));
    }

    private static Write.Index padded(int megabytes) {
        byte[] source = ("{\"pad\":\"" + "x".repeat(megabytes << 20) + "\"}").getBytes(StandardCharsets.UTF_8);
        return new Write.Index("d", source, Optional.empty());
    }

    private static Write.Index words(String id, int version, int count) {
        String source = IntStream.range(version * count, (version + 1) * count)
                .mapToObj(word -> "w" + word)
                .collect(Collectors.joining(" ", "{\"body\":\"", "\"}"));
        return new Write.Index(id, source.getBytes(StandardCharsets.UTF_8), Optional.empty());
    }
}
