package io.cutline.core.expr.value;

import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import java.math.BigDecimal;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Counts the digits of a statement's numeric parameters as they are read, since nine characters can stand for 130,000 digits.
 * It counts the elements of its arrays too, each of which takes many times its text.
 */
public final class DigitCount {
    private static final long MOST_DIGITS = 4_000_000;

    private static final long MOST_ELEMENTS = 1_000_000;

    private long digits;
    private long elements;

    /** The most that a value takes, if it is an array or a jsonb, when it is read from so many bytes or characters. */
    public static long bytesToRead(Type type, long length) {
        if (type == Type.JSONB) {
            return 4L * Jsonb.WORKING_CHARS_PER_CHAR * Math.max(0, length);
        }
        return type.isArray()
                ? TextArray.BYTES_PER_ELEMENT * Math.clamp(length / 2, 0, MOST_ELEMENTS) + 2 * Math.max(0, length)
                : 0;
    }

    /**
     * Reads and counts a parameter that came as so many bytes or characters.
     *
     * @param charge is told beforehand what the reading takes. It is left with what the value takes beyond its text
     */
    public Object read(Type type, long length, LongConsumer charge, Supplier<Object> reading) {
        long workingBytes = bytesToRead(type, length);
        charge.accept(workingBytes);
        Effort.step();
        Object value = add(reading.get());
        charge.accept(Math.max(0, ObjectVector.widthOf(value) - 2 * length) - workingBytes);
        return value;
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
