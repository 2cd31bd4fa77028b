package io.cutline.cluster.health;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/** The last few pings of one peer. A ping that is still out counts with its age so far. Not thread-safe. */
final class RoundTrips {
    /** No round trip under this is worth acting on, however fast the others are. */
    static final long PROMPT_NANOS = Duration.ofMillis(80).toNanos();

    private static final long NEVER_NANOS = Duration.ofHours(1).toNanos();
    private static final int RECENT = 8;

    /** Stalls are looked for further back, over some three seconds. */
    private static final int KEPT = 16;

    /** Where pings are rare, that many reach back for minutes. */
    private static final long STALLS_COUNT_FOR_NANOS = Duration.ofSeconds(6).toNanos();

    /** Somewhat under the 200 ms that TCP waits before it sends a lost packet again. */
    private static final long STALL_NANOS = Duration.ofMillis(140).toNanos();

    /** A stall of four times this always counts. */
    private static final long MOST_PEAK_NANOS = Duration.ofMillis(125).toNanos();

    private static final double PEAK_FADE_NANOS = Duration.ofSeconds(5).toNanos();

    /** At five pings a second, a peer must be slow for over a second before {@code lowNanos} shows it. */
    private static final int MOST = 6;

    private static final int FEWEST_ANSWERS = 3;

    /** Pings keep taking at least {@code lowNanos}, and seldom take more than {@code highNanos}. */
    record Spread(long lowNanos, long highNanos) {
        static final Spread UNKNOWN = new Spread(0, NEVER_NANOS);

        /** Never so where everything is slow, as in an overload or between distant sites. */
        boolean lagsBehind(Spread other) {
            return lowNanos > PROMPT_NANOS + 4 * other.highNanos;
        }

        /** The same test, with the benefit of the doubt going the other way. */
        boolean keepsUpWith(Spread other) {
            return highNanos <= PROMPT_NANOS + 4 * other.highNanos;
        }

        /** A weaker sign than lagging, which one pause of a third of a second is enough to give. */
        boolean isDoubtfulBeside(Spread other) {
            return lagsBehind(other) || (highNanos < NEVER_NANOS && !keepsUpWith(other));
        }

        Spread plus(Spread next) {
            return new Spread(lowNanos + next.lowNanos, highNanos + next.highNanos);
        }
    }

    final class Ping {
        private static final long OUT = -1;

        private final long sentNanos;
        private long tookNanos = OUT;

        private Ping(long sentNanos) {
            this.sentNanos = sentNanos;
        }

        void answered(long nowNanos) {
            tookNanos = nowNanos - sentNanos;
            peakNanos = Math.max(peakNanos(nowNanos), Math.min(tookNanos, MOST_PEAK_NANOS));
            peakAtNanos = nowNanos;
        }

        void failed() {
            tookNanos = NEVER_NANOS;
        }

        private boolean wasAnswered() {
            return tookNanos != OUT && tookNanos != NEVER_NANOS;
        }

        private long nanos(long nowNanos) {
            return tookNanos == OUT ? nowNanos - sentNanos : tookNanos;
        }
    }

    private final Deque<Ping> pings = new ArrayDeque<>();
    private long peakNanos;
    private long peakAtNanos;

    Ping sent(long nowNanos) {
        pings.addLast(new Ping(nowNanos));
        if (pings.size() > KEPT) {
            pings.removeFirst();
        }
        return pings.getLast();
    }

    /** What most of the recent pings took at least, and all but one at most. */
    Spread steadySpread(long nowNanos) {
        long[] sorted =
                recent().mapToLong(ping -> ping.nanos(nowNanos)).sorted().toArray();
        boolean known = recent().filter(Ping::wasAnswered).count() >= FEWEST_ANSWERS;
        return new Spread(
                sorted.length < MOST ? 0 : sorted[sorted.length - MOST],
                known ? sorted[sorted.length - 2] : NEVER_NANOS);
    }

    /** The longest that a ping has lately taken. It fades within seconds. */
    long peakNanos(long nowNanos) {
        return peakNanos == 0 ? 0 : (long) (peakNanos * Math.exp((peakAtNanos - nowNanos) / PEAK_FADE_NANOS));
    }

    /**
     * As {@link #steadySpread}, but a stall that comes back counts too. Where packets are lost, half of the pings are prompt.
     *
     * @param usualPeakNanos that of other peers. Where cores are short every node stalls now and then, so a stall must stand out from that
     */
    Spread spread(long nowNanos, long usualPeakNanos) {
        Spread steady = steadySpread(nowNanos);
        long stall = secondLongestStall(nowNanos);
        return new Spread(
                Math.max(steady.lowNanos, stall > 4 * usualPeakNanos ? stall : 0), Math.max(steady.highNanos, stall));
    }

    /** The pings that were sent during a stall are part of it, so a single pause gives 0, however long it is. */
    private long secondLongestStall(long nowNanos) {
        long longest = 0;
        long second = 0;
        Ping stalled = null;
        for (Ping ping : pings) {
            long nanos = ping.nanos(nowNanos);
            if (nanos >= STALL_NANOS
                    && nowNanos - ping.sentNanos < STALLS_COUNT_FOR_NANOS
                    && (stalled == null || ping.sentNanos - stalled.sentNanos >= stalled.nanos(nowNanos))) {
                stalled = ping;
                second = Math.max(second, Math.min(longest, nanos));
                longest = Math.max(longest, nanos);
            }
        }
        return second;
    }

    private Stream<Ping> recent() {
        return pings.reversed().stream().limit(RECENT);
    }

    List<Long> millis(long nowNanos) {
        return pings.stream().map(ping -> ping.nanos(nowNanos) / 1_000_000).toList();
    }

    /** Whether more pings would soon tell something new. */
    boolean isInDoubt(long nowNanos) {
        return pings.size() < FEWEST_ANSWERS
                || recent().anyMatch(ping -> ping.nanos(nowNanos) > PROMPT_NANOS)
                || secondLongestStall(nowNanos) > 0;
    }

    /** Whether the last ping to have ended was not answered. */
    boolean hasFailed() {
        for (Ping ping : pings.reversed()) {
            if (ping.tookNanos != Ping.OUT) {
                return !ping.wasAnswered();
            }
        }
        return false;
    }
}
