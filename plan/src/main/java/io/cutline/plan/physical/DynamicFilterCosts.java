package io.cutline.plan.physical;

/** Compares the ways of sending a table's keys. */
public final class DynamicFilterCosts {
    private DynamicFilterCosts() {}

    /**
     * Workers that have only a filter cannot join, so they return rows that they might have aggregated or limited. This is
     * how many such rows use up the filter's advantage. It is not positive if the filter has none.
     */
    public static double rowsToBreakEven(Pipeline.Scan scan, KeyFilter key, double keys) {
        // A list of ids goes straight to its rows, while a filter would have to read every id.
        if (scan.spec().columns().get(key.column()).isId()) {
            return 0;
        }
        double documents = scan.estimate().map(Estimate::documents).orElse(0.0);
        double filter = Costs.FILTER_FIXED + Costs.FILTER_PER_KEY * keys + Costs.FILTER_PER_DOCUMENT * documents;
        return (Costs.PER_TABLE_ROW * keys - filter) / Costs.PER_RETURNED_ROW;
    }
}
