package io.cutline.joinindex.slab;

import io.cutline.core.cpu.Effort;
import io.cutline.core.knob.Knob;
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
    private static final int MOST_MEMBERS_OF_CHUNK = 1 << 15;
    private static final Knob LEAST_GRADED = new Knob("member_homes.least_graded", 4, 1);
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
    // Of the chunk that is being filled: its members, those that are known to have rows, and those that are undecided.
    private int count;
    private final long[] matched = new long[MOST_MEMBERS_OF_CHUNK / Long.SIZE + 1];
    private int[] ids = new int[Long.SIZE];
    private int[] positions = new int[ids.length];
    private int pending;

    /** The later ones have their numbers in place of their ids. */
    private int withIds;

    /** Null if the rows lie by another origin. */
    private final NumberDirectory directory;

    private final long[] hasAndMay = new long[2];

    /** The numbers that were last added, and their grades if they have any. */
    private LearntNumbers current;

    private NumberedGrades.OfEpoch grades;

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

    MemberHomes(Homes homes, HighestValues.Verdicts verdicts, NumberDirectory directory, LongConsumer charge) {
        this.directory = directory;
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

    /** Adds the members of one word of numbers. */
    void add(LearntNumbers numbers, int block, long keys) {
        if (pending + Long.SIZE > ids.length && ids.length < CHUNK_SIZE) {
            ids = Arrays.copyOf(ids, 4 * ids.length);
            positions = Arrays.copyOf(positions, ids.length);
        }
        if (pending + Long.SIZE > ids.length || count + Long.SIZE > MOST_MEMBERS_OF_CHUNK) {
            lookUp();
        }
        if (!numbers.equals(current)) {
            findIds();
            current = numbers;
            grades = verdicts == null || directory == null
                    ? null
                    : verdicts.byNumber().of(numbers, directory);
        }
        for (long left = undecidedAmong(block, keys); left != 0; left &= left - 1) {
            int bit = Long.numberOfTrailingZeros(left);
            ids[pending] = block << 6 | bit;
            positions[pending++] = count + Long.bitCount(keys & ~(-1L << bit));
        }
        count += Long.bitCount(keys);
    }

    /** In a loop of its own, where the cache misses overlap. */
    private void findIds() {
        int[] idOfNumber = withIds < pending ? current.ids() : null;
        for (; withIds < pending; withIds++) {
            ids[withIds] = idOfNumber[ids[withIds]];
        }
    }

    /** It notes those of the others that have rows. */
    private long undecidedAmong(int block, long keys) {
        // To fill a word's grades would cost a lone member more than they could save it.
        if (grades == null || Long.bitCount(keys) < LEAST_GRADED.value()) {
            return keys;
        }
        grades.decide(block, verdicts.grade(), hasAndMay);
        long has = verdicts.isOpenAbove() ? hasAndMay[0] : 0;
        long members = Long.compress(has, keys);
        matched[count >>> 6] |= members << count;
        matched[(count >>> 6) + 1] |= members >>> 1 >>> ~count;
        return keys & hasAndMay[1] & ~has;
    }

    /** Leaves the members that their keys' own bounds cannot decide. */
    private void decideByIds() {
        long[] has = new long[Math.ceilDiv(pending, Long.SIZE)];
        int[] kept = new int[pending];
        pending = verdicts.decide(ids, pending, has, kept);
        for (int word = 0; word < has.length; word++) {
            for (long left = has[word]; left != 0; left &= left - 1) {
                int position = positions[word << 6 | Long.numberOfTrailingZeros(left)];
                matched[position >>> 6] |= 1L << position;
            }
        }
        for (int i = 0; i < pending; i++) {
            positions[i] = positions[kept[i]];
        }
    }

    private void lookUp() {
        findIds();
        if (verdicts != null) {
            decideByIds();
        }
        int[] found = new int[pending];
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
        long[] own = Arrays.copyOf(matched, Math.ceilDiv(count, Long.SIZE));
        Arrays.fill(matched, 0, own.length, 0);
        chunks.add(new Chunk(count, own, verdicts == null ? null : Arrays.copyOf(positions, found.length), found));
        charge.accept((long) Long.BYTES * (own.length + found.length));
        Effort.spend(count + (long) Integer.BYTES * pending);
        count = 0;
        pending = 0;
        withIds = 0;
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
            long[] all = chunk.matched.clone();
            for (int i = 0; i < chunk.bits.length; i++) {
                int position = chunk.positions == null ? i : chunk.positions[i];
                all[position >>> 6] |= (words[chunk.bits[i] >>> 6] >>> chunk.bits[i] & 1) << position;
            }
            for (int word = 0; word < all.length; word++) {
                out.accept(first + Long.SIZE * word, all[word]);
            }
            first += chunk.size;
            Effort.spend(chunk.size);
        }
    }
}
