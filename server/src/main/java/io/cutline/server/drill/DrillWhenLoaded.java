package io.cutline.server.drill;

import io.cutline.core.rpc.ThreadScheduler;
import io.cutline.core.settings.NodeSetting;
import io.cutline.shard.store.LuceneShardStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one {@link Drill} if the node comes to hold much data before it has run many scans. With little data cold code is
 * fast enough, and real queries are the better drill, so they end it.
 */
public final class DrillWhenLoaded implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DrillWhenLoaded.class);
    private static final long LEAST_DOCUMENTS = NodeSetting.DRILL_FROM_DOCUMENTS.value();
    private static final long MOST_REAL_SCANS = 200;
    private static final int QUERIES = 8_000;
    private static final Duration LIMIT = Duration.ofSeconds(30);

    private final ThreadScheduler thread = new ThreadScheduler("drill");
    private volatile boolean closed;

    /** Deletes whatever an earlier process left in the folder. */
    public void start(LuceneShardStore store, Path folder) throws IOException {
        IOUtils.rm(folder);
        thread.repeat(Duration.ofMillis(500), () -> {
            if (isTooLate(store)) {
                close();
            } else if (store.documents() >= LEAST_DOCUMENTS) {
                drill(store, folder);
                close();
            }
        });
    }

    private void drill(LuceneShardStore store, Path folder) {
        long startNanos = thread.nanoTime();
        try {
            int asked = Drill.run(
                    folder, QUERIES, () -> isTooLate(store) || thread.nanoTime() - startNanos > LIMIT.toNanos());
            LOG.info(
                    "warmed up on {} made-up queries in {} ms",
                    asked,
                    TimeUnit.NANOSECONDS.toMillis(thread.nanoTime() - startNanos));
        } catch (IOException | RuntimeException e) {
            LOG.warn("could not warm up, so the first queries will be slower", e);
        }
    }

    private boolean isTooLate(LuceneShardStore store) {
        return closed || store.scans() > MOST_REAL_SCANS;
    }

    @Override
    public void close() {
        closed = true;
        thread.close();
    }
}
