package io.cutline.plan.physical;

import io.cutline.core.data.Column;

/**
 * What each way of sending a table's keys adds to a query, in nanoseconds. The figures are fitted to the measurements in
 * {@code journal/key-explosion.md}, and only their ratios matter.
 */
public final class DynamicFilterCosts {
    private static final double EXACT_PER_KEY = 1500;
    private static final double FILTER_FIXED = 2e6;
    private static final double FILTER_PER_KEY = 550;
    /** Nothing can be looked up by a filter, so every distinct term of every shard is tested against it. */
    private static final double FILTER_PER_DOCUMENT = 2;

    private static final double PER_ROW_RETURNED = 470;

    private DynamicFilterCosts() {}

    /**
     * Workers that have only a filter cannot join, so they return rows that they might have aggregated or limited. This is
     * how many such rows use up the filter's advantage. It is not positive if the filter has none.
     */
    public static double rowsToBreakEven(Pipeline.Scan scan, KeyFilter key, double keys) {
        // A list of ids goes straight to its rows, while a filter would have to read every id.
        if (scan.spec().columns().get(key.column()).equals(Column.ID)) {
            return 0;
        }
        double documents = scan.estimate().map(Estimate::documents).orElse(0.0);
        double filter = FILTER_FIXED + FILTER_PER_KEY * keys + FILTER_PER_DOCUMENT * documents;
        return (EXACT_PER_KEY * keys - filter) / PER_ROW_RETURNED;
    }
}
