package io.cutline.core.expr.value;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import java.math.BigDecimal;
import java.util.Objects;

/** {@code width_bucket}. */
public final class Buckets {
    private Buckets() {}

    /** Of doubles, or of numerics. The bounds may fall as well as rise. */
    public static long among(Object value, Object from, Object to, long count) {
        if (count <= 0
                || Values.compare(from, to) == 0
                || (value instanceof Double number
                        && (number.isNaN() || !Double.isFinite((Double) from) || !Double.isFinite((Double) to)))) {
            throw ErrorCode.INVALID_BUCKETS.error(
                    "width_bucket needs a count above zero, a number, and two different finite bounds");
        }
        int direction = Values.compare(to, from);
        if (direction * Values.compare(value, from) < 0) {
            return 0;
        } else if (direction * Values.compare(value, to) >= 0) {
            return Numerics.checkRange(count + 1, Type.INTEGER);
        } else if (value instanceof Double number) {
            return (long) ((double) count * (number - (Double) from) / ((Double) to - (Double) from) + 1);
        }
        BigDecimal scaled = ((BigDecimal) value).subtract((BigDecimal) from).multiply(BigDecimal.valueOf(count));
        return Numerics.divide(scaled, ((BigDecimal) to).subtract((BigDecimal) from))
                        .longValue()
                + 1;
    }

    /** How many of these rising thresholds the value has reached. */
    public static long among(Object value, SqlArray thresholds) {
        if (thresholds.stream().anyMatch(Objects::isNull)) {
            throw ErrorCode.NULL_NOT_ALLOWED.error("thresholds array must not contain NULLs");
        }
        int low = 0;
        int high = thresholds.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (Values.compare(value, thresholds.get(middle)) < 0) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
