package io.cutline.core.expr.aggregate;

import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.knob.Knob;
import java.util.Arrays;
import java.util.List;

/**
 * {@link AggregateCall.Kind#DISTINCT_OFFSETS}. A group's offsets are first held in one long, then in a list, and then in a bitmap, so its
 * state never outgrows 8 kB. A list may have repeats until it is full.
 *
 * <p>A state is the exact count, then that long, and then the list or the bitmap as an array, or NULL. A list has four offsets to an
 * element, and is shorter than a bitmap.
 */
final class DistinctOffsets implements Accumulator {
    private static final int PER_LONG = Long.SIZE / Character.SIZE;
    private static final int BITMAP_WORDS = (1 << Character.SIZE) / Long.SIZE;
    private static final int FIRST_LIST = 16;
    private static final Knob LONGEST_LIST = new Knob("distinct_offsets.longest_list", 1024, FIRST_LIST);
    private static final int BYTES_PER_GROUP = 20;
    private static final int BYTES_PER_ARRAY = 16;

    private final AggregateCall call;

    /** How many offsets its long or its list has. */
    private int[] sizes = {};

    // A group uses the last of these that it has.
    private long[] few = {};
    private char[][] lists = {};
    private long[][] bitmaps = {};

    private long arrayBytes;

    /** All zeros between uses. */
    private long[] seen;

    DistinctOffsets(AggregateCall call) {
        if (call.filter() >= 0) {
            throw new IllegalArgumentException("it takes no filter: " + call);
        }
        this.call = call;
    }

    @Override
    public void add(Batch input, int[] groups, int groupCount) {
        makeRoom(groupCount);
        var column = (LongVector) input.column(call.args().getFirst());
        long[] values = column.values();
        boolean[] nulls = column.nulls();
        for (int row = 0; row < values.length; row++) {
            if (groups[row] >= 0 && (nulls == null || !nulls[row])) {
                add(groups[row], (char) values[row]);
            }
        }
    }

    private void add(int group, char offset) {
        long[] bitmap = bitmaps[group];
        char[] list = lists[group];
        if (bitmap != null) {
            bitmap[offset >>> 6] |= 1L << offset;
        } else if (list != null && sizes[group] < list.length) {
            list[sizes[group]++] = offset;
        } else {
            addBeyond(group, offset);
        }
    }

    /** For a group whose list is full, or that has none. */
    private void addBeyond(int group, char offset) {
        if (lists[group] == null) {
            for (int i = 0; i < sizes[group]; i++) {
                if (offsetAt(few[group], i) == offset) {
                    return;
                }
            }
            if (sizes[group] < PER_LONG) {
                few[group] |= (long) offset << (Character.SIZE * sizes[group]++);
                return;
            }
            resize(group, FIRST_LIST);
        } else if (2 * dropRepeats(group) > lists[group].length) {
            resize(group, 4 * lists[group].length);
        }
        add(group, offset);
    }

    private static char offsetAt(long four, int position) {
        return (char) (four >>> (Character.SIZE * position));
    }

    /** Gives the group a list with so much room or, if that is too long, a bitmap. */
    private void resize(int group, int room) {
        char[] old = lists[group];
        int size = sizes[group];
        arrayBytes -= old == null ? 0 : BYTES_PER_ARRAY + (long) Character.BYTES * old.length;
        if (room > LONGEST_LIST.value()) {
            lists[group] = null;
            bitmaps[group] = new long[BITMAP_WORDS];
            arrayBytes += BYTES_PER_ARRAY + Long.BYTES * BITMAP_WORDS;
        } else {
            lists[group] = new char[room];
            arrayBytes += BYTES_PER_ARRAY + (long) Character.BYTES * room;
        }
        sizes[group] = 0;
        for (int i = 0; i < size; i++) {
            add(group, old == null ? offsetAt(few[group], i) : old[i]);
        }
        few[group] = 0;
    }

    /** Gives the list's new size. */
    private int dropRepeats(int group) {
        if (seen == null) {
            seen = new long[BITMAP_WORDS];
        }
        long[] bits = seen;
        char[] list = lists[group];
        int kept = 0;
        for (int i = 0, size = sizes[group]; i < size; i++) {
            char offset = list[i];
            list[kept] = offset;
            kept += (int) (~bits[offset >>> 6] >>> offset) & 1;
            bits[offset >>> 6] |= 1L << offset;
        }
        for (int i = 0; i < kept; i++) {
            bits[list[i] >>> 6] = 0;
        }
        sizes[group] = kept;
        return kept;
    }

    @Override
    public void merge(List<Vector> state, int[] groups, int groupCount) {
        makeRoom(groupCount);
        long[] counts = ((LongVector) state.get(0)).values();
        long[] theirFew = ((LongVector) state.get(1)).values();
        for (int row = 0; row < counts.length; row++) {
            if (groups[row] >= 0 && counts[row] > 0) {
                long[] words = state.get(2).get(row) instanceof SqlArray array
                        ? ((LongVector) array.elements()).values()
                        : new long[] {theirFew[row]};
                merge(groups[row], words, (int) counts[row]);
            }
        }
    }

    private void merge(int group, long[] words, int count) {
        boolean isBitmap = words.length == BITMAP_WORDS;
        int room = lists[group] == null ? PER_LONG : lists[group].length;
        if (bitmaps[group] == null && (isBitmap || count > room)) {
            resize(group, isBitmap ? Integer.MAX_VALUE : Math.max(FIRST_LIST, sizes[group] + count));
        }
        long[] own = bitmaps[group];
        for (int word = 0; isBitmap && word < BITMAP_WORDS; word++) {
            own[word] |= words[word];
        }
        for (int i = 0; !isBitmap && i < count; i++) {
            add(group, offsetAt(words[i / PER_LONG], i % PER_LONG));
        }
    }

    @Override
    public List<Type> stateTypes() {
        return List.of(Type.BIGINT, Type.BIGINT, Type.BIGINT.array());
    }

    @Override
    public List<Vector> state(int groupCount) {
        Vector counts = result(groupCount);
        Object[] arrays = new Object[groupCount];
        for (int group = 0; group < groupCount; group++) {
            long[] words = bitmaps[group] != null ? bitmaps[group].clone() : packed(lists[group], sizes[group]);
            arrays[group] = words == null ? null : new SqlArray(new LongVector(Type.BIGINT, words, null));
        }
        return List.of(
                counts, CountingAccumulator.bigints(few, groupCount), new ObjectVector(Type.BIGINT.array(), arrays));
    }

    private static long[] packed(char[] list, int size) {
        if (list == null) {
            return null;
        }
        long[] words = new long[Math.ceilDiv(size, PER_LONG)];
        for (int i = 0; i < size; i++) {
            words[i / PER_LONG] |= (long) list[i] << (Character.SIZE * (i % PER_LONG));
        }
        return words;
    }

    @Override
    public Vector result(int groupCount) {
        makeRoom(groupCount);
        long[] counts = new long[groupCount];
        for (int group = 0; group < groupCount; group++) {
            counts[group] = bitmaps[group] != null
                    ? bitsIn(bitmaps[group])
                    : lists[group] != null ? dropRepeats(group) : sizes[group];
        }
        return new LongVector(Type.BIGINT, counts, null);
    }

    private static int bitsIn(long[] words) {
        int count = 0;
        for (long word : words) {
            count += Long.bitCount(word);
        }
        return count;
    }

    private void makeRoom(int groupCount) {
        if (groupCount > sizes.length) {
            sizes = Arrays.copyOf(sizes, Math.max(groupCount, 2 * sizes.length));
            few = Arrays.copyOf(few, sizes.length);
            lists = Arrays.copyOf(lists, sizes.length);
            bitmaps = Arrays.copyOf(bitmaps, sizes.length);
        }
    }

    @Override
    public long sizeInBytes() {
        return (long) BYTES_PER_GROUP * sizes.length + arrayBytes;
    }
}
