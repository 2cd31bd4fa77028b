package io.cutline.net.health;

import io.cutline.net.health.PeerHealth.Pong;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/** What the pings of one peer have shown, and why it is pinged. Only for the holder of {@link PeerHealth}'s lock. */
final class Pinged {
    final String name;
    final RoundTrips trips = new RoundTrips();
    final RoundTrips writeTrips = new RoundTrips();
    final Stalls stalls = new Stalls();
    /** By the node in question, when this peer's opinion of it was last wanted. */
    final Map<String, Long> questions = new TreeMap<>();

    Pong lastPong = Pong.NONE;

    /** How long the last ping to be answered took. */
    long answerNanos;
    /** Disks are compared as a pong arrives, since a stall that they share would leave an older figure behind. */
    boolean hasMuchFasterDisk;

    OptionalLong diskLaggedNanos = OptionalLong.empty();
    /** The last that it told of, which outlasts a ping that fails. */
    Optional<Long> pausedNanos = Optional.empty();

    boolean takesWrites;
    boolean votesAlongside;
    OptionalLong askedAboutNanos = OptionalLong.empty();
    long watchedNanos;

    /** When it was last watched for this node's own sake, and not only for an opinion. */
    OptionalLong neededNanos = OptionalLong.empty();

    long pingedInTick;

    Pinged(String name) {
        this.name = name;
    }
}
