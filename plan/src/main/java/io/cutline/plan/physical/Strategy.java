package io.cutline.plan.physical;

import io.cutline.core.data.Type;
import java.util.List;

/** How a plan will run. A table is filled when a flow first needs it, and is known by its position here. */
public record Strategy(List<Table> tables, Flow answer) {
    /** @param expectedRows a guess, and 0 for a table that drives no join */
    public record Table(Flow flow, List<Type> types, List<BuildKey> keys, double expectedRows) {
        /** Keeps the place of a table that a share of the query does not need. */
        public static final Table UNUSED = new Table(new Flow(new Flow.Union(List.of())), List.of(), List.of(), 0);
    }
}
