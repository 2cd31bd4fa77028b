package io.cutline.sql.plan;

import io.cutline.core.expr.AggregateCall;
import io.cutline.join.plan.Plan;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.plan.RelTraitSet;
import org.apache.calcite.rel.AbstractRelNode;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelWriter;
import org.apache.calcite.rel.SingleRel;
import org.apache.calcite.sql.SqlAggFunction;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.util.Optionality;

/** Parts of a plan that travel through Calcite untouched, because no rule knows them. */
final class Rels {
    private Rels() {}

    /** A scan, or constant rows. */
    static final class Leaf extends AbstractRelNode {
        final Plan plan;

        Leaf(RelOptCluster cluster, Plan plan) {
            super(cluster, cluster.traitSet());
            this.plan = plan;
            this.rowType = Scalars.rowType(plan.types().size());
        }

        /** Calcite takes nodes whose terms are equal for the same node. */
        @Override
        public RelWriter explainTerms(RelWriter writer) {
            return writer.item("leaf", id);
        }
    }

    /** An operator that keeps its input's columns, and that no condition may pass. */
    static final class Barrier extends SingleRel {
        final UnaryOperator<Plan> operator;

        Barrier(RelNode input, UnaryOperator<Plan> operator) {
            super(input.getCluster(), input.getCluster().traitSet(), input);
            this.operator = operator;
        }

        @Override
        public RelNode copy(RelTraitSet traits, List<RelNode> inputs) {
            return new Barrier(inputs.getFirst(), operator);
        }

        @Override
        public RelWriter explainTerms(RelWriter writer) {
            return super.explainTerms(writer).item("operator", operator);
        }
    }

    /** An aggregate function. No rule that we use moves the columns beneath an aggregate, so the call stays right. */
    static final class Measure extends SqlAggFunction {
        final AggregateCall call;

        Measure(AggregateCall call) {
            super(
                    call.toString(),
                    null,
                    SqlKind.OTHER_FUNCTION,
                    ReturnTypes.explicit(Scalars.VALUE),
                    null,
                    null,
                    SqlFunctionCategory.SYSTEM,
                    false,
                    false,
                    Optionality.FORBIDDEN);
            this.call = call;
        }
    }
}
