package io.cutline.net.health;

import io.cutline.metadata.Timings;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Which peers are pinged in each tick. They take turns, so pings cost no more in a large cluster or an overloaded one. Not thread-safe. */
final class PingTurns {
    private static final int ROUTINE_PER_TICK = 5;
    private static final int URGENT_PER_TICK = 10;

    /** Among small nodes there is one routine ping a tick, and this many urgent ones. */
    private static final int SPARING_URGENT_PER_TICK = 3;

    private static final int SPARING_TICKS = 3;

    private final Function<String, Peer> peers;
    private long ticks;

    PingTurns(Function<String, Peer> peers) {
        this.peers = peers;
    }

    List<Pinged> next(Collection<Pinged> watched, Timings timings, boolean slowDisk, long now) {
        ticks++;
        boolean sparing = timings.areSparing();
        Predicate<Pinged> inDoubt =
                peer -> peer.trips.isInDoubt(now) || (peer.takesWrites && (peer.writeTrips.isInDoubt(now) || slowDisk));
        Predicate<Pinged> urgent = peer -> !peer.questions.isEmpty()
                || (sparing && isWorthHaste(peer) && isWithin(PeerHealth.OPINION_NANOS, peer.askedAboutNanos, now))
                || ((!sparing || (isNeeded(peer, timings, now) && isWorthHaste(peer))) && inDoubt.test(peer));
        // Among small nodes, fellow voters have every second tick to themselves. They are few, and matter most.
        Predicate<Pinged> routine = urgent.negate().and(peer -> !sparing || peer.votesAlongside == (ticks % 2 == 0));
        List<Pinged> due = Stream.concat(
                        longestUnpinged(watched, urgent, sparing ? SPARING_URGENT_PER_TICK : URGENT_PER_TICK),
                        longestUnpinged(watched, routine, sparing ? 1 : ROUTINE_PER_TICK))
                .toList();
        due.forEach(peer -> peer.pingedInTick = ticks);
        return due;
    }

    /** Whether it is watched for this node's own sake. Small nodes give up on one that is both dead and listed as down. */
    boolean isNeeded(Pinged peer, Timings timings, long now) {
        return isWithin(PeerHealth.WATCH_NANOS, peer.neededNanos, now)
                && !(timings.areSparing() && peers.apply(peer.name).isDeadAndListed());
    }

    /** A small node that is slow and still answers is likely to be overloaded, and its dozens of peers must not all ping it the more. */
    private boolean isWorthHaste(Pinged peer) {
        return peer.votesAlongside
                || ticks - peer.pingedInTick >= SPARING_TICKS
                || peers.apply(peer.name).nanosSinceHeard() > (SPARING_TICKS + 1) * PeerHealth.TICK.toNanos();
    }

    private static boolean isWithin(long nanos, OptionalLong thenNanos, long now) {
        return thenNanos.isPresent() && now - thenNanos.getAsLong() <= nanos;
    }

    private static Stream<Pinged> longestUnpinged(Collection<Pinged> watched, Predicate<Pinged> among, int count) {
        return watched.stream()
                .filter(among)
                .sorted(Comparator.comparingLong(peer -> peer.pingedInTick))
                .limit(count);
    }
}
