package io.cutline.join.worker;

import io.cutline.join.operator.Memory;
import io.cutline.shard.ShardStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The fragments in use on this node, and those kept between pages so that a key set reaches the node once. */
final class Fragments {
    private static final Duration KEPT_UNUSED = Duration.ofSeconds(10);

    private final Map<UUID, Entry> entries = new HashMap<>();
    private final ShardStore store;
    private final Supplier<Memory> accounts;
    private final LongSupplier clock;

    Fragments(ShardStore store, Supplier<Memory> accounts, LongSupplier clock) {
        this.store = store;
        this.accounts = accounts;
        this.clock = clock;
    }

    /** Empty if the request has no fragment and none is kept. Otherwise the caller must {@link Entry#leave}. */
    synchronized Optional<Entry> enter(ScanRequest request) {
        request.fragment().ifPresent(packed -> entries.computeIfAbsent(request.scan(), id -> new Entry(id, packed)));
        Optional<Entry> entry = Optional.ofNullable(entries.get(request.scan()));
        entry.ifPresent(found -> found.users++);
        return entry;
    }

    synchronized void release(UUID scan) {
        Entry entry = entries.get(scan);
        if (entry != null) {
            entry.keep = false;
            entry.dropIfUnneeded();
        }
    }

    /** Frees what a dead coordinator left behind. A live one that was merely slow sends its fragment again. */
    synchronized void dropUnused() {
        for (Entry entry : List.copyOf(entries.values())) {
            if (clock.getAsLong() - entry.usedNanos > KEPT_UNUSED.toNanos()) {
                release(entry.scan);
            }
        }
    }

    synchronized int size() {
        return entries.size();
    }

    final class Entry {
        private final UUID scan;
        private final Packed packed;
        private final Memory memory = accounts.get();
        private OpenFragment open;
        private int users;
        private boolean keep;
        private long usedNanos = clock.getAsLong();

        private Entry(UUID scan, Packed packed) {
            this.scan = scan;
            this.packed = packed;
        }

        synchronized OpenFragment open() {
            if (open == null) {
                open = new OpenFragment(packed, memory, store);
            }
            return open;
        }

        boolean isLarge() {
            return packed.isLarge();
        }

        void leave(boolean moreToCome) {
            synchronized (Fragments.this) {
                users--;
                keep |= moreToCome;
                usedNanos = clock.getAsLong();
                dropIfUnneeded();
            }
        }

        private void dropIfUnneeded() {
            if (users == 0 && !keep) {
                entries.remove(scan);
                memory.close();
            }
        }
    }
}
