package io.cutline.shard.numbering;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Finds the order in which recent scans would have had the smallest sets.
 *
 * @param scans how many there were of each shape
 * @param distinct about how many values a column has in a shard of so many rows
 */
record OrderChoice(Map<Shape, Double> scans, double rows, ToDoubleFunction<Column> distinct) {
    /** Every order of this many columns is tried. */
    private static final int CANDIDATES = 6;

    /** Replicas see different scans, and must not take turns to undo each other's order. */
    private static final double GAIN_WORTH_AN_EPOCH = 2;

    private static final double GAIN_WORTH_A_CHANGE = 1.1;

    /** What any set takes, whatever its order. It keeps a gain of a few bytes from counting. */
    private static final double BITS_PER_SET = 4096;

    /** The current order, unless another is much better. */
    List<Column> after(List<Column> current, boolean sortsAnyway) {
        List<Column> best = best();
        if (bitsIn(current) <= (sortsAnyway ? GAIN_WORTH_A_CHANGE : GAIN_WORTH_AN_EPOCH) * bitsIn(best)) {
            return current;
        }
        // Further columns cost these scans nothing, and may serve others.
        return Stream.concat(best.stream(), current.stream())
                .distinct()
                .limit(Epochs.MOST_ORDER_COLUMNS)
                .toList();
    }

    List<Column> best() {
        List<Column> candidates = scans.keySet().stream()
                .flatMap(shape -> shape.uses().entrySet().stream())
                .filter(use -> distinct.applyAsDouble(use.getKey()) <= ValueTable.MOST_TEXTS
                        || (use.getKey().type() != Type.TEXT && use.getValue() != Shape.Use.OUTPUT))
                .map(Map.Entry::getKey)
                .distinct()
                .sorted(Comparator.comparingDouble((Column column) -> bitsIn(List.of(column)))
                        .thenComparing(Column::name))
                .limit(CANDIDATES)
                .toList();
        return bestAfter(List.of(), candidates);
    }

    private List<Column> bestAfter(List<Column> first, List<Column> candidates) {
        List<Column> best = first;
        double least = bitsIn(first);
        for (Column column : candidates) {
            if (first.size() < Epochs.MOST_ORDER_COLUMNS && !first.contains(column)) {
                List<Column> longer = new ArrayList<>(first);
                longer.add(column);
                List<Column> order = bestAfter(longer, candidates);
                double bits = bitsIn(order);
                if (bits < least) {
                    best = order;
                    least = bits;
                }
            }
        }
        return best;
    }

    private double bitsIn(List<Column> order) {
        double bits = 0;
        for (Map.Entry<Shape, Double> some : scans.entrySet()) {
            bits += some.getValue() * (BITS_PER_SET + some.getKey().bitsIn(order, rows, distinct));
        }
        return bits;
    }
}
