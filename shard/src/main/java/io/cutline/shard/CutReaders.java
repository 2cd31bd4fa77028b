package io.cutline.shard;

import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Readers of one index that all queries at one cut share, for up to a second, and what has been worked out from them. So a scan pays
 * for each shard once in a cut, and not once in a query. Thread-safe.
 */
public final class CutReaders extends AbstractList<ShardReader> implements RandomAccess {
    private static final int MOST_DERIVED = 64;

    private final ShardReader[] readers;
    private final Map<Object, Object> derived = new ConcurrentHashMap<>();

    public CutReaders(List<ShardReader> readers) {
        this.readers = readers.toArray(ShardReader[]::new);
    }

    /**
     * Gives what was made for an equal key from the same readers, or else makes it. It is made each time for any other kind of list.
     *
     * @param key of a class that is the caller's own. Neither it nor the value may depend on a query's literals
     * @param make gives something small that needs no closing and that threads can share, or null to keep nothing. Several threads may
     *     run it at once
     */
    @SuppressWarnings("unchecked")
    public static <T> T derive(List<ShardReader> readers, Object key, Supplier<T> make) {
        if (!(readers instanceof CutReaders shared)) {
            return make.get();
        }
        T value = (T) shared.derived.get(key);
        if (value == null) {
            value = make.get();
            if (value != null && shared.derived.size() < MOST_DERIVED) {
                shared.derived.put(key, value);
            }
        }
        return value;
    }

    /** Has the next {@link #derive} make the value again, as when what it rests on has been replaced. */
    public static void forget(List<ShardReader> readers, Object key) {
        if (readers instanceof CutReaders shared) {
            shared.derived.remove(key);
        }
    }

    @Override
    public ShardReader get(int index) {
        return readers[index];
    }

    @Override
    public int size() {
        return readers.length;
    }
}
