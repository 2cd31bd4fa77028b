package io.cutline.shard.numbering;

import io.cutline.core.data.Column;
import io.cutline.core.expr.value.Values;
import io.cutline.shard.Write;
import io.cutline.shard.numbering.Epochs.Epoch;
import io.cutline.shard.part.PartsReader;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Decides when one replica wants a new epoch for one key of its shard. Only scans lead to one, so an index that is not joined pays nothing. */
final class Renewal {
    /** A first numbering waits for enough scans to repay it, and to show which order suits them. */
    private static final int LEAST_SCANS = 3;

    private static final int ROWS_PER_SCAN = 65_536;

    /** From so many rows on, one join by keys costs more than the numbers do. */
    private static final int MANY_ROWS = 4 * ROWS_PER_SCAN;

    private static final int SCANS_OF_LARGE = 2;

    /**
     * An epoch is renewed after writes to between this share of the rows and half as much again, which differs among shards. That only
     * keeps its tail short: neither sets of classes nor workers' layouts depend on the numbers' order.
     */
    private static final double LEAST_DRIFT = 0.14;

    private static final int LEAST_WRITES = 4096;

    /** An epoch that changed the order keeps it for so long, or until it has drifted. Otherwise replicas would follow every turn of a mix. */
    private static final int TICKS_OF_A_NEW_ORDER = 1800;

    /** A replica keeps two epochs, so the third must wait until every node has left the first. */
    private static final int LEAST_TICKS = 3 * ShardNumberings.TICKS_OF_NOTICE;

    /** Every worker must learn those numbers, so an index renews only about this many a second. */
    private static final int RENEWED_ROWS_PER_TICK = 300_000;

    /** First numbers that take longer are held up by something, such as a group without a leader. */
    private static final int MOST_AWAITED_TICKS = 120;

    private static final int TICKS_BETWEEN_TRIES = 5;
    private static final int TICKS_UNTIL_IDLE = 600;

    private final ShardNumberings shard;
    private final Column key;
    private final Room room;
    private final AtomicLong scans = new AtomicLong();
    private final long firstAskedAtTick;

    /** By the sequence numbers of the scans that wait for the first epoch. */
    private final Map<Long, Long> awaitedAtTicks = new ConcurrentHashMap<>();

    private volatile long askedAtTick;
    private volatile long nextTryTick;
    private volatile boolean hasTried;

    /** How long to wait after the next epoch that this replica fails to keep. Each costs every other node too. */
    private long ticksAfterLoss = LEAST_TICKS;

    // The epoch that it wants to replace, or 0, and for how long it has.
    private long wornEpoch;
    private long wornTicks;

    Renewal(ShardNumberings shard, Column key, Room room) {
        this.shard = shard;
        this.key = key;
        this.room = room;
        firstAskedAtTick = room.tick();
        askedAtTick = firstAskedAtTick;
    }

    ShardNumberings shard() {
        return shard;
    }

    Column key() {
        return key;
    }

    void ask() {
        scans.incrementAndGet();
        askedAtTick = room.tick();
    }

    boolean isIdle() {
        return room.tick() - askedAtTick > TICKS_UNTIL_IDLE || shard.shard().isClosed();
    }

    /** False while an entry of its own may be under way. */
    boolean mayTry() {
        return room.tick() >= nextTryTick && scans.get() > 0;
    }

    /** Whether its first numbers cost less than the scans that would otherwise go without them. */
    boolean isWorthProposingAtOnce() {
        return !hasTried
                && shard.shard().count() < ROWS_PER_SCAN
                && shard.of(key).isEmpty();
    }

    /** Sends the first wish as soon as there is one, for the cut of the scan that asks, and says so. Any later try is left to the background. */
    synchronized boolean proposeFirst(SortOrderDemand demand, PartsReader reader, Proposals proposals)
            throws IOException {
        boolean due = !hasTried && scans.get() >= LEAST_SCANS && shard.of(key).isEmpty() && shard.couldSort();
        if (due) {
            tried();
            proposals.send(
                    shard,
                    new Write.Renumber(
                            key, demand.orderAfter(List.of(), true, reader), 0, Optional.of(reader.seqNo())));
        }
        return due;
    }

    /** Whether a first epoch is on its way that a reader at this number can use. */
    boolean willNumber(long seqNo) {
        List<LocalEpoch> epochs = shard.of(key);
        if (room.tick() - firstAskedAtTick > MOST_AWAITED_TICKS) {
            return false;
        }
        if (!epochs.isEmpty()) {
            LocalEpoch first = epochs.getFirst();
            // It may have become ready since the scan was declined.
            return first.epoch().seqNo() <= seqNo
                    && (first.isAwaited()
                            || first.ready()
                                    .filter(ready -> room.tick() - ready.sinceTick() <= 1)
                                    .isPresent());
        }
        boolean possible = shard.shard().maxSeqNo() - seqNo < Epochs.MOST_WRITES_AGO && shard.couldSort();
        if (possible) {
            awaitedAtTicks.put(seqNo, room.tick());
        }
        return possible;
    }

    /** Whether its first epoch is being prepared, or is likely to be proposed. */
    boolean isFirstToCome() {
        List<LocalEpoch> epochs = shard.of(key);
        return epochs.isEmpty()
                ? (hasTried || scans.get() >= scansToRepay())
                        && shard.couldSort()
                        && room.tick() - firstAskedAtTick <= MOST_AWAITED_TICKS
                : epochs.size() == 1 && epochs.getFirst().isAwaited();
    }

    /** The oldest cut that a scan is still waiting at, and whose rows its query's lease therefore keeps. */
    private Optional<Long> oldestAwaited() {
        awaitedAtTicks.values().removeIf(tick -> room.tick() - tick > 1);
        return awaitedAtTicks.keySet().stream().min(Long::compare);
    }

    /** For one thread. */
    Optional<Write.Renumber> wish(SortOrderDemand demand, PartsReader reader) throws IOException {
        List<LocalEpoch> epochs = shard.of(key);
        if (epochs.isEmpty()) {
            return scans.get() < scansToRepay()
                    ? Optional.empty()
                    : Optional.of(
                            new Write.Renumber(key, demand.orderAfter(List.of(), true, reader), 0, oldestAwaited()));
        }
        LocalEpoch newest = epochs.getLast();
        Epoch epoch = newest.epoch();
        boolean lost = newest.isDropped() && scans.get() >= scansToRepay();
        if (!lost && !hasBeenReady(newest, LEAST_TICKS)) {
            return Optional.empty();
        }
        if (lost) {
            nextTryTick = room.tick() + ticksAfterLoss;
        }
        ticksAfterLoss = lost ? 2 * ticksAfterLoss : LEAST_TICKS;
        boolean due = lost || reader.seqNo() - epoch.seqNo() >= writesAllowed(epoch);
        boolean keepsOrder = !due
                && !epochs.getFirst().epoch().order().equals(epoch.order())
                && !hasBeenReady(newest, TICKS_OF_A_NEW_ORDER);
        List<Column> order = keepsOrder ? epoch.order() : demand.orderAfter(epoch.order(), due, reader);
        if (!due && order.equals(epoch.order())) {
            wornEpoch = 0;
            return Optional.empty();
        }
        return lost || hasItsTurn(epoch, reader)
                ? Optional.of(new Write.Renumber(key, order, epoch.number()))
                : Optional.empty();
    }

    private boolean hasBeenReady(LocalEpoch epoch, int ticks) {
        return epoch.ready()
                .filter(ready -> room.tick() - ready.sinceTick() >= ticks)
                .isPresent();
    }

    /**
     * A burst of writes or a change of filters wears all an index's shards at once, on nodes that know nothing of one another. So
     * each waits as long as those before it need, unless writes come so fast that it might lose its numbers meanwhile.
     * Workers hear of an epoch only with joins, so a time without any does not count.
     */
    private boolean hasItsTurn(Epoch epoch, PartsReader reader) {
        if (wornEpoch != epoch.number()) {
            wornEpoch = epoch.number();
            wornTicks = 0;
        }
        boolean isHeard = room.tick() - askedAtTick <= ShardNumberings.TICKS_OF_NOTICE;
        long rows = shard.shard().count();
        return (isHeard && wornTicks++ >= shard.shard().settings().shard() * rows / RENEWED_ROWS_PER_TICK)
                || reader.seqNo() - epoch.seqNo() >= Numbering.mostWrites(rows) / 4 * 3;
    }

    private long scansToRepay() {
        return shard.shard().count() >= MANY_ROWS ? SCANS_OF_LARGE : LEAST_SCANS;
    }

    /** Shards that were numbered together drift apart a little more with each epoch. */
    private long writesAllowed(Epoch epoch) {
        long mixed =
                Values.mix(Values.mix(epoch.number()) + shard.shard().settings().shard());
        double stagger = 1 + (mixed & 0xFFFF) / (2.0 * 0xFFFF);
        return (long) (stagger * (LEAST_WRITES + LEAST_DRIFT * shard.shard().count()));
    }

    /** Says that its wish has been sent. */
    void tried() {
        hasTried = true;
        scans.set(0);
        nextTryTick = Math.max(nextTryTick, room.tick() + TICKS_BETWEEN_TRIES);
    }
}
