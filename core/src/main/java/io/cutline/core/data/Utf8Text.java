package io.cutline.core.data;

import java.lang.invoke.VarHandle;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;

/**
 * A column of short texts as UTF-8, side by side. Text that is only passed on stays so from a segment to a client's socket, and no
 * string is made for it. It is immutable.
 */
public final class Utf8Text {
    /** No value has more bytes. So to repeat one for many rows, as a join does, cannot take much memory. */
    public static final int LONGEST = CodedText.LONGEST;

    /** What an array needs after the bytes that {@link #copy} is asked to read or write. */
    public static final int SLACK = 2 * Long.BYTES;

    /** So many rows of the longest values fit in one array. */
    static final int MOST_ROWS = (ArrayUtil.MAX_ARRAY_LENGTH - SLACK) / LONGEST;

    private static final VarHandle LONGS = BitUtil.VH_LE_LONG;

    private final byte[] bytes;

    /** Where each row starts, and then where the last one ends. A NULL row is empty. */
    private final int[] starts;

    /** Null if no row is NULL. */
    private final boolean[] nulls;

    private Utf8Text(byte[] bytes, int[] starts, boolean[] nulls) {
        assert starts[0] == 0 && starts[starts.length - 1] + SLACK <= bytes.length;
        this.bytes = bytes;
        this.starts = starts;
        this.nulls = nulls;
    }

    /** Copies a short value in steps of {@link #SLACK} bytes, which takes a third of the time of an exact copy. */
    public static void copy(byte[] source, int from, byte[] target, int to, int length) {
        copyStep(source, from, target, to);
        for (int done = SLACK; done < length; done += SLACK) {
            copyStep(source, from + done, target, to + done);
        }
    }

    /** It reads before it writes, since a value may be copied to just after itself. */
    private static void copyStep(byte[] source, int from, byte[] target, int to) {
        long first = (long) LONGS.get(source, from);
        long second = (long) LONGS.get(source, from + Long.BYTES);
        LONGS.set(target, to, first);
        LONGS.set(target, to + Long.BYTES, second);
    }

    public int rows() {
        return starts.length - 1;
    }

    /** All the values, and then {@link #SLACK} bytes or more that mean nothing. It must not be changed. */
    public byte[] bytes() {
        return bytes;
    }

    /** Where a row starts in {@link #bytes}, and the one before it ends. It may be {@link #rows}. */
    public int start(int row) {
        return starts[row];
    }

    /** The {@link #start} of each row, and then where the last one ends. It must not be changed. */
    public int[] starts() {
        return starts;
    }

    public int length(int row) {
        return starts[row + 1] - starts[row];
    }

    public boolean isNull(int row) {
        return nulls != null && nulls[row];
    }

    /** Null if no row is NULL. It must not be changed. */
    public boolean[] nulls() {
        return nulls;
    }

    String get(int row) {
        return isNull(row) ? null : new String(bytes, starts[row], length(row), StandardCharsets.UTF_8);
    }

    /** Whether two rows have the same value, or are both NULL. */
    public boolean same(int row, int other) {
        return length(row) == length(other)
                && isNull(row) == isNull(other)
                && Arrays.equals(bytes, starts[row], starts[row + 1], bytes, starts[other], starts[other + 1]);
    }

    /** The {@link String#hashCode} of a row that is not NULL. For ASCII it makes no string. */
    public int stringHash(int row) {
        int hash = 0;
        int all = 0;
        for (int at = starts[row], end = starts[row + 1]; at < end; at++) {
            hash = 31 * hash + bytes[at];
            all |= bytes[at];
        }
        return all >= 0 ? hash : get(row).hashCode();
    }

    /** Of a row's length and its first and last few bytes, unmixed. It suits only a cache, where collisions cost nothing. */
    long quickHash(int row) {
        int length = length(row);
        long first = (long) BitUtil.VH_LE_LONG.get(bytes, starts[row]);
        long ends = length < Long.BYTES
                ? first & ~(-1L << (Byte.SIZE * length))
                : 31 * first + (long) BitUtil.VH_LE_LONG.get(bytes, starts[row + 1] - Long.BYTES);
        return ends + length;
    }

    /** A run of equal values shares one string. */
    Object[] spell() {
        Object[] values = new Object[rows()];
        for (int row = 0; row < values.length; row++) {
            values[row] = row > 0 && same(row, row - 1) ? values[row - 1] : get(row);
        }
        return values;
    }

    /** As {@link Vector#gather}, for at most {@link #MOST_ROWS}. */
    Utf8Text gather(int[] rows, int count) {
        Builder picked = new Builder(count);
        picked.addRows(this, rows, count);
        return picked.finish();
    }

    Utf8Text slice(int from, int to) {
        int[] moved = new int[to - from + 1];
        for (int i = 0; i < moved.length; i++) {
            moved[i] = starts[from + i] - starts[from];
        }
        return new Utf8Text(
                Arrays.copyOfRange(bytes, starts[from], starts[to] + SLACK),
                moved,
                nulls == null ? null : Arrays.copyOfRange(nulls, from, to));
    }

    /** @param rows of all the parts, and at most {@link #MOST_ROWS} */
    static Utf8Text concat(List<Utf8Text> parts, int rows) {
        Builder all = new Builder(rows);
        all.makeRoom(0, parts.stream().mapToInt(part -> part.start(part.rows())).sum());
        parts.forEach(all::addAll);
        return all.finish();
    }

    /** What it takes of the heap as it is. */
    public long heapBytes() {
        return 64 + bytes.length + (long) Integer.BYTES * starts.length + (nulls == null ? 0 : nulls.length);
    }

    /** Appends rows, for one thread. */
    public static final class Builder {
        private byte[] bytes = new byte[SLACK];
        private int[] starts;
        private boolean[] nulls;
        private int rows;

        /** Keeps the compiler from dropping the reads that only fetch. */
        @SuppressWarnings("unused")
        private int fetched;

        public Builder(int expectedRows) {
            starts = new int[expectedRows + 1];
        }

        public int rows() {
            return rows;
        }

        /** The bytes of the rows from this one on. */
        public int bytesFrom(int row) {
            return starts[rows] - starts[row];
        }

        public int length(int row) {
            return starts[row + 1] - starts[row];
        }

        public void addNull() {
            makeRoom(1, 0);
            markNull(rows);
            end(0);
        }

        /** Adds a value. False, with nothing added, if it is too long. */
        public boolean add(byte[] utf8, int from, int length) {
            if (length > LONGEST) {
                return false;
            }
            makeRoom(1, length);
            if (from + length + SLACK <= utf8.length) {
                copy(utf8, from, bytes, starts[rows], length);
            } else {
                System.arraycopy(utf8, from, bytes, starts[rows], length);
            }
            end(length);
            return true;
        }

        /** Likewise, or adds NULL for null. */
        public boolean add(String value) {
            if (value == null) {
                addNull();
                return true;
            } else if (value.length() > LONGEST) {
                return false;
            }
            byte[] utf8 = value.getBytes(StandardCharsets.UTF_8);
            return add(utf8, 0, utf8.length);
        }

        /** Adds a row that the caller then writes into {@link #bytes}, at the place that this returns. */
        public int claim(int length) {
            assert length <= LONGEST;
            makeRoom(1, length);
            end(length);
            return starts[rows - 1];
        }

        /** Valid until the next row is added. */
        public byte[] bytes() {
            return bytes;
        }

        /** Adds an earlier row again. */
        void repeat(int row) {
            if (nulls != null && nulls[row]) {
                addNull();
            } else {
                int at = claim(length(row));
                System.arraycopy(bytes, starts[row], bytes, at, length(row));
            }
        }

        /** Adds some rows of a column, and NULL for a row of -1. Each step is a loop of its own, so that its cache misses overlap. */
        public void addRows(Utf8Text source, int[] picked, int count) {
            makeRoom(count, 0);
            int[] from = new int[count];
            int[] own = starts;
            int[] theirs = source.starts;
            int end = own[rows];
            for (int i = 0; i < count; i++) {
                int row = picked[i];
                if (row >= 0) {
                    from[i] = theirs[row];
                    end += theirs[row + 1] - from[i];
                }
                own[rows + i + 1] = end;
            }
            makeRoom(0, end - own[rows]);
            copyRows(source.bytes, from);
            boolean[] flags = Nulls.gather(source.nulls, picked, count);
            for (int i = 0; flags != null && i < count; i++) {
                if (flags[i]) {
                    markNull(rows + i);
                }
            }
            rows += count;
        }

        private void copyRows(byte[] source, int[] from) {
            byte[] target = bytes;
            int[] own = starts;
            int sum = 0;
            for (int first = 0; first < from.length; first += LONGEST) {
                int last = Math.min(from.length, first + LONGEST);
                for (int i = first; i < last; i++) {
                    sum += source[from[i]];
                }
                for (int i = first; i < last; i++) {
                    copy(source, from[i], target, own[rows + i], own[rows + i + 1] - own[rows + i]);
                }
            }
            fetched = sum;
        }

        public void addAll(Utf8Text source) {
            int length = source.start(source.rows());
            makeRoom(source.rows(), length);
            int base = starts[rows];
            System.arraycopy(source.bytes, 0, bytes, base, length);
            for (int row = 0; row < source.rows(); row++) {
                starts[rows + row + 1] = base + source.starts[row + 1];
            }
            for (int row = 0; source.nulls != null && row < source.rows(); row++) {
                if (source.nulls[row]) {
                    markNull(rows + row);
                }
            }
            rows += source.rows();
        }

        /** Forgets all but the first rows. */
        public void truncate(int kept) {
            assert kept <= rows;
            if (nulls != null) {
                Arrays.fill(nulls, kept, rows, false);
            }
            rows = kept;
        }

        /** A copy of the rows so far. The builder is then empty, and keeps its arrays. */
        public Utf8Text take() {
            var text = new Utf8Text(
                    Arrays.copyOf(bytes, starts[rows] + SLACK),
                    Arrays.copyOf(starts, rows + 1),
                    nulls == null ? null : Arrays.copyOf(nulls, rows));
            nulls = null;
            rows = 0;
            return text;
        }

        /** As {@link #take}, for a builder that is not used again. It copies nothing if little room is left over. */
        public Utf8Text finish() {
            boolean fits = starts.length == rows + 1 && bytes.length - starts[rows] <= 2 * SLACK + starts[rows] / 8;
            return fits ? new Utf8Text(bytes, starts, nulls) : take();
        }

        private void markNull(int row) {
            nulls = nulls == null ? new boolean[starts.length] : nulls;
            nulls[row] = true;
        }

        private void end(int length) {
            starts[rows + 1] = starts[rows] + length;
            rows++;
        }

        private void makeRoom(int moreRows, int moreBytes) {
            if (rows + moreRows >= starts.length) {
                starts = Arrays.copyOf(starts, Math.max(rows + moreRows + 1, 2 * rows));
                nulls = nulls == null ? null : Arrays.copyOf(nulls, starts.length);
            }
            int needed = starts[rows] + moreBytes + SLACK;
            if (needed > bytes.length) {
                bytes = Arrays.copyOf(bytes, Math.clamp(2L * starts[rows], needed, ArrayUtil.MAX_ARRAY_LENGTH));
            }
        }
    }
}
