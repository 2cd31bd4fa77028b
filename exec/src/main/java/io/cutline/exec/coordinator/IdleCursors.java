package io.cutline.exec.coordinator;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.settings.NodeSetting;
import io.cutline.exec.IdleHolder;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * The queries of one node whose readers have stopped reading. Each has given up what it could: see {@link OutputBuffer}. What
 * is left, chiefly the build sides of joins, is taken only from those beyond their share, and only if another query would
 * otherwise fail. Thread-safe.
 */
final class IdleCursors {
    private static final Duration PATIENCE = Duration.ofSeconds(1);
    private static final Duration PATIENCE_WHEN_SHORT = PATIENCE.dividedBy(5);

    /** Idle cursors can count on this share of the memory for queries. Memory counts as short beyond it. */
    private static final int SHARE = 4;

    private final Set<IdleHolder> idle = ConcurrentHashMap.newKeySet();
    private final ChildPool queries;
    private final Executor executor;

    IdleCursors(ChildPool queries, Executor executor) {
        this.queries = queries;
        this.executor = executor;
        queries.setLastResort(this::endLargest);
    }

    /** For how long a reader may leave rows waiting before it counts as idle. */
    Duration patience() {
        return queries.usedBytes() > shareBytes() ? PATIENCE_WHEN_SHORT : PATIENCE;
    }

    void mark(IdleHolder run, boolean isIdle) {
        if (isIdle) {
            idle.add(run);
        } else {
            idle.remove(run);
        }
    }

    int count() {
        return idle.size();
    }

    private long shareBytes() {
        return queries.limitBytes() / SHARE;
    }

    private boolean endLargest(long wantedBytes) {
        record Held(IdleHolder run, long bytes) {}
        List<Held> largestFirst = idle.stream()
                .map(run -> new Held(run, run.heldBytes()))
                .sorted(Comparator.comparingLong(Held::bytes).reversed())
                .toList();
        long excess = largestFirst.stream().mapToLong(Held::bytes).sum() - shareBytes();
        if (excess < wantedBytes) {
            return false;
        }
        long left = wantedBytes;
        for (var each = largestFirst.iterator(); left > 0 && each.hasNext(); ) {
            Held held = each.next();
            if (!idle.remove(held.run)) {
                // Another thread has ended or woken it, so the caller must count again.
                break;
            }
            left -= held.bytes;
            CutlineException reason = ErrorCode.OUT_OF_MEMORY.error(
                    "the cursor was closed while it lay idle: idle cursors held more than a quarter of ",
                    NodeSetting.NODE_QUERY_MEMORY.key(),
                    ", and running queries needed it");
            // The caller may hold the lock of another query, so all but the memory is left to another thread.
            held.run.evict(reason);
            executor.execute(() -> held.run.cancel(reason));
        }
        return true;
    }
}
