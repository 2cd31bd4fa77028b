package io.cutline.shard.projection;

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
 * <p>It is filled by a counting sort: {@link #position} each row to count it, {@link #endCounting}, and then position each again.
 */
final class KeyRanges {
    /** Partitions are kept if they take no more entries than this, or than there are rows. */
    private static final int FEW_ENTRIES = 1 << 19;

    /** So few that the bounds that were fetched are still in the CPU's cache when they are used. */
    private static final int KEYS_AT_ONCE = 512;

    private static final int FEW_ROWS = 8;

    /** A key with no more rows is tested with its neighbours, which costs less than to stop at its first match. */
    private static final int MANY_ROWS = 256;

    /** To test fewer rows at once would save nothing. */
    private static final int FIRST_TRY = 32;

    private static final int ROWS_PER_CHECKPOINT = 1 << 14;

    /** Tells the rows of a scan's shards from the other rows of its partitions. */
    interface Wanted {
        /** The first row of one key from {@code row} on that is wanted, or that is not. Otherwise {@code end}. */
        int next(boolean wanted, int row, int end);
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

    /** Each entry's successor becomes its first free position, and so will end as the next entry's start. */
    void endCounting() {
        int rows = 0;
        for (long entry = 1; entry <= places.count() * partitions; entry++) {
            int count = start(entry);
            starts.setAtIndex(Layouts.INT, entry, rows);
            rows += count;
        }
    }

    /** Gives each of a group's rows the next position of its key. It overwrites the codes. */
    void position(long[] codes, int count, int group, int[] into) {
        for (int i = 0; i < count; i++) {
            codes[i] = places.placeOf(codes[i]) * partitions + partitionOf(group) + 1;
        }
        // This only fetches the entries, since cache misses do not overlap in a loop that also writes them.
        for (int i = 0; i < count; i++) {
            into[i] = start(codes[i]);
        }
        for (int i = 0; i < count; i++) {
            into[i] = start(codes[i]);
            starts.setAtIndex(Layouts.INT, codes[i], into[i] + 1);
        }
    }

    /** Gives every row its key. */
    void writeKeys(PackedRows.Field into, Sorter.Checkpoint checkpoint) throws NoRoomException {
        for (long entry = 0; entry < places.entries(); entry++) {
            long place = places.placeAt(entry);
            for (int row = start(place * partitions), end = start((place + 1) * partitions); row < end; row++) {
                if (row % ROWS_PER_CHECKPOINT == 0) {
                    checkpoint.pass();
                }
                into.set(row, places.codeAt(entry));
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
            int ranges = fetchBounds(entries, found, toPartition - fromPartition, bounds);
            for (int i = 0; i < 2 * ranges && count >= 0; i += 2) {
                int start = bounds[i];
                int length = bounds[i + 1] - start;
                if (wanted == null && length <= FEW_ROWS && count + FEW_ROWS < rows.length) {
                    // Most keys have a few rows, and a loop that stopped at the last would be mispredicted for each.
                    for (int row = 0; row < FEW_ROWS; row++) {
                        rows[count + row] = start + row;
                    }
                    count += length;
                } else if (wanted == null && length > MANY_ROWS && take instanceof RunReader.UntilMatch once) {
                    count = addUntilMatch(start, start + length, rows, count, once);
                } else {
                    count = add(start, start + length, wanted, rows, count, take);
                }
            }
            if (count < 0) {
                return false;
            }
        }
        return count == 0 || take.test(count);
    }

    /** Adds one key's rows to the {@code held} that the array has, and gives the new count, or -1 once {@code take} wants no more. */
    private static int add(int start, int end, Wanted wanted, int[] rows, int held, IntPredicate take) {
        int count = held;
        for (int row = start, stop = start; row < end; ) {
            if (row == stop) {
                row = wanted == null ? row : wanted.next(true, row, end);
                stop = wanted == null ? end : wanted.next(false, row, end);
            }
            int some = Math.min(stop - row, rows.length - count);
            for (int i = 0; i < some; i++) {
                rows[count + i] = row + i;
            }
            row += some;
            count += some;
            if (count == rows.length) {
                if (!take.test(count)) {
                    return -1;
                }
                count = 0;
            }
        }
        return count;
    }

    /** As {@link #add}, in pieces that double. It starts with a shard's newest rows, which filters more often ask for. */
    private static int addUntilMatch(int start, int end, int[] rows, int held, RunReader.UntilMatch take) {
        int count = held;
        for (int to = end, piece = FIRST_TRY; to > start; piece = Math.min(2 * piece, rows.length)) {
            int from = Math.max(start, to - piece);
            count = add(from, to, null, rows, count, take);
            if (count < 0 || (count > 0 && !take.test(count))) {
                return -1;
            }
            count = 0;
            int match = take.lastMatch().getAsInt();
            to = match >= start && match < end ? start : from;
        }
        return count;
    }

    private int findEntries(long[] keys, int first, int partition, long[] entries) {
        int found = places.find(keys, first, Math.min(keys.length, first + KEYS_AT_ONCE), entries);
        for (int i = 0; i < found; i++) {
            entries[i] = entries[i] * partitions + partition;
        }
        return found;
    }

    /** In the shortest of loops, so that many cache misses overlap. The ends then lie beside what was fetched. It counts the ranges that have rows, and keeps only those. */
    private int fetchBounds(long[] entries, int count, int partitionsRead, int[] bounds) {
        MemorySegment table = starts;
        for (int i = 0; i < count; i++) {
            bounds[2 * i] = table.get(Layouts.INT, entries[i] * Integer.BYTES);
        }
        int kept = 0;
        for (int i = 0; i < count; i++) {
            int start = bounds[2 * i];
            int end = table.get(Layouts.INT, (entries[i] + partitionsRead) * Integer.BYTES);
            bounds[2 * kept] = start;
            bounds[2 * kept + 1] = end;
            kept += (start - end) >>> 31;
        }
        return kept;
    }

    private int start(long entry) {
        return starts.getAtIndex(Layouts.INT, entry);
    }
}
