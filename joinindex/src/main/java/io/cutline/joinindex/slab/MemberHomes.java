package io.cutline.joinindex.slab;

import io.cutline.core.cpu.Effort;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * The homes of a join's members by place, for a scan that asks only which of them have rows. The scan reads each home once and knows
 * nothing of places, so it costs the same however they are scattered. For one thread at a time.
 */
public final class MemberHomes {
    private static final int CHUNK_SIZE = 4096;
    private static final int PAGE_BITS = 12;
    private static final int PAGE_WORDS = (1 << PAGE_BITS) / Long.SIZE;
    private static final long[] NO_SLOTS = new long[PAGE_WORDS];

    private final Homes homes;
    private final LongConsumer charge;
    private final List<int[]> chunks = new ArrayList<>();

    /** By slab and page, a bit for each home: at first the members', and then those that have rows. Null where there is none. */
    private final long[][][] pages;

    private int[] ids = new int[Long.SIZE];
    private int count;

    /** Takes consecutive members, as bits. */
    public interface Matched {
        void accept(int first, long members);
    }

    MemberHomes(Homes homes, LongConsumer charge) {
        this.homes = homes;
        this.charge = charge;
        pages = new long[homes.slabs()][0][];
    }

    /** Adds the members whose ids the bits of a word pick, from a position on. */
    void add(int[] idOfNumber, int first, long bits) {
        if (count + Long.SIZE > ids.length) {
            if (ids.length < CHUNK_SIZE) {
                ids = Arrays.copyOf(ids, 4 * ids.length);
            } else {
                lookUp();
            }
        }
        if (bits == -1) {
            System.arraycopy(idOfNumber, first, ids, count, Long.SIZE);
            count += Long.SIZE;
            return;
        }
        int at = count;
        for (long left = bits; left != 0; left &= left - 1) {
            ids[at++] = idOfNumber[first + Long.numberOfTrailingZeros(left)];
        }
        count = at;
    }

    private void lookUp() {
        int[] found = new int[count];
        homes.read(ids, count, found);
        int pageOfLast = -1;
        long[] page = NO_SLOTS;
        for (int home : found) {
            if (home >>> PAGE_BITS != pageOfLast) {
                if (home == Homes.NONE) {
                    continue;
                }
                pageOfLast = home >>> PAGE_BITS;
                page = newPageOf(home);
            }
            page[(home >>> 6) & (PAGE_WORDS - 1)] |= 1L << home;
        }
        chunks.add(found);
        charge.accept((long) Integer.BYTES * count);
        Effort.spend((long) Integer.BYTES * count);
        count = 0;
    }

    private long[] newPageOf(int home) {
        int slab = homes.slabOf(home);
        int page = homes.slotOf(home) >>> PAGE_BITS;
        if (page >= pages[slab].length) {
            pages[slab] = Arrays.copyOf(pages[slab], Math.max(page, homes.slots(slab).size() >>> PAGE_BITS) + 1);
        }
        if (pages[slab][page] == null) {
            charge.accept(Long.BYTES * PAGE_WORDS);
            pages[slab][page] = new long[PAGE_WORDS];
        }
        return pages[slab][page];
    }

    /** Has each of the homes sought, once. */
    void seek(Sought into) {
        lookUp();
        for (int slab = 0; slab < pages.length; slab++) {
            for (int page = 0; page < pages[slab].length; page++) {
                long[] words = pages[slab][page];
                for (int word = 0; words != null && word < PAGE_WORDS; word++) {
                    if (words[word] != 0) {
                        into.addSlots(slab, page * PAGE_WORDS + word, words[word], 0);
                    }
                }
            }
        }
    }

    /** Says which of a slab's homes have rows: those that a scan of them all has left out. */
    public void noteMatched(int slab, Wanted scanned) {
        for (int entry = 0; entry < scanned.count; entry++) {
            int block = scanned.blocks[entry];
            pages[slab][block / PAGE_WORDS][block % PAGE_WORDS] = scanned.slots[entry] & ~scanned.open(entry);
        }
    }

    /** Gives the members that have rows, counted from the first that was added. Every slab must have been noted. */
    public void forEachMatched(Matched out) {
        int first = 0;
        int pageOfLast = -1;
        long[] page = NO_SLOTS;
        for (int[] chunk : chunks) {
            for (int from = 0; from < chunk.length; from += Long.SIZE) {
                long members = 0;
                for (int at = from, end = Math.min(chunk.length, from + Long.SIZE); at < end; at++) {
                    int home = chunk[at];
                    if (home >>> PAGE_BITS != pageOfLast) {
                        pageOfLast = home >>> PAGE_BITS;
                        page = home == Homes.NONE ? NO_SLOTS : pages[homes.slabOf(home)][homes.slotOf(home) >>> PAGE_BITS];
                    }
                    members |= (page[(home >>> 6) & (PAGE_WORDS - 1)] >>> home & 1) << at;
                }
                out.accept(first + from, members);
            }
            first += chunk.length;
            Effort.spend(chunk.length);
        }
    }
}
