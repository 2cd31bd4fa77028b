package io.cutline.core.expr.value;

import io.cutline.core.data.CodedText;
import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.SortKey;
import java.math.BigDecimal;
import java.util.Arrays;
import org.apache.lucene.util.NumericUtils;

/**
 * A long for each value, which never contradicts the values' order: if one is below another, its abbreviation is not above the
 * other's. So longs settle most comparisons, and only values with equal abbreviations need be looked at.
 */
public final class AbbreviatedKeys {
    private static final int DIGIT_BITS = 9;
    private static final int WIDEST_CHAR = 0xFF;

    private AbbreviatedKeys() {}

    /** That of a NULL means nothing. Those of numbers and times are exact. */
    public static long[] of(Vector values) {
        return of(values, 0);
    }

    /** In a key's order, NULLs included. They can be compared only with one another, as they skip a prefix that all texts share. */
    public static long[] inOrder(Vector values, SortKey key) {
        return inOrder(values, key, values.type() == Type.TEXT ? sharedPrefix(((ObjectVector) values).values()) : 0);
    }

    /** The same, skipping so many characters of each text. */
    public static long[] inOrder(Vector values, SortKey key, int skippedChars) {
        long[] keys = of(values, skippedChars);
        long flip = key.descending() ? -1 : 0;
        long ofNull = key.nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
        for (int row = 0; row < keys.length; row++) {
            keys[row] = values.isNull(row) ? ofNull : keys[row] ^ flip;
        }
        return keys;
    }

    private static long[] of(Vector values, int skippedChars) {
        long[] keys = new long[values.size()];
        switch (values) {
            case LongVector longs -> System.arraycopy(longs.values(), 0, keys, 0, keys.length);
            case DoubleVector doubles -> Arrays.setAll(keys, row -> Values.orderedBits(doubles.values()[row]));
            case ObjectVector objects ->
                Arrays.setAll(keys, row -> switch (objects.values()[row]) {
                    case String text -> ofText(text, skippedChars);
                    case BigDecimal number -> Values.orderedBits(number.doubleValue());
                    case null, default -> 0;
                });
        }
        return keys;
    }

    /** The numbers or times that have these abbreviations. */
    public static Vector valuesOf(Type type, long... keys) {
        return type == Type.DOUBLE
                ? new DoubleVector(
                        Arrays.stream(keys)
                                .mapToDouble(NumericUtils::sortableLongToDouble)
                                .toArray(),
                        null)
                : new LongVector(type, keys, null);
    }

    /** A byte for each of eight characters. Those that need more all look alike, so nothing after one of them may count. */
    private static long ofText(String text, int from) {
        long key = 0;
        int character = 0;
        for (int at = from; at < from + Long.BYTES; at++) {
            if (character < WIDEST_CHAR) {
                character = at < text.length() ? Math.min(text.charAt(at), WIDEST_CHAR) : 0;
            }
            key = key << Byte.SIZE | character;
        }
        return key ^ Long.MIN_VALUE;
    }

    private static int sharedPrefix(Object[] texts) {
        String first = null;
        int shared = 0;
        for (Object value : texts) {
            if (value instanceof String text) {
                if (first == null) {
                    first = text;
                    shared = Math.min(text.length(), CodedText.LONGEST);
                }
                while (!text.regionMatches(0, first, 0, shared)) {
                    shared--;
                }
            }
        }
        return shared;
    }

    /** A stable radix sort of the keys, which takes their rows along. For a moment it needs as much memory again. */
    public static void sort(long[] keys, int[] rows, Runnable checkpoint) {
        long min = Arrays.stream(keys).min().orElse(0);
        int bits =
                Long.SIZE - Long.numberOfLeadingZeros(Arrays.stream(keys).max().orElse(0) - min);
        long[] fromKeys = keys;
        int[] fromRows = rows;
        long[] toKeys = new long[keys.length];
        int[] toRows = new int[keys.length];
        for (int shift = 0; shift < bits; shift += DIGIT_BITS) {
            checkpoint.run();
            int[] next = new int[(1 << DIGIT_BITS) + 1];
            for (long key : fromKeys) {
                next[digit(key - min, shift) + 1]++;
            }
            for (int digit = 1; digit < next.length; digit++) {
                next[digit] += next[digit - 1];
            }
            for (int i = 0; i < fromKeys.length; i++) {
                int at = next[digit(fromKeys[i] - min, shift)]++;
                toKeys[at] = fromKeys[i];
                toRows[at] = fromRows[i];
            }
            long[] spareKeys = fromKeys;
            int[] spareRows = fromRows;
            fromKeys = toKeys;
            fromRows = toRows;
            toKeys = spareKeys;
            toRows = spareRows;
        }
        System.arraycopy(fromKeys, 0, keys, 0, keys.length);
        System.arraycopy(fromRows, 0, rows, 0, keys.length);
    }

    private static int digit(long distance, int shift) {
        return (int) (distance >>> shift) & ((1 << DIGIT_BITS) - 1);
    }
}
