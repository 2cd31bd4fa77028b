package io.cutline.plan.physical;

import io.cutline.core.data.Column;
import io.cutline.core.expr.Exprs;
import io.cutline.core.wire.WireLevel;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.logical.Plan;
import io.cutline.shard.numbering.Numberings;

/** Foresees whether an origin will give the keys that pass a filter as classes. A wrong guess costs only time. */
final class ClassFilter {
    /** Workers follow far more classes, but those are shared among the columns of all joins. */
    private static final double FEW_CLASSES = 4096;

    private ClassFilter() {}

    /**
     * Whether each condition is on one column, and those have few values together.
     *
     * @param origin gives only the key
     */
    static boolean isLikely(Plan.Scan origin, double documents, PhysicalPlanner.Counts counts) {
        if (!WireLevel.allows(9)
                || Exprs.canFail(origin.filter())
                || !Lists.all(
                        Exprs.conjuncts(origin.filter()),
                        conjunct -> Exprs.columns(conjunct).cardinality() == 1)) {
            return false;
        }
        double classes = 1;
        for (int position : Exprs.columns(origin.filter()).stream().toArray()) {
            Column column = origin.columns().get(position);
            if (column.isId() || !Numberings.canNumber(column)) {
                return false;
            }
            classes *= counts.statistics(origin.index(), column, documents).distinct();
        }
        Column key = origin.columns().get(origin.output().getFirst());
        return classes <= FEW_CLASSES
                && Numberings.canNumber(key)
                && NumberedJoin.isNearlyUnique(origin.index(), key, documents, counts);
    }
}
