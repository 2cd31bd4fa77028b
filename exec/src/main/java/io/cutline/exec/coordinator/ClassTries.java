package io.cutline.exec.coordinator;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.cutline.core.data.Column;
import io.cutline.shard.join.Origin;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Decides which of a node's joins send classes. Workers follow only so many columns, and a join by others is declined and starts over by
 * numbers. So a kind of join that keeps being declined tries ever more seldom, and then tells workers how many it speaks for. Thread-safe.
 */
final class ClassTries {
    /** So many declines in a row may be chance, as when a node has just failed. */
    private static final int FREE_DECLINES = 3;

    private static final long FIRST_PAUSE_NANOS = Duration.ofMillis(250).toNanos();
    private static final int MOST_DOUBLINGS = 6;
    private static final int MOST_KINDS = 4096;

    /** What joins that workers treat alike have in common: the columns that each side reads. */
    record Kind(String index, List<Column> columns, Origin origin, List<Column> originColumns, List<Integer> output) {}

    private static final class Declines {
        int count;
        int skipped;
        long untilNanos;
    }

    private final Cache<Kind, Declines> declined =
            CacheBuilder.newBuilder().maximumSize(MOST_KINDS).build();
    private final LongSupplier nanoTime;
    private final int mostDoublings;

    ClassTries(LongSupplier nanoTime) {
        this(nanoTime, MOST_DOUBLINGS);
    }

    /** @param mostDoublings of the first pause */
    ClassTries(LongSupplier nanoTime, int mostDoublings) {
        this.nanoTime = nanoTime;
        this.mostDoublings = mostDoublings;
    }

    /** How many joins this one would speak for, or 0 if it should not try. */
    int demandOf(Kind kind) {
        Declines declines = declined.size() == 0 ? null : declined.getIfPresent(kind);
        if (declines == null) {
            return 1;
        }
        synchronized (declines) {
            int demand = ++declines.skipped;
            if (declines.count >= FREE_DECLINES) {
                if (nanoTime.getAsLong() - declines.untilNanos < 0) {
                    return 0;
                }
                pause(declines);
            }
            declines.skipped = 0;
            return demand;
        }
    }

    /** Each pause is twice as long as the one before. */
    private void pause(Declines declines) {
        int doublings = Math.min(mostDoublings, declines.count++ - FREE_DECLINES);
        declines.untilNanos = nanoTime.getAsLong() + (FIRST_PAUSE_NANOS << doublings);
    }

    void noteDeclined(Kind kind) {
        Declines declines = declined.asMap().computeIfAbsent(kind, _ -> new Declines());
        synchronized (declines) {
            if (declines.count < FREE_DECLINES && ++declines.count == FREE_DECLINES) {
                pause(declines);
            }
        }
    }

    void noteServed(Kind kind) {
        if (declined.size() > 0) {
            declined.invalidate(kind);
        }
    }
}
