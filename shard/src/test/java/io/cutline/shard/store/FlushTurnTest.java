package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.cutline.core.memory.MemoryUse;
import io.cutline.shard.Shard;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import org.apache.lucene.util.IORunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FlushTurnTest {
    private static final int SHARDS = 10;
    private static final long ALL_BYTES = 1 << 20;

    private final Limits limits = new Limits(ALL_BYTES, ALL_BYTES / 2, ALL_BYTES, Duration.ofSeconds(60));
    private final ManualBackground background = new ManualBackground();
    private final Set<Path> written = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Void> diskWorks = new CompletableFuture<>();
    private final List<Shard> shards = new ArrayList<>();
    private volatile IORunnable atFirstShardsDisk = () -> {};
    private final LuceneShardStore store = new LuceneShardStore(
            limits, background::nanoTime, background, path -> new FaultyDisk(path, () -> beforeWrite(path)));

    @BeforeEach
    void open(@TempDir Path folder) throws IOException {
        for (int shard = 0; shard < SHARDS; shard++) {
            shards.add(OneShard.open(store, folder.resolve("s" + shard)));
        }
        written.clear();
    }

    @AfterEach
    void close() {
        diskWorks.complete(null);
        store.close();
    }

    @Test
    void onlySoManyMemtablesAreFlushedAsMakeRoom() throws IOException {
        fillTo(0.52);
        background.runAll();
        assertThat(written).hasSize(1);
    }

    @Test
    void aFlushThatCanWaitDoesSoWhileAnotherHasTheTurn() throws Exception {
        fillTo(0.1);
        FutureTask<Void> stuck = stickInTurn();
        background.pass(100);
        background.runAll();
        assertThat(written).hasSize(1);

        diskWorks.complete(null);
        stuck.get();
        background.pass(1);
        background.runAll();
        assertThat(written).hasSize(SHARDS);
    }

    @Test
    void aStuckFlushHoldsUpNeitherACommitNorAFlushThatWritersNeed() throws Exception {
        fillTo(0.1);
        FutureTask<Void> stuck = stickInTurn();
        shards.removeFirst().commitInTurn();
        assertThat(written).hasSize(2);

        fillTo(0.62);
        background.runAll();
        assertThat(written).hasSize(3);
        diskWorks.complete(null);
        stuck.get();
    }

    @Test
    void aCommitThatFailsPassesTheTurnOn() throws Exception {
        fillTo(0.1);
        atFirstShardsDisk = () -> {
            throw new IOException("broken");
        };
        assertThatIOException().isThrownBy(shards.getFirst()::commitInTurn);
        inAnotherThread(() -> {
                    background.pass(100);
                    background.runAll();
                })
                .get();
        assertThat(written).hasSize(SHARDS);
    }

    /** Has the first shard hold the turn until the disk works, and takes it off the list. */
    private FutureTask<Void> stickInTurn() {
        CompletableFuture<Void> reached = new CompletableFuture<>();
        atFirstShardsDisk = () -> {
            reached.complete(null);
            diskWorks.join();
        };
        FutureTask<Void> commit = inAnotherThread(shards.removeFirst()::commitInTurn);
        reached.join();
        return commit;
    }

    private static FutureTask<Void> inAnotherThread(IORunnable work) {
        FutureTask<Void> task = new FutureTask<>(() -> {
            work.run();
            return null;
        });
        Thread.ofPlatform().start(task);
        return task;
    }

    private void fillTo(double share) throws IOException {
        while (limits.pool().child(MemoryUse.MEMTABLES).usedBytes() < share * ALL_BYTES) {
            for (Shard shard : shards) {
                long next = shard.appliedLogIndex() + 1;
                shard.apply(
                        new Shard.Stamp(next, 1, 0), OneShard.MAPPING, List.of(OneShard.document("d" + next, next)));
            }
        }
    }

    private void beforeWrite(Path path) throws IOException {
        written.add(path);
        if (path.endsWith("s0")) {
            atFirstShardsDisk.run();
        }
    }
}
