package io.cutline.view.operator;

import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Boxed rows with weights, in which opposite changes cancel. Rows are the same only if they print the same, so 0.0 is not -0.0. */
final class Bag {
    private static final int BYTES_PER_ROW = 140;
    private static final int BYTES_PER_VALUE = 24;
    private static final int BYTES_PER_STRING = 24;

    /** Immutable until it has a second row, which most bags never do, since that takes a fifth of the memory. */
    private Map<List<Object>, Long> weights = Map.of();

    private long bytes;

    static long sizeInBytes(List<Object> row) {
        long bytes = BYTES_PER_ROW;
        for (Object value : row) {
            bytes += BYTES_PER_VALUE
                    + (value instanceof String text ? BYTES_PER_STRING + text.length() : ObjectVector.widthOf(value));
        }
        return bytes;
    }

    void add(List<Object> row, long weight) {
        int before = weights.size();
        if (before == 0) {
            weights = Map.of(Tuple.of(row), weight);
        } else {
            weights = weights instanceof HashMap ? weights : new HashMap<>(weights);
            weights.merge(Tuple.of(row), weight, (old, more) -> old + more == 0 ? null : old + more);
        }
        bytes += (weights.size() - before) * sizeInBytes(row);
    }

    void add(Changes changes) {
        for (int row = 0; row < changes.size(); row++) {
            add(changes.row(row), changes.weights()[row]);
        }
    }

    void add(Bag other, int sign) {
        other.weights.forEach((row, weight) -> add(row, sign * weight));
    }

    /** What this was before a change, which may be null for none. */
    Bag before(Bag change) {
        if (change == null) {
            return this;
        }
        Bag before = new Bag();
        before.add(this, 1);
        before.add(change, -1);
        return before;
    }

    /** No weight is 0. The caller must not change it. */
    Map<List<Object>, Long> weights() {
        return weights;
    }

    List<Object> anyRow() {
        return weights.keySet().iterator().next();
    }

    long total() {
        long total = 0;
        for (long weight : weights.values()) {
            total += weight;
        }
        return total;
    }

    int size() {
        return weights.size();
    }

    boolean isEmpty() {
        return weights.isEmpty();
    }

    long sizeInBytes() {
        return bytes;
    }

    Changes toChanges(List<Type> types) {
        Changes.Builder changes = new Changes.Builder(types);
        weights.forEach(changes::add);
        return changes.build();
    }
}
