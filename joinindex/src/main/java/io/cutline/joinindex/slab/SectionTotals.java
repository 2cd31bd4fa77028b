package io.cutline.joinindex.slab;

import io.cutline.core.cpu.Effort;
import io.cutline.shard.column.Packing;
import java.util.List;
import java.util.Optional;
import org.apache.lucene.util.ArrayUtil;

/** Totals those sections of {@link RunningSums} of which a scan wants nearly every slot, with one code. For one thread. */
public final class SectionTotals {
    private static final int ROWS_AT_ONCE = 1024;

    /** The slots that are not wanted must be read and taken away, so they are no more than one in this many. */
    private static final int SLOTS_PER_UNWANTED = 4;

    private final Sight sight;
    private final List<Stored> columns;
    private final boolean byCode;
    private final Tally added;
    private final Tally taken;

    // The sections that were chosen, their groups, and where the range begins and ends among the rows that each lists.
    private int[] sections = {};
    private int[] groups = {};
    private int[] starts = {};
    private int[] ends = {};
    private int count;

    /** For each, the strides whose beginnings are nearest to those two. */
    private int[] strides = {};

    // Rows that are yet to be tested and tallied.
    private final int[] rows = new int[ROWS_AT_ONCE + Long.SIZE];
    private final int[] rowGroups = new int[rows.length];
    private final long[] codes = new long[rows.length];
    private int pending;

    private SlabView slab;
    private RunningSums sums;

    // The range, as packed codes.
    private long low;
    private long high;

    private long visited;

    /** The codes of a column from one to another. */
    public record Range(Stored column, long low, long high) {}

    /**
     * What is still to be read of the run.
     *
     * @param rest its rows are to be added
     * @param surplus its rows are to be taken away
     */
    public record Remainder(Wanted rest, Wanted surplus) {}

    /**
     * @param byCode whether a member's group is its code plus one, and not 0
     * @param taken gets what is to be taken away from {@code added}
     */
    public SectionTotals(Sight sight, List<Stored> columns, boolean byCode, Tally added, Tally taken) {
        this.sight = sight;
        this.columns = columns;
        this.byCode = byCode;
        this.added = added;
        this.taken = taken;
    }

    /** How many rows it has read. */
    public long visited() {
        return visited;
    }

    /**
     * Empty unless the run has such sums, and the scan reads all its shards.
     *
     * @param wanted sections are found only as far as it is sorted
     * @param mostGroups a section whose group would not be below this is left to be read
     */
    public Optional<Remainder> total(SlabView view, Wanted wanted, Optional<Range> range, int mostGroups) {
        sums = sight.hasAll(view.run.table().present()) ? view.run.retainSums(range.map(Range::column), columns) : null;
        if (sums == null) {
            return Optional.empty();
        }
        try (NativeMemory _ = sums.memory) {
            slab = view;
            if (!range.map(this::pack).orElse(true)) {
                return Optional.empty();
            }
            Remainder remainder = choose(wanted, mostGroups);
            addStrides();
            takeEnded();
            return Optional.of(remainder);
        }
    }

    /** False if no row is within it, which the run's own tests find as quickly. */
    private boolean pack(Range range) {
        long from = Math.max(range.low, sums.order.min());
        long to = Math.min(range.high, sums.order.max());
        Packing packing = sums.order.packing();
        low = from > to ? 1 : packing.atLeast(from);
        high = from > to ? 0 : packing.atMost(to);
        return Long.compareUnsigned(low, high) <= 0;
    }

    private Remainder choose(Wanted wanted, int mostGroups) {
        count = 0;
        long[] left = wanted.openSlots();
        Wanted surplus = wanted.none();
        for (int section = 0, entry = 0; entry < wanted.count; section++) {
            section = sums.sectionAfter(wanted.blocks[entry] << 6, section);
            if (section == sums.sections()) {
                break;
            }
            int from = sums.firstSlots[section];
            int to = sums.slotLimits[section];
            while (entry < wanted.count && wanted.blocks[entry] < from >>> 6) {
                entry++;
            }
            int code = prevailingCode(wanted, left, entry, from, to);
            if (code >= 0 && (!byCode || code + 1 < mostGroups)) {
                cover(wanted, left, entry, from, to, code, surplus);
                sections = ArrayUtil.grow(sections, count + 1);
                groups = ArrayUtil.grow(groups, count + 1);
                sections[count] = section;
                groups[count++] = byCode ? code + 1 : 0;
                added.makeRoom(groups[count - 1] + 1);
                taken.makeRoom(groups[count - 1] + 1);
            }
        }
        return new Remainder(wanted.withOnly(left), surplus);
    }

    /** The code with which about enough of these slots are wanted, or -1. It votes, so a wrong guess costs only time. */
    private static int prevailingCode(Wanted wanted, long[] left, int firstEntry, int from, int to) {
        int code = -1;
        int lead = 0;
        for (int entry = firstEntry;
                entry < wanted.count && wanted.blocks[entry] << 6 < to && wanted.blocks[entry] >= from >>> 6;
                entry++) {
            int slots = Long.bitCount(left[entry] & BitRanges.within(wanted.blocks[entry], from, to));
            lead += wanted.codes[entry] == code ? slots : -slots;
            if (lead < 0) {
                code = wanted.codes[entry];
                lead = -lead;
            }
        }
        return lead >= to - from - (to - from) / SLOTS_PER_UNWANTED ? code : -1;
    }

    /** Takes one member with this code from each of the slots. Those that have none are surplus. */
    private void cover(Wanted wanted, long[] left, int firstEntry, int from, int to, int code, Wanted surplus) {
        for (int block = from >>> 6, entry = firstEntry; block << 6 < to; block++) {
            long missing = BitRanges.within(block, from, to);
            for (; entry < wanted.count && wanted.blocks[entry] == block; entry++) {
                long found = wanted.codes[entry] == code ? left[entry] & missing : 0;
                left[entry] ^= found;
                missing ^= found;
            }
            if (missing != 0) {
                surplus.add(block, missing, code, 0);
            }
        }
    }

    /** Each end of the range is rounded to the nearer end of its stride, and the rows between are read to make up for that. */
    private void addStrides() {
        starts = ArrayUtil.growNoCopy(starts, count);
        ends = ArrayUtil.growNoCopy(ends, count);
        for (int i = 0; i < count; i++) {
            starts[i] = 0;
            ends[i] = sums.listed[sections[i]];
        }
        if (sums.order != null && low != 0) {
            sums.countThrough(low - 1, sections, count, starts);
        }
        if (sums.order != null && high != sums.order.packing().highest()) {
            sums.countThrough(high, sections, count, ends);
        }
        strides = ArrayUtil.growNoCopy(strides, 2 * count);
        for (int i = 0; i < count; i++) {
            strides[2 * i] = nearestStride(i, starts[i]);
            strides[2 * i + 1] = nearestStride(i, ends[i]);
        }
        added.addStrides(sums, sections, strides, groups, count);
        for (Tally into : List.of(added, taken)) {
            for (int i = 0; i < count; i++) {
                int start = sums.rowsBefore(sections[i], strides[2 * i]);
                int end = sums.rowsBefore(sections[i], strides[2 * i + 1]);
                boolean adds = into.equals(added);
                list(i, adds ? starts[i] : start, adds ? start : starts[i]);
                list(i, adds ? end : ends[i], adds ? ends[i] : end);
                if (pending >= ROWS_AT_ONCE) {
                    tally(into);
                }
            }
            tally(into);
        }
    }

    /** The one that begins nearest to a position among a section's rows, or the one after its last. */
    private int nearestStride(int chosen, int position) {
        int section = sections[chosen];
        return position == sums.listed[section]
                ? sums.firstStrides[section + 1]
                : sums.firstStrides[section] + (position + RunningSums.STRIDE / 2) / RunningSums.STRIDE;
    }

    /** Has the rows between two positions of a section tallied, if there are any. */
    private void list(int chosen, int from, int to) {
        for (int position = from; position < to; position++) {
            rows[pending] = sums.row(sections[chosen], position);
            rowGroups[pending++] = groups[chosen];
        }
    }

    private void takeEnded() {
        for (int i = 0; i < count; i++) {
            int group = groups[i];
            slab.runEnds.forEachEnded(
                    sums.firstRows[sections[i]], sums.rowLimits[sections[i]], sight, (word, ended) -> {
                        for (long left = ended; left != 0; left &= left - 1) {
                            rows[pending] = word << 6 | Long.numberOfTrailingZeros(left);
                            rowGroups[pending++] = group;
                        }
                        if (pending >= ROWS_AT_ONCE) {
                            takeThoseInRange();
                        }
                    });
        }
        takeThoseInRange();
    }

    private void takeThoseInRange() {
        int kept = pending;
        if (sums.order != null) {
            sums.order.packed().read(rows, pending, codes, 0);
            kept = 0;
            for (int i = 0; i < pending; i++) {
                int row = rows[i];
                rows[kept] = row;
                rowGroups[kept] = rowGroups[i];
                kept += Long.compareUnsigned(codes[i] - low, high - low) <= 0 && !sums.order.isNull(row) ? 1 : 0;
            }
        }
        visited += pending - kept;
        pending = kept;
        tally(taken);
    }

    private void tally(Tally into) {
        into.addRows(slab.run.table(), rows, rowGroups, pending);
        Effort.spend((long) Long.BYTES * pending);
        visited += pending;
        pending = 0;
    }
}
