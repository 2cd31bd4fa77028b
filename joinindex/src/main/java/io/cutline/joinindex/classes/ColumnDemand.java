package io.cutline.joinindex.classes;

import io.cutline.core.data.Column;
import io.cutline.core.knob.Knob;
import io.cutline.shard.join.ClassDemand;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Which columns an origin's recent sets have had, and so which should make its classes. For one thread at a time. */
final class ColumnDemand {
    /** The product of the columns' values. Each set costs a test of its narrowest axis's classes, and a layout has runs for each. */
    private static final Knob MOST_CLASSES = new Knob("column_demand.most_classes", 500_000, 64);

    private static final int MOST_COLUMNS = 8;
    static final int MOST_SHAPES = 64;
    private static final double KEPT_PER_TICK = Math.pow(0.5, 1 / 300.0);
    private static final double FORGOTTEN_WEIGHT = 0.01;

    /** To drop a column or change the first has rows laid out anew, which takes this much of a gain. */
    private static final double GAIN_WORTH_A_LAYOUT = 2;

    /** How many sets have had each list of axes. */
    private final Map<List<Column>, Double> shapes = new LinkedHashMap<>();

    private final Map<Column, Use> uses = new HashMap<>();

    /** Sums of {@link ClassDemand.Use}s, which fade. */
    private static final class Use {
        int values;
        double picked;
        double ranged;
    }

    void add(ClassDemand.Shape shape) {
        List<Column> columns = shape.columns();
        if (shapes.size() == MOST_SHAPES && !shapes.containsKey(columns)) {
            shapes.values().remove(Collections.min(shapes.values()));
        }
        shapes.merge(columns, (double) shape.queries(), Double::sum);
        for (ClassDemand.Use added : shape.uses()) {
            Use use = uses.computeIfAbsent(added.column(), _ -> new Use());
            use.values = added.values();
            use.picked += added.picked();
            use.ranged += added.ranged();
        }
    }

    /** Lets a tick pass. */
    void advance() {
        shapes.replaceAll((_, weight) -> weight * KEPT_PER_TICK);
        shapes.values().removeIf(weight -> weight < FORGOTTEN_WEIGHT);
        uses.forEach((_, use) -> {
            use.picked *= KEPT_PER_TICK;
            use.ranged *= KEPT_PER_TICK;
        });
        uses.keySet().removeIf(column -> shapes.keySet().stream().noneMatch(shape -> shape.contains(column)));
    }

    /** Has it pass over the sets so far that need more than these columns, as when those turn out not to be had. */
    void forgetBeyond(List<Column> columns) {
        shapes.keySet().removeIf(shape -> !columns.containsAll(shape));
    }

    /** Whether classes by these columns would serve any set. */
    boolean isServedBy(List<Column> columns) {
        return servedBy(columns) > 0;
    }

    /** The columns to have next: the current ones and any that fit after them, unless others would be much better. */
    List<Column> after(List<Column> current) {
        List<Column> longer = extended(current);
        List<Column> best = extended(List.of());
        boolean isBetter = servedBy(best) > GAIN_WORTH_A_LAYOUT * servedBy(longer)
                || (servedBy(best) >= servedBy(longer)
                        && !best.isEmpty()
                        && picked(best.getFirst()) > GAIN_WORTH_A_LAYOUT * (1 + picked(longer.getFirst())));
        return isBetter ? best : longer;
    }

    /** These, and then those of the most frequent sets, as far as the classes stay few. */
    List<Column> extended(List<Column> first) {
        Set<Column> chosen = new LinkedHashSet<>(first);
        shapes.entrySet().stream()
                .sorted(Map.Entry.<List<Column>, Double>comparingByValue().reversed())
                .forEachOrdered(shape -> {
                    Set<Column> more = new LinkedHashSet<>(chosen);
                    more.addAll(shape.getKey());
                    if (fit(more)) {
                        chosen.addAll(more);
                    }
                });
        List<Column> columns = new ArrayList<>(chosen);
        // The rows of a range lie together only if no column that is picked from comes after it.
        columns.subList(first.size(), columns.size())
                .sort(Comparator.comparing((Column column) -> picked(column) <= uses.get(column).ranged)
                        .thenComparingDouble(column -> -picked(column) - uses.get(column).ranged)
                        .thenComparing(Column::name));
        return List.copyOf(columns);
    }

    /** A column that no recent set has had is of unknown size, and leaves room for no more. */
    boolean fit(Collection<Column> columns) {
        double classes = 1;
        for (Column column : columns) {
            classes *= uses.containsKey(column) ? uses.get(column).values : Double.POSITIVE_INFINITY;
        }
        return columns.size() <= MOST_COLUMNS && classes <= MOST_CLASSES.value();
    }

    private double picked(Column column) {
        return uses.containsKey(column) ? uses.get(column).picked : 0;
    }

    private double servedBy(List<Column> columns) {
        return shapes.entrySet().stream()
                .filter(shape -> columns.containsAll(shape.getKey()))
                .mapToDouble(Map.Entry::getValue)
                .sum();
    }
}
