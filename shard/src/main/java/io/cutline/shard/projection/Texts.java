package io.cutline.shard.projection;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import org.apache.lucene.util.ArrayUtil;

/** A column of text as UTF-8 in one array, which costs the collector nothing. One thread appends; others read a snapshot. */
final class Texts implements Run.Text {
    private byte[] bytes;
    /** Where each row starts, and then where the last ends. The end of a NULL row is inverted. */
    private int[] bounds;

    private int size;

    Texts(int expectedRows) {
        this(new byte[0], new int[expectedRows + 1], 0);
    }

    private Texts(byte[] bytes, int[] bounds, int size) {
        this.bytes = bytes;
        this.bounds = bounds;
        this.size = size;
    }

    /** False, and nothing is added, if it has to grow by more bytes than {@code admits} allows. */
    boolean add(String text, LongPredicate admits) {
        int start = bound(size);
        byte[] utf8 = text == null ? new byte[0] : text.getBytes(StandardCharsets.UTF_8);
        int end = Math.addExact(start, utf8.length);
        if (end > bytes.length) {
            // Smaller steps leave several times the column behind, in arrays so large that they crowd the young
            // generation.
            int length = Math.max(end, bytes.length + bytes.length / 2);
            if (!admits.test((long) length - bytes.length)) {
                return false;
            }
            bytes = Arrays.copyOf(bytes, length);
        }
        bounds = ArrayUtil.grow(bounds, size + 2);
        System.arraycopy(utf8, 0, bytes, start, utf8.length);
        bounds[++size] = text == null ? ~end : end;
        return true;
    }

    @Override
    public int read(int[] rows, int count, Object[] into, int offset, IntPredicate admits) {
        for (int i = 0; i < count; i++) {
            int start = bound(rows[i]);
            int length = bound(rows[i] + 1) - start;
            if (!admits.test(length)) {
                return i;
            }
            into[offset + i] =
                    bounds[rows[i] + 1] < 0 ? null : new String(bytes, start, length, StandardCharsets.UTF_8);
        }
        return count;
    }

    /** The rows so far, which later additions leave alone. */
    Texts snapshot() {
        return new Texts(bytes, bounds, size);
    }

    /** What {@link #add} has not asked for. */
    long boundsBytes() {
        return 4L * bounds.length;
    }

    private int bound(int at) {
        return bounds[at] < 0 ? ~bounds[at] : bounds[at];
    }
}
