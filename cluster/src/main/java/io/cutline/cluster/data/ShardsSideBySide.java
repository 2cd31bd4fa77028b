package io.cutline.cluster.data;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.knob.Knob;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.apache.lucene.util.IOConsumer;

/** Applies a large entry's shards on several threads, or one thread for each group would bound a load. Shards share nothing. */
final class ShardsSideBySide {
    /** These take some forty times as long as it does to wake a thread. */
    private static final Knob WRITES_PER_THREAD = new Knob("entries.writes_per_thread", 512, 1);

    /** Flushes need the other cores. */
    private static final int MOST_HELPERS = Math.max(1, Runtime.getRuntime().availableProcessors() / 4);

    /** An entry that finds none free is applied by its own thread. */
    private static final Executor HELPERS = new ThreadPoolExecutor(
            0,
            MOST_HELPERS,
            10,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name("apply-", 0).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());

    private ShardsSideBySide() {}

    /** As {@link CpuScheduler#forEach}: it returns once none is running, and begins no more after a failure. */
    static void forEach(int shards, int writes, IOConsumer<Integer> work) throws IOException {
        int helpers = Math.min(MOST_HELPERS, Math.min(shards, writes / WRITES_PER_THREAD.value()) - 1);
        if (helpers <= 0) {
            for (int shard = 0; shard < shards; shard++) {
                work.accept(shard);
            }
            return;
        }
        try {
            CpuScheduler.forEach(shards, shard -> unchecked(work, shard), share -> {
                for (int helper = 0; helper < helpers; helper++) {
                    HELPERS.execute(share);
                }
            });
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    private static void unchecked(IOConsumer<Integer> work, int shard) {
        try {
            work.accept(shard);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
