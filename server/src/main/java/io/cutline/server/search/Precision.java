package io.cutline.server.search;

import io.cutline.core.data.Type;
import java.util.Optional;

/** A column keeps every digit of a {@code float} or a {@code half_float}. To a query, as to OpenSearch, those that round alike are equal. */
enum Precision {
    FLOAT(Float.PRECISION, Float.MIN_EXPONENT),
    HALF_FLOAT(11, -14);

    private final int bits;
    private final int leastExponent;

    Precision(int bits, int leastExponent) {
        this.bits = bits;
        this.leastExponent = leastExponent;
    }

    static Optional<Precision> of(Field field) {
        return switch (field.mapped().type()) {
            case FLOAT -> Optional.of(FLOAT);
            case HALF_FLOAT -> Optional.of(HALF_FLOAT);
            default -> Optional.empty();
        };
    }

    /** A number of a query, which is a float for both types. One beyond all floats stays beyond them, and finite. */
    static double read(Field field, String text) {
        return FLOAT.round(Math.clamp(field.number(text).doubleValue(), -1e39, 1e39));
    }

    double round(double number) {
        return Math.rint(number / stepAt(number)) * stepAt(number);
    }

    /** As {@link #round(double)}: by Veltkamp's splitting, or near zero, where steps are even, by a sum that drops the low bits. */
    Sql round(Sql number) {
        Sql spread = Sql.of("(? * ?)", number, literal(Math.scalb(1.0, Double.PRECISION - bits) + 1));
        Sql large = literal(Math.scalb(1.5 * stepAt(0), Double.PRECISION - 1));
        return Sql.of(
                "CASE WHEN abs(?) < ? THEN (? + ?) - ? ELSE ? - (? - ?) END",
                number,
                literal(Math.scalb(1.0, leastExponent)),
                number,
                large,
                large,
                spread,
                spread,
                number);
    }

    /** The largest double that rounds as this one does. */
    double lastLike(double number) {
        double rounded = round(number);
        double halfway = rounded + stepAt(Math.nextUp(rounded)) / 2;
        return round(halfway) == rounded ? halfway : Math.nextDown(halfway);
    }

    double firstLike(double number) {
        return -lastLike(-number);
    }

    private double stepAt(double number) {
        return Math.scalb(1.0, Math.max(Math.getExponent(number), leastExponent) + 1 - bits);
    }

    static Sql literal(double number) {
        return Sql.value(Type.DOUBLE, number);
    }
}
