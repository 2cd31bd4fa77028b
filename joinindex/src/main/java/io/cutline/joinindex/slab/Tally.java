package io.cutline.joinindex.slab;

import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.column.CodeReader;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.apache.lucene.util.ArrayUtil;

/**
 * Counts rows, and sums some of their columns of integers, for groups that are numbered from 0. Whatever adds throws an {@link
 * ArithmeticException} if a sum may not fit in a long. For one thread.
 */
public final class Tally {
    private final List<Stored> columns;
    private final MemoryAccount memory;

    /** A group has its count of rows, and then for each column a sum and a count of NULLs. */
    private final int stride;

    private long[] cells = {};

    /** A bit for each group that has been added to. */
    private long[] used = {};

    private long[] values = {};

    public Tally(List<Stored> columns, MemoryAccount memory) {
        this.columns = columns;
        this.memory = memory;
        stride = 1 + 2 * columns.size();
    }

    public void makeRoom(int groups) {
        if (groups > Long.SIZE * used.length) {
            int words = Math.ceilDiv(groups + groups / 8, Long.SIZE);
            int length = Math.multiplyExact(Long.SIZE * words, stride);
            memory.add((long) Long.BYTES * (length - cells.length));
            used = Arrays.copyOf(used, words);
            cells = Arrays.copyOf(cells, length);
        }
    }

    public void addRows(Rows source, int[] rows, int[] groups, int count) {
        values = values.length < count ? new long[rows.length] : values;
        for (int i = 0; i < count; i++) {
            used[groups[i] >>> 6] |= 1L << groups[i];
            cells[stride * groups[i]]++;
        }
        for (int column = 0; column < columns.size(); column++) {
            CodeReader codes = source.codes(columns.get(column));
            codes.read(rows, count, values, 0);
            for (int i = 0, end = codes.hasNulls() ? count : 0; i < end; i++) {
                if (codes.isNull(rows[i])) {
                    values[i] = 0;
                    cells[sumAt(groups[i], column) + 1]++;
                }
            }
            addValues(column, groups, count);
        }
    }

    /** As {@link #addRows} for the rows of a run that some masks have, as in a {@link MaskTest}. Each mask has one group. */
    public void addMasks(SlabView slab, int[] words, long[] masks, int[] groups, int count) {
        values = values.length < count ? new long[words.length] : values;
        for (int i = 0; i < count; i++) {
            used[groups[i] >>> 6] |= 1L << groups[i];
            cells[stride * groups[i]] += Long.bitCount(masks[i]);
        }
        for (int column = 0; column < columns.size(); column++) {
            PackedColumn codes = slab.run.table().codes(columns.get(column));
            for (int i = 0, end = codes.hasNulls() ? count : 0; i < end; i++) {
                cells[sumAt(groups[i], column) + 1] += Long.bitCount(masks[i] & codes.nullsOf(words[i]));
            }
            codes.sum(words, masks, count, values);
            addValues(column, groups, count);
        }
    }

    private void addValues(int column, int[] groups, int count) {
        for (int i = 0; i < count; i++) {
            int at = sumAt(groups[i], column);
            cells[at] = Math.addExact(cells[at], values[i]);
        }
    }

    /**
     * Adds the rows of some strides of each of some sections.
     *
     * @param bounds as for {@link RunningSums#sums}
     */
    void addStrides(RunningSums sums, int[] sections, int[] bounds, int[] groups, int count) {
        values = ArrayUtil.growNoCopy(values, 2 * count);
        for (int i = 0; i < count; i++) {
            used[groups[i] >>> 6] |= 1L << groups[i];
            cells[stride * groups[i]] +=
                    sums.rowsBefore(sections[i], bounds[2 * i + 1]) - sums.rowsBefore(sections[i], bounds[2 * i]);
        }
        for (int column = 0; column < columns.size(); column++) {
            sums.sums(columns.get(column), bounds, count, values);
            addValues(column, groups, count);
            sums.nulls(columns.get(column), bounds, count, values);
            for (int i = 0; i < count; i++) {
                cells[sumAt(groups[i], column) + 1] += values[i];
            }
        }
    }

    /** Takes away the rows of another, which it has all been given, and empties that. A group that is left no rows is gone. */
    public void subtract(Tally other) {
        other.drain(group -> {
            for (int cell = stride * group; cell < stride * (group + 1); cell++) {
                cells[cell] = Math.subtractExact(cells[cell], other.cells[cell]);
            }
        });
        // Whole strides and the rows that correct them may come to nothing.
        for (int word = 0; word < used.length; word++) {
            for (long left = used[word]; left != 0; left &= left - 1) {
                used[word] ^= rows(word << 6 | Long.numberOfTrailingZeros(left)) == 0 ? Long.lowestOneBit(left) : 0;
            }
        }
    }

    /** Adds a group of another so many times to one of its own. */
    public void addTimes(int group, Tally other, int itsGroup, long times) {
        makeRoom(group + 1);
        used[group >>> 6] |= 1L << group;
        for (int cell = 0; cell < stride; cell++) {
            cells[stride * group + cell] = Math.addExact(
                    cells[stride * group + cell], Math.multiplyExact(other.cells[stride * itsGroup + cell], times));
        }
    }

    /** Adds one group to another, and empties it. */
    void merge(int group, int into) {
        if ((used[group >>> 6] >>> group & 1) != 0) {
            for (int cell = 0; cell < stride; cell++) {
                cells[stride * into + cell] = Math.addExact(cells[stride * into + cell], cells[stride * group + cell]);
                cells[stride * group + cell] = 0;
            }
            used[group >>> 6] &= ~(1L << group);
            used[into >>> 6] |= 1L << into;
        }
    }

    private int sumAt(int group, int column) {
        return stride * group + 1 + 2 * column;
    }

    public long rows(int group) {
        return cells[stride * group];
    }

    /** How many of the group's rows are not NULL there. */
    public long count(int group, int column) {
        return rows(group) - cells[sumAt(group, column) + 1];
    }

    public long sum(int group, int column) {
        return cells[sumAt(group, column)];
    }

    /** Gives each group that has rows, in rising order, and empties it once that returns. */
    public void drain(IntConsumer each) {
        for (int word = 0; word < used.length; word++) {
            if (used[word] != 0) {
                for (long left = used[word]; left != 0; left &= left - 1) {
                    each.accept(word << 6 | Long.numberOfTrailingZeros(left));
                }
                used[word] = 0;
                Arrays.fill(cells, stride * Long.SIZE * word, stride * Long.SIZE * (word + 1), 0);
            }
        }
    }
}
