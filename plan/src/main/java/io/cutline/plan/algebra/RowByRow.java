package io.cutline.plan.algebra;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.SortKey;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.logical.Plan.Apply.Use;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Plans a subquery so that it runs only for the rows that reach it, as a {@link Node.Apply}. A join is faster, but computes more, and
 * so may fail on a value that the statement never asked for. This is for the second run of a statement that has failed on a value.
 * It also keeps the order of the outer rows, and needs no copy of them.
 */
final class RowByRow {
    /** A subquery that is joined to some outer rows in the ordinary way, and its values over the result. */
    record Joined(Node rows, List<? extends Expr> values) {}

    private final Workspace workspace;

    RowByRow(Workspace workspace) {
        this.workspace = workspace;
    }

    /** Adds the values of a subquery, which are NULL for the rows that fail the guards. */
    Node.Apply value(Node outer, Guards guards, Function<Node, Joined> subquery) {
        Joined alone = subquery.apply(Node.oneRow());
        return apply(Use.VALUE, outer, reached(guards), alone, subquery, workspace.fresh(alone.values()));
    }

    /** A join whose right side reads the left's columns. */
    Node.Apply lateral(boolean keepsUnmatched, Node left, Node right) {
        return apply(
                keepsUnmatched ? Use.LEFT : Use.INNER,
                left,
                Expr.TRUE,
                new Joined(right, right.columns()),
                outer -> new Joined(
                        new Decorrelator(workspace, outer).open(right).joinedTo(Plan.Join.Kind.INNER, outer),
                        right.columns()),
                right.columns());
    }

    /** The same, with the rows for each outer row in this order of its results. */
    static Node.Apply sorted(Node.Apply apply, List<SortKey> keys) {
        if (keys.isEmpty()) {
            return apply;
        }
        List<Integer> results = Lists.map(apply.results(), Ref::index);
        UnaryOperator<Node> sort = rows -> new Node.Sort(
                rows,
                List.of(),
                Lists.map(
                        keys,
                        key -> key.moved(result ->
                                rows.columns().get(results.indexOf(result)).index())),
                Node.NO_LIMIT,
                Node.NO_LIMIT);
        Node.Apply.Call call = apply.call();
        var sorted = new Node.Apply.Call(
                call.kind(),
                call.variables(),
                sort.apply(call.forOne()),
                call.forMany().map(sort),
                call.isRepeatable());
        return new Node.Apply(apply.input(), apply.reached(), apply.values(), apply.results(), sorted);
    }

    /** As in PostgreSQL, the subqueries of a condition that read only the left side of a lateral join are tested before its right side runs. */
    Node filter(Node rows, Expr condition) {
        Node below = rows instanceof Node.Filter filter ? filter.input() : rows;
        List<Ref> results = switch (below) {
            case Node.Expand expand -> expand.results();
            case Node.Apply apply when apply.call().kind() != Use.VALUE -> apply.results();
            default -> List.of();
        };
        List<Expr> conjuncts = Exprs.conjuncts(condition);
        List<Expr> early = conjuncts.stream()
                .filter(workspace::hasSubquery)
                .takeWhile(each -> !workspace.reads(List.of(each)).intersects(Terms.variables(results)))
                .toList();
        if (results.isEmpty() || early.isEmpty()) {
            return Unnester.filterAbove(workspace, rows, condition);
        }
        Node joined = below.withInputs(left -> filter(left, Exprs.and(early)));
        workspace.lateralOrder(below).ifPresent(keys -> workspace.noteLateralOrder(joined, keys));
        Node same = rows instanceof Node.Filter ? rows.withInputs(_ -> joined) : joined;
        return Unnester.filterAbove(workspace, same, Exprs.and(Lists.filter(conjuncts, each -> !early.contains(each))));
    }

    private Node.Apply apply(
            Use kind, Node outer, Expr reached, Joined alone, Function<Node, Joined> subquery, List<Ref> results) {
        Node forOne = workspace.project(alone.rows(), alone.values());
        List<Ref> variables = outerVariables(forOne);
        Optional<Node> forMany = Optional.empty();
        if (variables.isEmpty()) {
            forOne = new Node.Held(forOne, variables, List.of(), false);
        } else if (Trees.nodesOf(List.of(forOne)).stream().noneMatch(RowByRow::needsOneRow)
                && !workspace.needsOneOuterRow(forOne)) {
            Ref number = workspace.fresh(Type.INTEGER);
            Joined all = subquery.apply(new Node.Given(Lists.concat(variables, List.of(number))));
            forMany = Optional.of(workspace.project(all.rows(), Lists.concat(all.values(), List.of(number))));
        }
        var call = new Node.Apply.Call(kind, variables, forOne, forMany, workspace.isRepeatable(forOne));
        return new Node.Apply(outer, reached, Terms.identity(variables), results, call);
    }

    /** Rows are held for one value of their variables at a time. */
    private static boolean needsOneRow(Node node) {
        return switch (node) {
            case Node.Held held -> !held.variables().isEmpty();
            case Node.Apply apply ->
                apply.call().forMany().isEmpty() && !apply.values().isEmpty();
            default -> false;
        };
    }

    /** The same rows for every use and every run, so long as the outer values that they read stay the same. */
    Node stable(Node rows) {
        if (workspace.isRepeatable(rows)) {
            return rows;
        }
        // Rows that are held have an end.
        Ordering order = new OrderFinder(workspace, true).find(rows);
        Node held = new Node.Held(order.rows(), outerVariables(rows), order.keys(), order.whole());
        return new Node.Project(held, rows.columns(), List.copyOf(rows.columns()));
    }

    /** The tree, in which each part that reads none of these variables is {@link #stable}. */
    Node stableApartFrom(BitSet variables, Node tree) {
        return stableApartFrom(variables, tree, new IdentityHashMap<>());
    }

    private Node stableApartFrom(BitSet variables, Node tree, IdentityHashMap<Node, Node> done) {
        if (!done.containsKey(tree)) {
            done.put(
                    tree,
                    workspace.reads(tree).intersects(variables)
                            ? tree.withInputs(input -> stableApartFrom(variables, input, done))
                            : stable(tree));
        }
        return done.get(tree);
    }

    private List<Ref> outerVariables(Node tree) {
        BitSet outer = workspace.reads(tree);
        Set<Ref> variables = new LinkedHashSet<>();
        for (Node node : Trees.nodesOf(List.of(tree))) {
            if (node instanceof Node.WorkTable rows && outer.get(rows.id())) {
                throw ErrorCode.UNSUPPORTED.error(
                        "a subquery over a recursive query's own rows cannot be run by itself");
            }
            node.expressions().forEach(expr -> collect(expr, outer, variables));
        }
        return List.copyOf(variables);
    }

    private static void collect(Expr expr, BitSet wanted, Set<Ref> found) {
        if (expr instanceof Expr.Call call) {
            call.args().forEach(arg -> collect(arg, wanted, found));
        } else if (expr instanceof Ref ref && wanted.get(ref.index())) {
            found.add(ref);
        }
    }

    /** One CASE, so that each guard is tested only where those before it are true, however many they are. */
    private static Expr reached(Guards guards) {
        List<Expr> args = new ArrayList<>();
        for (Expr guard : guards.conditions()) {
            args.add(Terms.isNot(guard, Expr.TRUE));
            args.add(Expr.FALSE);
        }
        args.add(Expr.TRUE);
        return guards.isEmpty() ? Expr.TRUE : new Expr.Call(Op.CASE, Type.BOOLEAN, args);
    }
}
