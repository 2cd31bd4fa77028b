package io.cutline.shard.numbering;

import io.cutline.core.data.Column;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** How a scan uses columns, without any of its constants. */
record Shape(Map<Column, Use> uses) {
    /** What any condition is taken to pass that does not name its values. */
    private static final double RANGE_SHARE = 1 / 3.0;

    private static final double BITS_PER_RUN = 24;

    /** Runs that lie apart cost no more bytes than those that lie together, but several cache misses on each node that uses them. */
    private static final double BITS_PER_ZONE = 48;

    /** Sorting fewer rows than this by one more column makes no runs. */
    private static final double LEAST_ROWS_TO_SORT = 8;

    enum Use {
        PICKS_VALUES,
        RANGE,
        OUTPUT
    }

    static Shape of(SlotFilter filter, List<Column> output, Column key) {
        Map<Column, Use> uses = new LinkedHashMap<>();
        filter.conditions()
                .forEach(condition ->
                        uses.put(condition.column(), condition.picksValues() ? Use.PICKS_VALUES : Use.RANGE));
        if (output.stream().allMatch(column -> OutputValues.mayHaveFewValues(column, key))) {
            output.forEach(column -> uses.putIfAbsent(column, Use.OUTPUT));
        }
        return new Shape(uses);
    }

    /**
     * About what its set of numbers costs in an order, counted in bits sent, if columns are even and independent.
     */
    double bitsIn(List<Column> order, double rows, ToDoubleFunction<Column> distinct) {
        double cellRows = rows;
        double cells = 1;
        double runs = 1;
        double zones = rows / BitPlanes.ZONE_SLOTS;
        int effective = 0;
        for (; effective < order.size() && cellRows >= LEAST_ROWS_TO_SORT; effective++) {
            double values = Math.min(cellRows, distinct.applyAsDouble(order.get(effective)));
            Use use = uses.get(order.get(effective));
            if (use != null) {
                runs = use == Use.OUTPUT ? cells * values : cells;
            }
            cells *= Math.max(1, values * shareOf(use, values));
            cellRows /= values;
            zones = Math.min(zones, runs + cells * cellRows / BitPlanes.ZONE_SLOTS);
        }
        double keys = rows;
        double bitsPerKey = 0;
        for (Map.Entry<Column, Use> use : uses.entrySet()) {
            double values = distinct.applyAsDouble(use.getKey());
            double share = shareOf(use.getValue(), values);
            keys *= share;
            if (!order.subList(0, effective).contains(use.getKey())) {
                bitsPerKey += Math.log(use.getValue() == Use.OUTPUT ? values : Math.E / share) / Math.log(2);
            }
        }
        return Math.min(runs, keys) * BITS_PER_RUN + zones * BITS_PER_ZONE + keys * bitsPerKey;
    }

    private static double shareOf(Use use, double values) {
        return use == Use.PICKS_VALUES ? 1 / values : use == Use.RANGE ? RANGE_SHARE : 1;
    }
}
