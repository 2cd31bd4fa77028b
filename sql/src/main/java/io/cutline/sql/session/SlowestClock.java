package io.cutline.sql.session;

import io.cutline.core.rpc.AwakeClock;
import io.cutline.core.rpc.Scheduler;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * This node's clock, held back to the slowest among the peers that answer. So a span is too short only if all of those run fast together.
 * Not thread-safe.
 */
final class SlowestClock {
    /** Less is left to add up. */
    private static final long LEAST_GAIN_NANOS = Duration.ofMillis(10).toNanos();

    /**
     * Readings of one moment. The first three are without the gains that are known.
     *
     * @param nanos with leaps, which may have been pauses
     * @param awakeNanos without them
     * @param sureNanos the last that every peer in reach has confirmed, of those without leaps
     * @param ownNanos without leaps, but with the gains
     */
    record Time(long nanos, long awakeNanos, long sureNanos, long ownNanos) {}

    /** @param leadNanos its clock was at least so far ahead of the awake one */
    private record Compared(long process, long leadNanos, long askedNanos) {}

    private final Scheduler scheduler;
    private final AwakeClock awakeClock;
    private final Map<String, Compared> peers = new HashMap<>();
    private long gainedNanos;

    SlowestClock(Scheduler scheduler) {
        this.scheduler = scheduler;
        awakeClock = scheduler.awakeClock();
    }

    Time now() {
        long awakeNanos = awakeClock.nanoTime();
        long sureNanos = peers.values().stream().mapToLong(Compared::askedNanos).reduce(awakeNanos, Math::min);
        return new Time(
                scheduler.nanoTime() - gainedNanos, awakeNanos - gainedNanos, sureNanos - gainedNanos, awakeNanos);
    }

    /** To be read before a peer is asked for its clock. */
    long askedNanos() {
        return awakeClock.nanoTime();
    }

    /** One call to a peer may be out at a time. */
    void hear(String peer, long process, long askedNanos, long peerNanos) {
        long leadNanos = peerNanos - awakeClock.nanoTime();
        Compared last = peers.get(peer);
        if (last != null && last.process() == process) {
            long gain = last.leadNanos() - (peerNanos - askedNanos);
            if (gain > LEAST_GAIN_NANOS) {
                gainedNanos += gain;
                // Or each of them would tell of the same gain.
                peers.replaceAll((_, each) -> new Compared(each.process(), each.leadNanos() - gain, each.askedNanos()));
            }
            leadNanos = Math.max(leadNanos, peers.get(peer).leadNanos());
        }
        peers.put(peer, new Compared(process, leadNanos, askedNanos));
    }

    /** A peer that has not answered may have been suspended, and must not hold time up by as much when it wakes. */
    void forget(String peer) {
        peers.remove(peer);
    }

    void keepOnly(Collection<String> names) {
        peers.keySet().retainAll(names);
    }
}
