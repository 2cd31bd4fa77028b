package io.cutline.core.expr.value;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.ObjectVector;
import java.math.BigDecimal;

/** Counts the digits of a statement's numeric parameters as they are read, since nine characters can stand for 130,000 digits. */
public final class DigitCount {
    private static final long MOST_DIGITS = 4_000_000;

    private long digits;

    /** Gives back its argument, which may be of any type or null. */
    public Object add(Object value) {
        digits += value instanceof BigDecimal ? ObjectVector.widthOf(value) : 0;
        if (digits > MOST_DIGITS) {
            throw ErrorCode.TOO_LARGE.error(
                    "a statement's parameters may have at most ", MOST_DIGITS, " digits in all");
        }
        return value;
    }
}
