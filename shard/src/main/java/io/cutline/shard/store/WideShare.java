package io.cutline.shard.store;

import io.cutline.shard.Shard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/**
 * Counts the wide documents in a node's memtables, and decides whose entry may bring more. Thread-safe.
 *
 * <p>Shards that hold few have a reserve beside the share, and an entry that fits there does not wait. The others go one at a time,
 * while the share has room. Indices take turns at that, and so do the shards of each, so a newcomer waits behind no backlog.
 *
 * <p>A leader asks before it logs. Its writes go one at a time too, but beside the logged entries, on whose progress their own
 * replication may depend. Together they get one index's turns, so a node takes on new documents no faster than it works off others'.
 */
final class WideShare {
    /** A memtable keeps a document's values beside its source. */
    private static final int HELD_PER_SOURCE_BYTE = 2;

    private final long shareBytes;
    private final long reserveBytes;
    private final long fewBytes;
    private final long oneShardBytes;
    private final Lock lock = new ReentrantLock();
    private final Condition changed = lock.newCondition();
    private final List<Waiter> waiters = new ArrayList<>();
    /** The last turn of each, since the queue was last empty. */
    private final Map<UUID, Long> turnOfIndex = new HashMap<>();

    private final Map<Owner, Long> turnOfShard = new HashMap<>();
    private long turns;
    /** By whether the holder is logged. */
    private final Set<Boolean> turnsTaken = new HashSet<>();

    private long turnOfUnlogged;
    /** Of the reserve, to entries that are being applied. */
    private long promisedBytes;

    private volatile Total total = new Total(0, 0);

    record Owner(UUID index, int shard) {}

    private record Waiter(Owner owner, LongSupplier shardBytes, long bytes, boolean logged) {}

    /** @param ofFew the part in shards that hold few */
    private record Total(long bytes, long ofFew) {}

    /** @param oneShardBytes a shard that holds more is being flushed, and waits for that here, where it holds up nobody else */
    WideShare(long shareBytes, long oneShardBytes) {
        this.oneShardBytes = oneShardBytes;
        this.shareBytes = shareBytes;
        reserveBytes = shareBytes / 2;
        fewBytes = shareBytes / 4;
    }

    long heldBytes() {
        return total.bytes();
    }

    /** Notes a change in what one shard holds. */
    void resize(long beforeBytes, long nowBytes) {
        if (beforeBytes != nowBytes) {
            change(() -> total = new Total(
                    total.bytes() + nowBytes - beforeBytes, total.ofFew() + ifFew(nowBytes) - ifFew(beforeBytes)));
        }
    }

    private long ifFew(long shardBytes) {
        return shardBytes <= fewBytes ? shardBytes : 0;
    }

    /** Whether the reserve covers a shard that holds this much. */
    boolean isInReserve(long shardBytes) {
        return shardBytes <= fewBytes && total.ofFew() <= reserveBytes;
    }

    /** What neither the share nor the reserve covers. */
    long excessBytes() {
        Total now = total;
        return Math.max(0, now.bytes() - Math.min(now.ofFew(), reserveBytes) - shareBytes);
    }

    /**
     * The wait ends, since every shard that has a wide document is under pressure for as long as there is an excess.
     *
     * @param shardBytes what the owner holds. It must take no lock
     */
    Shard.Room awaitRoom(Owner owner, LongSupplier shardBytes, long sourceBytes) {
        return await(new Waiter(owner, shardBytes, HELD_PER_SOURCE_BYTE * sourceBytes, true), Long.MAX_VALUE / 2)
                .orElseThrow();
    }

    /** As {@link #awaitRoom}, for writes that are not logged yet. */
    Optional<Shard.Room> reserve(Owner owner, LongSupplier shardBytes, long sourceBytes, Duration patience) {
        return await(new Waiter(owner, shardBytes, HELD_PER_SOURCE_BYTE * sourceBytes, false), patience.toNanos());
    }

    private Optional<Shard.Room> await(Waiter waiter, long patienceNanos) {
        long endNanos = System.nanoTime() + patienceNanos;
        boolean interrupted = false;
        lock.lock();
        try {
            waiters.add(waiter);
            Optional<Shard.Room> room = tryTake(waiter);
            while (room.isEmpty() && endNanos - System.nanoTime() > 0) {
                try {
                    var _ = changed.awaitNanos(endNanos - System.nanoTime());
                } catch (InterruptedException _) {
                    interrupted = true;
                }
                room = tryTake(waiter);
            }
            return room;
        } finally {
            waiters.remove(waiter);
            changed.signalAll();
            lock.unlock();
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private Optional<Shard.Room> tryTake(Waiter waiter) {
        long bytes = waiter.bytes();
        if (waiter.shardBytes().getAsLong() + bytes <= fewBytes
                && total.ofFew() + promisedBytes + bytes <= reserveBytes) {
            promisedBytes += bytes;
            return Optional.of(() -> change(() -> promisedBytes -= bytes));
        }
        if (excessBytes() > 0 || next().filter(waiter::equals).isEmpty()) {
            return Optional.empty();
        }
        turnsTaken.add(waiter.logged());
        turnOfIndex.put(waiter.owner().index(), ++turns);
        turnOfShard.put(waiter.owner(), turns);
        turnOfUnlogged = waiter.logged() ? turnOfUnlogged : turns;
        return Optional.of(() -> change(() -> endTurn(waiter)));
    }

    private Optional<Waiter> next() {
        ToLongFunction<Waiter> ofIndex =
                waiter -> turnOfIndex.getOrDefault(waiter.owner().index(), 0L);
        return waiters.stream()
                .filter(waiter ->
                        waiter.shardBytes().getAsLong() <= oneShardBytes && !turnsTaken.contains(waiter.logged()))
                .min(Comparator.<Waiter>comparingLong(
                                waiter -> waiter.logged() ? ofIndex.applyAsLong(waiter) : turnOfUnlogged)
                        .thenComparingLong(ofIndex)
                        .thenComparingLong(waiter -> turnOfShard.getOrDefault(waiter.owner(), 0L))
                        .thenComparingLong(Waiter::bytes));
    }

    private void endTurn(Waiter holder) {
        turnsTaken.remove(holder.logged());
        if (waiters.isEmpty()) {
            turnOfIndex.clear();
            turnOfShard.clear();
        }
    }

    private void change(Runnable step) {
        lock.lock();
        try {
            step.run();
            changed.signalAll();
        } finally {
            lock.unlock();
        }
    }
}
