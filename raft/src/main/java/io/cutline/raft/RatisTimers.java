package io.cutline.raft;

import java.lang.reflect.Field;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.util.TimeDuration;

/** Changes the bounds of a running Ratis server's election timeout, which it reads anew for each wait. For one thread at a time. */
final class RatisTimers {
    /** Ratis reads the lower bound and then the upper, and fails if that is less. So the upper comes down this much later. */
    private static final long UPPER_LAG_NANOS = Duration.ofSeconds(5).toNanos();

    private final DivisionProperties properties;
    private final Field lower;
    private final Field upper;
    private long lowerMovedNanos = System.nanoTime();

    RatisTimers(DivisionProperties properties) {
        this.properties = properties;
        lower = RatisInternals.field(properties.getClass(), "rpcTimeoutMin");
        upper = RatisInternals.field(properties.getClass(), "rpcTimeoutMax");
    }

    void set(Duration least, Duration longest) {
        long now = System.nanoTime();
        boolean lowerMoves = least.toMillis() != properties.minRpcTimeoutMs();
        lowerMovedNanos = lowerMoves ? now : lowerMovedNanos;
        if (longest.toMillis() > properties.maxRpcTimeoutMs()
                || (longest.toMillis() < properties.maxRpcTimeoutMs() && now - lowerMovedNanos > UPPER_LAG_NANOS)) {
            set(upper, longest);
        }
        if (lowerMoves) {
            set(lower, least);
        }
    }

    private void set(Field bound, Duration time) {
        RatisInternals.reflect(() -> {
            bound.set(properties, TimeDuration.valueOf(time.toMillis(), TimeUnit.MILLISECONDS));
            return null;
        });
    }
}
