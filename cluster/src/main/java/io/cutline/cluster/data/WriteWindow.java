package io.cutline.cluster.data;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.LongSupplier;

/**
 * Whether this node takes another bulk for one index, judged by how long the writes that it has taken wait. Thread-safe.
 *
 * <p>It takes everything until writes are answered late. From then on it keeps no more under way to a group than that group has
 * answered in the last {@link #WAIT_NANOS}, so by Little's law a write that is taken waits about that long, whatever is offered. A
 * group that has stopped answering has a fault, which refusing others' writes would not mend, and is left out.
 */
final class WriteWindow {
    private static final long WAIT_NANOS = Duration.ofMillis(700).toNanos();

    /** Below {@link #WAIT_NANOS}, since by the time that one write is this late, a flood has queued several times as much behind it. */
    private static final long LATE_NANOS = Duration.ofMillis(400).toNanos();

    /** After the last late answer or refusal. */
    private static final long WARY_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long STOPPED_NANOS = Duration.ofSeconds(2).toNanos();

    /** In a flood a sound group may be silent for seconds, while it flushes, and taking more then would bury it. */
    private static final long STOPPED_IN_FLOOD_NANOS = Duration.ofSeconds(8).toNanos();

    /** A few clients that each wait for their answer slow down by themselves, however large their bulks. */
    private static final int ALWAYS_BULKS = 16;

    /** More than gathers during a failover, or on a slow link, at ordinary rates. */
    private static final long ALWAYS_BYTES = 2 << 20;

    private static final class Group {
        long bytesUnderWay;
        long answeredNanos;
        boolean answeredInFlood;

        /** Fades exponentially, so at a steady rate it is what is answered in {@link #WAIT_NANOS}. */
        double answeredBytes;

        boolean isAnswering(long now) {
            return answeredBytes > 0
                    && now - answeredNanos < (answeredInFlood ? STOPPED_IN_FLOOD_NANOS : STOPPED_NANOS);
        }

        double answeredLately(long now) {
            return answeredBytes * Math.exp((double) (answeredNanos - now) / WAIT_NANOS);
        }
    }

    /** Writes on their way to one group. */
    interface Sent {
        /** Called once. */
        void ended(boolean answered);
    }

    private final LongSupplier clock;
    private final Map<UUID, Group> groups = new HashMap<>();
    private int bulks;
    private long waryUntilNanos;
    private long floodUntilNanos;

    WriteWindow(LongSupplier clock) {
        this.clock = clock;
        waryUntilNanos = clock.getAsLong();
        floodUntilNanos = waryUntilNanos;
    }

    synchronized boolean admits() {
        long now = clock.getAsLong();
        if (now - waryUntilNanos >= 0 || bulks < ALWAYS_BULKS) {
            return true;
        }
        long bytes = 0;
        boolean full = false;
        for (Group group : groups.values()) {
            if (group.isAnswering(now)) {
                bytes += group.bytesUnderWay;
                full |= group.bytesUnderWay > group.answeredLately(now);
            }
        }
        if (!full || bytes < ALWAYS_BYTES) {
            return true;
        }
        waryUntilNanos = now + WARY_NANOS;
        floodUntilNanos = waryUntilNanos;
        return false;
    }

    synchronized void bulkBegan() {
        bulks++;
    }

    synchronized void bulkEnded() {
        assert bulks > 0;
        bulks--;
    }

    synchronized boolean isIdle() {
        return bulks == 0;
    }

    synchronized Sent send(UUID to, long bytes) {
        long sentNanos = clock.getAsLong();
        Group group = groups.computeIfAbsent(to, _ -> new Group());
        if (group.answeredBytes == 0) {
            group.answeredNanos = sentNanos;
        }
        group.bytesUnderWay += bytes;
        return answered -> end(group, bytes, sentNanos, answered);
    }

    private synchronized void end(Group group, long bytes, long sentNanos, boolean answered) {
        group.bytesUnderWay -= bytes;
        assert group.bytesUnderWay >= 0;
        if (answered) {
            long now = clock.getAsLong();
            group.answeredBytes = group.answeredLately(now) + bytes;
            group.answeredNanos = now;
            group.answeredInFlood = now - floodUntilNanos < 0;
            if (now - sentNanos > LATE_NANOS) {
                waryUntilNanos = now + WARY_NANOS;
            }
        }
    }
}
