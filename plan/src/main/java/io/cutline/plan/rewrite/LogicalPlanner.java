package io.cutline.plan.rewrite;

import io.cutline.plan.algebra.Node;
import io.cutline.plan.logical.Plan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Plans a bound query. */
public final class LogicalPlanner {
    private final Copies copies = new Copies();
    private final List<Unit> routines = new ArrayList<>();
    private final IdentityHashMap<Node, Integer> routineNumbers = new IdentityHashMap<>();
    private final Set<Trimmer.PartColumn> wantedOfRoutines = new HashSet<>();

    private LogicalPlanner() {}

    /** A large statement needs a deep stack. */
    public static Plan plan(Node query) {
        return new LogicalPlanner().whole(query);
    }

    private Plan whole(Node query) {
        Unit main = new Unit(query);
        Plan body = main.trimmed(main.trimmer::trim);
        Plan[] trimmed = new Plan[routines.size()];
        // A routine calls only those before it, so what is wanted of each is known by its turn.
        for (int id = trimmed.length - 1; id >= 0; id--) {
            Unit routine = routines.get(id);
            int number = id;
            trimmed[id] = routine.around(routine.trimmed(plan -> routine.trimmer.trimRoutine(number, plan)), List.of());
        }
        return main.around(body, List.of(trimmed));
    }

    /** The query or one of its routines, each run of which has constants and shared rows of its own. */
    private final class Unit implements PredicatePushdown.Parts {
        private final Sharing sharing;
        private final Trimmer trimmer = new Trimmer(wantedOfRoutines);
        private final List<Plan> subqueries = new ArrayList<>();
        private final IdentityHashMap<Node, Integer> subqueryNumbers = new IdentityHashMap<>();
        private final List<Plan> shared = new ArrayList<>();
        private final IdentityHashMap<Node, Plan> references = new IdentityHashMap<>();
        private final Plan body;

        Unit(Node tree) {
            sharing = new Sharing(tree);
            body = planTree(tree);
        }

        /** Trims the body, and then the shared plans. Only after both is it known what this wants of its routines. */
        Plan trimmed(UnaryOperator<Plan> trim) {
            Plan trimmedBody = trim.apply(body);
            // As with routines.
            for (int id = shared.size() - 1; id >= 0; id--) {
                shared.set(id, trimmer.trimShared(id, shared.get(id)));
            }
            return trimmedBody;
        }

        Plan around(Plan trimmedBody, List<Plan> itsRoutines) {
            return subqueries.isEmpty() && shared.isEmpty() && itsRoutines.isEmpty()
                    ? trimmedBody
                    : new Plan.With(subqueries, shared, trimmedBody, itsRoutines);
        }

        @Override
        public int subqueryNumber(Node node) {
            if (!subqueryNumbers.containsKey(node)) {
                Plan plan = trimmer.trim(planTree(node));
                subqueryNumbers.put(node, subqueries.size());
                subqueries.add(plan);
            }
            return subqueryNumbers.get(node);
        }

        @Override
        public Plan reference(Node node) {
            if (!references.containsKey(node)) {
                Plan plan = planTree(node);
                references.put(node, new Plan.Shared(shared.size(), plan.types()));
                shared.add(plan);
            }
            return references.get(node);
        }

        @Override
        public int routineNumber(Node node) {
            if (!routineNumbers.containsKey(node)) {
                Unit routine = new Unit(node);
                routineNumbers.put(node, routines.size());
                routines.add(routine);
            }
            return routineNumbers.get(node);
        }

        private Plan planTree(Node tree) {
            return LateDecimals.rewrite(new PredicatePushdown(sharing, copies, this).root(tree));
        }
    }
}
