package io.cutline.view.operator;

import io.cutline.core.expr.value.SeededHash;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/**
 * Boxed values as the key of a hash map. A client can choose lists whose hash codes are all the same, and the map then searches
 * them one by one unless it can order them. The order means nothing else.
 */
final class Tuple extends AbstractList<Object> implements Comparable<Tuple>, RandomAccess {
    private final Object[] values;

    /** Takes over the array. */
    Tuple(Object[] values) {
        this.values = values;
    }

    static Tuple of(List<Object> values) {
        return values instanceof Tuple tuple ? tuple : new Tuple(values.toArray());
    }

    @Override
    public Object get(int index) {
        return values[index];
    }

    @Override
    public int size() {
        return values.length;
    }

    @Override
    public int compareTo(Tuple other) {
        return Long.compare(rank(), other.rank());
    }

    private long rank() {
        long rank = 0;
        for (Object value : values) {
            rank = SeededHash.then(rank, SeededHash.ofBoxed(value));
        }
        return rank;
    }
}
