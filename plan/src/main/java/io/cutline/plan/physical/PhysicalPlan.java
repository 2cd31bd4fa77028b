package io.cutline.plan.physical;

import io.cutline.core.data.Type;
import io.cutline.core.wire.Added;
import java.util.List;

/** How a plan will run. A table is filled when a pipeline first needs it, and is known by its position here. */
public record PhysicalPlan(List<Table> tables, Pipeline answer) {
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
