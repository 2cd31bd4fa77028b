package io.cutline.plan.algebra;

import io.cutline.core.data.Table;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.SortKey;
import io.cutline.core.expr.WindowCall;
import io.cutline.plan.logical.Plan.Join.Kind;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Finds an {@link Ordering}. It copies the operators that must pass the keys on, and those are all repeatable. */
final class OrderFinder {
    /** Joins and unions add up their inputs' keys, which may double at every level. */
    private static final int MOST_COMBINED_KEYS = 32;

    private final Workspace workspace;
    private final IdentityHashMap<Node, Ordering> found = new IdentityHashMap<>();

    private final boolean roundsAreWhole;

    /** Whether its keys also tell apart the rows that tie, or have no order. */
    private final boolean breaksTies;

    private final OrderFinder tieBreaker;

    /** @param roundsAreWhole false unless nothing will be sorted by the answer, since a recursion may have no end */
    OrderFinder(Workspace workspace, boolean roundsAreWhole) {
        this(workspace, roundsAreWhole, false);
    }

    private OrderFinder(Workspace workspace, boolean roundsAreWhole, boolean breaksTies) {
        this.workspace = workspace;
        this.roundsAreWhole = roundsAreWhole;
        this.breaksTies = breaksTies;
        tieBreaker = breaksTies ? this : new OrderFinder(workspace, roundsAreWhole, true);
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
            case Node.Scan scan when breaksTies -> new Ordering(scan, ascending(keyOf(scan)), false, true);
            case Node.Aggregate groups
            when breaksTies && !groups.groupBy().isEmpty() ->
                new Ordering(groups, ascending(groups.groupBy()), false, true);
            case Node.Sort sort when breaksTies && sort.partition().isEmpty() -> withoutTies(sort);
            case Node.Join join when breaksTies && join.kind() == Kind.FULL -> asTheyArrive(join, false);
            case Node.Held held
            when breaksTies ->
                numbered(
                        held,
                        WindowCall.Kind.ROW_NUMBER,
                        held.order(),
                        workspace.fresh(Type.BIGINT),
                        held.inOrder(),
                        true);
            case Node.Scan _, Node.WorkTable _, Node.Given _ -> none(node, false);
            case Node.Held held -> new Ordering(held, held.order(), held.inOrder(), false);
            case Node.Apply apply -> applied(apply);
            case Node.Aggregate groups -> none(node, groups.groupBy().isEmpty());
            case Node.Values values -> listed(values);
            case Node.Sort sort -> sorted(sort);
            case Node.Window window -> windowed(window);
            case Node.Recursive _ -> asTheyArrive(node, roundsAreWhole);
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

    private static List<Ref> keyOf(Node.Scan scan) {
        return IntStream.range(0, scan.fields().size())
                .filter(i -> scan.fields().get(i).isId()
                        || scan.fields()
                                .get(i)
                                .field()
                                .filter(Table::isPosition)
                                .isPresent())
                .mapToObj(scan.columns()::get)
                .toList();
    }

    /** The order of rows that each give several, by keys that keep together what stems from one. */
    private Ordering apart(Node node) {
        Ordering plain = find(node);
        if (breaksTies || (plain.whole() && plain.keys().isEmpty())) {
            return plain;
        }
        Ordering strict = tieBreaker.find(node);
        return strict.keys().size() < plain.keys().size()
                ? plain
                : new Ordering(strict.rows(), strict.keys(), plain.whole(), plain.kept());
    }

    private Ordering withoutTies(Node.Sort sort) {
        if (sort.dropsRows()) {
            Ref number = workspace.fresh(Type.BIGINT);
            return sort.keys().isEmpty()
                    ? asTheyArrive(sort, false)
                    : numbered(sort, WindowCall.Kind.ROW_NUMBER, sort.keys(), number, true, true);
        }
        Ordering input = find(sort.input());
        List<Integer> sortedBy = Lists.map(sort.keys(), SortKey::column);
        List<SortKey> keys =
                Lists.concat(sort.keys(), Lists.filter(input.keys(), key -> !sortedBy.contains(key.column())));
        return new Ordering(
                new Node.Sort(input.rows(), List.of(), keys, sort.offset(), sort.limit()), keys, true, true);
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

    private Ordering windowed(Node.Window window) {
        Ordering order = workspace.passedOrder(window).map(this::passed).orElseGet(() -> arranged(window));
        return breaksTies
                ? numbered(
                        window,
                        WindowCall.Kind.ROW_NUMBER,
                        order.keys(),
                        workspace.fresh(Type.BIGINT),
                        order.whole(),
                        order.kept())
                : order;
    }

    private Ordering passed(Workspace.PassedOrder passed) {
        Ordering order = passed.order();
        boolean whole = order.whole() || (roundsAreWhole && find(passed.input()).whole());
        return new Ordering(order.rows(), order.keys(), whole, order.kept());
    }

    private Ordering arranged(Node.Window window) {
        List<SortKey> keys = Lists.concat(ascending(window.partition()), window.order());
        return new Ordering(window, keys, false, !workspace.isCorrelated(window));
    }

    private Ordering asTheyArrive(Node rows, boolean whole) {
        return numbered(
                rows,
                WindowCall.Kind.ROW_NUMBER,
                List.of(),
                workspace.freshArrival(),
                whole,
                !workspace.isCorrelated(rows));
    }

    static Ordering numbered(
            Node rows, WindowCall.Kind kind, List<SortKey> keys, Ref number, boolean whole, boolean kept) {
        List<Ref> results = List.of(number);
        return new Ordering(
                new Node.Window(rows, List.of(), keys, List.of(Ordering.ranking(kind)), results),
                ascending(results),
                whole,
                kept);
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
        Ordering order = apart(expand.input());
        List<SortKey> keys =
                Lists.concat(order.keys(), ascending(List.of(expand.results().getLast())));
        Node rows = new Node.Expand(order.rows(), expand.calls(), expand.results());
        return new Ordering(rows, keys, order.whole(), order.kept());
    }

    /** As a nested loop gives them. PostgreSQL is sure to run one only for a subquery or for LATERAL. */
    private Ordering joined(Node.Join join) {
        Optional<List<SortKey>> lateral = workspace.lateralOrder(join);
        Ordering left = lateral.orElse(List.of()).isEmpty() ? find(join.left()) : apart(join.left());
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
        Optional<List<SortKey>> lateral = workspace.lateralOrder(apply);
        Ordering outer = lateral.orElse(List.of()).isEmpty() ? find(apply.input()) : apart(apply.input());
        Node rows = apply.withInputs(_ -> outer.rows());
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
