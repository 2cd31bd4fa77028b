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
 *
 * <p>What lies behind a {@link Node.Gate} runs over a part of the domain: the values that reach the gate.
 */
final class Domain {
    /** For each value of the domain, held in {@code tag}, the rows that a tree gives for that value. */
    private record Tagged(Node rows, List<Ref> tag) {}

    /** The rows of an operator, for those values of a domain that no earlier run had. */
    private record Run(Domain covered, Tagged rows) {}

    /** Each part copies what it runs, which may double at every level. Further gates are opened for all the values. */
    private static final int MOST_PARTS = 32;

    private final Workspace workspace;
    private final List<Ref> outerColumns;
    private final BitSet outerVariables;
    private final IdentityHashMap<Node, Tagged> rewritten = new IdentityHashMap<>();
    private final IdentityHashMap<Node, Node.Gate> commonGates = new IdentityHashMap<>();
    /** What a tag holds. */
    private final List<Expr> identity;

    /** Rows in which this domain's values are, and how to get them from those. */
    private final Node source;

    private final List<? extends Expr> valueInSource;

    /** The domain that this is a part of, or else itself. That one keeps the runs and the count for all its parts. */
    private final Domain whole;

    private final IdentityHashMap<Node, List<Run>> runs = new IdentityHashMap<>();
    private int parts;

    /** The recursive queries that run over this very domain. The rounds of any other hold values from outside a part. */
    private final BitSet recursions = new BitSet();

    Domain(Workspace workspace, Node outer, List<Ref> outerColumns) {
        this.workspace = workspace;
        this.outerColumns = outerColumns;
        this.outerVariables = Terms.variables(outerColumns);
        this.identity = Terms.identity(outerColumns);
        this.source = outer;
        this.valueInSource = identity;
        this.whole = this;
    }

    /** The part of a domain for which there are such rows. */
    private Domain(Domain whole, Tagged rows) {
        this.workspace = whole.workspace;
        this.outerColumns = whole.outerColumns;
        this.outerVariables = whole.outerVariables;
        this.identity = whole.identity;
        this.source = rows.rows();
        this.valueInSource = rows.tag();
        this.whole = whole;
        whole.parts++;
    }

    Keyed run(Node subquery) {
        return keyed(tagTree(subquery));
    }

    /** The tree that this domain, or this part, was made for. */
    private Tagged tagTree(Node tree) {
        commonGates.putAll(CommonGates.in(workspace, tree));
        return tag(tree);
    }

    /** The values of the domain that meet some row. */
    Keyed matching(Opened opened) {
        if (outerColumns.isEmpty()) {
            return new Keyed(opened.rows().where(opened.conditions()), List.of(), List.of());
        }
        Tagged values = values();
        Expr condition = inside(Exprs.and(opened.conditions()), values);
        Node rows = narrowed(opened.rows(), opened.conditions());
        return keyed(new Tagged(new Node.Join(Kind.SEMI, values.rows(), rows, condition), values.tag()));
    }

    private Node narrowed(Node rows, List<Expr> conjuncts) {
        BitSet enclosing = Terms.variables(conjuncts);
        enclosing.andNot(Terms.variables(rows.columns()));
        BitSet furtherOut = (BitSet) enclosing.clone();
        furtherOut.andNot(outerVariables);
        return new InnerKeys(workspace, enclosing, furtherOut, this::meeting).safeRows(rows, conjuncts);
    }

    private Node meeting(Node rows, Expr condition) {
        Tagged values = values();
        return new Node.Join(Kind.SEMI, rows, values.rows(), inside(condition, values));
    }

    private Keyed keyed(Tagged tagged) {
        return new Keyed(tagged.rows(), tagged.tag(), Terms.same(identity, tagged.tag()));
    }

    private Tagged values() {
        Node values = workspace.project(source, valueInSource).distinct();
        return new Tagged(values, values.columns());
    }

    /** A subtree may be used many times. It is rewritten once, but each use needs variables of its own for the tag. */
    private Tagged tag(Node node) {
        Tagged known = rewritten.get(node);
        if (known == null) {
            known = node.isRepeatable() || !isCorrelated(node) ? rewrite(node) : runOnce(node);
            rewritten.put(node, known);
            return known;
        }
        List<Ref> tag = workspace.fresh(identity);
        return new Tagged(
                new Node.Project(
                        known.rows(), Lists.concat(node.columns(), tag), Lists.concat(node.columns(), known.tag())),
                tag);
    }

    /**
     * Two runs of this operator might disagree, and its uses may be behind different gates. So it is run for each value by the
     * first use that the value reaches, and later uses read those rows.
     */
    private Tagged runOnce(Node node) {
        List<Run> earlier = whole.runs.computeIfAbsent(node, _ -> new ArrayList<>());
        if (earlier.isEmpty()) {
            earlier.add(new Run(this, rewrite(node)));
            return earlier.getFirst().rows();
        } else if (earlier.getLast().covered() != whole) {
            Domain covered = whole.parts < MOST_PARTS ? this : whole;
            earlier.add(new Run(covered, covered.without(earlier).rewrite(node)));
        }
        List<Ref> tag = workspace.fresh(identity);
        List<Node> arms = Lists.map(earlier, run -> arm(node, run.rows()));
        return among(Kind.SEMI, new Tagged(new Node.Union(Lists.concat(node.columns(), tag), arms), tag));
    }

    private Domain without(List<Run> earlier) {
        Tagged rest = values();
        for (Run run : earlier) {
            rest = run.covered().among(Kind.ANTI, rest);
        }
        return new Domain(whole, rest);
    }

    /** The rows whose values are in this domain, or for an anti join the others. */
    private Tagged among(Kind kind, Tagged rows) {
        Tagged values = values();
        Expr same = Exprs.and(Terms.same(rows.tag(), values.tag()));
        return new Tagged(new Node.Join(kind, rows.rows(), values.rows(), same), rows.tag());
    }

    /** Rows that read no outer value. A part must not run them if it is empty. */
    private Node untagged(Node node) {
        return this != whole && workspace.isFragile(node) ? new Node.Gate(node, values().rows()) : node;
    }

    private Tagged rewrite(Node node) {
        if (!isCorrelated(node)) {
            Tagged values = values();
            return new Tagged(new Node.Join(Kind.INNER, values.rows(), untagged(node), Expr.TRUE), values.tag());
        }
        return switch (node) {
            case Node.Filter(Node input, Expr condition) -> {
                Tagged in = tag(isCorrelated(input) ? input : narrowed(input, Exprs.conjuncts(condition)));
                yield new Tagged(new Node.Filter(in.rows(), inside(condition, in)), in.tag());
            }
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
            case Node.Gate gate
            when commonGates.containsKey(gate) && isCorrelated(gate.input()) ->
                tagJoin(new Node.Gate(commonGates.get(gate), gate.reached()).asJoin());
            case Node.Gate(Node input, Node reached)
            when isCorrelated(input) && whole.parts < MOST_PARTS ->
                new Domain(whole, tagJoin(new Node.Gate(Node.oneRow(), reached).asJoin())).tagTree(input);
            case Node.Gate gate -> tagJoin(gate.asJoin());
            case Node.Union union -> tagUnion(union);
            case Node.Expand expand ->
                above(
                        expand,
                        in -> new Node.Expand(
                                in.rows(), Lists.map(expand.calls(), call -> inside(call, in)), expand.results()));
            case Node.Window window ->
                above(
                        window,
                        in -> new Node.Window(
                                in.rows(),
                                workspace.isArrival(window.results().getFirst())
                                        ? List.of()
                                        : Lists.concat(window.partition(), in.tag()),
                                window.order(),
                                window.calls(),
                                window.results()));
            case Node.Recursive recursive -> tagRecursive(recursive);
            case Node.WorkTable rows -> {
                List<Ref> tag = workspace.fresh(identity);
                Tagged round = new Tagged(new Node.WorkTable(rows.id(), Lists.concat(rows.columns(), tag)), tag);
                yield recursions.get(rows.id()) ? round : among(Kind.SEMI, round);
            }
            case Node.Apply apply ->
                above(
                        apply,
                        in -> new Node.Apply(
                                in.rows(),
                                inside(apply.reached(), in),
                                Lists.map(apply.values(), value -> inside(value, in)),
                                apply.results(),
                                apply.call()));
            case Node.Held _ -> throw new IllegalStateException("rows are held for one outer row at a time");
            case Node.Scan _, Node.Values _, Node.Given _ ->
                throw new IllegalStateException("a leaf reads no variable");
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
                    left -> new Node.Join(
                            join.kind(), left.rows(), untagged(join.right()), inside(join.condition(), left)));
        }
        Tagged right = tag(join.right());
        if (join.kind() == Kind.INNER && !isCorrelated(join.left())) {
            return new Tagged(
                    new Node.Join(Kind.INNER, untagged(join.left()), right.rows(), inside(join.condition(), right)),
                    right.tag());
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
        List<Node> arms = Lists.map(union.arms(), arm -> arm(arm, tag(arm)));
        List<Ref> tag = workspace.fresh(identity);
        return new Tagged(new Node.Union(Lists.concat(union.columns(), tag), arms), tag);
    }

    /** Each row carries its tag from round to round, so the rows of the last round count as correlated. */
    private Tagged tagRecursive(Node.Recursive recursive) {
        outerVariables.set(recursive.id());
        recursions.set(recursive.id());
        List<Ref> tag = workspace.fresh(identity);
        return new Tagged(
                new Node.Recursive(
                        recursive.id(),
                        Lists.concat(recursive.columns(), tag),
                        arm(recursive.seed(), tag(recursive.seed())),
                        arm(recursive.step(), tag(recursive.step())),
                        recursive.dropsRepeats(),
                        false),
                tag);
    }

    private Node arm(Node node, Tagged tagged) {
        return workspace.project(tagged.rows(), Lists.concat(node.columns(), tagged.tag()));
    }

    private Expr inside(Expr expr, Tagged rows) {
        return Terms.replace(expr, outerColumns, rows.tag());
    }

    private boolean isCorrelated(Node node) {
        return workspace.reads(node).intersects(outerVariables);
    }
}
