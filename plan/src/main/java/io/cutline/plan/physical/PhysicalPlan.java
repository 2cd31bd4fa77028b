package io.cutline.plan.physical;

import io.cutline.core.data.Type;
import java.util.List;

/** How a plan will run. A table is filled when a pipeline first needs it, and is known by its position here. */
public record PhysicalPlan(List<Table> tables, Pipeline answer) {
    /** @param expectedRows a guess, and 0 for a table that drives no join */
    public record Table(Pipeline pipeline, List<Type> types, List<BuildKey> keys, double expectedRows) {
        /** Keeps the place of a table that a task of the query does not need. */
        public static final Table UNUSED =
                new Table(new Pipeline(new Pipeline.Union(List.of())), List.of(), List.of(), 0);
    }
}
