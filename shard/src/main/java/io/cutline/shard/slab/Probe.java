package io.cutline.shard.slab;

import io.cutline.core.cpu.Effort;
import java.util.BitSet;
import java.util.List;

/**
 * Finds the visible rows of some members in one slab after another. The bits of slots become masks of rows, so nothing is done for
 * each key. Conditions and visibility then clear bits, a batch of masks at a time. For one thread.
 */
public final class Probe {
    /** So few that what one step has fetched is still in the CPU's cache for the next. */
    private static final int MASKS_AT_ONCE = 256;

    private static final int ENTRIES_AT_ONCE = 64;

    /** It passes over so many words in turn, and jumps over more. */
    private static final int FEW_WORDS = 32;

    /** Takes rows and their members' handles, and says whether to go on. It may change both arrays. */
    public interface Matches {
        boolean accept(int[] rows, int[] handles, int count);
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
    private final long[] masks = new long[MASKS_AT_ONCE];
    private final int[] words = new int[MASKS_AT_ONCE];
    private final int[] entries = new int[MASKS_AT_ONCE];
    private final int[] slotsBefore = new int[MASKS_AT_ONCE];
    private int count;

    private final long[] scratch = new long[MASKS_AT_ONCE];
    private final int[] ahead = new int[ENTRIES_AT_ONCE];
    private final long[] chosen = new long[ENTRIES_AT_ONCE];
    private final long[] bounds = new long[ENTRIES_AT_ONCE];
    private final int mostRows;
    private final int[] rows;
    private final int[] handles;
    private final TailProbe tailProbe = new TailProbe();

    private SlabView slab;
    private Run run;
    private Wanted wanted;
    private List<MaskTest> tests;
    private Detail detail;
    private Matches out;
    private boolean hasUnread;
    private boolean more;

    /** By entry, those of its block's slots with rows, counted in turn, whose middle was passed over. Null unless middles are. */
    private long[] passedOver;

    private long visited;

    /** Keeps the loop that only fetches from being compiled away. */
    @SuppressWarnings("unused")
    private long fetched;

    /** @param mostRows how many it gives at once, which is at least 64 */
    public Probe(Sight sight, int mostRows) {
        this.sight = sight;
        this.members = sight.members();

        this.mostRows = mostRows;
        rows = new int[mostRows + 4];
        handles = new int[rows.length];
    }

    /** How many rows of the members' keys it has looked at. */
    public long visited() {
        return visited;
    }

    /** Gives the rows of the tail. Stops, and gives false, once the taker has. */
    public boolean tail(SlabView view, Wanted sought, Matches taker) {
        return view.tail.size() == 0
                || tailProbe.find(view, sought, sight, rows, handles, mostRows, (found, theirs, size) -> {
                    visited += size;
                    return taker.accept(found, theirs, size);
                });
    }

    /** The same for the rows of the run that pass some tests. */
    public boolean run(SlabView view, Wanted sought, List<MaskTest> conditions, Detail needed, Matches taker) {
        slab = view;
        run = view.run;
        wanted = sought;
        tests = conditions;
        detail = needed;
        out = taker;
        BitSet unread = (BitSet) run.table().present().clone();
        unread.andNot(members);
        hasUnread = !unread.isEmpty();
        more = true;
        count = 0;
        // A key's oldest or newest rows are the likeliest to pass, so the rest are read only if none of those did.
        passedOver = detail.compareTo(Detail.UNTIL_KEPT) >= 0 ? new long[wanted.count] : null;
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
            long sum = 0;
            for (int i = 0; i < some; i++) {
                sum += run.firsts((int) bounds[i] >>> 6);
            }
            fetched = sum;
            for (int i = 0; i < some; i++) {
                spread(ahead[i], chosen[i], bounds[i]);
            }
            Effort.spend(Long.BYTES * (long) some);
        }
        flush();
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
        for (int word = start >>> 6; (left | inside) != 0 && word <= last; word++) {
            long firsts = run.firsts(word);
            if ((firsts | inside) == 0 && last - word > FEW_WORDS) {
                word = run.nextWithFirsts(word);
                firsts = run.firsts(word);
            }
            ours &= firsts;
            long mask = Long.expand(left << 1 | inside, ours) - Long.expand(left, ours) - inside;
            inside = mask >>> 63;
            left = ours == -1 ? 0 : left >>> Long.bitCount(ours);
            mask &= word == last ? -1L >>> -end : -1;
            if (passedOver != null && firsts == 0 && word + 1 < last && run.firsts(word + 1) == 0) {
                passedOver[entry] |= inside << (before - 1);
                mask = 0;
            }
            int at = count;
            words[at] = word;
            masks[at] = mask;
            entries[at] = entry;
            slotsBefore[at] = before;
            count = at + (int) ((mask | -mask) >>> 63);
            if (count == MASKS_AT_ONCE) {
                flush();
            }
            before += Long.bitCount(firsts);
            ours = -1;
        }
    }

    private void flush() {
        if (more && count > 0) {
            if (hasUnread) {
                keepRead();
            }
            long seen = 0;
            for (int i = 0; i < count; i++) {
                seen += Long.bitCount(masks[i]);
            }
            visited += seen;
            Effort.spend(Integer.SIZE * (long) count);
            for (int i = 0; i < tests.size(); i++) {
                tests.get(i).keep(words, masks, count);
                dropEmpty();
            }
            slab.runEnds.keepVisible(words, masks, count, sight, scratch);
            if (detail == Detail.ANY_ROW) {
                keepFirstOfEachSlot();
            }
            for (int next = 0; next < count && more; ) {
                next = give(next);
            }
        }
        count = 0;
    }

    /** Clears the rows of members that are not read. */
    private void keepRead() {
        PackedColumn owners = run.table().members();
        for (int i = 0; i < count; i++) {
            long kept = 0;
            for (long left = masks[i]; left != 0; left &= left - 1) {
                int bit = Long.numberOfTrailingZeros(left);
                kept |= ~sight.of((int) owners.packed().get(words[i] << 6 | bit)) >>> 63 << bit;
            }
            masks[i] = kept;
        }
    }

    private void dropEmpty() {
        int kept = 0;
        for (int i = 0; i < count; i++) {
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

    /** Gives the rows of as many masks as fit, from this one on, and says which is next. */
    private int give(int from) {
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
