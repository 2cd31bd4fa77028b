package io.cutline.shard.pinned;

import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.join.NoRoomException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Keeps what has been built at pins within a budget, and gives it up when other uses need the memory. A scan that has been given something
 * can go on using it. Thread-safe, with no lock, since a revoker may wait for none.
 */
final class PinnedCache {
    static final int TICKS_UNTIL_IDLE = 3600;

    /** What was used more lately makes no room for other builds, or two that do not fit together would be built in turn. */
    static final int TICKS_IN_USE = 60;

    /** It has one part in this many of what the node's own columns may have, and only while those leave it free. */
    private static final int SHARE = 3;

    private final Map<Object, Entry> entries = new ConcurrentHashMap<>();
    private final ChildPool whole;
    private final ChildPool pool;
    private final ColumnCache columns;

    private final class Entry {
        final Object key;
        final Object value;
        final long bytes;
        final BooleanSupplier isWanted;
        volatile long usedAtTick = tick();

        Entry(Object key, Object value, long bytes, BooleanSupplier isWanted) {
            this.key = key;
            this.value = value;
            this.bytes = bytes;
            this.isWanted = isWanted;
        }

        void drop() {
            if (entries.remove(key, this)) {
                pool.release(bytes);
            }
        }
    }

    /** @param columns the node's own */
    PinnedCache(ChildPool whole, ColumnCache columns) {
        this.whole = whole;
        this.columns = columns;
        pool = whole.part(columns.budgetBytes() / SHARE);
        pool.addRevoker(this::revoke);
    }

    long tick() {
        return columns.tick();
    }

    long bytes() {
        return pool.usedBytes();
    }

    /** It counts as a use. */
    <T> Optional<T> get(Object key, Class<T> type) {
        Entry entry = entries.get(key);
        if (entry == null) {
            return Optional.empty();
        }
        entry.usedAtTick = tick();
        return Optional.of(type.cast(entry.value));
    }

    boolean has(Object key) {
        return entries.containsKey(key);
    }

    /** Each that it gives counts as used. */
    <T> List<T> find(Class<T> type, Predicate<T> test) {
        List<Entry> found = entries.values().stream()
                .filter(entry -> type.isInstance(entry.value) && test.test(type.cast(entry.value)))
                .toList();
        found.forEach(entry -> entry.usedAtTick = tick());
        return found.stream().map(entry -> type.cast(entry.value)).toList();
    }

    /** Drops what is idle, or no longer wanted. */
    void tidy() {
        for (Entry entry : entries.values()) {
            if (tick() - entry.usedAtTick > TICKS_UNTIL_IDLE || !entry.isWanted.getAsBoolean()) {
                entry.drop();
            }
        }
    }

    private void revoke(long bytes) {
        long goal = bytes() - bytes;
        dropWhile(() -> bytes() > goal, Long.MAX_VALUE);
    }

    /** Those unused for longest go first, and none that has been used since the tick. */
    private void dropWhile(BooleanSupplier isTooFull, long sinceTick) {
        record Use(Entry entry, long tick) {}
        entries.values().stream()
                .map(entry -> new Use(entry, entry.usedAtTick))
                .filter(use -> use.entry.bytes > 0 && use.tick < sinceTick)
                .sorted(Comparator.comparingLong(Use::tick))
                .takeWhile(_ -> isTooFull.getAsBoolean())
                .forEachOrdered(use -> use.entry.drop());
    }

    long freeBytes() {
        return Math.min(pool.limitBytes(), columns.budgetBytes() - columns.bytes()) - bytes();
    }

    Build begin() {
        return new Build();
    }

    /** The memory of one build, for one thread. A charge throws {@link NoRoomException}. Closing it gives back all that was not kept. */
    final class Build implements MemoryAccount, AutoCloseable {
        private long heldBytes;

        /** Throws unless so many more bytes could be charged now. */
        void require(long bytes) {
            if (bytes > freeBytes() && bytes <= pool.limitBytes()) {
                dropWhile(() -> bytes > freeBytes(), tick() - TICKS_IN_USE);
            }
            if (bytes > freeBytes()) {
                throw new NoRoomException();
            }
        }

        @Override
        public void add(long bytes) {
            if (bytes > 0) {
                require(bytes);
                if (!whole.makeRoom(bytes)) {
                    throw new NoRoomException();
                }
            }
            pool.record(bytes);
            heldBytes += bytes;
        }

        /** Hands so many of its bytes over to the cache. What another build has put there first stays. */
        void keep(Object key, Object value, long bytes, BooleanSupplier isWanted) {
            pool.record(bytes - Math.min(bytes, heldBytes));
            heldBytes = Math.max(0, heldBytes - bytes);
            if (entries.putIfAbsent(key, new Entry(key, value, bytes, isWanted)) != null) {
                pool.release(bytes);
            }
        }

        @Override
        public void close() {
            add(-heldBytes);
        }
    }
}
