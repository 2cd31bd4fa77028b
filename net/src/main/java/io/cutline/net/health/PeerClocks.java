package io.cutline.net.health;

import io.cutline.net.transport.ClockReading;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * Compares this node's clock with those in its peers' replies. A peer can speak only for the time since it was first heard, so they take over
 * from one another, and together account for all time up to {@link #vouchedNanos}. Not thread-safe.
 */
final class PeerClocks {
    /** After this long, drift could hide a stop of more than a few milliseconds. */
    private static final long FORGET_NANOS = Duration.ofMinutes(10).toNanos();

    /** For a stretch that no peer saw. It ends every lease, and makes queries wait for the next cut. */
    private static final long UNKNOWN_NANOS = Duration.ofHours(1).toNanos();

    private static final class Witness {
        final String node;
        final long sinceNanos;
        long heardNanos;

        /** Its clock was at most this far ahead, and at least this less {@code errorNanos}. */
        long leadNanos = Long.MAX_VALUE;

        long errorNanos;
        long quickestNanos = Long.MAX_VALUE;

        Witness(String node, long sinceNanos) {
            this.node = node;
            this.sinceNanos = sinceNanos;
        }
    }

    private final LostTime lost;
    private final LongSupplier votersVouchedNanos;
    private final Map<Long, Witness> byClock = new HashMap<>();
    private volatile long vouchedNanos = Long.MIN_VALUE;
    private final LatestTwo twice = new LatestTwo();
    private long steppedNanos = Long.MIN_VALUE;
    private volatile long unknownUntilNanos = Long.MIN_VALUE;

    /** @param votersVouchedNanos as {@link #vouchedNanos}, even if several peers have stood still together with this node */
    PeerClocks(LostTime lost, LongSupplier votersVouchedNanos) {
        this.votersVouchedNanos = votersVouchedNanos;
        this.lost = lost;
    }

    /** Any time that was lost before this reading is known. From any thread. */
    long vouchedNanos() {
        return vouchedNanos;
    }

    /** The same, even if one peer has stood still together with this node. */
    long vouchedTwiceNanos() {
        return twice.byAtLeast(2);
    }

    /** The peers that gave {@link #vouchedTwiceNanos}. */
    List<String> lastTwoVouchers() {
        return twice.pair();
    }

    /** For when no second peer answers that has been known all along. */
    void makeDoWithOne() {
        twice.raiseSecondTo(vouchedNanos);
    }

    /** What was lost before this reading is not known at all, and counts as an hour. From any thread. */
    long unknownUntilNanos() {
        return unknownUntilNanos;
    }

    /** Gives the time since which that clock has been known, unless the reading says nothing. */
    OptionalLong hear(ClockReading reading, long nowNanos) {
        // A call that was under way during a stop may have been answered on either side of it.
        boolean mayBeEarlier = reading.sentNanos() <= steppedNanos;
        if (mayBeEarlier && !byClock.containsKey(reading.clock())) {
            return OptionalLong.empty();
        }
        Witness witness = witness(reading, nowNanos);
        long most = reading.peerNanos() - reading.sentNanos();
        long least = reading.peerNanos() - nowNanos;
        boolean hasGained = least - LostTime.LEAST_NANOS > witness.leadNanos;
        if (hasGained) {
            long gain = least - witness.leadNanos;
            // The peer that has vouched last may have stood still too.
            lost.add(
                    Math.min(Math.min(vouchedNanos, vouchedTwiceNanos()), votersVouchedNanos.getAsLong()),
                    nowNanos,
                    most - witness.leadNanos + witness.errorNanos);
            steppedNanos = nowNanos;
            // Or each of them would tell of the same stop.
            byClock.values().forEach(other -> other.leadNanos += gain);
        }
        long highest = mayBeEarlier && !hasGained ? most + lost.since(reading.sentNanos()) : most;
        if (hasGained || highest < witness.leadNanos) {
            witness.leadNanos = highest;
            witness.errorNanos = highest - least;
        }
        witness.quickestNanos = Math.min(witness.quickestNanos, most - least);
        if (witness.sinceNanos <= vouchedNanos) {
            vouchedNanos = Math.max(vouchedNanos, reading.sentNanos());
        }
        if (witness.sinceNanos <= vouchedTwiceNanos()) {
            twice.add(witness.node, reading.sentNanos());
        }
        return OptionalLong.of(witness.sinceNanos);
    }

    private Witness witness(ClockReading reading, long nowNanos) {
        Witness witness = byClock.get(reading.clock());
        if (witness == null || nowNanos - witness.heardNanos > FORGET_NANOS) {
            byClock.values()
                    .removeIf(other -> other.node.equals(reading.node()) || nowNanos - other.heardNanos > FORGET_NANOS);
            witness = new Witness(reading.node(), nowNanos);
            byClock.put(reading.clock(), witness);
            if (vouchedNanos == Long.MIN_VALUE) {
                // Until now the node was alone, or had neither a cut nor a lease.
                vouchedNanos = nowNanos;
            } else if (vouchedTwiceNanos() == Long.MIN_VALUE) {
                twice.raiseSecondTo(nowNanos);
            }
        }
        witness.heardNanos = nowNanos;
        return witness;
    }

    /** For when only peers answer that were first heard after the others fell silent. Whatever is older than they are is given up. */
    void writeOffGap(long nowNanos) {
        byClock.values().stream()
                .max(Comparator.comparingLong(witness -> witness.heardNanos))
                .filter(witness -> witness.sinceNanos > vouchedNanos)
                .ifPresent(witness -> {
                    writeOff(vouchedNanos, witness.sinceNanos, nowNanos);
                    vouchedNanos = witness.sinceNanos;
                });
    }

    /** Gives up whatever is older than the end of a stretch that no clock in reach has seen. */
    void writeOff(long fromNanos, long toNanos, long nowNanos) {
        unknownUntilNanos = Math.max(toNanos, steppedNanos);
        lost.add(fromNanos, unknownUntilNanos, UNKNOWN_NANOS);
        // Those who are waiting reckoned without it.
        lost.add(fromNanos, nowNanos, 1);
        steppedNanos = nowNanos;
    }

    /** The nearest first. */
    List<String> nodes() {
        return byClock.values().stream()
                .sorted(Comparator.comparingLong(witness -> witness.quickestNanos))
                .map(witness -> witness.node)
                .toList();
    }
}
