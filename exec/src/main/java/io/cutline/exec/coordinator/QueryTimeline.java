package io.cutline.exec.coordinator;

import io.cutline.core.data.Type;
import io.cutline.exec.exchange.CallObserver;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * When one query was let in and planned, and when each of its requests was sent and answered, as one line of the log. It has no
 * literal and no row. docs/operating/monitoring.md gives its form. Thread-safe.
 *
 * <p>It shows which phase, node or queue made a query slow. It is off unless this class's logger is at {@code debug}, because a line takes
 * about 40 bytes for each request. Turn it on while looking for such a cause. See journal/where-the-time-goes.md.
 */
final class QueryTimeline {
    private static final Logger LOG = LoggerFactory.getLogger(QueryTimeline.class);

    /** An export makes requests without end. */
    static final int MOST_CALLS = 256;

    private final LongSupplier clock;
    private final long startNanos;
    private final StringBuilder calls = new StringBuilder();
    private long admittedMicros;
    private long plannedMicros;
    private int scanCount;
    private int callCount;

    QueryTimeline(LongSupplier clock) {
        this.clock = clock;
        startNanos = clock.getAsLong();
    }

    static Optional<QueryTimeline> ifWanted(LongSupplier clock) {
        return LOG.isDebugEnabled() ? Optional.of(new QueryTimeline(clock)) : Optional.empty();
    }

    /** If the query starts over, the last time counts. Likewise for {@link #planned}. */
    synchronized void admitted() {
        admittedMicros = microsAt(clock.getAsLong());
    }

    synchronized void planned() {
        plannedMicros = microsAt(clock.getAsLong());
    }

    /** For the requests of one more scan. */
    synchronized CallObserver scan(String index, boolean byJoinIndex) {
        String scan = scanCount++ + "," + index + "," + (byJoinIndex ? "join" : "scan") + ",";
        return (node, sentNanos, tookNanos, work, replyBytes) -> add(scan + node + "," + microsAt(sentNanos) + ","
                + micros(tookNanos) + "," + micros(work.busyNanos()) + "," + micros(work.cpuNanos()) + ","
                + replyBytes);
    }

    private synchronized void add(String call) {
        if (callCount++ < MOST_CALLS) {
            calls.append(' ').append(call);
        }
    }

    /** @param cpuNanos for which the query's first thread has had a core */
    void log(List<Type> columns, long cpuNanos) {
        LOG.debug("{}", line(columns, cpuNanos));
    }

    synchronized String line(List<Type> columns, long cpuNanos) {
        String types = columns.stream().map(Type::name).collect(Collectors.joining("/"));
        return "columns=" + types + " admitted=" + admittedMicros + " planned=" + plannedMicros + " ended="
                + microsAt(clock.getAsLong()) + " cpu=" + micros(cpuNanos) + " calls=" + callCount + calls;
    }

    private long microsAt(long nanos) {
        return micros(nanos - startNanos);
    }

    private static long micros(long nanos) {
        return TimeUnit.NANOSECONDS.toMicros(nanos);
    }
}
