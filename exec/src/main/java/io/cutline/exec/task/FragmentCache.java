package io.cutline.exec.task;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** What the scans in progress hold on this node, also between pages, so that a key set reaches the node once. */
public final class FragmentCache<T extends FragmentCache.Held> {
    private static final Duration KEPT_UNUSED = Duration.ofSeconds(10);

    public interface Held {
        /** Called once, when no request uses it. It must not block. */
        void drop();
    }

    private final Map<UUID, Entry> entries = new HashMap<>();
    private final Function<ScanRequest, T> holder;
    private final LongSupplier clock;

    /** @param holder takes a scan's first request, which has the fragment */
    public FragmentCache(Function<ScanRequest, T> holder, LongSupplier clock) {
        this.holder = holder;
        this.clock = clock;
    }

    /** Empty if the request has no fragment and none is kept. Otherwise the caller must {@link Entry#leave}. */
    public synchronized Optional<Entry> enter(ScanRequest request) {
        if (request.fragment().isPresent()) {
            entries.computeIfAbsent(request.scan(), id -> new Entry(id, holder.apply(request)));
        }
        Optional<Entry> entry = Optional.ofNullable(entries.get(request.scan()));
        entry.ifPresent(found -> found.users++);
        return entry;
    }

    public void release(UUID scan) {
        Entry entry;
        synchronized (this) {
            entry = entries.get(scan);
        }
        if (entry != null) {
            entry.update(() -> entry.keep = false);
        }
    }

    /** Frees what a dead coordinator left behind. A live one that was merely slow sends its fragment again. */
    public void dropUnused() {
        unused().forEach(this::release);
    }

    private synchronized List<UUID> unused() {
        return entries.values().stream()
                .filter(entry -> clock.getAsLong() - entry.usedNanos > KEPT_UNUSED.toNanos())
                .map(entry -> entry.scan)
                .toList();
    }

    public synchronized int size() {
        return entries.size();
    }

    public final class Entry {
        private final UUID scan;
        private final T held;
        private int users;
        private boolean keep;
        private long usedNanos = clock.getAsLong();

        private Entry(UUID scan, T held) {
            this.scan = scan;
            this.held = held;
        }

        public T held() {
            return held;
        }

        public void leave(boolean moreToCome) {
            update(() -> {
                users--;
                keep |= moreToCome;
                usedNanos = clock.getAsLong();
            });
        }

        /** Drops outside the lock, since a relay then sends messages, perhaps to this node. */
        private void update(Runnable change) {
            boolean unneeded;
            synchronized (FragmentCache.this) {
                change.run();
                unneeded = users == 0 && !keep && entries.remove(scan, this);
            }
            if (unneeded) {
                held.drop();
            }
        }
    }
}
