package io.cutline.sql.plan;

import io.cutline.join.plan.Plan;
import io.cutline.sql.algebra.Node;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.apache.calcite.plan.Contexts;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.plan.RelOptRule;
import org.apache.calcite.plan.RelRule;
import org.apache.calcite.plan.hep.HepMatchOrder;
import org.apache.calcite.plan.hep.HepPlanner;
import org.apache.calcite.plan.hep.HepProgram;
import org.apache.calcite.rel.rules.CoreRules;
import org.apache.calcite.tools.RelBuilder;

/** Plans a bound query. */
public final class Planner {
    private static final List<RelOptRule> RULES = Stream.<RelRule<?>>of(
                    CoreRules.FILTER_MERGE,
                    CoreRules.FILTER_INTO_JOIN,
                    CoreRules.JOIN_CONDITION_PUSH,
                    CoreRules.FILTER_PROJECT_TRANSPOSE,
                    CoreRules.FILTER_AGGREGATE_TRANSPOSE,
                    CoreRules.FILTER_SET_OP_TRANSPOSE,
                    CoreRules.FILTER_SORT_TRANSPOSE,
                    CoreRules.PROJECT_MERGE)
            .map(Planner::withoutSimplifying)
            .toList();

    private final Sharing sharing;
    private final List<Plan> subqueries = new ArrayList<>();
    private final IdentityHashMap<Node, Integer> subqueryNumbers = new IdentityHashMap<>();
    private final List<Plan> shared = new ArrayList<>();
    private final IdentityHashMap<Node, Plan> references = new IdentityHashMap<>();

    private Planner(Node query) {
        sharing = new Sharing(query);
    }

    /** Takes a millisecond or so, and for a large statement a deep stack. */
    public static Plan plan(Node query) {
        Planner planner = new Planner(query);
        Plan body = planner.planTree(query);
        return planner.subqueries.isEmpty() && planner.shared.isEmpty()
                ? body
                : new Plan.With(planner.subqueries, planner.shared, body);
    }

    private int subqueryNumber(Node node) {
        if (!subqueryNumbers.containsKey(node)) {
            Plan plan = planTree(node);
            subqueryNumbers.put(node, subqueries.size());
            subqueries.add(plan);
        }
        return subqueryNumbers.get(node);
    }

    private Plan reference(Node node) {
        if (!references.containsKey(node)) {
            Plan plan = planTree(node);
            references.put(node, new Plan.Shared(shared.size(), plan.types()));
            shared.add(plan);
        }
        return references.get(node);
    }

    private Plan planTree(Node tree) {
        HepPlanner rules = new HepPlanner(HepProgram.builder()
                .addMatchOrder(HepMatchOrder.DEPTH_FIRST)
                .addRuleCollection(RULES)
                .build());
        rules.setRoot(new ToCalcite(
                        RelOptCluster.create(rules, Scalars.BUILDER), sharing, this::reference, this::subqueryNumber)
                .root(tree));
        return Trimmer.trim(FromCalcite.convert(rules.findBestExp()));
    }

    /** Simplifying reorders conditions, and one of them may guard the next. */
    private static RelOptRule withoutSimplifying(RelRule<?> rule) {
        return rule.config
                .withRelBuilderFactory(RelBuilder.proto(Contexts.of(RelBuilder.Config.DEFAULT.withSimplify(false))))
                .toRule();
    }
}
