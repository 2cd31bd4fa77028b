package io.cutline.joinindex.slab;

import io.cutline.shard.column.CodeReader;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.apache.lucene.util.ArrayUtil;

/**
 * Two bounds on each key's highest value of one column, by the key's id. They tell most keys whether they have a row from some value on,
 * such as a recent one, without finding their homes.
 *
 * <p>A bound is a <i>grade</i>, which rises with the value. No row of the key has ever been above the upper. The lower is that of a row
 * which is in a run, and so visible to every reader, and it is cleared when any row of the key ends. Changes are made under the lock of
 * the {@link Slabs}, before any reader can be at the write that caused them. Readers take no lock.
 */
public final class HighestValues {
    private static final int GRADE_BITS = 16;
    private static final int TOP_GRADE = (1 << GRADE_BITS) - 1;
    private static final int SLOTS_AT_ONCE = 2048;

    final Stored column;

    /** Lower bounds rest on the rows of these members only. */
    final BitSet members;

    private final double lowest;
    private final double gradesPerValue;

    /** By id, the upper bound above the lower. The grade 0 is below every value. */
    private volatile int[] bounds = {};

    /** By slab, what stands for the run that it last read. Null until it has read one. */
    private final AtomicReferenceArray<Object> runs;

    private final NumberedGrades byNumber = new NumberedGrades(id -> byteOf(id < bounds.length ? bounds[id] : 0));

    /** Says of a key whether it has a row in some range. */
    public record Verdicts(int[] bounds, NumberedGrades byNumber, int grade, boolean isOpenAbove) {
        /**
         * Keeps, in place, the ids that it cannot decide, and counts them.
         *
         * @param matched gets a bit for the position of each that surely has a row
         * @param positions gets the position of each that is kept
         */
        int decide(int[] ids, int count, long[] matched, int[] positions) {
            int[] own = new int[count];
            for (int i = 0; i < count; i++) {
                own[i] = Integer.compareUnsigned(ids[i], bounds.length) < 0 ? bounds[ids[i]] : 0;
            }
            int sure = isOpenAbove ? grade : TOP_GRADE;
            int kept = 0;
            for (int first = 0; first < count; first += Long.SIZE) {
                long has = 0;
                long may = 0;
                for (int i = first, end = Math.min(count, first + Long.SIZE); i < end; i++) {
                    has |= (long) ((sure - (own[i] & TOP_GRADE)) >>> 31) << i;
                    may |= (long) ((grade - 1 - (own[i] >>> GRADE_BITS)) >>> 31) << i;
                }
                matched[first >>> 6] = has;
                for (long left = may & ~has; left != 0; left &= left - 1) {
                    positions[kept] = first + Long.numberOfTrailingZeros(left);
                    ids[kept] = ids[positions[kept]];
                    kept++;
                }
            }
            return kept;
        }
    }

    /** @param samples the column in some runs. Grades span what most of those do, and as much again above */
    HighestValues(Stored column, int slabs, BitSet members, List<PackedColumn> samples) {
        this.column = column;
        this.members = members;
        runs = new AtomicReferenceArray<>(slabs);
        double[] lows = samples.stream().mapToDouble(PackedColumn::min).sorted().toArray();
        double[] highs =
                samples.stream().mapToDouble(PackedColumn::max).sorted().toArray();
        lowest = samples.isEmpty() ? 0 : lows[lows.length / 2];
        gradesPerValue = TOP_GRADE / (2 * Math.max(1, samples.isEmpty() ? 0 : highs[highs.length / 2] - lowest));
    }

    private int gradeOf(long value) {
        return 1 + Math.clamp((long) (((double) value - lowest) * gradesPerValue), 0, TOP_GRADE - 1);
    }

    /** Null unless it has read every slab, and the reader reads every shard. */
    Verdicts within(SectionTotals.Range range, Sight sight) {
        for (int slab = 0; slab < runs.length(); slab++) {
            if (runs.get(slab) == null) {
                return null;
            }
        }
        // A lower bound that is set meanwhile is of a run that this reader can see, or of one that then turns it away.
        return members.stream().allMatch(sight::has)
                ? new Verdicts(bounds, byNumber, gradeOf(range.low()), range.high() == Long.MAX_VALUE)
                : null;
    }

    boolean hasRead(int slab, Run run) {
        return Objects.equals(runs.get(slab), run.identity);
    }

    void noteRow(int id, Rows source, int row) {
        CodeReader codes = source.codes(column);
        if (codes != null && !codes.isNull(row)) {
            long[] value = new long[1];
            codes.read(new int[] {row}, 1, value, 0);
            raise(id, gradeOf(value[0]), 0);
        }
    }

    private void raise(int id, int upper, int lower) {
        if (id >= bounds.length) {
            bounds = ArrayUtil.grow(bounds, id + 1);
        }
        int[] all = bounds;
        set(id, Math.max(all[id] >>> GRADE_BITS, upper) << GRADE_BITS | Math.max(all[id] & TOP_GRADE, lower));
    }

    private void set(int id, int both) {
        int[] all = bounds;
        int before = all[id];
        all[id] = both;
        if (before != both && byteOf(before) != byteOf(both)) {
            byNumber.noteChange(id);
        }
    }

    private static int byteOf(int both) {
        return NumberedGrades.byteOf(both >>> GRADE_BITS, both & TOP_GRADE);
    }

    void noteEnd(int id) {
        int[] all = bounds;
        if (id < all.length) {
            set(id, all[id] & ~TOP_GRADE);
        }
    }

    /**
     * Takes in a slab's rows. No key moves meanwhile, and the caller has retained the run's memory.
     *
     * @param lock that of the slabs
     */
    void read(int number, SlabView slab, Slots slots, Object lock, Runnable checkpoint) {
        Run run = slab.run;
        PackedColumn values = run.table().codes(column);
        int[] slotOfRow = values == null ? new int[0] : run.slots();
        int[] highestRows = new int[SLOTS_AT_ONCE];
        int[] fetched = new int[SLOTS_AT_ONCE];
        for (int row = 0; row < slotOfRow.length; ) {
            checkpoint.run();
            int count = 0;
            while (row < slotOfRow.length && count < SLOTS_AT_ONCE) {
                int best = -1;
                long highest = Long.MIN_VALUE;
                for (int slot = slotOfRow[row]; row < slotOfRow.length && slotOfRow[row] == slot; row++) {
                    long value = values.get(row);
                    if (value >= highest && !values.isNull(row)) {
                        best = row;
                        highest = value;
                    }
                }
                highestRows[count] = best;
                count += best >= 0 && !slots.vacated.has(slotOfRow[best]) ? 1 : 0;
            }
            // The cache misses are taken where they overlap, and before writes have to wait.
            int[] known = bounds;
            for (int i = 0; i < count; i++) {
                int id = slots.id(slotOfRow[highestRows[i]]);
                fetched[i] = id < known.length ? known[id] : 0;
            }
            synchronized (lock) {
                for (int i = 0; i < count; i++) {
                    int best = highestRows[i];
                    int grade = gradeOf(values.get(best));
                    // Its upper bound can only have risen since. To miss a lower one that has just been cleared costs
                    // only time.
                    if ((fetched[i] & TOP_GRADE) >= grade) {
                        continue;
                    }
                    boolean isSure = !slab.runEnds.isMarked(best)
                            && members.get(RowName.member(run.table().name(best)));
                    raise(slots.id(slotOfRow[best]), grade, isSure ? grade : 0);
                }
            }
        }
        synchronized (lock) {
            for (int row = 0; row < slab.tail.size(); row++) {
                noteRow(slots.id(slab.tail.keys()[row]), slab.tail, row);
            }
        }
        runs.set(number, run.identity);
    }

    long bytes() {
        return 4L * bounds.length + byNumber.bytes();
    }
}
