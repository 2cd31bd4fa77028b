package io.cutline.shard.numbering;

import java.util.Arrays;

/**
 * A code for each slot. The same bit of 64 codes makes a word, so a test of them all takes a few instructions for each bit. One thread
 * at a time sets slots, each once, while others read those that were set before.
 */
final class BitPlanes {
    /** A zone knows its lowest and highest code, which in a useful order settles nearly all of them. */
    private static final int ZONE_WORDS = 16;

    /** With more ranges than this in a zone, its codes are looked up one by one. */
    private static final int MOST_RANGES = 24;

    private final int width;

    /** The planes of one word of slots lie together, the lowest bit first. */
    private final long[] planes;

    private final int[] lowest;
    private final int[] highest;

    BitPlanes(int slots, int codes) {
        int zones = Math.ceilDiv(slots, ZONE_WORDS * Long.SIZE);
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
        if (slots <= words * Long.SIZE && widthFor(codes) == width) {
            return this;
        }
        BitPlanes larger = new BitPlanes(Math.max(words * Long.SIZE, slots + slots / 32), codes);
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

    /** The slots of a word that have this code. */
    long equalTo(int word, int code) {
        long differing = 0;
        for (int bit = 0; bit < width; bit++) {
            differing |= planes[word * width + bit] ^ -(long) (code >>> bit & 1);
        }
        return ~differing;
    }

    /** Both ends count. */
    private long between(int word, int low, int high) {
        long notBelow = -1;
        long above = 0;
        for (int bit = 0; bit < width; bit++) {
            long plane = planes[word * width + bit];
            notBelow = (plane & notBelow) | ((plane | notBelow) & ((low >>> bit & 1) - 1L));
            above = (plane & above) | ((plane | above) & ((high >>> bit & 1) - 1L));
        }
        return notBelow & ~above;
    }

    /** Clears the bits of the slots whose codes do not pass. */
    void keep(PassingCodes passing, long[] slots, int words) {
        for (int from = 0; from < words; from += ZONE_WORDS) {
            int to = Math.min(words, from + ZONE_WORDS);
            long any = 0;
            for (int word = from; word < to && any == 0; word++) {
                any = slots[word];
            }
            if (any != 0) {
                keepInZone(passing, slots, from, to);
            }
        }
    }

    private void keepInZone(PassingCodes passing, long[] slots, int from, int to) {
        int least = lowest[from / ZONE_WORDS];
        int most = highest[from / ZONE_WORDS];
        int first = passing.rangesBelow(least);
        int end = passing.rangesBegunBy(most);
        if (first >= end) {
            Arrays.fill(slots, from, to, 0);
        } else if (passing.low(first) > least || passing.high(first) < most) {
            for (int word = from; word < to; word++) {
                if (slots[word] != 0) {
                    slots[word] &= end - first > MOST_RANGES
                            ? oneByOne(passing, word, slots[word])
                            : inRanges(passing, first, end, most, word);
                }
            }
        }
    }

    /** A range may reach past the codes that these planes can hold. */
    private long inRanges(PassingCodes passing, int first, int end, int most, int word) {
        long kept = 0;
        for (int range = first; range < end; range++) {
            int low = passing.low(range);
            int high = Math.min(most, passing.high(range));
            kept |= low == high ? equalTo(word, low) : between(word, low, high);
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
