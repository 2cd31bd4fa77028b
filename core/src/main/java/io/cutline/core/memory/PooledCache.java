package io.cutline.core.memory;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.RemovalListener;
import java.util.Optional;

/** A cache of what is cheap to make again. Its entries count against a child pool, which can drop them. Thread-safe. */
public final class PooledCache<K, V> {
    private record Sized<V>(V value, int bytes) {}

    private final ChildPool pool;
    private final Cache<K, Sized<V>> entries;

    /** Beyond {@code mostBytes}, the entries that have gone unused for longest are dropped. */
    public PooledCache(ChildPool pool, long mostBytes) {
        this.pool = pool;
        RemovalListener<K, Sized<V>> release =
                removed -> pool.release(removed.getValue().bytes());
        entries = CacheBuilder.newBuilder()
                .maximumWeight(mostBytes)
                .<K, Sized<V>>weigher((_, entry) -> entry.bytes())
                .removalListener(release)
                .build();
        pool.addRevoker(this::drop);
    }

    public Optional<V> get(K key) {
        return Optional.ofNullable(entries.getIfPresent(key)).map(Sized::value);
    }

    /** Keeps nothing for the key if the pool has no room. */
    public void put(K key, V value, int bytes) {
        if (pool.tryCharge(bytes)) {
            entries.put(key, new Sized<>(value, bytes));
        } else {
            entries.invalidate(key);
            // Or the entries that it has would keep all newer ones out for as long as memory is short.
            drop(bytes);
        }
    }

    private void drop(long bytes) {
        long left = bytes;
        for (var each = entries.asMap().values().iterator(); left > 0 && each.hasNext(); each.remove()) {
            left -= each.next().bytes();
        }
    }
}
