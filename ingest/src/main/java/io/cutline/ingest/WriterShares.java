package io.cutline.ingest;

import io.cutline.core.cpu.Team;
import io.cutline.core.rpc.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Makes bulks that come faster than their team's share wait for cores that queries can spare. Thread-safe.
 *
 * <p>Each {@link Team} may write at a fixed rate for its share, smallest bulks first. What is beyond that, and all that copies an index, shares
 * one further rate in order of arrival. That rises while the nodes' cores have time to spare, and falls while they have none. Where no
 * queries run, nothing waits.
 *
 * <p>It refuses nothing, since clients that wait for their answers slow down by themselves. Those that do not soon pass its bounds, and
 * meet the door that refuses floods. While that refuses, their bulks do not wait here: they would pass as fast as they come all the same,
 * but later, unseen by the door, and holding their memory.
 *
 * <p>Writes wait here and not after the log, where they would hold up their group's other writes and cuts.
 */
public final class WriterShares {
    /** As long as a query may wait to begin, so that a flood is answered or refused as soon. */
    static final Duration MOST_WAIT = Duration.ofSeconds(2);

    static final int MOST_WAITING = 256;

    /** Beyond this, a query that comes at a random moment seldom finds a core free. */
    static final double BUSY_ENOUGH = 0.8;

    private static final long MOST_WAITING_BYTES = 64 << 20;

    /** A larger document counts as several. */
    private static final int BYTES_PER_WRITE = 1024;

    private static final Duration TICK = Duration.ofMillis(20);
    private static final long LOOK_EVERY_NANOS = Duration.ofMillis(200).toNanos();

    /** By what part the spare rate changes in one look, for each part of the cores that is idle or lacking. */
    private static final double GAIN = 0.6;

    /** The least spare rate is this part of a share. */
    private static final double LEAST_SPARE = 1.0 / 16;

    /** How busy the cores are that writes and queries both use. */
    public interface Cores {
        /** From 0 to 1, and 0 only where no queries run. It never waits, and may go by what an earlier call has heard. */
        double busiest(Collection<String> indices);
    }

    /** Writes that may pass, which accrue at some rate up to a second's worth. A large bulk leaves it in debt. */
    private static final class Allowance {
        double perSecond;
        double writes;
        long atNanos;

        Allowance(double perSecond, double writes, long nowNanos) {
            this.perSecond = perSecond;
            this.writes = writes;
            atNanos = nowNanos;
        }

        double at(long nowNanos) {
            writes = Math.min(perSecond, writes + perSecond * (nowNanos - atNanos) / 1e9);
            atNanos = nowNanos;
            return writes;
        }

        /** No debt outlasts a bulk's longest wait. */
        void take(double cost) {
            writes = Math.max(writes - cost, -perSecond * MOST_WAIT.toSeconds());
        }
    }

    /** @param team empty for a copy, which has no share */
    private record Bulk(
            Optional<Team> team,
            double cost,
            long bytes,
            Set<String> indices,
            BooleanSupplier isOfAFlood,
            long cameNanos,
            CompletableFuture<Void> turn) {}

    private final Scheduler clock;
    private final Cores cores;
    private final double writesPerShare;
    private final Map<Team, Allowance> shares = new HashMap<>();
    private final Allowance spare;
    /** The oldest first. */
    private final List<Bulk> waiting = new ArrayList<>();
    /** Those that have been written to beyond a share since the last look. */
    private final Set<String> indices = new HashSet<>();

    private long lookedNanos;
    private boolean besideQueries;
    private boolean ticking;
    private long waitedNanos;

    /** @param writesPerShare in a second. With 0 nothing waits */
    public WriterShares(Scheduler clock, Cores cores, double writesPerShare) {
        this.clock = clock;
        this.cores = cores;
        this.writesPerShare = writesPerShare;
        spare = new Allowance(writesPerShare * LEAST_SPARE, 0, clock.nanoTime());
        lookedNanos = clock.nanoTime() - LOOK_EVERY_NANOS;
    }

    /**
     * Completes when the bulk may be sent, which is within {@link #MOST_WAIT}. It never fails.
     *
     * @param isOfAFlood whether the door has lately refused bulks like it. It must not wait
     */
    CompletableFuture<Void> turn(
            Optional<Team> team, int writes, long bytes, Set<String> to, BooleanSupplier isOfAFlood) {
        if (writesPerShare == 0 || isOfAFlood.getAsBoolean()) {
            return CompletableFuture.completedFuture(null);
        }
        double cost = Math.max(writes, (double) bytes / BYTES_PER_WRITE);
        Bulk bulk = new Bulk(team, cost, bytes, to, isOfAFlood, clock.nanoTime(), new CompletableFuture<>());
        synchronized (this) {
            waiting.add(bulk);
        }
        letPass();
        return bulk.turn;
    }

    private void letPass() {
        List<Bulk> passed = new ArrayList<>();
        if (passWithinShares(passed)) {
            look();
            passBeyondShares(passed);
        }
        passed.forEach(bulk -> bulk.turn.complete(null));
    }

    /** Says whether any are left. */
    private synchronized boolean passWithinShares(List<Bulk> passed) {
        long nowNanos = clock.nanoTime();
        for (Bulk bulk : waiting.stream()
                .filter(one -> one.team.isPresent())
                .sorted(Comparator.comparingDouble(Bulk::cost))
                .toList()) {
            Allowance share = shareOf(bulk.team.orElseThrow(), nowNanos);
            if (share.at(nowNanos) >= Math.min(bulk.cost, share.perSecond)) {
                share.take(bulk.cost);
                pass(bulk, passed);
            }
        }
        waiting.forEach(bulk -> indices.addAll(bulk.indices));
        return !waiting.isEmpty();
    }

    private Allowance shareOf(Team team, long nowNanos) {
        if (!shares.containsKey(team)) {
            shares.values().removeIf(share -> share.at(nowNanos) >= share.perSecond);
            double perSecond = writesPerShare * team.share();
            shares.put(team, new Allowance(perSecond, perSecond, nowNanos));
        }
        return shares.get(team);
    }

    /** Sets the spare rate, if that is due. After a pause it starts low, since a reload's first second would spoil a p99 by itself. */
    private void look() {
        Set<String> written;
        boolean afresh;
        synchronized (this) {
            long sinceNanos = clock.nanoTime() - lookedNanos;
            if (sinceNanos < LOOK_EVERY_NANOS) {
                return;
            }
            afresh = !besideQueries || sinceNanos > MOST_WAIT.toNanos();
            lookedNanos = clock.nanoTime();
            written = Set.copyOf(indices);
            indices.clear();
        }
        double busy = cores.busiest(written);
        synchronized (this) {
            besideQueries = busy > 0;
            boolean holdsBack = spare.at(clock.nanoTime()) < 0;
            if (afresh) {
                spare.perSecond = writesPerShare / 2;
                spare.writes = 0;
            } else if (holdsBack || busy > BUSY_ENOUGH) {
                spare.perSecond =
                        Math.max(writesPerShare * LEAST_SPARE, spare.perSecond * (1 + GAIN * (BUSY_ENOUGH - busy)));
            }
        }
    }

    private synchronized void passBeyondShares(List<Bulk> passed) {
        long nowNanos = clock.nanoTime();
        while (!waiting.isEmpty()) {
            if (!besideQueries
                    || isPastABound(nowNanos)
                    || waiting.getFirst().isOfAFlood.getAsBoolean()) {
                pass(waiting.getFirst(), passed);
            } else if (spare.at(nowNanos) >= 0) {
                Bulk next = waiting.stream()
                        .filter(bulk -> bulk.team.isPresent())
                        .findFirst()
                        .orElse(waiting.getFirst());
                // What was saved up would all go at once.
                spare.writes = Math.min(spare.writes, spare.perSecond * TICK.toNanos() / 1e9);
                spare.take(next.cost);
                pass(next, passed);
            } else {
                break;
            }
        }
        if (!waiting.isEmpty() && !ticking) {
            ticking = true;
            clock.schedule(TICK, this::tick);
        }
    }

    private boolean isPastABound(long nowNanos) {
        return nowNanos - waiting.getFirst().cameNanos >= MOST_WAIT.minus(TICK).toNanos()
                || waiting.size() > MOST_WAITING
                || waiting.stream().skip(1).mapToLong(Bulk::bytes).sum() > MOST_WAITING_BYTES;
    }

    private void pass(Bulk bulk, List<Bulk> passed) {
        waiting.remove(bulk);
        waitedNanos += clock.nanoTime() - bulk.cameNanos;
        passed.add(bulk);
    }

    private void tick() {
        synchronized (this) {
            ticking = false;
        }
        letPass();
    }

    /** For how long bulks have waited here in all. */
    public synchronized double waitedSeconds() {
        return waitedNanos / 1e9;
    }
}
