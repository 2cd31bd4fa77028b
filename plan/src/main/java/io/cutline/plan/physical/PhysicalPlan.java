package io.cutline.plan.physical;

import io.cutline.core.data.Type;
import io.cutline.core.wire.Added;
import java.util.List;

/** How a plan will run. A table is filled when a pipeline first needs it, and is known by its position here. */
public record PhysicalPlan(List<Table> tables, Pipeline answer) {
    /** A guess at the answer's rows, if it only joins and sorts those that it reads. Otherwise 0, as for a lone scan, which is not sampled. */
    public double rowsPassedOn() {
        if (!(answer.source() instanceof Pipeline.Scan scan)) {
            return 0;
        }
        double rows =
                scan.keys().isEmpty() ? scan.estimate().map(Estimate::rows).orElse(0.0) : 0;
        for (Step step : answer.steps()) {
            switch (step) {
                case Step.Probe probe ->
                    rows = Math.max(rows, tables.get(probe.table()).expectedRows());
                case Step.Sort sort -> rows = Math.min(rows, (double) sort.keep());
                case Step.Limit limit -> rows = Math.min(rows, (double) limit.count());
                case Step.Filter _, Step.Project _ -> {}
                default -> {
                    return 0;
                }
            }
        }
        return rows;
    }

    /**
     * @param expectedRows a guess, and 0 for a table that drives no join
     * @param concise whether it has one key, of whole numbers, and nothing needs its keys or its unmatched rows
     */
    public record Table(
            Pipeline pipeline,
            List<Type> types,
            List<BuildKey> keys,
            double expectedRows,
            @Added(tag = 0, skippable = true) boolean concise) {
        /** Keeps the place of a table that a task of the query does not need. */
        public static final Table UNUSED =
                new Table(new Pipeline(new Pipeline.Union(List.of())), List.of(), List.of(), 0, false);

        /** Whether the two differ at most in their estimates. */
        public boolean isFilledAs(Table other) {
            return equals(new Table(other.pipeline, other.types, other.keys, expectedRows, other.concise));
        }
    }
}
