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

    // The sections that were chosen, their groups, and the strides in which the range begins and ends.
    private int[] sections = {};
    private int[] groups = {};
    private int[] firstStrides = {};
    private int[] lastStrides = {};
    private int count;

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
        sums = view.run.table().present().stream().allMatch(sight::has)
                ? view.run.retainSums(range.map(Range::column), columns)
                : null;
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
        for (int section = 0, entry = 0; section < sums.sections(); section++) {
            int from = sums.firstSlots[section];
            int to = sums.slotLimits[section];
            while (entry < wanted.count && wanted.blocks[entry] < from >>> 6) {
                entry++;
            }
            if (entry == wanted.count) {
 break;
}
            int code = wanted.blocks[entry] << 6 < to ? prevailingCode(wanted, left, entry, from, to) : -1;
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
        for (int entry = firstEntry; entry < wanted.count && wanted.blocks[entry] << 6 < to && wanted.blocks[entry] >= from >>> 6; entry++) {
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

    private void addStrides() {
        firstStrides = ArrayUtil.growNoCopy(firstStrides, count);
        lastStrides = ArrayUtil.growNoCopy(lastStrides, count);
        boolean fromFirst = sums.order == null || low == 0;
        boolean toLast = sums.order == null || high == sums.order.packing().highest();
        if (!fromFirst) {
            sums.findAbove(low - 1, sections, count, firstStrides);
        }
        if (!toLast) {
            sums.findAbove(high, sections, count, lastStrides);
        }
        // From here on, the strides that are wholly within the range are those after the first and before the last.
        for (int i = 0; i < count; i++) {
            int section = sections[i];
            firstStrides[i] = fromFirst ? sums.firstStrides[section] - 1 : firstStrides[i];
            lastStrides[i] = toLast ? sums.firstStrides[section + 1] : lastStrides[i];
            if (firstStrides[i] + 1 < lastStrides[i]) {
                added.addStrides(groups[i], sums, section, firstStrides[i] + 1, lastStrides[i]);
            }
        }
        for (int i = 0; i < count; i++) {
            listStride(i, firstStrides[i]);
            if (lastStrides[i] > firstStrides[i]) {
                listStride(i, lastStrides[i]);
            }
        }
        tally(added);
    }

    private void listStride(int chosen, int stride) {
        int section = sections[chosen];
        if (stride >= sums.firstStrides[section] && stride < sums.firstStrides[section + 1]) {
            int size = sums.rowsBefore(section, stride + 1) - sums.rowsBefore(section, stride);
            for (int position = 0; position < size; position++) {
                rows[pending] = sums.row(section, stride, position);
                rowGroups[pending++] = groups[chosen];
            }
            if (pending >= ROWS_AT_ONCE) {
                tally(added);
            }
        }
    }

    private void takeEnded() {
        for (int i = 0; i < count; i++) {
            int group = groups[i];
            slab.runEnds.forEachEnded(sums.firstRows[sections[i]], sums.rowLimits[sections[i]], sight, (word, ended) -> {
                for (long left = ended; left != 0; left &= left - 1) {
                    rows[pending] = word << 6 | Long.numberOfTrailingZeros(left);
                    rowGroups[pending++] = group;
                }
                if (pending >= ROWS_AT_ONCE) {
                    tally(taken);
                }
            });
        }
        tally(taken);
    }

    /** Of the pending rows, those within the range. */
    private void tally(Tally into) {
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
        into.addRows(slab.run.table(), rows, rowGroups, kept);
        Effort.spend((long) Long.BYTES * pending);
        visited += pending;
        pending = 0;
    }
}
