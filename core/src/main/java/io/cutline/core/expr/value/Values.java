package io.cutline.core.expr.value;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.CodedText;
import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.Interval;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.TextDictionary;
import io.cutline.core.data.Type;
import io.cutline.core.data.Utf8Text;
import io.cutline.core.data.Vector;
import java.math.BigDecimal;
import java.math.BigInteger;

/**
 * The one order, equality and hash that sorting, grouping and joining share.
 *
 * <p>Text goes by code point. NaN equals itself and is the greatest double, and the two zeros are equal. Numerics are
 * equal across scales. An interval's month counts as 30 days. Equal values hash alike, on every node.
 */
public final class Values {
    private static final long NULL_HASH = 0x6A09E667F3BCC909L;

    /** Work on a narrower value spends no {@link Effort}: a batch of such is soon over, and their loops are hot. */
    static final int NARROW_WIDTH = 256;

    record ArrayKey(SqlArray array) {
        @Override
        public boolean equals(Object other) {
            return other instanceof ArrayKey key && compare(array, key.array) == 0;
        }

        @Override
        public int hashCode() {
            return array.hashCode();
        }
    }

    private Values() {}

    /** Compares two values that are not NULL, in vectors of one storage. */
    public static int compare(Vector left, int leftRow, Vector right, int rightRow) {
        return switch (left) {
            case LongVector longs -> Long.compare(longs.values()[leftRow], ((LongVector) right).values()[rightRow]);
            case DoubleVector doubles ->
                compareDoubles(doubles.values()[leftRow], ((DoubleVector) right).values()[rightRow]);
            case ObjectVector objects -> compare(objects.values()[leftRow], ((ObjectVector) right).values()[rightRow]);
        };
    }

    /** Compares two boxed values of one type, neither of them null. */
    public static int compare(Object left, Object right) {
        return switch (left) {
            case String text -> compareText(text, (String) right);
            case Long number -> number.compareTo((Long) right);
            case Double number -> compareDoubles(number, (Double) right);
            case BigDecimal number -> {
                spendOn(number);
                spendOn(right);
                yield number.compareTo((BigDecimal) right);
            }
            case Boolean flag -> flag.compareTo((Boolean) right);
            case Float number -> compareDoubles(number, (Float) right);
            case SqlArray array -> compareArrays(array.elements(), ((SqlArray) right).elements());
            default -> span((Interval) left).compareTo(span((Interval) right));
        };
    }

    /** By the first elements that differ, among which NULL is the greatest, and then by length. */
    @SuppressWarnings("ReferenceEquality") // Rows often share one long array.
    private static int compareArrays(Vector left, Vector right) {
        if (left == right) {
            return 0;
        }
        spendIfWide((long) Long.BYTES * Math.min(left.size(), right.size()));
        for (int i = 0; i < Math.min(left.size(), right.size()); i++) {
            int order = left.isNull(i) || right.isNull(i)
                    ? Boolean.compare(left.isNull(i), right.isNull(i))
                    : compare(left, i, right, i);
            if (order != 0) {
                return order;
            }
        }
        return left.size() - right.size();
    }

    public static int compareDoubles(double left, double right) {
        // Adding zero turns -0.0 into 0.0.
        return Double.compare(left + 0.0, right + 0.0);
    }

    /** A long that orders, and is equal, as the double does. */
    public static long orderedBits(double value) {
        long bits = Double.doubleToLongBits(value + 0.0);
        return bits ^ ((bits >> 63) & Long.MAX_VALUE);
    }

    public static int compareText(String left, String right) {
        int shared = Math.min(left.length(), right.length());
        spendIfWide(shared);
        for (int i = 0; i < shared; i++) {
            char a = left.charAt(i);
            char b = right.charAt(i);
            if (a != b) {
                return codePointRank(a) - codePointRank(b);
            }
        }
        return left.length() - right.length();
    }

    /** A surrogate is half of a code point above every char. */
    private static int codePointRank(char c) {
        return Character.isSurrogate(c) ? c + 0x10000 : c;
    }

    /** Equality as GROUP BY has it: NULL equals NULL. */
    public static boolean equal(Vector left, int leftRow, Vector right, int rightRow) {
        if (left instanceof ObjectVector objects && objects.values()[leftRow] instanceof String text) {
            return sameText(text, ((ObjectVector) right).values()[rightRow]);
        }
        boolean leftNull = left.isNull(leftRow);
        boolean rightNull = right.isNull(rightRow);
        return (leftNull || rightNull) ? leftNull == rightNull : compare(left, leftRow, right, rightRow) == 0;
    }

    /** @param other text or null */
    public static boolean sameText(String text, Object other) {
        spendIfWide(text.length());
        return text.equals(other);
    }

    /** Spends the {@link Effort} of one pass over a boxed value. */
    public static void spendOn(Object value) {
        spendIfWide(ObjectVector.widthOf(value));
    }

    private static void spendIfWide(long width) {
        if (width > NARROW_WIDTH) {
            Effort.spend(width);
        }
    }

    /** An object whose {@code equals} and {@code hashCode} are those of the boxed value in SQL. Null stays null. */
    public static Object key(Object value) {
        return switch (value) {
            case Double number -> number + 0.0;
            case BigDecimal number -> {
                spendOn(number);
                yield number.stripTrailingZeros();
            }
            case Interval interval -> span(interval);
            case Float number -> number + 0.0f;
            case SqlArray array -> new ArrayKey(array);
            case null, default -> value;
        };
    }

    /** A hash on which all nodes agree. Every bit is usable, but a client can make it collide: tables use {@link SeededHash}. */
    public static long hash(Vector vector, int row) {
        if (vector.isNull(row)) {
            return NULL_HASH;
        }
        return mix(
                switch (vector) {
                    case LongVector longs -> longs.values()[row];
                    case DoubleVector doubles -> orderedBits(doubles.values()[row]);
                    case ObjectVector objects -> key(objects.values()[row]).hashCode();
                });
    }

    /** Folds one more column into the hash of each row. */
    public static void hashInto(Vector vector, long[] hashes) {
        if (ObjectVector.codesOf(vector) instanceof CodedText(TextDictionary dictionary, int[] codes)) {
            for (int row = 0; row < codes.length; row++) {
                hashes[row] = hashes[row] * 31
                        + (codes[row] == TextDictionary.NONE ? NULL_HASH : mix(dictionary.hash(codes[row])));
            }
            return;
        }
        Utf8Text utf8 = ObjectVector.utf8Of(vector);
        if (utf8 != null) {
            for (int row = 0; row < utf8.rows(); row++) {
                hashes[row] = hashes[row] * 31 + (utf8.isNull(row) ? NULL_HASH : mix(utf8.stringHash(row)));
            }
            return;
        }
        if (vector instanceof ObjectVector objects && objects.type() == Type.TEXT) {
            Object[] texts = objects.values();
            // The commonest key, without a test of its type for each row.
            for (int row = 0; row < texts.length; row++) {
                hashes[row] = hashes[row] * 31 + (texts[row] instanceof String text ? mix(text.hashCode()) : NULL_HASH);
            }
            return;
        }
        if (vector instanceof LongVector(var _, long[] longs, boolean[] nulls) && nulls == null) {
            for (int row = 0; row < longs.length; row++) {
                hashes[row] = hashes[row] * 31 + mix(longs[row]);
            }
            return;
        }
        for (int row = 0; row < vector.size(); row++) {
            hashes[row] = hashes[row] * 31 + hash(vector, row);
        }
    }

    /** The hash of a value, from the long that stores it, the ordered bits of a double, or an object's hash code. */
    public static long mix(long value) {
        long mixed = (value ^ (value >>> 32)) * 0x9E3779B97F4A7C15L;
        mixed = (mixed ^ (mixed >>> 29)) * 0xBF58476D1CE4E5B9L;
        return mixed ^ (mixed >>> 32);
    }

    private static BigInteger span(Interval interval) {
        return BigInteger.valueOf(interval.months() * 30L + interval.days())
                .multiply(BigInteger.valueOf(86_400_000_000L))
                .add(BigInteger.valueOf(interval.micros()));
    }
}
