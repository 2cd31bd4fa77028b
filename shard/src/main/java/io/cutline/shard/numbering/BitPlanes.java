package io.cutline.shard.numbering;

import java.util.Arrays;

/**
 * A code for each slot. The same bit of 64 codes makes a word, so a test of them all takes a few instructions for each bit. One thread
 * at a time sets slots, each once, while others read those that were set before.
 */
final class BitPlanes {
    /** A zone knows its lowest and highest code, which in a useful order settles nearly all of them. */
    private static final int ZONE_WORDS = 16;

    static final int ZONE_SLOTS = ZONE_WORDS * Long.SIZE;

    /** With more ranges than this in a zone, its codes are looked up one by one. */
    private static final int MOST_RANGES = 24;

    private final int width;

    /** The planes of one word of slots lie together, the lowest bit first. */
    private final long[] planes;

    private final int[] lowest;
    private final int[] highest;

    BitPlanes(int slots, int codes) {
        // A bitmap of the slots has a word for the next one too.
        int zones = slots / ZONE_SLOTS + 1;
        width = widthFor(codes);
        planes = new long[zones * ZONE_WORDS * width];
        lowest = new int[zones];
        highest = new int[zones];
        Arrays.fill(lowest, Integer.MAX_VALUE);
    }

    private static int widthFor(int codes) {
        return Integer.SIZE - Integer.numberOfLeadingZeros((codes - 1) | 1);
    }

    /** This, or a larger copy. */
    BitPlanes withRoomFor(int slots, int codes) {
        int words = planes.length / width;
        if (slots < words * Long.SIZE && widthFor(codes) == width) {
            return this;
        }
        BitPlanes larger = new BitPlanes(Math.max(words * Long.SIZE - 1, slots + slots / 32), codes);
        for (int word = 0; word < words; word++) {
            System.arraycopy(planes, word * width, larger.planes, word * larger.width, width);
        }
        System.arraycopy(lowest, 0, larger.lowest, 0, lowest.length);
        System.arraycopy(highest, 0, larger.highest, 0, highest.length);
        return larger;
    }

    void set(int slot, int code) {
        int at = (slot >>> 6) * width;
        for (int bit = 0; bit < width; bit++) {
            planes[at + bit] |= (long) (code >>> bit & 1) << slot;
        }
        int zone = (slot >>> 6) / ZONE_WORDS;
        lowest[zone] = Math.min(lowest[zone], code);
        highest[zone] = Math.max(highest[zone], code);
    }

    int get(int slot) {
        int at = (slot >>> 6) * width;
        int code = 0;
        for (int bit = 0; bit < width; bit++) {
            code |= (int) (planes[at + bit] >>> slot & 1) << bit;
        }
        return code;
    }

    /** The slots of its word that have the same code as this one. */
    long sameAs(int slot) {
        int at = (slot >>> 6) * width;
        long differing = 0;
        for (int bit = 0; bit < width; bit++) {
            differing |= planes[at + bit] ^ -(planes[at + bit] >>> slot & 1);
        }
        return ~differing;
    }

    private long equalTo(int word, int code) {
        long differing = 0;
        for (int bit = 0; bit < width; bit++) {
            differing |= planes[word * width + bit] ^ -(long) (code >>> bit & 1);
        }
        return ~differing;
    }

    private long atLeast(int word, int code) {
        long notBelow = -1;
        for (int bit = Integer.numberOfTrailingZeros(code); bit < width; bit++) {
            long plane = planes[word * width + bit];
            notBelow = (plane & notBelow) | ((plane | notBelow) & ((code >>> bit & 1) - 1L));
        }
        return notBelow;
    }

    /** Clears the bits of the slots whose codes do not pass. */
    void keep(PassingCodes passing, SparseBits slots) {
        long[] before = slots.rewrite();
        for (int chunk = 0; chunk < slots.chunks(); chunk++) {
            long dropped = 0;
            for (long left = slots.used(chunk); left != 0; ) {
                int first = Long.numberOfTrailingZeros(left) & -ZONE_WORDS;
                long words = left & ((1L << ZONE_WORDS) - 1) << first;
                int zone = (chunk << 6 | first) / ZONE_WORDS;
                dropped |= passing.mayHaveAny(lowest[zone], highest[zone])
                        ? keepInZone(passing, zone, words, before, slots)
                        : words;
                left ^= words;
            }
            slots.drop(chunk, dropped);
        }
    }

    /** Takes some words of the zone's chunk, and gives those that have nothing left. */
    private long keepInZone(PassingCodes passing, int zone, long words, long[] before, SparseBits slots) {
        int first = passing.rangesBelow(lowest[zone]);
        int end = passing.rangesBegunBy(highest[zone]);
        long emptied = words;
        for (long left = first < end ? words : 0; left != 0; left &= left - 1) {
            int word = (zone * ZONE_WORDS & -Long.SIZE) | Long.numberOfTrailingZeros(left);
            long kept = end - first > MOST_RANGES
                    ? oneByOne(passing, word, before[word])
                    : before[word] & inRanges(passing, first, end, zone, word);
            slots.put(word, kept);
            emptied ^= (kept | -kept) >>> 63 << word;
        }
        return emptied;
    }

    /** An end of a range that lies outside the zone needs no test, and may be past the codes that these planes can hold. */
    private long inRanges(PassingCodes passing, int first, int end, int zone, int word) {
        long kept = 0;
        for (int range = first; range < end; range++) {
            int low = passing.low(range);
            int high = passing.high(range);
            boolean testsLow = low > lowest[zone];
            boolean testsHigh = high < highest[zone];
            kept |= low == high && testsLow && testsHigh
                    ? equalTo(word, low)
                    : (testsLow ? atLeast(word, low) : -1) & (testsHigh ? ~atLeast(word, high + 1) : -1);
        }
        return kept;
    }

    private long oneByOne(PassingCodes passing, int word, long slots) {
        long kept = 0;
        for (long left = slots; left != 0; left &= left - 1) {
            kept |= passing.has(get(word << 6 | Long.numberOfTrailingZeros(left))) ? Long.lowestOneBit(left) : 0;
        }
        return kept;
    }

    long bytes() {
        return (long) Long.BYTES * (planes.length + lowest.length);
    }
}
