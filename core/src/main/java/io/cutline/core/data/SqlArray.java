package io.cutline.core.data;

import io.cutline.core.cpu.Effort;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An array of one dimension, whose first element is number 1. Two are equal if their boxed elements are. */
public final class SqlArray {
    /** What an element may take as text, beyond what it takes in a vector. */
    private static final int WRITTEN_BYTES_PER_ELEMENT = 32;

    private final Vector elements;
    private final Pairing pairing;
    private final long width;

    /** 0 until it is known. Many rows may share one long array. */
    private int hash;

    public SqlArray(Vector elements) {
        this(elements, Pairing.FREE);
    }

    public SqlArray(Vector elements, Pairing pairing) {
        assert !elements.type().isArray();
        this.elements = elements;
        this.pairing = pairing;
        this.width = elements.sizeInBytes() + (long) WRITTEN_BYTES_PER_ELEMENT * elements.size();
    }

    /** @param type that of the elements */
    public static SqlArray of(Type type, List<?> elements) {
        return new SqlArray(Vector.of(type, elements));
    }

    public Vector elements() {
        return elements;
    }

    public Pairing pairing() {
        return pairing;
    }

    public int size() {
        return elements.size();
    }

    /** The boxed element at this place, counted from 0, or null. */
    public Object get(int place) {
        return elements.get(place);
    }

    /** The boxed elements, with null for NULL. Each spends {@link Effort}. */
    public Stream<Object> stream() {
        return IntStream.range(0, size()).mapToObj(place -> {
            Effort.step();
            return elements.get(place);
        });
    }

    /** The array of another type in which each element that is not NULL has been changed. */
    public SqlArray map(Type type, UnaryOperator<Object> change) {
        VectorBuilder changed = new VectorBuilder(type, size());
        stream().forEach(element -> changed.add(element == null ? null : change.apply(element)));
        return new SqlArray(changed.build(), pairing);
    }

    /** See {@link ObjectVector#widthOf}. */
    long width() {
        return width;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof SqlArray array
                && size() == array.size()
                && IntStream.range(0, size()).allMatch(i -> Objects.equals(get(i), array.get(i)));
    }

    /** Alike, too, for arrays that only SQL takes for equal. */
    @Override
    public int hashCode() {
        if (hash == 0) {
            hash = stream().mapToInt(SqlArray::hashOf).reduce(1, (sum, next) -> 31 * sum + next);
        }
        return hash;
    }

    private static int hashOf(Object element) {
        return switch (element) {
            case Long whole -> whole.hashCode();
            case Number number -> Double.hashCode(number.doubleValue() + 0.0);
            case Interval(int months, int days, long micros) ->
                Long.hashCode((months * 30L + days) * 86_400_000_000L + micros);
            case null, default -> Objects.hashCode(element);
        };
    }

    @Override
    public String toString() {
        return stream().toList().toString();
    }
}
