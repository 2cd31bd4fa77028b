package io.cutline.simulation;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Delays, reorders and loses messages. It starts healthy: under a millisecond each way, and nothing lost. */
public final class SimNetwork {
    private record Link(String from, String to) {}

    private static final Duration RETRANSMISSION = Duration.ofMillis(200);

    /** A connection that is silent for longer is replaced. */
    private static final Duration LONGEST_STALL = Duration.ofMillis(4500);

    private final Simulation simulation;
    private final Set<Link> blocked = new HashSet<>();
    private final Map<String, Duration> slowNodes = new HashMap<>();
    private final Map<Link, Duration> slowLinks = new HashMap<>();
    private final Map<String, Double> lossyNodes = new HashMap<>();
    private final Map<Link, Long> stalledUntilNanos = new HashMap<>();
    private double lossChance;
    private double spikeChance;
    private Duration meanSpike = Duration.ZERO;

    SimNetwork(Simulation simulation) {
        this.simulation = simulation;
    }

    public void loseMessages(double chance) {
        lossChance = chance;
    }

    /**
     * Loses this share of the packets to and from a node, as TCP shows it. A message is sent again after a wait that doubles
     * whenever it or its acknowledgement is lost once more, and those behind it wait too.
     */
    public void losePackets(String node, double share) {
        lossyNodes.put(node, share);
    }

    /** Holds up this share of the messages by an exponential delay, so that others overtake them. */
    public void delayMessages(double chance, Duration mean) {
        spikeChance = chance;
        meanSpike = mean;
    }

    /** Adds a delay to all that one node sends. */
    public void slowDown(String node, Duration delay) {
        slowNodes.put(node, delay);
    }

    /** Adds a delay to what {@code from} sends to {@code to}. */
    public void slowDown(String from, String to, Duration delay) {
        slowLinks.put(new Link(from, to), delay);
    }

    /** Drops what {@code from} sends to {@code to}, and leaves the other direction alone. */
    public void block(String from, String to) {
        blocked.add(new Link(from, to));
    }

    public boolean isBlocked(String from, String to) {
        return blocked.contains(new Link(from, to));
    }

    public void isolate(String node, Collection<String> others) {
        for (String other : others) {
            block(node, other);
            block(other, node);
        }
    }

    /** Ends every fault. */
    public void heal() {
        blocked.clear();
        slowNodes.clear();
        slowLinks.clear();
        lossyNodes.clear();
        lossChance = 0;
        spikeChance = 0;
    }

    /** Runs {@code arrival} when a message sent now arrives, if it does. */
    public void send(String from, String to, Runnable arrival) {
        RandomGenerator random = simulation.random();
        if (from.equals(to)) {
            simulation.afterNanos(random.nextLong(50_000), arrival);
        } else if (!isBlocked(from, to) && random.nextDouble() >= lossChance) {
            long spike =
                    random.nextDouble() < spikeChance ? (long) (random.nextExponential() * meanSpike.toNanos()) : 0;
            long slowness = slowNodes.isEmpty() && slowLinks.isEmpty()
                    ? 0
                    : slowNodes
                            .getOrDefault(from, Duration.ZERO)
                            .plus(slowLinks.getOrDefault(new Link(from, to), Duration.ZERO))
                            .toNanos();
            simulation.afterNanos(
                    random.nextLong(100_000, 700_000) + spike + slowness + stallNanos(new Link(from, to)), arrival);
        }
    }

    private long stallNanos(Link link) {
        double share = Math.max(lossyNodes.getOrDefault(link.from(), 0.0), lossyNodes.getOrDefault(link.to(), 0.0));
        if (share == 0) {
            return 0;
        }
        long now = simulation.nowNanos();
        long stall = Math.max(0, stalledUntilNanos.getOrDefault(link, now) - now);
        if (stall == 0 && simulation.random().nextDouble() < share) {
            do {
                stall = Math.min(2 * stall + RETRANSMISSION.toNanos(), LONGEST_STALL.toNanos());
            } while (stall < LONGEST_STALL.toNanos() && simulation.random().nextDouble() > (1 - share) * (1 - share));
            stalledUntilNanos.put(link, now + stall);
        }
        return stall;
    }
}
