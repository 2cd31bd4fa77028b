package io.cutline.view.operator;

import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.value.Numerics;
import io.cutline.core.expr.value.Values;
import java.math.BigDecimal;
import java.util.Objects;

/** One aggregate of one group, which can take values back. Where it cannot, it says so, and the group is computed again. */
sealed interface RetractableAggregate {
    /** The value is not NULL. */
    void add(Object value, long weight);

    default boolean isSure() {
        return true;
    }

    Object result();

    final class Count implements RetractableAggregate {
        private long count;

        Count(Object count) {
            this.count = count == null ? 0 : (Long) count;
        }

        @Override
        public void add(Object value, long weight) {
            count += weight;
        }

        @Override
        public Object result() {
            return count;
        }
    }

    /** A sum or average. It is exact, and for doubles is rounded only at the end, so that errors cannot pile up from patch to patch. */
    final class Sum implements RetractableAggregate {
        private final AggregateCall call;
        private long count;
        private BigDecimal sum;

        Sum(AggregateCall call, Object count, Object sum) {
            this.call = call;
            this.count = count == null ? 0 : (Long) count;
            this.sum = sum == null ? BigDecimal.ZERO : (BigDecimal) sum;
        }

        @Override
        public void add(Object value, long weight) {
            BigDecimal number = value instanceof Long whole ? BigDecimal.valueOf(whole) : (BigDecimal) value;
            count += weight;
            sum = sum.add(weight == 1 ? number : number.multiply(BigDecimal.valueOf(weight)));
        }

        @Override
        public Object result() {
            if (count == 0) {
                return null;
            }
            boolean average = call.kind() == AggregateCall.Kind.AVG;
            return switch (call.type()) {
                case BIGINT -> (Object) sum.longValueExact();
                case DOUBLE -> rounded() / (average ? (double) count : 1);
                default -> average ? Numerics.divide(sum, BigDecimal.valueOf(count)) : sum;
            };
        }

        private double rounded() {
            double rounded = sum.doubleValue();
            if (Double.isInfinite(rounded)) {
                throw Numerics.outOfRange(Type.DOUBLE);
            }
            return rounded;
        }
    }

    /** A minimum or maximum, which is lost when a value as good as it vanishes. */
    final class Extreme implements RetractableAggregate {
        private final int direction;
        private Object best;
        private boolean sure = true;

        Extreme(boolean greatest, Object best) {
            direction = greatest ? 1 : -1;
            this.best = best;
        }

        @Override
        public void add(Object value, long weight) {
            if (best == null || Integer.signum(Values.compare(value, best)) != -direction) {
                best = value;
                sure &= weight > 0;
            }
        }

        @Override
        public boolean isSure() {
            return sure;
        }

        @Override
        public Object result() {
            return best;
        }
    }

    /** Sure for as long as all the values that it has met are the same. */
    final class Uniform implements RetractableAggregate {
        private Object only;
        private boolean sure;

        Uniform(Object least, Object greatest) {
            only = least;
            sure = Objects.equals(least, greatest);
        }

        @Override
        public void add(Object value, long weight) {
            only = only == null ? value : only;
            sure &= only.equals(value);
        }

        @Override
        public boolean isSure() {
            return sure;
        }

        @Override
        public Object result() {
            return only;
        }
    }

    /** A result that any change puts in doubt. */
    final class Opaque implements RetractableAggregate {
        private final Object result;
        private boolean sure = true;

        Opaque(Object result) {
            this.result = result;
        }

        @Override
        public void add(Object value, long weight) {
            sure = false;
        }

        @Override
        public boolean isSure() {
            return sure;
        }

        @Override
        public Object result() {
            return result;
        }
    }
}
