package io.cutline.joinindex.slab;

import io.cutline.core.memory.ChildPool;
import java.lang.foreign.MemorySegment;

/**
 * Each row's home by a {@link Link}, plus one, and its zone among the {@link HomeZones}. 0 says nothing, since a key may get its home
 * later.
 *
 * @param storedBits those of a home plus one that are stored. The others are 0
 */
record LinkedHomes(BitFields homes, long storedBits, MemorySegment zones, NativeMemory memory) {
    private static final int ROWS_AT_ONCE = 1024;

    /** Writes the homes of some rows, or {@link Homes#NONE}. It may change the rows. */
    interface Source {
        void read(int[] rows, int count, long[] into);
    }

    static LinkedHomes of(Link link, int size, Source source, ChildPool pool, Runnable checkpoint) {
        long storedBits = link.usedBits();
        int width = Long.bitCount(storedBits);
        NativeMemory own = NativeMemory.forPieces(pool, BitFields.bytesFor(size, width), HomeZones.bytesFor(size));
        try {
            var writer = new BitFields.Writer(size, width, own);
            MemorySegment zones = own.allocate(HomeZones.bytesFor(size));
            int[] rows = new int[ROWS_AT_ONCE];
            long[] homes = new long[ROWS_AT_ONCE];
            for (int from = 0; from < size; from += ROWS_AT_ONCE) {
                checkpoint.run();
                int count = Math.min(ROWS_AT_ONCE, size - from);
                for (int i = 0; i < count; i++) {
                    rows[i] = from + i;
                }
                source.read(rows, count, homes);
                for (int i = 0; i < count; i++) {
                    // A home that has only just been given may not fit.
                    writer.add(((homes[i] + 1) & ~storedBits) == 0 ? Long.compress(homes[i] + 1, storedBits) : 0);
                }
                link.zones.write(homes, count, from, zones);
            }
            return new LinkedHomes(writer.finish(), storedBits, zones, own);
        } catch (RuntimeException | Error e) {
            own.close();
            throw e;
        }
    }

    /** Writes the homes of some rows, each plus one. */
    void read(int[] rows, int count, long[] into) {
        homes.read(rows, count, into, 0);
        long bits = storedBits;
        for (int i = 0; i < count; i++) {
            into[i] = Long.expand(into[i], bits);
        }
    }

    /** For the same rows, and the link that succeeds this one's. */
    Source inheritedBy(Link link) {
        return (rows, count, into) -> {
            read(rows, count, into);
            link.inherit(into, count);
        };
    }

    /**
     * For the same link, and a table that has many of these rows. Only its other rows' keys are looked up, at two cache misses each.
     *
     * @param oldRows by its row, which of these that is, or -1
     */
    Source carriedTo(Link link, Table table, int[] oldRows) {
        int[] lacking = new int[ROWS_AT_ONCE];
        long[] found = new long[ROWS_AT_ONCE];
        return (rows, count, into) -> {
            int unknown = 0;
            for (int i = 0; i < count; i++) {
                int old = oldRows[rows[i]];
                into[i] = (old < 0 ? 0 : Long.expand(homes.get(old), storedBits)) - 1;
                rows[unknown] = rows[i];
                lacking[unknown] = i;
                unknown += into[i] == Homes.NONE ? 1 : 0;
            }
            link.readHomes(table, rows, unknown, found);
            for (int n = 0; n < unknown; n++) {
                into[lacking[n]] = found[n];
            }
        };
    }
}
