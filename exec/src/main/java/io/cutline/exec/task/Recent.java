package io.cutline.exec.task;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;

/** A cache of a fixed size that takes no lock. A new value takes the place of one with a like hash, at random. */
final class Recent<T> {
    private static final int WAYS = 4;

    private record Entry<T>(int hash, T value) {}

    private final AtomicReferenceArray<Entry<T>> entries;

    Recent(int size) {
        entries = new AtomicReferenceArray<>(size);
    }

    /** Null if it has none. */
    T find(int hash, Predicate<T> wanted) {
        for (int way = 0; way < WAYS; way++) {
            Entry<T> entry = entries.get(slot(hash, way));
            if (entry != null && entry.hash == hash && wanted.test(entry.value)) {
                return entry.value;
            }
        }
        return null;
    }

    void add(int hash, T value) {
        int way = 0;
        while (way < WAYS && entries.get(slot(hash, way)) != null) {
            way++;
        }
        entries.set(slot(hash, way < WAYS ? way : ThreadLocalRandom.current().nextInt(WAYS)), new Entry<>(hash, value));
    }

    private int slot(int hash, int way) {
        return (((hash * 0x9E3779B9) >>> 8) + way) % entries.length();
    }
}
