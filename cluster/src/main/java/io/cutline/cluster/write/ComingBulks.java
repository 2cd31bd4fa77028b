package io.cutline.cluster.write;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;

/** The bulks for one index that are not yet under way: each is being read, then waits, and then has its turn. Guarded by its window. */
final class ComingBulks {
    private final Set<ComingBulk> all = new HashSet<>();
    private final SequencedSet<ComingBulk> waiting = new LinkedHashSet<>();
    private final Set<ComingBulk> passed = new HashSet<>();
    private long allBytes;
    private long passedBytes;

    void add(ComingBulk bulk) {
        all.add(bulk);
        allBytes += bulk.bytes;
    }

    void lineUp(ComingBulk bulk) {
        assert all.contains(bulk);
        waiting.add(bulk);
    }

    Optional<ComingBulk> firstWaiting() {
        return waiting.isEmpty() ? Optional.empty() : Optional.of(waiting.getFirst());
    }

    boolean waits(ComingBulk bulk) {
        return waiting.contains(bulk);
    }

    void pass(ComingBulk bulk) {
        waiting.remove(bulk);
        passed.add(bulk);
        passedBytes += bulk.bytes;
    }

    void remove(ComingBulk bulk) {
        allBytes -= all.remove(bulk) ? bulk.bytes : 0;
        passedBytes -= passed.remove(bulk) ? bulk.bytes : 0;
        waiting.remove(bulk);
    }

    int count() {
        return all.size();
    }

    long bytes() {
        return allBytes;
    }

    int passedCount() {
        return passed.size();
    }

    long passedBytes() {
        return passedBytes;
    }
}
