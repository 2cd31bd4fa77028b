package io.cutline.core.expr.value;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import java.math.BigDecimal;

/**
 * Counts the digits of a statement's numeric parameters as they are read, since nine characters can stand for 130,000 digits.
 * It counts the elements of its arrays too, each of which takes many times its text.
 */
public final class DigitCount {
    private static final long MOST_DIGITS = 4_000_000;

    private static final long MOST_ELEMENTS = 1_000_000;

    private long digits;
    private long elements;

    /** The most that a value takes, if it is an array, when it is read from so many bytes or characters. */
    public static long bytesToRead(Type type, long length) {
        return type.isArray()
                ? TextArray.BYTES_PER_ELEMENT * Math.clamp(length / 2, 0, MOST_ELEMENTS) + 2 * Math.max(0, length)
                : 0;
    }

    public static void requireFewElements(long count) {
        if (count > MOST_ELEMENTS) {
            throw ErrorCode.TOO_LARGE.error(
                    "arrays that are read from text or parameters may have at most ", MOST_ELEMENTS, " elements");
        }
    }

    /** Gives back its argument, which may be of any type or null. */
    public Object add(Object value) {
        if (value instanceof SqlArray array) {
            elements += array.size();
            requireFewElements(elements);
            array.stream().forEach(this::add);
        }
        digits += value instanceof BigDecimal ? ObjectVector.widthOf(value) : 0;
        if (digits > MOST_DIGITS) {
            throw ErrorCode.TOO_LARGE.error(
                    "a statement's parameters may have at most ", MOST_DIGITS, " digits in all");
        }
        return value;
    }
}
