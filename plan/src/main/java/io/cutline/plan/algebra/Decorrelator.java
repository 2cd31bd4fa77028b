package io.cutline.plan.algebra;

import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.plan.logical.Plan.Join.Kind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Turns a subquery that reads the columns of some outer rows into rows that do not, and the conditions to join them by.
 *
 * <p>It first tries to lift the correlated conditions out. That fails above a union, say, or for an inequality under an
 * aggregate, and then {@link Domain} does it. Variables of queries still further out count as constants here: their turn
 * comes later.
 */
final class Decorrelator {
    /** For one outer row, the subquery gives those of {@code rows} that meet the conditions. */
    record Opened(Node rows, List<Expr> conditions) {
        Opened and(List<Expr> more) {
            return new Opened(rows, Lists.concat(conditions, more));
        }

        Node joinedTo(Kind kind, Node outer) {
            return new Node.Join(kind, outer, rows, Exprs.and(conditions));
        }
    }

    /** As {@link Opened}, but the conditions read only the keys, and an outer row meets at most one value of them. */
    record Keyed(Node rows, List<Ref> keys, List<Expr> conditions) {}

    /** Lifting copies a shared subtree for each use, which may double at every level. {@link Domain} keeps it shared. */
    private static final int MOST_LIFTED = 10_000;

    private final Workspace workspace;
    private final Node outer;
    private final BitSet outerVariables;
    private final IdentityHashMap<Node, Node> loosened = new IdentityHashMap<>();
    private final Set<Node> unrepeatable = Collections.newSetFromMap(new IdentityHashMap<>());
    private int operatorsLifted;

    Decorrelator(Workspace workspace, Node outer) {
        this.workspace = workspace;
        this.outer = outer;
        this.outerVariables = Terms.variables(outer.columns());
    }

    Opened open(Node gated) {
        Node subquery = loosen(gated);
        return lift(subquery).orElseGet(() -> {
            Keyed keyed = domain(workspace.reads(subquery)).run(subquery);
            return new Opened(keyed.rows(), keyed.conditions());
        });
    }

    Keyed openByKeys(Node gated) {
        Node subquery = loosen(gated);
        return lift(subquery)
                .flatMap(this::keyed)
                .orElseGet(() -> domain(workspace.reads(subquery)).run(subquery));
    }

    /** Rows that an outer row meets exactly if it meets some of these. */
    Keyed keysOfMatches(Opened opened) {
        return keyed(opened)
                .orElseGet(() -> domain(Terms.variables(opened.conditions())).matching(opened));
    }

    private Domain domain(BitSet read) {
        return new Domain(workspace, outer, Lists.filter(outer.columns(), column -> read.get(column.index())));
    }

    /** Rows that read no outer value are run once if any outer row reaches them, and not once for each that does. */
    private Node loosen(Node node) {
        if (isCorrelated(node) && !loosened.containsKey(node)) {
            Node loose = node.withInputs(this::loosen);
            if (loose instanceof Node.Gate(Node input, Node reached) && !isCorrelated(input) && isCorrelated(reached)) {
                loose = new Node.Gate(
                        input, domain(workspace.reads(reached)).run(reached).rows());
            }
            loosened.put(node, loose);
        }
        return loosened.getOrDefault(node, node);
    }

    /** Empty if it would take a {@link Domain}. */
    Optional<Opened> lift(Node node) {
        if (!isCorrelated(node)) {
            return Optional.of(new Opened(node, List.of()));
        } else if (!node.isRepeatable() && !unrepeatable.add(node)) {
            // Lifting makes a copy for each use, and these copies might disagree. A domain makes one for all.
            return Optional.empty();
        } else if (++operatorsLifted > MOST_LIFTED) {
            return Optional.empty();
        }
        return switch (node) {
            case Node.Filter filter ->
                lift(filter.input())
                        .map(input -> liftFilter(input, filter.condition()))
                        .filter(opened -> !isTiedOnlyByOuterRow(opened));
            case Node.Project project -> liftProject(project);
            case Node.Join join -> liftJoin(join);
            case Node.Aggregate(Node input, List<Ref> groupBy, List<AggregateCall> calls, List<Ref> results)
            when !groupBy.isEmpty() ->
                liftByKeys(
                        input, by -> new Node.Aggregate(by.rows(), Lists.concat(groupBy, by.keys()), calls, results));
            case Node.Sort sort ->
                sort.dropsRows()
                        ? liftByKeys(sort.input(), by -> sort.forEach(by.keys(), by.rows()))
                        : lift(sort.input());
            default -> Optional.empty();
        };
    }

    /** Whether two of its tables each equal the outer row in some way, and have no equality between them. Lifted, they would be a product. */
    private boolean isTiedOnlyByOuterRow(Opened opened) {
        Links links = Links.among(List.of(opened.rows()), workspace);
        links.tables()
                .removeIf(table ->
                        table instanceof Node.Aggregate total && total.groupBy().isEmpty());
        List<BitSet> tied = opened.conditions().stream()
                .filter(condition -> Terms.isEquality(condition) && readsOuter(condition))
                .map(equality -> links.linkedTo(Terms.variables(List.of(equality))))
                .filter(columns -> !columns.isEmpty())
                .toList();
        return tied.stream().anyMatch(columns -> !columns.intersects(tied.getFirst()));
    }

    private Opened liftFilter(Opened input, Expr condition) {
        List<Expr> conjuncts = Exprs.conjuncts(condition);
        // What follows a lifted condition may count on it as a guard.
        Predicate<Expr> lifted = conjunct -> readsOuter(conjunct) || Terms.isFragile(conjunct);
        return new Opened(
                input.rows().where(Lists.filter(conjuncts, lifted.negate())),
                Lists.concat(input.conditions(), Lists.filter(conjuncts, lifted)));
    }

    private Optional<Opened> liftProject(Node.Project project) {
        if (project.values().stream().anyMatch(value -> readsOuter(value) || Terms.isFragile(value))) {
            return Optional.empty();
        }
        return lift(project.input()).map(input -> {
            BitSet read = Terms.variables(input.conditions());
            List<Ref> needed = Lists.filter(input.rows().columns(), column -> read.get(column.index()));
            List<Ref> passed = workspace.fresh(needed);
            return new Opened(
                    new Node.Project(
                            input.rows(),
                            Lists.concat(project.columns(), passed),
                            Lists.concat(project.values(), needed)),
                    Lists.map(input.conditions(), condition -> Terms.replace(condition, needed, passed)));
        });
    }

    private Optional<Opened> liftJoin(Node.Join join) {
        if (join.kind() == Kind.INNER) {
            return lift(join.left())
                    .flatMap(left -> lift(join.right()).map(right -> {
                        Node product = new Node.Join(Kind.INNER, left.rows(), right.rows(), Expr.TRUE);
                        return liftFilter(
                                new Opened(product, left.conditions()).and(right.conditions()), join.condition());
                    }));
        } else if (join.kind() == Kind.FULL || isCorrelated(join.right()) || readsOuter(join.condition())) {
            return Optional.empty();
        }
        return lift(join.left())
                .map(left -> new Opened(
                        new Node.Join(join.kind(), left.rows(), join.right(), join.condition()), left.conditions()));
    }

    private Optional<Opened> liftByKeys(Node input, Function<Keyed, Node> operator) {
        return lift(input).flatMap(this::keyed).map(keyed -> new Opened(operator.apply(keyed), keyed.conditions()));
    }

    /** Empty if some condition relates inner and outer values by anything but equality. */
    private Optional<Keyed> keyed(Opened opened) {
        BitSet inner = Terms.variables(opened.rows().columns());
        List<Expr> local = new ArrayList<>();
        List<Expr> keyValues = new ArrayList<>();
        List<Ref> keys = new ArrayList<>();
        List<Expr> conditions = new ArrayList<>();
        for (Expr condition : opened.conditions()) {
            if (!Terms.reads(condition, inner)) {
                conditions.add(condition);
            } else if (!readsOuter(condition) && !Terms.isFragile(condition)) {
                local.add(condition);
            } else {
                int side = innerSide(condition, inner);
                if (side < 0) {
                    return Optional.empty();
                }
                Expr.Call equality = (Expr.Call) condition;
                keyValues.add(equality.arg(side));
                keys.add(workspace.fresh(equality.arg(side).type()));
                conditions.add(Exprs.compare(equality.op(), equality.arg(1 - side), keys.getLast()));
            }
        }
        List<Ref> columns = opened.rows().columns();
        Node rows = new Node.Project(
                opened.rows().where(local), Lists.concat(columns, keys), Lists.concat(columns, keyValues));
        return Optional.of(new Keyed(rows, keys, conditions));
    }

    /** Which side of an equality is the inner rows' alone while the other is not theirs at all, or -1. */
    private int innerSide(Expr condition, BitSet inner) {
        if (Terms.isEquality(condition) && condition instanceof Expr.Call call) {
            for (int side = 0; side < 2; side++) {
                if (!readsOuter(call.arg(side))
                        && !Terms.isFragile(call.arg(side))
                        && !Terms.reads(call.arg(1 - side), inner)) {
                    return side;
                }
            }
        }
        return -1;
    }

    private boolean isCorrelated(Node node) {
        return workspace.reads(node).intersects(outerVariables);
    }

    private boolean readsOuter(Expr expr) {
        return Terms.reads(expr, outerVariables);
    }
}
