package io.cutline.shard.projection;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import io.cutline.shard.projection.NativeMemory.NoRoomException;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * Where the rows of each key lie, once they are sorted by key and then by partition.
 *
 * <p>A partition is a replication group, so that a scan of some groups visits no row of the others. That takes an entry for each
 * key in each group. Where keys have too few rows to repay it there is one partition, and a scan searches each key's rows for its own.
 *
 * <p>It is filled by a counting sort: {@link #count} each row, {@link #endCounting}, and then {@link #position} each row.
 */
final class KeyRanges {
    /** Partitions are kept if they take no more entries than this, or than there are rows. */
    private static final int FEW_ENTRIES = 1 << 19;

    /** So few that the bounds that were fetched are still in the CPU's cache when they are used. */
    private static final int KEYS_AT_ONCE = 512;

    /** Tells the rows of a scan's shards from the other rows of its partitions. */
    interface Wanted {
        /** The first wanted row of one key from {@code row} on, or {@code end}. */
        int next(int row, int end);
    }

    private final KeyPlaces places;
    private final int partitions;
    /** Where each partition of each place starts, and then where the last ends. */
    private final MemorySegment starts;

    KeyRanges(KeyPlaces places, int groups, int rows, NativeMemory memory) throws NoRoomException {
        this.places = places;
        partitions = places.count() * groups <= Math.max(FEW_ENTRIES, rows) ? groups : 1;
        starts = memory.allocate(Integer.BYTES * (places.count() * partitions + 1));
    }

    int partitionOf(int group) {
        return partitions == 1 ? 0 : group;
    }

    int partitions() {
        return partitions;
    }

    void count(long code, int group) {
        position(code, group);
    }

    /** Each entry's successor becomes its first free position, and so will end as the next entry's start. */
    void endCounting() {
        int rows = 0;
        for (long entry = 1; entry <= places.count() * partitions; entry++) {
            int count = start(entry);
            starts.setAtIndex(JAVA_INT_UNALIGNED, entry, rows);
            rows += count;
        }
    }

    int position(long code, int group) {
        long next = places.placeOf(code) * partitions + partitionOf(group) + 1;
        int position = start(next);
        starts.setAtIndex(JAVA_INT_UNALIGNED, next, position + 1);
        return position;
    }

    /** Gives every row its key. */
    void writeKeys(PackedRows.Field into) {
        for (long place = 0; place < places.count(); place++) {
            for (int row = start(place * partitions), end = start((place + 1) * partitions); row < end; row++) {
                into.set(row, places.codeAt(place));
            }
        }
    }

    /** As {@link RunReader#find}, in some partitions. With a null {@code wanted}, all their rows are. */
    boolean find(long[] keys, BitSet read, Wanted wanted, int[] rows, IntPredicate take) {
        for (int from = read.nextSetBit(0); from >= 0; from = read.nextSetBit(read.nextClearBit(from))) {
            if (!find(keys, from, read.nextClearBit(from), wanted, rows, take)) {
                return false;
            }
        }
        return true;
    }

    private boolean find(
            long[] keys, int fromPartition, int toPartition, Wanted wanted, int[] rows, IntPredicate take) {
        int[] bounds = new int[2 * Math.min(keys.length, KEYS_AT_ONCE)];
        long[] entries = new long[bounds.length / 2];
        int count = 0;
        for (int first = 0; first < keys.length; first += KEYS_AT_ONCE) {
            int found = findEntries(keys, first, fromPartition, entries);
            fetchBounds(entries, found, toPartition - fromPartition, bounds);
            for (int i = 0; i < 2 * found; i += 2) {
                for (int row = bounds[i], end = bounds[i + 1]; row < end; row++) {
                    row = wanted == null ? row : wanted.next(row, end);
                    if (row == end) {
                        break;
                    }
                    rows[count++] = row;
                    if (count == rows.length) {
                        if (!take.test(count)) {
                            return false;
                        }
                        count = 0;
                    }
                }
            }
        }
        return count == 0 || take.test(count);
    }

    private int findEntries(long[] keys, int first, int partition, long[] entries) {
        int found = 0;
        for (int i = first; i < Math.min(keys.length, first + KEYS_AT_ONCE); i++) {
            long place = places.placeOf(keys[i]);
            entries[found] = place * partitions + partition;
            found += place < 0 ? 0 : 1;
        }
        return found;
    }

    /** In the shortest of loops, so that many cache misses overlap. The ends then lie beside what was fetched. */
    private void fetchBounds(long[] entries, int count, int partitionsRead, int[] bounds) {
        MemorySegment table = starts;
        for (int i = 0; i < count; i++) {
            bounds[2 * i] = table.get(JAVA_INT_UNALIGNED, entries[i] * Integer.BYTES);
        }
        for (int i = 0; i < count; i++) {
            bounds[2 * i + 1] = table.get(JAVA_INT_UNALIGNED, (entries[i] + partitionsRead) * Integer.BYTES);
        }
    }

    private int start(long entry) {
        return starts.getAtIndex(JAVA_INT_UNALIGNED, entry);
    }
}
