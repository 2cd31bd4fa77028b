package io.cutline.core.expr.value;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.CodedText;
import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.TextDictionary;
import io.cutline.core.data.Utf8Text;
import io.cutline.core.data.Vector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import org.apache.lucene.util.BitUtil;

/**
 * Hashes for tables that a client's values reach. Values that collide make a table take time quadratic in their number, so which
 * do is a secret of this process. Every bit is usable.
 *
 * <p>Such a hash must never be stored or sent. {@link Values#hash} is the one that nodes agree on.
 */
public final class SeededHash {
    /** Unit tests fix it, so that they repeat. */
    private static final long SEED = Long.getLong("tests.hash_seed", new SecureRandom().nextLong());

    // Not the hash of any length, with which a text's begins: the two would cancel, and leave a factor of 0.
    private static final long LEFT = of(Long.MIN_VALUE);
    private static final long RIGHT = of(Long.MIN_VALUE + 1);
    private static final long NULL = of(Long.MIN_VALUE + 2);

    private SeededHash() {}

    public static long of(long value) {
        return Values.mix(value + SEED);
    }

    /** That of its UTF-8. */
    public static long of(String text) {
        return of(text.getBytes(StandardCharsets.UTF_8));
    }

    /** The secret is in both factors of each step. If it only began the sum, as in MurmurHash, some inputs would collide under any. */
    public static long of(byte[] bytes, int from, int to) {
        long hash = of(to - from);
        int at = from;
        for (; at + Long.BYTES <= to; at += Long.BYTES) {
            hash = fold(hash, (long) BitUtil.VH_LE_LONG.get(bytes, at));
        }
        if (to >= Long.BYTES) {
            // One load in place of the loop below, whose length cannot be foreseen.
            long last = (long) BitUtil.VH_BE_LONG.get(bytes, to - Long.BYTES);
            return Values.mix(fold(hash, last & ~(-1L << (Byte.SIZE * (to - at)))));
        }
        long rest = 0;
        for (; at < to; at++) {
            rest = rest << Byte.SIZE | Byte.toUnsignedLong(bytes[at]);
        }
        return Values.mix(fold(hash, rest));
    }

    /** Alike for values that {@link Values#equal} finds equal. */
    public static long of(Vector vector, int row) {
        if (vector.isNull(row)) {
            return NULL;
        }
        return switch (vector) {
            case LongVector longs -> of(longs.values()[row]);
            case DoubleVector doubles -> of(Values.orderedBits(doubles.values()[row]));
            case ObjectVector objects -> ofBoxed(objects.values()[row]);
        };
    }

    /** Alike for boxed values that are equal, in Java or in SQL. */
    public static long ofBoxed(Object value) {
        if (value instanceof String text) {
            return of(text);
        }
        return switch (Values.key(value)) {
            case null -> NULL;
            case Long number -> of(number.longValue());
            case Double number -> of(Values.orderedBits(number));
            case BigInteger number -> of(number.toByteArray());
            case BigDecimal number ->
                then(of(number.scale()), of(number.unscaledValue().toByteArray()));
            case Values.ArrayKey(SqlArray array) -> of(array.elements());
            case Object other -> of(other.hashCode());
        };
    }

    /** The hash of a row, from that of its earlier columns, which is 0 for none, and that of the next. */
    public static long then(long earlier, long next) {
        return Values.mix(earlier) + next;
    }

    /** As {@link #then} with {@link #of(Vector, int)}, for each row. Text that is coded or UTF-8 is not spelled out. */
    public static void thenEach(long[] earlier, Vector next) {
        if (ObjectVector.codesOf(next) instanceof CodedText(TextDictionary dictionary, int[] codes)) {
            for (int row = 0; row < earlier.length; row++) {
                int code = codes[row];
                earlier[row] = then(earlier[row], code == TextDictionary.NONE ? NULL : dictionary.seededHash(code));
            }
        } else if (ObjectVector.utf8Of(next) != null) {
            Utf8Text text = ObjectVector.utf8Of(next);
            for (int row = 0; row < earlier.length; row++) {
                earlier[row] = then(
                        earlier[row], text.isNull(row) ? NULL : of(text.bytes(), text.start(row), text.start(row + 1)));
            }
        } else if (next instanceof LongVector(var _, long[] values, boolean[] nulls) && nulls == null) {
            for (int row = 0; row < earlier.length; row++) {
                earlier[row] = then(earlier[row], of(values[row]));
            }
        } else {
            for (int row = 0; row < earlier.length; row++) {
                earlier[row] = then(earlier[row], of(next, row));
            }
        }
    }

    private static long of(Vector elements) {
        Effort.spend((long) Long.BYTES * elements.size());
        long hash = of(elements.size());
        for (int i = 0; i < elements.size(); i++) {
            hash = then(hash, of(elements, i));
        }
        return hash;
    }

    private static long of(byte[] bytes) {
        return of(bytes, 0, bytes.length);
    }

    private static long fold(long hash, long word) {
        long left = word ^ LEFT;
        long right = hash ^ RIGHT;
        return left * right ^ Math.unsignedMultiplyHigh(left, right);
    }
}
