package io.cutline.joinindex.slab;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.OptionalLong;

/**
 * Divides the homes that a {@link Link} began with into <i>zones</i> of equal size. A run keeps each row's zone in bit planes, so a further
 * join clears 64 rows at a time whose zones have none of its members. Keys lie by class, so a filter leaves few ranges of zones. A key that
 * has changed class stays in its zone, which then has to be read. Immutable.
 */
final class HomeZones {
    private static final int PLANES = 6;

    /** Of the rows without a home, and of every later home. It is always read. */
    private static final int OTHER = (1 << PLANES) - 1;

    /** A test is not worth its time with more ranges than this, or with more than three zones in four. */
    private static final int MOST_RANGES = 4;

    private final Homes homes;

    /** By ordered slab, how many slots came before it, and then how many there were. */
    private final int[] firsts;

    private final int shift;

    HomeZones(Homes homes) {
        this.homes = homes;
        firsts = new int[homes.orderedSlabs() + 1];
        for (int slab = 0; slab < homes.orderedSlabs(); slab++) {
            firsts[slab + 1] = firsts[slab] + homes.slots(slab).size();
        }
        shift = Integer.SIZE - Integer.numberOfLeadingZeros(firsts[homes.orderedSlabs()] / OTHER);
    }

    private int size(int slab) {
        return slab < firsts.length - 1 ? firsts[slab + 1] - firsts[slab] : 0;
    }

    private int of(int home) {
        int slab = homes.slabOf(home);
        return homes.slotOf(home) < size(slab) ? (firsts[slab] + homes.slotOf(home)) >>> shift : OTHER;
    }

    static long bytesFor(int rows) {
        return (long) Long.BYTES * PLANES * Math.ceilDiv(rows, Long.SIZE) + Long.BYTES;
    }

    /** Writes the planes of some rows, of which the first begins a word. */
    void write(long[] homesOfRows, int count, int firstRow, MemorySegment planes) {
        long[] bits = new long[PLANES];
        for (int first = 0; first < count; first += Long.SIZE) {
            Arrays.fill(bits, 0);
            for (int i = first; i < Math.min(count, first + Long.SIZE); i++) {
                long zone = of((int) homesOfRows[i]);
                for (int plane = 0; plane < PLANES; plane++) {
                    bits[plane] |= (zone >>> plane & 1) << i;
                }
            }
            MemorySegment.copy(
                    bits, 0, planes, Layouts.LONG, (long) Long.BYTES * PLANES * ((firstRow + first) >>> 6), PLANES);
        }
    }

    /** A bit for each zone that may have a row of these members. Empty unless a test of those is worth its time. */
    OptionalLong having(Sought members) {
        long zones = 0;
        for (int slab = 0; slab < firsts.length - 1; slab++) {
            Wanted wanted = members.of(slab);
            for (int entry = 0; wanted != null && entry < wanted.count; entry++) {
                int zero = wanted.blocks[entry] << 6;
                int low = zero + Long.numberOfTrailingZeros(wanted.slots[entry]);
                int high = Math.min(zero + 63 - Long.numberOfLeadingZeros(wanted.slots[entry]), size(slab) - 1);
                zones |= low > high
                        ? 0
                        : (2L << ((firsts[slab] + high) >>> shift)) - (1L << ((firsts[slab] + low) >>> shift));
            }
        }
        int all = (firsts[firsts.length - 1] >>> shift) + 1;
        return Long.bitCount(zones & ~(zones << 1)) <= MOST_RANGES && 4 * Long.bitCount(zones) <= 3 * all
                ? OptionalLong.of(zones)
                : OptionalLong.empty();
    }

    /** As {@link MaskTest#keep}, for the rows in some zones. */
    static void keep(long zones, MemorySegment planes, int[] words, long[] masks, int count) {
        // A row is within the ranges if it reaches an odd number of their ends.
        long ends = zones ^ (zones << 1);
        for (int i = 0; i < count; i++) {
            long at = (long) Long.BYTES * PLANES * words[i];
            long a = planes.get(Layouts.LONG, at);
            long b = planes.get(Layouts.LONG, at + 8);
            long c = planes.get(Layouts.LONG, at + 16);
            long d = planes.get(Layouts.LONG, at + 24);
            long e = planes.get(Layouts.LONG, at + 32);
            long f = planes.get(Layouts.LONG, at + 40);
            long within = 0;
            for (long left = ends; left != 0; left &= left - 1) {
                int end = Long.numberOfTrailingZeros(left);
                long reaching = Planes.overrule(a | ~bit(end, 0), b, bit(end, 1));
                reaching = Planes.overrule(Planes.overrule(reaching, c, bit(end, 2)), d, bit(end, 3));
                within ^= Planes.overrule(Planes.overrule(reaching, e, bit(end, 4)), f, bit(end, 5));
            }
            masks[i] &= within | (a & b & c & d & e & f);
        }
    }

    /** All ones if it is set. */
    private static long bit(int number, int plane) {
        return -(long) (number >>> plane & 1);
    }
}
