package io.cutline.net.health;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The times that the network lately held up the pings to one peer, as TCP does when it has lost a packet. Most pings on
 * such a link may be prompt, and yet each further loss doubles a stall, until one lasts for many seconds. Not thread-safe.
 */
final class Stalls {
    /** What a stall of a second counts for. It takes several losses in a row. */
    static final int LONG = 2;

    private static final int TOO_MANY = 3;

    /** Somewhat under the 200 ms that TCP waits before it sends a packet again. */
    private static final long SHORTEST_NANOS = Duration.ofMillis(150).toNanos();

    private static final long LONG_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long SOUND_NANOS = Duration.ofMillis(400).toNanos();
    private static final long RECENT_NANOS = Duration.ofSeconds(4).toNanos();
    private static final long KEEP_NANOS = Duration.ofSeconds(45).toNanos();

    private record Stall(long endedNanos, int weight) {}

    private final Deque<Stall> stalls = new ArrayDeque<>();

    /** @param heldNanos the part of a ping's round trip that neither the distance nor a pause at either end explains */
    void answered(long sentNanos, long nowNanos, long heldNanos) {
        stalls.removeIf(stall -> nowNanos - stall.endedNanos() > KEEP_NANOS);
        // The pings that were sent during a stall are part of it.
        boolean isNew = stalls.isEmpty() || sentNanos - stalls.getLast().endedNanos() > 0;
        if (heldNanos >= SHORTEST_NANOS && isNew) {
            stalls.addLast(new Stall(nowNanos, heldNanos >= LONG_NANOS ? LONG : 1));
        }
    }

    /** Those of the last few seconds. */
    int count(long nowNanos) {
        return countWithin(RECENT_NANOS, nowNanos);
    }

    /**
     * The count, on two links together, at which the node that they share is at fault. One on each may be a single hiccup.
     * Where nearly all other links stall now and then too, chance gives more.
     */
    static int tooMany(List<Stalls> others, long nowNanos) {
        int usual = others.stream()
                .mapToInt(link -> link.countWithin(KEEP_NANOS, nowNanos))
                .sorted()
                .skip(others.size() / 4)
                .findFirst()
                .orElse(0);
        return TOO_MANY + 2 * usual;
    }

    /** Whether there are too many among all that it remembers. */
    boolean areUnusual(List<Stalls> others, long nowNanos) {
        return countWithin(KEEP_NANOS, nowNanos) >= tooMany(others, nowNanos);
    }

    /** Only pings that are answered count stalls, so a link that stands still may have none. */
    static boolean isSound(int count, RoundTrips.Spread spread) {
        return count == 0 && spread.highNanos() < SOUND_NANOS;
    }

    private int countWithin(long nanos, long nowNanos) {
        return stalls.isEmpty()
                ? 0
                : stalls.stream()
                        .filter(stall -> nowNanos - stall.endedNanos() <= nanos)
                        .mapToInt(Stall::weight)
                        .sum();
    }
}
