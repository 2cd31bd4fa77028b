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
    private static final int UNUSED = -1;
    private static final int PAGE_BITS = 12;
    private static final int PAGE_WORDS = (1 << PAGE_BITS) / Long.SIZE;
    private final Homes homes;
    private final LongConsumer charge;
    /** Null unless most members can be decided without their homes. */
    private final HighestValues.Verdicts verdicts;

    private final List<Chunk> chunks = new ArrayList<>();

    /** By slab, its first page, and then one past the last. Each slab's last page is for what it cannot have rows of. */
    private final int[] firstPages;

    /** By page of slots, its first bit in {@link #words}. It is {@link #UNUSED} while no member is there. */
    private final int[] pageBits;

    /** A bit for each home: at first the members', and then those that have rows. The first page stands for no home. */
    private long[] words = new long[2 * PAGE_WORDS];

    private int usedWords = PAGE_WORDS;
    private int[] ids = new int[Long.SIZE];
    private int[] undecided = new int[ids.length];
    private int count;

    /**
     * Some consecutive members.
     *
     * @param matched a bit for each that is known to have rows
     * @param positions of those that are undecided. Null if all are
     * @param bits for each of those, its home's bit in {@link #words}
     */
    private record Chunk(int size, long[] matched, int[] positions, int[] bits) {}

    /** Takes consecutive members, as bits. */
    public interface Matched {
        void accept(int first, long members);
    }

    MemberHomes(Homes homes, HighestValues.Verdicts verdicts, LongConsumer charge) {
        this.verdicts = verdicts;
        this.homes = homes;
        this.charge = charge;
        firstPages = new int[homes.slabs() + 2];
        for (int slab = 0; slab <= homes.slabs(); slab++) {
            int slots = slab < homes.slabs() ? homes.slots(slab).size() : 0;
            firstPages[slab + 1] = firstPages[slab] + Math.ceilDiv(slots, 1 << PAGE_BITS) + 1;
        }
        pageBits = new int[firstPages[homes.slabs() + 1]];
        Arrays.fill(pageBits, UNUSED);
        for (int slab = 0; slab <= homes.slabs(); slab++) {
            pageBits[firstPages[slab + 1] - 1] = 0;
        }
    }

    /** Adds the members whose ids the bits of a word pick, from a position on. */
    void add(int[] idOfNumber, int first, long bits) {
        if (count + Long.SIZE > ids.length) {
            if (ids.length < CHUNK_SIZE) {
                ids = Arrays.copyOf(ids, 4 * ids.length);
                undecided = new int[ids.length];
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
        long[] matched = new long[Math.ceilDiv(count, Long.SIZE)];
        int[] found = new int[verdicts == null ? count : verdicts.decide(ids, count, matched, undecided)];
        homes.read(ids, found.length, found);
        int[] pages = ids;
        int none = homes.slabs();
        // Each step has a loop of its own, in which no store waits for a load.
        for (int i = 0; i < found.length; i++) {
            int slab = Math.min(homes.slabOf(found[i]), none);
            // A home that is newer than this has no rows that the scan can see.
            pages[i] = Math.min(firstPages[slab] + (homes.slotOf(found[i]) >>> PAGE_BITS), firstPages[slab + 1] - 1);
        }
        for (int i = 0; i < found.length; i++) {
            int first = pageBits[pages[i]];
            found[i] = (first == UNUSED ? newPage(pages[i]) : first) | (found[i] & ((1 << PAGE_BITS) - 1));
        }
        long[] all = words;
        for (int bit : found) {
            all[bit >>> 6] |= 1L << bit;
        }
        chunks.add(new Chunk(count, matched, verdicts == null ? null : Arrays.copyOf(undecided, found.length), found));
        charge.accept((long) Long.BYTES * (matched.length + found.length));
        Effort.spend((long) Integer.BYTES * count);
        count = 0;
    }

    private int newPage(int page) {
        if (usedWords == words.length) {
            charge.accept((long) Long.BYTES * words.length);
            words = Arrays.copyOf(words, 2 * words.length);
        }
        pageBits[page] = Long.SIZE * usedWords;
        usedWords += PAGE_WORDS;
        return pageBits[page];
    }

    /** Has each of the homes sought, once. */
    void seek(Sought into) {
        lookUp();
        Arrays.fill(words, 0, PAGE_WORDS, 0);
        for (int slab = 0; slab < homes.slabs(); slab++) {
            for (int page = firstPages[slab]; page < firstPages[slab + 1]; page++) {
                for (int word = 0; pageBits[page] > 0 && word < PAGE_WORDS; word++) {
                    long slots = words[(pageBits[page] >>> 6) + word];
                    if (slots != 0) {
                        into.addSlots(slab, (page - firstPages[slab]) * PAGE_WORDS + word, slots, 0);
                    }
                }
            }
        }
    }

    /** Says which of a slab's homes have rows: those that a scan of them all has left out. */
    public void noteMatched(int slab, Wanted scanned) {
        for (int entry = 0; entry < scanned.count; entry++) {
            int block = scanned.blocks[entry];
            words[(pageBits[firstPages[slab] + block / PAGE_WORDS] >>> 6) + block % PAGE_WORDS] =
                    scanned.slots[entry] & ~scanned.open(entry);
        }
    }

    /** Gives the members that have rows, counted from the first that was added. Every slab must have been noted. */
    public void forEachMatched(Matched out) {
        int first = 0;
        for (Chunk chunk : chunks) {
            long[] matched = chunk.matched.clone();
            for (int i = 0; i < chunk.bits.length; i++) {
                int position = chunk.positions == null ? i : chunk.positions[i];
                matched[position >>> 6] |= (words[chunk.bits[i] >>> 6] >>> chunk.bits[i] & 1) << position;
            }
            for (int word = 0; word < matched.length; word++) {
                out.accept(first + Long.SIZE * word, matched[word]);
            }
            first += chunk.size;
            Effort.spend(chunk.size);
        }
    }
}
