package io.cutline.plan.algebra;

import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.plan.algebra.Decorrelator.Keyed;
import io.cutline.plan.algebra.Decorrelator.Opened;
import io.cutline.plan.logical.Plan.Join.Kind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;

/**
 * Runs any subquery for all outer rows at once, as in Neumann and Kemper's "Unnesting Arbitrary Queries".
 *
 * <p>The domain is the distinct values of the outer columns that the subquery reads. It is joined in at the leaves, and
 * every operator above works on each of its values apart. NULL is a value like any other, so these joins match NULLs.
 */
final class Domain {
    /** For each value of the domain, held in {@code tag}, the rows that a tree gives for that value. */
    private record Tagged(Node rows, List<Ref> tag) {}

    private final Workspace workspace;
    private final Node outer;
    private final List<Ref> outerColumns;
    private final BitSet outerVariables;
    private final IdentityHashMap<Node, Tagged> rewritten = new IdentityHashMap<>();
    /** What a tag holds. */
    private final List<Expr> identity;

    Domain(Workspace workspace, Node outer, List<Ref> outerColumns) {
        this.workspace = workspace;
        this.outer = outer;
        this.outerColumns = outerColumns;
        this.outerVariables = Terms.variables(outerColumns);
        this.identity = Terms.identity(outerColumns);
    }

    Keyed run(Node subquery) {
        return keyed(tag(subquery));
    }

    /** The values of the domain that meet some row. */
    Keyed matching(Opened opened) {
        if (outerColumns.isEmpty()) {
            return new Keyed(opened.rows().where(opened.conditions()), List.of(), List.of());
        }
        Tagged values = values();
        Expr condition = inside(Exprs.and(opened.conditions()), values);
        return keyed(new Tagged(new Node.Join(Kind.SEMI, values.rows(), opened.rows(), condition), values.tag()));
    }

    private Keyed keyed(Tagged tagged) {
        return new Keyed(tagged.rows(), tagged.tag(), Terms.same(identity, tagged.tag()));
    }

    private Tagged values() {
        Node values = workspace.project(outer, identity).distinct();
        return new Tagged(values, values.columns());
    }

    /** A subtree may be used many times. It is rewritten once, but each use needs variables of its own for the tag. */
    private Tagged tag(Node node) {
        Tagged known = rewritten.get(node);
        if (known == null) {
            known = rewrite(node);
            rewritten.put(node, known);
            return known;
        }
        List<Ref> tag = workspace.fresh(identity);
        return new Tagged(
                new Node.Project(
                        known.rows(), Lists.concat(node.columns(), tag), Lists.concat(node.columns(), known.tag())),
                tag);
    }

    private Tagged rewrite(Node node) {
        if (!isCorrelated(node)) {
            Tagged values = values();
            return new Tagged(new Node.Join(Kind.INNER, values.rows(), node, Expr.TRUE), values.tag());
        }
        return switch (node) {
            case Node.Filter filter -> above(filter, in -> new Node.Filter(in.rows(), inside(filter.condition(), in)));
            case Node.Project project ->
                above(
                        project,
                        in -> new Node.Project(
                                in.rows(),
                                Lists.concat(project.columns(), in.tag()),
                                Lists.concat(Lists.map(project.values(), value -> inside(value, in)), in.tag())));
            case Node.Sort sort -> above(sort, in -> sort.dropsRows() ? sort.forEach(in.tag(), in.rows()) : in.rows());
            case Node.Aggregate total when total.groupBy().isEmpty() -> tagTotal(total);
            case Node.Aggregate groups ->
                above(
                        groups,
                        in -> new Node.Aggregate(
                                in.rows(), Lists.concat(groups.groupBy(), in.tag()), groups.calls(), groups.results()));
            case Node.Join join -> tagJoin(join);
            case Node.Gate gate -> tagJoin(gate.asJoin());
            case Node.Union union -> tagUnion(union);
            case Node.Scan _, Node.Values _ -> throw new IllegalStateException("a leaf reads no variable");
        };
    }

    private Tagged above(Node unary, Function<Tagged, Node> operator) {
        Tagged input = tag(unary.inputs().getFirst());
        return new Tagged(operator.apply(input), input.tag());
    }

    /** An aggregate without groups gives a row even for a value that has no input. */
    private Tagged tagTotal(Node.Aggregate total) {
        Tagged input = tag(total.input());
        Tagged values = values();
        List<Ref> results = workspace.fresh(total.results());
        Node groups = new Node.Aggregate(input.rows(), input.tag(), total.calls(), results);
        Node all = new Node.Join(Kind.LEFT, values.rows(), groups, Exprs.and(Terms.same(values.tag(), input.tag())));
        List<Expr> columns = new ArrayList<>(values.tag());
        for (int call = 0; call < results.size(); call++) {
            columns.add(total.resultOrEmpty(call, results.get(call)));
        }
        return new Tagged(new Node.Project(all, Lists.concat(values.tag(), total.results()), columns), values.tag());
    }

    private Tagged tagJoin(Node.Join join) {
        if (join.kind() != Kind.FULL && !isCorrelated(join.right())) {
            return above(
                    join,
                    left -> new Node.Join(join.kind(), left.rows(), join.right(), inside(join.condition(), left)));
        }
        Tagged right = tag(join.right());
        if (join.kind() == Kind.INNER && !isCorrelated(join.left())) {
            return new Tagged(
                    new Node.Join(Kind.INNER, join.left(), right.rows(), inside(join.condition(), right)), right.tag());
        }
        Tagged left = tag(join.left());
        List<Expr> conditions =
                Lists.concat(Terms.same(left.tag(), right.tag()), List.of(inside(join.condition(), left)));
        Node joined = new Node.Join(join.kind(), left.rows(), right.rows(), Exprs.and(conditions));
        if (join.kind() != Kind.FULL) {
            return new Tagged(joined, left.tag());
        }
        List<Ref> tag = workspace.fresh(identity);
        List<Expr> values = new ArrayList<>(join.columns());
        for (int i = 0; i < tag.size(); i++) {
            values.add(Exprs.call(
                    Op.COALESCE,
                    tag.get(i).type(),
                    left.tag().get(i),
                    right.tag().get(i)));
        }
        return new Tagged(new Node.Project(joined, Lists.concat(join.columns(), tag), values), tag);
    }

    private Tagged tagUnion(Node.Union union) {
        List<Node> arms = Lists.map(union.arms(), arm -> {
            Tagged tagged = tag(arm);
            return workspace.project(tagged.rows(), Lists.concat(arm.columns(), tagged.tag()));
        });
        List<Ref> tag = workspace.fresh(identity);
        return new Tagged(new Node.Union(Lists.concat(union.columns(), tag), arms), tag);
    }

    private Expr inside(Expr expr, Tagged rows) {
        return Terms.replace(expr, outerColumns, rows.tag());
    }

    private boolean isCorrelated(Node node) {
        return workspace.reads(node).intersects(outerVariables);
    }
}
