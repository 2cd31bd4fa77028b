package io.cutline.joinindex.slab;

import io.cutline.core.cpu.Effort;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Finds the visible rows of some members in one slab after another. The bits of slots become masks of rows, so nothing is done for
 * each key. Conditions and visibility then clear bits, a batch of masks at a time. For one thread.
 */
public final class Probe {
    /** So few that what one step has fetched is still in the CPU's cache for the next. */
    private static final int MASKS_AT_ONCE = 256;

    /** A block has a mask for each word in which a slot starts, and for its last, beside those within long slots. */
    private static final int MOST_MASKS = MASKS_AT_ONCE + Long.SIZE + 2;

    private static final int ENTRIES_AT_ONCE = 128;

    /** It passes over so many words in turn, and jumps over more. */
    private static final int FEW_WORDS = 16;

    /** Takes rows and their members' handles, and says whether to go on. It may change both arrays. */
    public interface Matches {
        boolean accept(int[] rows, int[] handles, int count);
    }

    /** The same for masks of rows, as in a {@link MaskTest}. None is empty, and each has one handle, which tells only its members' code. */
    public interface Masks {
        boolean accept(int[] words, long[] masks, int[] handles, int count);
    }

    /** How much its taker needs. */
    public enum Detail {
        /** Every row, and only its member's code. */
        CODES,
        /** Every row, and its member. */
        MEMBERS,
        /** Rows of each member until it has {@linkplain Wanted#keepFirsts kept} one. */
        UNTIL_KEPT,
        /** The same, and it keeps any. */
        ANY_ROW
    }

    private final Sight sight;
    private final BitSet members;

    // For each mask: which 64 rows it is of, for which entry, and how many slots of that entry's block have rows before
    // those.
    private final long[] masks = new long[MOST_MASKS];
    private final int[] words = new int[MOST_MASKS];
    private final int[] entries = new int[MOST_MASKS];
    private final int[] slotsBefore = new int[MOST_MASKS];
    private int count;

    private final long[] scratch = new long[MOST_MASKS];
    private final int[] ahead = new int[ENTRIES_AT_ONCE];
    private final long[] chosen = new long[ENTRIES_AT_ONCE];
    private final long[] bounds = new long[ENTRIES_AT_ONCE];
    private final int mostRows;
    private final int[] rows;
    private final int[] handles;
    private final TailProbe tailProbe;

    private SlabView slab;
    private Run run;
    private Wanted wanted;
    private List<MaskTest> tests;

    /** Does what is wanted with the masks that have passed. */
    private Runnable ending;

    /** A bit for each member that is read. Null if the run has no others. */
    private long[] read;

    private boolean more;

    /** By entry, those of its block's slots with rows, counted in turn, whose middle was passed over. Null unless middles are. */
    private long[] passedOver;

    private long visited;

    /** Keeps the loop that only fetches from being compiled away. */
    @SuppressWarnings("unused")
    private long fetched;

    /** @param mostRows how many it gives at once, which is at least 512 */
    public Probe(Sight sight, int mostRows) {
        this.sight = sight;
        this.members = sight.members();

        this.mostRows = mostRows;
        rows = new int[mostRows + 4];
        handles = new int[rows.length];
        tailProbe = new TailProbe(sight, rows, handles);
    }

    /** How many rows of the members' keys it has looked at, less those that it found to be of shards that are not read. */
    public long visited() {
        return visited;
    }

    /** Gives the rows of the tail. Stops, and gives false, once the taker has. */
    public boolean tail(SlabView view, Wanted sought, Matches taker) {
        return tail(view, sought, _ -> true, taker);
    }

    /** The same, but it may leave out the rows of the {@linkplain SlabView#zonesWithin zones} that fail a test. */
    public boolean tail(SlabView view, Wanted sought, IntPredicate zones, Matches taker) {
        return view.tail.size() == 0
                || tailProbe.find(view, sought, zones, (found, theirs, size) -> {
                    visited += size;
                    return taker.accept(found, theirs, size);
                });
    }

    /** The same for the rows of the run that pass some tests. */
    public boolean run(SlabView view, Wanted sought, List<MaskTest> conditions, Detail detail, Matches taker) {
        return search(view, sought, conditions, detail.compareTo(Detail.UNTIL_KEPT) >= 0, () -> give(detail, taker));
    }

    /** The same, without listing the rows. */
    public boolean masks(SlabView view, Wanted sought, List<MaskTest> conditions, Masks taker) {
        return search(view, sought, conditions, false, () -> {
            for (int i = 0; i < count; i++) {
                handles[i] = entries[i] << 6;
            }
            more = taker.accept(words, masks, handles, count);
        });
    }

    /** {@linkplain Wanted#keepFirsts Leaves out} the members that have such a row, 64 rows at a time. */
    public void leaveOutMatched(SlabView view, Wanted sought, List<MaskTest> conditions) {
        search(view, sought, conditions, true, this::leaveOutSlots);
    }

    private boolean search(SlabView view, Wanted sought, List<MaskTest> conditions, boolean oneEach, Runnable taker) {
        slab = view;
        run = view.run;
        wanted = sought;
        tests = conditions;
        ending = taker;
        BitSet present = run.table().present();
        BitSet unread = (BitSet) present.clone();
        unread.andNot(members);
        read = unread.isEmpty()
                ? null
                : Arrays.copyOf(members.toLongArray(), Math.ceilDiv(present.length(), Long.SIZE));
        more = true;
        count = 0;
        // A key's oldest or newest rows are the likeliest to pass, so the rest are read only if none of those did.
        passedOver = oneEach ? new long[wanted.count] : null;
        spreadAll();
        long[] middles = passedOver;
        passedOver = null;
        for (int entry = 0; middles != null && entry < middles.length && more; entry++) {
            if (middles[entry] != 0) {
                int block = wanted.blocks[entry];
                spread(
                        entry,
                        middles[entry] & Long.compress(wanted.open(entry), run.withRows(block)),
                        run.bounds(block));
            }
        }
        flush();
        return more;
    }

    /** The first two loops only fetch, so that their cache misses overlap. */
    private void spreadAll() {
        int blocks = run.blocks();
        for (int first = 0; first < wanted.count && blocks > 0 && more; first += ENTRIES_AT_ONCE) {
            int some = Math.min(ENTRIES_AT_ONCE, wanted.count - first);
            for (int i = 0; i < some; i++) {
                ahead[i] = first + i;
            }
            for (int i = 0; i < tests.size(); i++) {
                some = tests.get(i).keepEntries(wanted.blocks, ahead, some);
            }
            for (int i = 0; i < some; i++) {
                int block = Math.min(wanted.blocks[ahead[i]], blocks - 1);
                long inRun = (long) (wanted.blocks[ahead[i]] - blocks) >> 63;
                chosen[i] = Long.compress(wanted.open(ahead[i]) & inRun, run.withRows(block));
                bounds[i] = run.bounds(block);
            }
            some = keepChosen(some);
            long sum = 0;
            for (int i = 0; i < some; i++) {
                sum += run.firsts((int) bounds[i] >>> 6) + run.firsts((int) (bounds[i] >>> Integer.SIZE) >>> 6);
            }
            fetched = sum;
            for (int i = 0; i < some; i++) {
                spread(ahead[i], chosen[i], bounds[i]);
            }
            Effort.spend(Long.BYTES * (long) some);
        }
        flush();
    }

    /** Where members lie apart, many entries have no rows, and each would cost a cache miss. */
    private int keepChosen(int some) {
        int kept = 0;
        for (int i = 0; i < some; i++) {
            long slots = chosen[i];
            ahead[kept] = ahead[i];
            bounds[kept] = bounds[i];
            chosen[kept] = slots;
            kept += (int) ((slots | -slots) >>> 63);
        }
        return kept;
    }

    /**
     * Puts a bit at the first row of each chosen slot, and another at the first row of the slot after it. Their difference is the rows
     * between.
     *
     * @param slots a bit for each of the block's slots that have rows, in turn
     */
    private void spread(int entry, long slots, long blockBounds) {
        int start = (int) blockBounds;
        int end = (int) (blockBounds >>> Integer.SIZE);
        int last = (end - 1) >>> 6;
        long left = slots;
        long inside = 0;
        long ours = -1L << start;
        int before = -Long.bitCount(run.firsts(start >>> 6) & ~ours);
        int at = count;
        for (int word = start >>> 6; (left | inside) != 0 && word <= last; word++) {
            long firsts = run.firsts(word);
            if (firsts == 0 && word < last) {
                count = at;
                word = crossLongSlot(entry, before, word, last, inside != 0);
                at = count;
                firsts = run.firsts(word);
            }
            ours &= firsts;
            long mask = Long.expand(left << 1 | inside, ours) - Long.expand(left, ours) - inside;
            inside = mask >>> 63;
            left = ours == -1 ? 0 : left >>> Long.bitCount(ours);
            mask &= -1L >>> -end | (long) (word - last) >> 63;
            set(at, word, mask, entry, before);
            at += (int) ((mask | -mask) >>> 63);
            before += Long.bitCount(firsts);
            ours = -1;
        }
        count = at;
        if (at >= MASKS_AT_ONCE) {
            flush();
        }
    }

    private void set(int at, int word, long mask, int entry, int before) {
        words[at] = word;
        masks[at] = mask;
        entries[at] = entry;
        slotsBefore[at] = before;
    }

    /** Goes on from a word in which no slot starts to the next in which one does, or to the block's last, and gives that. */
    private int crossLongSlot(int entry, int before, int from, int last, boolean isChosen) {
        int to = from + 1;
        while (to < last && run.firsts(to) == 0) {
            int next = to - from < FEW_WORDS ? to + 1 : run.nextWithFirsts(to);
            to = next < 0 ? last : Math.min(next, last);
        }
        int word = isChosen ? from : to;
        if (passedOver != null && word + 1 < to) {
            passedOver[entry] |= 1L << (before - 1);
            word = to - 1;
        }
        for (; word < to && more; word++) {
            set(count++, word, -1, entry, before);
            if (count >= MASKS_AT_ONCE) {
                flush();
            }
        }
        return to;
    }

    private void flush() {
        if (more && count > 0) {
            visited += rowsInMasks();
            Effort.spend(Integer.SIZE * (long) count);
            for (int i = 0; i < tests.size(); i++) {
                tests.get(i).keep(words, masks, count);
                dropEmpty();
            }
            if (read != null) {
                visited -= rowsInMasks();
                run.table().members().packed().keepAmong(read, words, masks, count, scratch);
                visited += rowsInMasks();
            }
            slab.runEnds.keepVisible(words, masks, count, sight, scratch);
            dropEmpty();
            ending.run();
        }
        count = 0;
    }

    private int rowsInMasks() {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += Long.bitCount(masks[i]);
        }
        return sum;
    }

    private void dropEmpty() {
        int kept = 0;
        while (kept < count && masks[kept] != 0) {
            kept++;
        }
        for (int i = kept; i < count; i++) {
            long mask = masks[i];
            words[kept] = words[i];
            entries[kept] = entries[i];
            slotsBefore[kept] = slotsBefore[i];
            masks[kept] = mask;
            kept += (int) ((mask | -mask) >>> 63);
        }
        count = kept;
    }

    /** A subtraction clears the lowest bit among each slot's rows. Its last row is set first, so that nothing is borrowed from the next. */
    private void keepFirstOfEachSlot() {
        for (int i = 0; i < count; i++) {
            long firsts = run.firsts(words[i]);
            masks[i] &= ~((masks[i] | firsts >>> 1 | Long.MIN_VALUE) - (firsts | 1));
        }
    }

    /** An addition carries any bit among a slot's rows to the last of them. */
    private void leaveOutSlots() {
        for (int i = 0; i < count; i++) {
            long firsts = run.firsts(words[i]);
            long lasts = firsts >>> 1 | Long.MIN_VALUE;
            long matched = Long.compress(((masks[i] & ~lasts) + ~lasts) | masks[i], lasts);
            long inBlock = Long.rotateLeft(matched, slotsBefore[i] - 1 + (int) (firsts & 1));
            wanted.leaveOut(entries[i], Long.expand(inBlock, run.withRows(wanted.blocks[entries[i]])));
        }
    }

    private void give(Detail detail, Matches out) {
        if (detail == Detail.ANY_ROW) {
            keepFirstOfEachSlot();
        }
        for (int next = 0; next < count && more; ) {
            next = give(next, detail, out);
        }
    }

    /** Gives the rows of as many masks as fit, from this one on, and says which is next. */
    private int give(int from, Detail detail, Matches out) {
        int listed = 0;
        int next = from;
        for (; next < count && listed + Long.bitCount(masks[next]) <= mostRows; next++) {
            if (detail == Detail.CODES) {
                list(next, listed);
            } else {
                listWithSlots(next, listed);
            }
            listed += Long.bitCount(masks[next]);
        }
        more = listed == 0 || out.accept(rows, handles, listed);
        return next;
    }

    /** Four at a time, so that few branches are mispredicted. */
    private void list(int i, int from) {
        long mask = masks[i];
        int first = words[i] << 6;
        int handle = entries[i] << 6;
        int at = from;
        do {
            for (int step = 0; step < 4; step++, mask &= mask - 1) {
                rows[at + step] = first + Long.numberOfTrailingZeros(mask);
                handles[at + step] = handle;
            }
            at += 4;
        } while (mask != 0);
    }

    private void listWithSlots(int i, int from) {
        long firsts = run.firsts(words[i]);
        long withRows = run.withRows(wanted.blocks[entries[i]]);
        int first = words[i] << 6;
        int handle = entries[i] << 6;
        int before = slotsBefore[i] - 1;
        int at = from;
        for (long mask = masks[i]; mask != 0; mask &= mask - 1, at++) {
            int bit = Long.numberOfTrailingZeros(mask);
            int nth = before + Long.bitCount(firsts << ~bit);
            rows[at] = first + bit;
            handles[at] = handle | Long.numberOfTrailingZeros(Long.expand(1L << nth, withRows));
        }
    }
}
