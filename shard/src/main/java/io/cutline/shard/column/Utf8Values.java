package io.cutline.shard.column;

import io.cutline.core.data.Utf8Text;
import io.cutline.core.expr.value.SeededHash;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;

/**
 * A dictionary's values as UTF-8, side by side in large arrays, which cost the collector nothing. One thread at a time adds. Others
 * may read a code that the dictionary has published.
 */
final class Utf8Values {
    private static final VarHandle PAGE = MethodHandles.arrayElementVarHandle(byte[][].class);
    /** A page of the longest keywords still fits in an array. */
    private static final int PAGE_BITS = 12;

    private static final int LAST_IN_PAGE = (1 << PAGE_BITS) - 1;

    private volatile byte[][] pages = new byte[1][];
    /** Where each value ends in its page. */
    private volatile int[] ends = new int[64];

    /** For an array by code that is full. */
    static int capacityAfter(int count) {
        return count + (count < 1 << 20 ? count : count / 4);
    }

    /** Codes count up from 0. */
    void add(int code, BytesRef value) {
        int number = code >>> PAGE_BITS;
        if (code == ends.length) {
            ends = Arrays.copyOf(ends, capacityAfter(code));
        }
        if (number == pages.length) {
            pages = Arrays.copyOf(pages, 2 * number);
        }
        int start = start(ends, code);
        int end = start + value.length;
        byte[] old = pages[number];
        byte[] page = old == null ? new byte[0] : old;
        if ((code & LAST_IN_PAGE) == LAST_IN_PAGE) {
            page = Arrays.copyOf(page, end);
        } else if (end > page.length) {
            page = Arrays.copyOf(page, 2 * end);
        }
        System.arraycopy(value.bytes, value.offset, page, start, value.length);
        if (old == null || page.length != old.length || (code & LAST_IN_PAGE) == LAST_IN_PAGE) {
            // A reader that finds a new copy of the page must find the earlier values in it.
            PAGE.setRelease(pages, number, page);
        }
        ends[code] = end;
    }

    /** Makes room for so many values, which are then {@linkplain #fill filled} in. */
    void reserve(int count) {
        ends = new int[count];
        pages = new byte[(count >>> PAGE_BITS) + 1][];
    }

    /** Sets the values from the first of a page on. Other threads may do so for other pages. */
    void fill(int from, byte[] utf8, int[] lengths) {
        assert (from & LAST_IN_PAGE) == 0;
        int[] known = ends;
        for (int i = 0, pageStart = 0, end = 0; i < lengths.length; i++) {
            end += lengths[i];
            known[from + i] = end - pageStart;
            if ((i & LAST_IN_PAGE) == LAST_IN_PAGE || i == lengths.length - 1) {
                PAGE.setRelease(pages, (from + i) >>> PAGE_BITS, Arrays.copyOfRange(utf8, pageStart, end));
                pageStart = end;
            }
        }
    }

    String string(int code) {
        int[] known = ends;
        int start = start(known, code);
        return new String(page(code), start, known[code] - start, StandardCharsets.UTF_8);
    }

    long seededHash(int code) {
        int[] known = ends;
        return SeededHash.of(page(code), start(known, code), known[code]);
    }

    /** The values of some codes, side by side. It writes their lengths. */
    byte[] copy(int[] codes, int[] lengths) {
        int[] known = ends;
        int total = 0;
        for (int i = 0; i < codes.length; i++) {
            lengths[i] = known[codes[i]] - start(known, codes[i]);
            total = Math.addExact(total, lengths[i]);
        }
        byte[] all = new byte[total];
        for (int i = 0, at = 0; i < codes.length; at += lengths[i++]) {
            System.arraycopy(page(codes[i]), start(known, codes[i]), all, at, lengths[i]);
        }
        return all;
    }

    /** As {@link Dictionary#addUtf8}, for one code. */
    boolean addTo(int code, Utf8Text.Builder into) {
        int[] known = ends;
        int start = start(known, code);
        return into.add(page(code), start, known[code] - start);
    }

    boolean equals(int code, BytesRef value) {
        int[] known = ends;
        return Arrays.equals(
                page(code), start(known, code), known[code], value.bytes, value.offset, value.offset + value.length);
    }

    /** The string has no unpaired surrogate. Encoding it and comparing many bytes at once beats comparing its characters in turn. */
    boolean equals(int code, String value) {
        byte[] utf8 = value.getBytes(StandardCharsets.UTF_8);
        int[] known = ends;
        return Arrays.equals(page(code), start(known, code), known[code], utf8, 0, utf8.length);
    }

    /** Brings the values of some codes into the CPU's cache, with the misses overlapping. It passes over negative codes. */
    void fetch(int[] codes, int from, int to, int[] scratch) {
        int[] known = ends;
        for (int i = from; i < to; i++) {
            scratch[i - from] = codes[i] < 0 ? 0 : known[codes[i]];
        }
        for (int i = from; i < to; i++) {
            int end = scratch[i - from];
            if (end > 0) {
                byte[] page = page(codes[i]);
                scratch[i - from] = page[end - 1] + page[Math.min(start(known, codes[i]), end - 1)];
            }
        }
    }

    private byte[] page(int code) {
        return (byte[]) PAGE.getAcquire(pages, code >>> PAGE_BITS);
    }

    private static int start(int[] ends, int code) {
        return (code & LAST_IN_PAGE) == 0 ? 0 : ends[code - 1];
    }
}
