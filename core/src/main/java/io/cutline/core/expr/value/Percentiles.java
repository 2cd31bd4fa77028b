package io.cutline.core.expr.value;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Interval;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Vector;

/** The aggregates of an ordered set, over an array that is in order and has its NULLs last. Those do not count. */
public final class Percentiles {
    private Percentiles() {}

    /** @param fractions one, or an array of them */
    public static Object of(SqlArray sorted, Object fractions, boolean interpolated) {
        int count = count(sorted);
        if (fractions instanceof SqlArray several) {
            return count == 0
                    ? null
                    : several.map(
                            sorted.elements().type(), fraction -> at(sorted, count, (Double) fraction, interpolated));
        }
        return at(sorted, count, (Double) fractions, interpolated);
    }

    private static Object at(SqlArray sorted, int count, double fraction, boolean interpolated) {
        if (!(fraction >= 0 && fraction <= 1)) {
            throw ErrorCode.OUT_OF_RANGE.error("percentile value ", fraction, " is not between 0 and 1");
        } else if (count == 0) {
            return null;
        } else if (!interpolated) {
            return sorted.get(Math.max(1, (int) Math.ceil(fraction * count)) - 1);
        }
        double place = fraction * (count - 1);
        Object low = sorted.get((int) place);
        Object high = sorted.get((int) Math.ceil(place));
        double share = place - Math.floor(place);
        if (share == 0) {
            return low;
        }
        return low instanceof Interval from
                ? Intervals.add(Intervals.multiply(Intervals.add((Interval) high, Intervals.negate(from)), share), from)
                : (Object) ((Double) low + share * ((Double) high - (Double) low));
    }

    /** The first of the commonest values. */
    public static Object mode(SqlArray sorted) {
        Vector values = sorted.elements();
        int count = count(sorted);
        int best = 0;
        int most = 0;
        for (int from = 0, to = 0; from < count; from = to) {
            while (to < count && Values.equal(values, from, values, to)) {
                to++;
            }
            if (to - from > most) {
                best = from;
                most = to - from;
            }
        }
        return count == 0 ? null : values.get(best);
    }

    private static int count(SqlArray sorted) {
        int count = sorted.size();
        while (count > 0 && sorted.elements().isNull(count - 1)) {
            count--;
        }
        return count;
    }
}
