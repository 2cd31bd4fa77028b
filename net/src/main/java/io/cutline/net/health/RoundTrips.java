package io.cutline.net.health;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Optional;

/** The last few pings of one peer. A ping that is still out counts with its age so far. Not thread-safe. */
final class RoundTrips {
    /** No round trip under this is worth acting on, however fast the others are. */
    static final long PROMPT_NANOS = Duration.ofMillis(80).toNanos();

    private static final long NEVER_NANOS = Duration.ofHours(1).toNanos();
    private static final int KEPT = 8;

    /** At five pings a second, a peer must be slow for over a second before {@code lowNanos} shows it. */
    private static final int MOST = 6;

    private static final int FEWEST_ANSWERS = 3;

    /** Most of the pings took at least {@code lowNanos}, and all but one at most {@code highNanos}. */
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

        /** Whether two of the pings or more are known to have taken longer. */
        boolean isOftenOver(long nanos) {
            return lowNanos > nanos || (highNanos > nanos && highNanos < NEVER_NANOS);
        }

        Spread plus(Spread next) {
            return new Spread(lowNanos + next.lowNanos, highNanos + next.highNanos);
        }
    }

    static final class Ping {
        private static final long OUT = -1;

        private final long sentNanos;
        private long tookNanos = OUT;

        private Ping(long sentNanos) {
            this.sentNanos = sentNanos;
        }

        void answered(long nowNanos) {
            tookNanos = nowNanos - sentNanos;
        }

        void failed() {
            tookNanos = NEVER_NANOS;
        }

        long sentNanos() {
            return sentNanos;
        }

        private boolean wasAnswered() {
            return tookNanos != OUT && tookNanos != NEVER_NANOS;
        }

        private long silenceNanos(long nowNanos) {
            return wasAnswered() ? tookNanos : nowNanos - sentNanos;
        }

        private long nanos(long nowNanos) {
            return tookNanos == OUT ? nowNanos - sentNanos : tookNanos;
        }
    }

    private final Deque<Ping> pings = new ArrayDeque<>();

    /** Among those that are no longer kept, the first of an unbroken row that had not been answered by then. */
    private Optional<Ping> firstUnanswered = Optional.empty();

    /** The spread, while it cannot change before the next ping. */
    private Optional<Spread> settled = Optional.empty();

    Ping sent(long nowNanos) {
        settled = Optional.empty();
        pings.addLast(new Ping(nowNanos));
        if (pings.size() > KEPT) {
            Ping dropped = pings.removeFirst();
            firstUnanswered = dropped.wasAnswered()
                    ? Optional.empty()
                    : firstUnanswered.filter(first -> !first.wasAnswered()).or(() -> Optional.of(dropped));
        }
        return pings.getLast();
    }

    Spread spread(long nowNanos) {
        if (settled.isPresent()) {
            return settled.get();
        }
        long[] sorted = new long[pings.size()];
        int count = 0;
        int answers = 0;
        for (Ping ping : pings) {
            sorted[count++] = ping.nanos(nowNanos);
            answers += ping.wasAnswered() ? 1 : 0;
        }
        Arrays.sort(sorted);
        // Pings that are out make way for new ones. By those alone a link that stands still would never look slower
        // than a busy one.
        long silentNanos = answers > 0
                ? 0
                : firstUnanswered.map(ping -> ping.silenceNanos(nowNanos)).orElse(0L);
        Spread spread = new Spread(
                Math.max(silentNanos, sorted.length < MOST ? 0 : sorted[sorted.length - MOST]),
                answers >= FEWEST_ANSWERS ? sorted[sorted.length - 2] : NEVER_NANOS);
        settled = answers == count ? Optional.of(spread) : Optional.empty();
        return spread;
    }

    /** By how much a ping that was answered took longer than the fastest. */
    long excessNanos(Ping answered) {
        return answered.tookNanos
                - pings.stream()
                        .filter(Ping::wasAnswered)
                        .mapToLong(ping -> ping.tookNanos)
                        .reduce(answered.tookNanos, Math::min);
    }

    /** Whether more pings would soon tell something new. */
    boolean isInDoubt(long nowNanos) {
        return pings.size() < FEWEST_ANSWERS || pings.stream().anyMatch(ping -> ping.nanos(nowNanos) > PROMPT_NANOS);
    }

    /** Whether enough of the pings were sent within this time for the spread to show a change. */
    boolean isAsRecentAs(long nanos, long nowNanos) {
        return pings.stream().filter(ping -> nowNanos - ping.sentNanos <= nanos).count() >= FEWEST_ANSWERS;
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
