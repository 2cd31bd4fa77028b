package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.expr.Expr;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Real threads: one writes, one commits, the store's own flush and merge, and several scan. Write {@code n} sets document
 * {@code n % DOCUMENTS} to {@code n}, so a reader at {@code s} must see exactly the values just below {@code s}.
 */
class ConcurrentShardTest {
    private static final int DOCUMENTS = 700;
    private static final int KEYS = 31;
    private static final long WRITES = Long.getLong("cutline.writes", 150_000);

    @TempDir
    Path folder;

    private final AtomicLong clock = new AtomicLong();
    private final AtomicLong scans = new AtomicLong();
    private volatile boolean done;

    @Test
    void readersAreExactWhileEverythingElseRuns() throws Exception {
        Limits limits = new Limits(400_000, 1 << 20, 200_000, Duration.ofSeconds(5));
        try (LuceneShardStore store = TestStores.create(
                        limits,
                        clock::get,
                        new BackgroundThreads(new CpuScheduler(1), clock::get),
                        LuceneShardStore::map);
                ExecutorService threads = Executors.newCachedThreadPool()) {
            Shard shard = OneShard.open(store, folder);
            List<Future<?>> others = new ArrayList<>();
            others.add(threads.submit(() -> commit((LuceneShard) shard)));
            for (int seed = 0; seed < 3; seed++) {
                RandomGenerator random = new SplittableRandom(seed);
                others.add(threads.submit(() -> scan(store, shard, random)));
            }
            try {
                write(shard, others);
            } finally {
                done = true;
            }
            for (Future<?> other : others) {
                other.get();
            }
            shard.close();
            Shard reopened = OneShard.open(store, folder);
            assertThat(check(store, reopened, reopened.maxSeqNo(), 1)).isTrue();
        }
    }

    @Test
    void projectionsAreExactWhileTheyFollowWritesAndAreReplaced() throws Exception {
        ManualBackground background = new ManualBackground();
        try (LuceneShardStore store =
                        TestStores.create(OneShard.ROOMY, background::nanoTime, background, LuceneShardStore::map);
                ExecutorService threads = Executors.newCachedThreadPool()) {
            Shard shard = OneShard.open(store, folder);
            List<Future<?>> others = new ArrayList<>();
            others.add(threads.submit(() -> {
                while (!done) {
                    background.runAll();
                }
            }));
            for (int thread = 0; thread < 3; thread++) {
                others.add(threads.submit(() -> {
                    while (!done) {
                        checkProjected(store, shard);
                    }
                }));
            }
            try {
                for (long n = 0;
                        (n < 20_000 || store.projectedScans() < 2_000)
                                && others.stream().noneMatch(Future::isDone);
                        n++) {
                    shard.apply(
                            new Shard.Stamp(n, 1, 0),
                            OneShard.MAPPING,
                            List.of(OneShard.document("d" + n % DOCUMENTS, n % KEYS)));
                    background.pass(n % 20 == 0 ? 1 : 0);
                    checkProjected(store, shard);
                }
            } finally {
                done = true;
            }
            for (Future<?> other : others) {
                other.get();
            }
        }
    }

    /** Here write {@code n} sets the value {@code n % KEYS}. */
    private static void checkProjected(ShardStore store, Shard shard) {
        long seqNo = shard.maxSeqNo();
        ScanSpec spec = OneShard.spec(Expr.TRUE, OneShard.keys(LongStream.of(seqNo % KEYS)));
        if (seqNo >= 0 && shard.openReader(seqNo) instanceof Shard.Opened.Ready(ShardReader reader)) {
            List<List<Object>> rows = new ArrayList<>();
            try (reader) {
                store.scanner(OneShard.INDEX, spec)
                        .scanAll(List.of(reader), Optional.empty(), batch -> rows.addAll(Scans.boxed(batch)));
            }
            assertThat(rows)
                    .as("at %d", seqNo)
                    .containsExactlyInAnyOrderElementsOf(
                            LongStream.iterate(seqNo, n -> n >= 0 && n > seqNo - DOCUMENTS, n -> n - KEYS)
                                    .mapToObj(n -> List.<Object>of("d" + n % DOCUMENTS, "k" + n % KEYS, n % KEYS))
                                    .toList());
        }
    }

    private void write(Shard shard, List<Future<?>> others) throws IOException {
        for (long n = 0; (n < WRITES || scans.get() < 300) && others.stream().noneMatch(Future::isDone); n += 5) {
            List<Write> writes = LongStream.range(n, n + 5)
                    .mapToObj(value -> OneShard.document("d" + value % DOCUMENTS, value))
                    .toList();
            shard.apply(new Shard.Stamp(n, 1, 0), OneShard.MAPPING, writes);
        }
    }

    private Void commit(LuceneShard shard) throws IOException {
        do {
            clock.addAndGet(Duration.ofSeconds(6).toNanos());
            shard.tick();
            shard.commit();
        } while (!done);
        shard.commit();
        return null;
    }

    private void scan(ShardStore store, Shard shard, RandomGenerator random) {
        while (!done) {
            long seqNo = Math.max(-1, shard.maxSeqNo() - random.nextInt(1 << random.nextInt(13)));
            if (check(store, shard, seqNo, 1 << random.nextInt(8))) {
                scans.incrementAndGet();
            }
        }
    }

    /** Asks for every {@code step}th key, past and future. False if the number has expired. */
    private static boolean check(ShardStore store, Shard shard, long seqNo, int step) {
        long[] asked = LongStream.iterate(seqNo - 2 * DOCUMENTS, n -> n < seqNo + DOCUMENTS, n -> n + step)
                .toArray();
        Scanner scanner = store.scanner(OneShard.INDEX, OneShard.spec(Expr.TRUE, OneShard.keys(Arrays.stream(asked))));
        if (!(shard.openReader(seqNo) instanceof Shard.Opened.Ready(ShardReader reader))) {
            return false;
        }
        try (reader) {
            assertThat(Scans.rows(scanner, reader, -1))
                    .as("at %d, every %d", seqNo, step)
                    .isEqualTo(Arrays.stream(asked)
                            .filter(n -> n >= 0 && n <= seqNo && n > seqNo - DOCUMENTS)
                            .mapToObj(n -> List.<Object>of("d" + n % DOCUMENTS, "k" + n, n))
                            .toList());
        }
        return true;
    }
}
