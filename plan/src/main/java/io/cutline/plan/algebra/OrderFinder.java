package io.cutline.plan.algebra;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.SortKey;
import io.cutline.core.expr.WindowCall;
import io.cutline.core.expr.WindowCall.Bound;
import io.cutline.core.expr.WindowCall.Frame;
import io.cutline.plan.logical.Plan.Join.Kind;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Finds an {@link Ordering}. It copies the operators that must pass the keys on, and those are all repeatable. */
final class OrderFinder {
    /** Joins and unions add up their inputs' keys, which may double at every level. */
    private static final int MOST_COMBINED_KEYS = 32;

    private final Workspace workspace;
    private final IdentityHashMap<Node, Ordering> found = new IdentityHashMap<>();

    OrderFinder(Workspace workspace) {
        this.workspace = workspace;
    }

    Ordering find(Node node) {
        Ordering order = found.get(node);
        if (order == null) {
            order = search(node);
            if (order.keys().isEmpty()) {
                order = none(node, order.whole());
            } else if (order.whole() && workspace.isCorrelated(node)) {
                order = new Ordering(order.rows(), order.keys(), true, false);
            }
            found.put(node, order);
        }
        return order;
    }

    private Ordering search(Node node) {
        return switch (node) {
            case Node.Scan _, Node.WorkTable _, Node.Given _ -> none(node, false);
            case Node.Held held -> new Ordering(held, held.order(), held.inOrder(), false);
            case Node.Apply apply -> applied(apply);
            case Node.Aggregate groups -> none(node, groups.groupBy().isEmpty());
            case Node.Values values -> listed(values);
            case Node.Sort sort -> sorted(sort);
            case Node.Window window -> workspace.passedOrder(window).orElseGet(() -> arranged(window));
            case Node.Recursive _ -> asTheyArrive(node, false);
            case Node.Filter(Node input, Expr condition) -> above(input, rows -> new Node.Filter(rows, condition));
            case Node.Gate(Node input, Node reached) -> above(input, rows -> new Node.Gate(rows, reached));
            case Node.Project project -> projected(project);
            case Node.Expand expand -> expanded(expand);
            case Node.Join join -> join.kind() == Kind.FULL ? none(node, false) : joined(join);
            case Node.Union union -> inTurn(union);
        };
    }

    private static Ordering none(Node rows, boolean single) {
        return new Ordering(rows, List.of(), single, true);
    }

    private static List<SortKey> ascending(List<Ref> columns) {
        return Lists.map(columns, column -> new SortKey(column.index(), false, false));
    }

    private Ordering above(Node input, UnaryOperator<Node> operator) {
        Ordering order = find(input);
        return new Ordering(operator.apply(order.rows()), order.keys(), order.whole(), order.kept());
    }

    private Ordering listed(Node.Values values) {
        if (values.rows().size() < 2) {
            return none(values, true);
        }
        List<Ref> place = List.of(workspace.fresh(Type.INTEGER));
        List<List<Expr>> rows = new ArrayList<>();
        values.rows().forEach(row -> rows.add(Lists.concat(row, List.of(number(rows.size())))));
        return new Ordering(new Node.Values(Lists.concat(values.columns(), place), rows), ascending(place), true, true);
    }

    private static Expr number(long place) {
        return new Expr.Literal(Type.INTEGER, place);
    }

    private Ordering sorted(Node.Sort sort) {
        if (!sort.partition().isEmpty()) {
            return new Ordering(sort, ascending(sort.partition()), false, false);
        } else if (!sort.keys().isEmpty()) {
            return new Ordering(sort, sort.keys(), true, true);
        }
        Ordering input = find(sort.input());
        return input.keys().isEmpty() ? none(sort, input.whole()) : asTheyArrive(sort, input.whole());
    }

    private Ordering arranged(Node.Window window) {
        List<SortKey> keys = Lists.concat(ascending(window.partition()), window.order());
        return new Ordering(window, keys, false, !workspace.isCorrelated(window));
    }

    private Ordering asTheyArrive(Node rows, boolean whole) {
        return numbered(rows, List.of(), workspace.freshArrival(), whole, !workspace.isCorrelated(rows));
    }

    static Ordering numbered(Node rows, List<SortKey> keys, Ref number, boolean whole, boolean kept) {
        Bound current = new Bound(Bound.Side.CURRENT_ROW, List.of());
        Frame frame = new Frame(Frame.Unit.ROWS, current, current, Frame.Exclusion.NONE);
        var call = new WindowCall(WindowCall.Kind.ROW_NUMBER, Type.BIGINT, List.of(), Optional.empty(), frame);
        List<Ref> results = List.of(number);
        return new Ordering(
                new Node.Window(rows, List.of(), keys, List.of(call), results), ascending(results), whole, kept);
    }

    private Ordering projected(Node.Project project) {
        Ordering input = find(project.input());
        List<Ref> columns = new ArrayList<>(project.columns());
        List<SortKey> keys = Lists.map(input.keys(), key -> renamed(input, key, columns));
        List<Expr> values = Lists.concat(project.values(), Lists.map(input.keys(), input::column));
        return new Ordering(new Node.Project(input.rows(), columns, values), keys, input.whole(), input.kept());
    }

    /** The same key in a new variable, which is added to the columns. */
    private SortKey renamed(Ordering order, SortKey key, List<Ref> columns) {
        columns.add(workspace.fresh(order.column(key).type()));
        return key.moved(_ -> columns.getLast().index());
    }

    private Ordering expanded(Node.Expand expand) {
        Ordering order = above(expand.input(), rows -> new Node.Expand(rows, expand.calls(), expand.results()));
        List<SortKey> keys =
                Lists.concat(order.keys(), ascending(List.of(expand.results().getLast())));
        return new Ordering(order.rows(), keys, order.whole(), order.kept());
    }

    /** As a nested loop gives them. PostgreSQL is sure to run one only for a subquery or for LATERAL. */
    private Ordering joined(Node.Join join) {
        Ordering left = find(join.left());
        Optional<List<SortKey>> lateral = workspace.lateralOrder(join);
        boolean subquery =
                join.kind() == Kind.SEMI || join.kind() == Kind.ANTI || join.right() instanceof Node.Aggregate;
        Ordering right = subquery || lateral.isPresent()
                ? new Ordering(join.right(), lateral.orElse(List.of()), true, false)
                : find(join.right());
        Node rows = new Node.Join(join.kind(), left.rows(), right.rows(), join.condition());
        lateral.ifPresent(keys -> workspace.noteLateralOrder(rows, keys));
        List<SortKey> keys = Lists.concat(left.keys(), right.keys());
        boolean oneSided = left.keys().isEmpty() || right.keys().isEmpty();
        if (!oneSided && keys.size() > MOST_COMBINED_KEYS) {
            return new Ordering(rows, left.keys(), false, false);
        }
        // A join with a condition gives the rows that meet it first.
        boolean constant = join.kind() == Kind.INNER
                && join.condition().equals(Expr.TRUE)
                && join.right() instanceof Node.Aggregate total
                && total.groupBy().isEmpty();
        return new Ordering(
                rows,
                keys,
                left.whole() && right.whole() && (oneSided || lateral.isPresent()),
                left.kept() && constant);
    }

    private Ordering applied(Node.Apply apply) {
        Ordering outer = find(apply.input());
        Node rows = apply.withInputs(_ -> outer.rows());
        Optional<List<SortKey>> lateral = workspace.lateralOrder(apply);
        lateral.ifPresent(keys -> workspace.noteLateralOrder(rows, keys));
        return new Ordering(rows, Lists.concat(outer.keys(), lateral.orElse(List.of())), outer.whole(), false);
    }

    private Ordering inTurn(Node.Union union) {
        List<Ordering> orders = Lists.map(union.arms(), this::find);
        if (orders.stream().mapToInt(order -> order.keys().size()).sum() > MOST_COMBINED_KEYS) {
            orders = Lists.map(union.arms(), arm -> none(arm, false));
        }
        List<Ref> added = new ArrayList<>(List.of(workspace.fresh(Type.INTEGER)));
        List<SortKey> keys = ascending(added);
        orders.forEach(order -> order.keys().forEach(key -> keys.add(renamed(order, key, added))));
        List<Node> arms = new ArrayList<>();
        int next = 1;
        for (Ordering order : orders) {
            List<Expr> values = Lists.map(added, column -> new Expr.Literal(column.type(), null));
            values.set(0, number(arms.size()));
            for (SortKey key : order.keys()) {
                values.set(next++, order.column(key));
            }
            List<Ref> own = union.arms().get(arms.size()).columns();
            arms.add(new Node.Project(
                    order.rows(), Lists.concat(own, workspace.fresh(added)), Lists.concat(own, values)));
        }
        boolean kept = orders.stream().allMatch(Ordering::kept) && !workspace.isCorrelated(union);
        return new Ordering(
                new Node.Union(Lists.concat(union.columns(), added), arms),
                keys,
                orders.stream().allMatch(Ordering::whole),
                kept);
    }
}
