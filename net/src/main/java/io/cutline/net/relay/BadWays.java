package io.cutline.net.relay;

import io.cutline.net.health.Peer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The relays that have held up calls, by destination. One that is short of bandwidth looks well as soon as it is avoided, and only
 * more calls could show that it is not. So each relapse keeps them away for longer. Not thread-safe.
 */
final class BadWays {
    private static final int GROWTH = 6;
    private static final long LONGEST_NANOS = Duration.ofMinutes(18).toNanos();

    /** A way that has been open again for this long without trouble starts afresh. */
    private static final long CLEARED_NANOS = Duration.ofMinutes(1).toNanos();

    private record Way(String relay, String destination) {}

    private record Ban(long lengthNanos, long untilNanos) {}

    private final Map<Way, Ban> bans = new HashMap<>();

    void note(String relay, String destination, long nowNanos) {
        if (!includes(relay, destination, nowNanos)) {
            bans.values().removeIf(ban -> nowNanos - ban.untilNanos() > CLEARED_NANOS);
            bans.compute(new Way(relay, destination), (_, last) -> {
                long nanos =
                        last == null ? Peer.SETTLING.toNanos() : Math.min(GROWTH * last.lengthNanos(), LONGEST_NANOS);
                return new Ban(nanos, nowNanos + nanos);
            });
        }
    }

    boolean includes(String relay, String destination, long nowNanos) {
        Ban ban = bans.get(new Way(relay, destination));
        return ban != null && ban.untilNanos() - nowNanos > 0;
    }
}
