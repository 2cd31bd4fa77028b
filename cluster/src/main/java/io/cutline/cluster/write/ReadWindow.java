package io.cutline.cluster.write;

import io.cutline.core.ErrorCode;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Whether this node takes another request that reads many documents in real time, a round of them at a time. Thread-safe.
 *
 * <p>It takes everything until an index's rounds queue. From then on it keeps no more documents unread than that index has answered in the
 * last {@link #WAIT_NANOS}, as a {@link WriteWindow} does with bytes. That one cannot judge reads: most of a request is not sent yet, and
 * between two rounds it may wait for its client, which is no load.
 *
 * <p>A round that takes far longer than the others has met a fault. Refusing others would not mend that, so its request counts no more.
 * Others are slow while what the fault has gathered is worked off, which is no flood for as long as that shrinks.
 */
public final class ReadWindow {
    private static final double WAIT_NANOS = Duration.ofMillis(700).toNanos();

    /** A few clients that each wait for their answer slow down by themselves. For all indices that queue together, as is the next. */
    private static final int ALWAYS_REQUESTS = 16;

    private static final int ALWAYS_DOCUMENTS = 2048;

    /** Rounds queue if they take this much more than twice what one takes beside few others. */
    private static final long SLACK_NANOS = Duration.ofMillis(20).toNanos();

    /** Or this long, since those of a cold node say little. */
    private static final long LATE_NANOS = Duration.ofMillis(300).toNanos();

    private static final long STUCK_NANOS = Duration.ofMillis(500).toNanos();
    private static final int STUCK_TIMES_USUAL = 4;

    /** The weight of the newest round in a mean. */
    private static final double WEIGHT = 1.0 / 4;

    private static final class Index {
        /** Those that wait for a round, and have met no fault. */
        final Set<Reads> waiting = new HashSet<>();

        /** The unread documents of all that wait for a round, and how many of those are put down to a fault. */
        long unread;

        double gathered;

        /** Whether a request has been refused since nothing was gathered. */
        boolean isFlooded;

        int open;
        double usualNanos;
        double uncrowdedNanos;

        /** As of the last answer. It fades exponentially. */
        double answered;

        long answeredNanos;

        boolean isStuck(long roundNanos) {
            return roundNanos > Math.max((double) STUCK_NANOS, STUCK_TIMES_USUAL * usualNanos);
        }

        /** Part of each answer works off what was gathered, and the rest makes room for new requests. In a flood that is half. */
        void workOff(int documents, boolean meetsAFault) {
            gathered = meetsAFault && !isFlooded
                    ? Math.max(gathered, (double) unread)
                    : Math.max(0, gathered - documents / (isFlooded ? 2.0 : 16.0));
            isFlooded &= gathered > 0;
        }

        double answeredAt(long now) {
            return answered == 0 ? 0 : answered * Math.exp((double) (answeredNanos - now) / WAIT_NANOS);
        }

        /** None unless it falls behind. */
        Backlog backlog(long now) {
            if (usualNanos <= Math.min((double) LATE_NANOS, 2 * uncrowdedNanos + SLACK_NANOS)
                    || unread <= gathered + answeredAt(now)) {
                return Backlog.NONE;
            }
            Backlog own = Backlog.NONE;
            for (Reads reads : waiting) {
                own = isStuck(now - reads.roundBeganNanos) ? own : own.plus(new Backlog(1, reads.unread));
            }
            return own.documents > answeredAt(now) ? own : Backlog.NONE;
        }
    }

    private record Backlog(int requests, long documents) {
        static final Backlog NONE = new Backlog(0, 0);

        Backlog plus(Backlog other) {
            return new Backlog(requests + other.requests, documents + other.documents);
        }
    }

    /** One request that was taken. It is never refused, and must be closed. */
    public final class Reads implements AutoCloseable {
        private final Index index;
        private int unread;
        private long roundBeganNanos;
        private boolean isInRound;
        private boolean hasMetAFault;

        private Reads(Index index, int documents) {
            this.index = index;
            unread = documents;
        }

        public void beginRound() {
            synchronized (ReadWindow.this) {
                roundBeganNanos = clock.getAsLong();
                isInRound = true;
                index.unread += unread;
                if (!hasMetAFault) {
                    index.waiting.add(this);
                }
            }
        }

        public void endRound(int documents) {
            synchronized (ReadWindow.this) {
                long now = clock.getAsLong();
                long tookNanos = now - roundBeganNanos;
                boolean meetsAFault = !hasMetAFault && index.isStuck(tookNanos);
                index.workOff(documents, meetsAFault);
                leaveRound();
                unread -= documents;
                index.answered = index.answeredAt(now) + documents;
                index.answeredNanos = now;
                if (meetsAFault) {
                    // If it is a flood after all, its next round tells.
                    hasMetAFault = true;
                    return;
                }
                index.usualNanos += WEIGHT * ((double) tookNanos - index.usualNanos);
                if (index.uncrowdedNanos == 0) {
                    index.uncrowdedNanos = (double) tookNanos;
                } else if (open < ALWAYS_REQUESTS || (double) tookNanos < index.uncrowdedNanos) {
                    index.uncrowdedNanos += WEIGHT * ((double) tookNanos - index.uncrowdedNanos);
                }
            }
        }

        private void leaveRound() {
            index.waiting.remove(this);
            index.unread -= isInRound ? unread : 0;
            isInRound = false;
        }

        @Override
        public void close() {
            synchronized (ReadWindow.this) {
                leaveRound();
                index.open--;
                open--;
            }
        }
    }

    private final LongSupplier clock;

    /** By name. */
    private final Map<String, Index> indices = new HashMap<>();

    private int open;

    ReadWindow(LongSupplier clock) {
        this.clock = clock;
    }

    /** Throws OVERLOADED if such reads of this index already wait too long. */
    synchronized Reads admit(String name, int documents) {
        long now = clock.getAsLong();
        Index index = indices.computeIfAbsent(name, _ -> new Index());
        if (!index.backlog(now).equals(Backlog.NONE)) {
            Backlog all =
                    indices.values().stream().map(each -> each.backlog(now)).reduce(Backlog.NONE, Backlog::plus);
            if (all.requests >= ALWAYS_REQUESTS && all.documents >= ALWAYS_DOCUMENTS) {
                index.isFlooded = true;
                throw ErrorCode.OVERLOADED.error(
                        "reads of [", name, "] arrive faster than they can be answered; try again shortly");
            }
        }
        index.open++;
        open++;
        return new Reads(index, documents);
    }

    synchronized void forgetIdle() {
        indices.values().removeIf(index -> index.open == 0);
    }
}
