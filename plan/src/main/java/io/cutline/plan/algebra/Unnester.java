package io.cutline.plan.algebra;

import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.SortKey;
import io.cutline.plan.algebra.Decorrelator.Keyed;
import io.cutline.plan.algebra.Decorrelator.Opened;
import io.cutline.plan.logical.Plan.Join.Kind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Some rows, to which the subqueries of expressions over them are joined one by one. */
public final class Unnester {
    private static final AggregateCall COUNT_ROWS =
            new AggregateCall(AggregateCall.Kind.COUNT, Type.BIGINT, List.of(), false, -1);

    /** A subquery's outer rows hold those that guard it, and the engine runs such a chain on its stack. */
    private static final int MOST_GUARDING_CONJUNCTS = 50;

    /** NOT IN takes four operators if it is to be fast. With more subqueries than this, the plan would be too deep for that. */
    private static final int MOST_WITH_FAST_NOT_IN = 60;

    /** The values of a subquery, which are right for the rows that pass the guards. A scalar one has one for each column. */
    private record Joined(Subquery subquery, Guards guards, List<Expr> values) {}

    private final Workspace workspace;
    private final Node base;
    private final List<Joined> joined = new ArrayList<>();

    /** Those of the expression at hand. */
    private Guards guards = Guards.NONE;

    private Node node;

    /** What the earlier conditions of an AND have left, if there are any. No other row may make a subquery fail. */
    private Optional<Node> passed = Optional.empty();

    /** Whether the condition at hand has read {@link #passed}. */
    private boolean readPassed;

    public Unnester(Workspace workspace, Node rows) {
        this.workspace = workspace;
        this.base = rows;
        this.node = rows;
    }

    /** The rows for which a condition is true. They may gain columns. */
    public static Node filter(Workspace workspace, Node rows, Expr condition) {
        return workspace.isRowByRow()
                ? new RowByRow(workspace).filter(rows, condition)
                : filterAbove(workspace, rows, condition);
    }

    static Node filterAbove(Workspace workspace, Node rows, Expr condition) {
        SubqueryKeys keys = new SubqueryKeys(workspace, List.of(rows), condition);
        List<Expr> conjuncts = Exprs.conjuncts(keys.condition());
        List<Expr> plain = Lists.filter(conjuncts, conjunct -> !workspace.hasSubquery(conjunct));
        Unnester unnester = new Unnester(workspace, keys.rows(rows).where(plain));
        List<Expr> nested = Lists.filter(conjuncts, workspace::hasSubquery);
        int guarded = 0;
        for (int i = 0; i < nested.size(); i++) {
            if (i + plain.size() > 0 && guarded < MOST_GUARDING_CONJUNCTS) {
                unnester.passed = Optional.of(unnester.node);
            }
            unnester.readPassed = false;
            unnester.keepIf(nested.get(i), true, nested.size() > MOST_WITH_FAST_NOT_IN);
            guarded += unnester.readPassed ? 1 : 0;
        }
        return unnester.node;
    }

    /** A join as it is written. Unless it is FULL, its right side may read the left's columns. It may gain columns. */
    public static Node joined(Workspace workspace, Kind kind, Node left, Node right, Expr condition) {
        boolean lateral = workspace.reads(right).intersects(Terms.variables(left.columns()));
        if (lateral
                && kind == Kind.INNER
                && right instanceof Node.Expand expand
                && expand.input().equals(Node.oneRow())) {
            return filter(workspace, new Node.Expand(left, expand.calls(), expand.results()), condition);
        }
        Optional<Ordering> order = lateral ? Optional.of(Ordering.of(workspace, right)) : Optional.empty();
        Node inner = order.map(Ordering::rows).orElse(right);
        if (lateral) {
            workspace.noteLateral(right);
        }
        if (lateral && (workspace.keepsOrderOf(left) || workspace.needsOneOuterRow(right))) {
            List<SortKey> keys = order.orElseThrow().keys();
            Node rows = filter(workspace, inner, condition);
            Node joined = RowByRow.sorted(new RowByRow(workspace).lateral(kind == Kind.LEFT, left, rows), keys);
            workspace.noteLateralOrder(joined, keys);
            return joined;
        }
        if (workspace.isRowByRow() && (lateral || (kind != Kind.INNER && workspace.hasSubquery(condition)))) {
            inner = new RowByRow(workspace).stableApartFrom(Terms.variables(left.columns()), inner);
        }
        Node joined = kind == Kind.INNER
                ? correlatedJoin(workspace, kind, left, inner)
                : outerJoin(workspace, kind, left, inner, condition);
        order.ifPresent(its -> workspace.noteLateralOrder(joined, its.keys()));
        return kind == Kind.INNER ? filter(workspace, joined, condition) : joined;
    }

    private static Node outerJoin(Workspace workspace, Kind kind, Node left, Node right, Expr condition) {
        SubqueryKeys keys = new SubqueryKeys(workspace, List.of(left, right), condition);
        if (kind == Kind.LEFT) {
            return leftJoin(workspace, keys.rows(left), keys.rows(right), keys.condition());
        }
        return workspace.hasSubquery(keys.condition())
                ? fullJoin(workspace, keys.rows(left), keys.rows(right), keys.condition())
                : new Node.Join(kind, keys.rows(left), keys.rows(right), keys.condition());
    }

    /** The condition becomes a filter on the right side that reads the left, which gives its subqueries rows to join. */
    private static Node leftJoin(Workspace workspace, Node left, Node right, Expr condition) {
        return correlatedJoin(workspace, Kind.LEFT, left, filter(workspace, right, condition));
    }

    private static Node correlatedJoin(Workspace workspace, Kind kind, Node left, Node right) {
        Node unfiltered = right instanceof Node.Filter filter ? filter.input() : right;
        return workspace.isRowByRow() && workspace.reads(unfiltered).intersects(Terms.variables(left.columns()))
                ? new RowByRow(workspace).lateral(kind == Kind.LEFT, left, right)
                : new Decorrelator(workspace, left).open(right).joinedTo(kind, left);
    }

    /**
     * A full join whose condition has a subquery: a left join, and then the right rows that it did not match. To evaluate the
     * condition again for those might give another answer.
     */
    private static Node fullJoin(Workspace workspace, Node left, Node right, Expr condition) {
        Ref found = workspace.fresh(Type.BOOLEAN);
        Node marked = new Node.Project(
                right,
                Lists.concat(right.columns(), List.of(found)),
                Lists.concat(right.columns(), List.of(Expr.TRUE)));
        Node pairs = leftJoin(workspace, left, marked, condition);
        BitSet read = workspace.reads(List.of(condition));
        List<Expr> identity = Terms.identity(Lists.filter(right.columns(), column -> read.get(column.index())));
        Node matched = workspace.project(new Node.Filter(pairs, found), identity);
        Node unmatched = new Node.Join(Kind.ANTI, right, matched, Exprs.and(Terms.same(identity, matched.columns())));
        List<Ref> columns = Lists.concat(left.columns(), right.columns());
        List<Expr> padded = Lists.concat(
                Lists.map(left.columns(), column -> new Expr.Literal(column.type(), null)), right.columns());
        return new Node.Union(
                columns, List.of(workspace.project(pairs, columns), workspace.project(unmatched, padded)));
    }

    /** The same rows as at first, with the columns that {@link #value} has needed. */
    public Node node() {
        return node;
    }

    /** The same value without subqueries, over {@link #node}. */
    public Expr value(Expr expr) {
        Optional<Subquery> subquery = workspace.subquery(expr);
        if (subquery.isPresent()) {
            return valuesOf(subquery.get()).get(subquery.get() instanceof Subquery.Scalar scalar ? scalar.column() : 0);
        }
        return expr instanceof Expr.Call call && workspace.hasSubquery(call) ? lazily(call) : expr;
    }

    /** As {@link #value}, but it is right only for the rows that meet these conditions. */
    Expr valueWhere(List<Expr> conditions, Expr expr) {
        guards = new Guards(conditions);
        Expr value = value(expr);
        guards = Guards.NONE;
        return value;
    }

    /**
     * The binder repeats the operand of a CASE, and asks for each column of a row apart. All must see one run of the subquery,
     * so a join is used again wherever it covers the rows.
     */
    private List<Expr> valuesOf(Subquery wanted) {
        Subquery whole = wanted instanceof Subquery.Scalar scalar ? new Subquery.Scalar(scalar.rows(), 0) : wanted;
        for (Joined earlier : joined) {
            if (earlier.subquery().equals(whole) && guards.imply(earlier.guards())) {
                return earlier.values();
            }
        }
        List<Expr> values =
                workspace.isRowByRow() || workspace.keepsOrderOf(base) || workspace.needsOneOuterRow(whole.rows())
                        ? apply(whole)
                        : join(whole);
        joined.add(new Joined(whole, guards, values));
        return values;
    }

    private List<Expr> apply(Subquery nested) {
        Subquery subquery = nested instanceof Subquery.Any any ? any.map(this::value) : nested;
        Node.Apply apply = new RowByRow(workspace).value(node, guards, outer -> {
            Unnester alone = new Unnester(workspace, outer);
            List<Expr> values = alone.join(subquery);
            return new RowByRow.Joined(alone.node, values);
        });
        node = apply;
        return List.copyOf(apply.results());
    }

    /** Notes, for each argument, what must hold for it to be reached. */
    private Expr lazily(Expr.Call call) {
        Guards outer = guards;
        Guards beforeWhen = guards;
        List<Expr> args = new ArrayList<>();
        for (Expr arg : call.args()) {
            Expr value = value(arg);
            args.add(value);
            if (call.op() == Op.AND || call.op() == Op.OR) {
                guards = guards.and(Terms.isNot(value, call.op() == Op.OR ? Expr.TRUE : Expr.FALSE));
            } else if (call.op() == Op.COALESCE) {
                guards = guards.and(Terms.isNull(value));
            } else if (call.op() == Op.CASE && args.size() % 2 == 1) {
                beforeWhen = guards;
                guards = guards.and(value);
            } else if (call.op() == Op.CASE) {
                guards = beforeWhen.and(Terms.isNot(args.get(args.size() - 2), Expr.TRUE));
            }
        }
        guards = outer;
        return new Expr.Call(call.op(), call.type(), args);
    }

    private void keepIf(Expr condition, boolean wanted, boolean crowded) {
        if (condition instanceof Expr.Call call && call.op() == Op.NOT) {
            keepIf(call.arg(0), !wanted, crowded);
            return;
        }
        Kind kind = wanted ? Kind.SEMI : Kind.ANTI;
        if (workspace.keepsOrderOf(base)
                || workspace
                        .subquery(condition)
                        .map(Subquery::rows)
                        .filter(workspace::needsOneOuterRow)
                        .isPresent()) {
            filterByValue(condition, wanted);
            return;
        } else if (workspace.isRowByRow()) {
            harmlessJoin(condition, wanted)
                    .ifPresentOrElse(rows -> node = rows.joinedTo(kind, node), () -> filterByValue(condition, wanted));
            return;
        }
        switch (workspace.subquery(condition).orElse(null)) {
            case Subquery.Exists(Node rows) ->
                node = open(gated(presence(rows))).joinedTo(kind, node);
            case Subquery.Any nested -> {
                Subquery.Any any = nested.map(this::value);
                Opened rows = open(gated(any.rows()));
                // NOT IN also drops a row that matches nothing but might match a NULL.
                if (wanted) {
                    node = rows.and(any.comparisons()).joinedTo(kind, node);
                } else if (crowded) {
                    node = rows.and(List.of(Terms.isNot(Exprs.and(any.comparisons()), Expr.FALSE)))
                            .joinedTo(kind, node);
                } else {
                    node = rows.and(any.comparisons()).joinedTo(kind, node);
                    keepIf(mightMatch(rows, any), false, false);
                }
            }
            case null, default -> filterByValue(wanted ? unknownAsFalse(condition) : condition, wanted);
        }
    }

    private void filterByValue(Expr condition, boolean wanted) {
        Expr value = value(condition);
        node = new Node.Filter(node, wanted ? value : Exprs.not(value));
    }

    /** An EXISTS or an IN that cannot fail, and needs no copy of the outer rows. As a join its keys still reach their scan. */
    private Optional<Opened> harmlessJoin(Expr condition, boolean wanted) {
        Optional<Node> matches = switch (workspace.subquery(condition).orElse(null)) {
            case Subquery.Exists(Node rows) -> Optional.of(presence(rows));
            case Subquery.Any any
            when wanted && any.comparisons().stream().noneMatch(workspace::hasSubquery) ->
                Optional.of(any.rows().where(any.comparisons()));
            case null, default -> Optional.empty();
        };
        return matches.filter(rows -> SubqueryRisk.of(List.of(rows)) == SubqueryRisk.EARLY)
                .flatMap(new Decorrelator(workspace, node)::lift);
    }

    /** Where only truth counts, an IN need not find out whether it is false or NULL, which takes two more subqueries. */
    private Expr unknownAsFalse(Expr condition) {
        if (condition instanceof Expr.Call call && (call.op() == Op.OR || call.op() == Op.AND)) {
            return new Expr.Call(call.op(), call.type(), Lists.map(call.args(), this::unknownAsFalse));
        }
        return workspace.subquery(condition).orElse(null) instanceof Subquery.Any any
                        && any.comparisons().stream()
                                .noneMatch(each -> workspace.hasSubquery(each) || Terms.isFragile(each))
                        && !workspace.isFragile(any.rows())
                ? workspace.standIn(new Subquery.Exists(any.rows().where(any.comparisons())))
                : condition;
    }

    private List<Expr> join(Subquery subquery) {
        return switch (subquery) {
            case Subquery.Scalar scalar -> onlyRow(gated(scalar.rows()));
            case Subquery.Exists(Node rows) -> List.of(exists(open(gated(presence(rows)))));
            case Subquery.Any nested -> {
                Subquery.Any any = nested.map(this::value);
                Opened rows = open(gated(any.rows()));
                Expr matches = exists(rows.and(any.comparisons()));
                Expr mightMatch = mightMatch(rows, any);
                Expr unknown = new Expr.Literal(Type.BOOLEAN, null);
                yield List.of(Exprs.call(Op.CASE, Type.BOOLEAN, matches, Expr.TRUE, mightMatch, unknown, Expr.FALSE));
            }
        };
    }

    /**
     * Whether the comparisons are unknown for some row. That takes a NULL on one side or the other, and asking about each
     * side apart spares comparing every pair of rows.
     */
    private Expr mightMatch(Opened rows, Subquery.Any any) {
        Expr innerNull = Exprs.or(Lists.map(any.rows().columns(), Terms::isNull));
        // With one column a NULL is enough. With more, another column may still tell the rows apart.
        Opened unknown =
                any.comparisons().size() == 1 ? rows : rows.and(List.of(Terms.isNull(Exprs.and(any.comparisons()))));
        Expr metNull = exists(unknown.and(List.of(innerNull)));
        // If the rows are the same for every outer row, both answers are constants, and the condition can sink into a
        // scan.
        Expr isNullAndMeets =
                unknown.conditions().isEmpty() && !Terms.isFragile(any.outerNull()) && !workspace.isFragile(any.rows())
                        ? Exprs.and(List.of(any.outerNull(), exists(unknown)))
                        : exists(unknown.and(List.of(any.outerNull())));
        return Exprs.or(List.of(metNull, isNullAndMeets));
    }

    private Expr exists(Opened rows) {
        boolean fragile = rows.conditions().stream().anyMatch(Terms::isFragile);
        Keyed keyed = decorrelator(Terms.variables(rows.conditions()), fragile).keysOfMatches(rows);
        Ref count = workspace.fresh(Type.BIGINT);
        // With no keys to count by, the first row settles it.
        Node counted = keyed.keys().isEmpty()
                ? new Node.Join(Kind.SEMI, Node.oneRow(), keyed.rows(), Expr.TRUE)
                : keyed.rows();
        Node.Aggregate counts = new Node.Aggregate(counted, keyed.keys(), List.of(COUNT_ROWS), List.of(count));
        joinGroups(counts, keyed);
        return Exprs.compare(Op.GT, counts.resultOrEmpty(0, count), new Expr.Literal(Type.BIGINT, 0L));
    }

    private List<Expr> onlyRow(Node rows) {
        if (rows instanceof Node.Project project
                && project.input() instanceof Node.Aggregate total
                && total.groupBy().isEmpty()) {
            return total(total, project.values());
        }
        // A second row is an error only for the outer rows that use the value, so it is counted here and raised there.
        Ref count = workspace.fresh(Type.BIGINT);
        List<Ref> values = Lists.map(rows.columns(), column -> workspace.fresh(column.type()));
        List<AggregateCall> any = Lists.map(
                rows.columns(),
                column -> new AggregateCall(
                        AggregateCall.Kind.ANY_VALUE, column.type(), List.of(column.index()), false, -1));
        return total(
                new Node.Aggregate(
                        rows, List.of(), Lists.concat(List.of(COUNT_ROWS), any), Lists.concat(List.of(count), values)),
                Lists.map(values, value -> Exprs.call(Op.ONLY_ROW, value.type(), count, value)));
    }

    /** Joins an aggregate that gives one row for each outer row, and returns values computed from its results. */
    private List<Expr> total(Node.Aggregate total, List<Expr> values) {
        Keyed keyed =
                decorrelator(workspace.reads(total), workspace.isFragile(total)).openByKeys(total.input());
        List<Ref> results = workspace.fresh(total.results());
        joinGroups(new Node.Aggregate(keyed.rows(), keyed.keys(), total.calls(), results), keyed);
        List<Expr> orEmpty = IntStream.range(0, results.size())
                .mapToObj(call -> total.resultOrEmpty(call, results.get(call)))
                .toList();
        return Lists.map(values, value -> Terms.replace(value, total.results(), orEmpty));
    }

    private void joinGroups(Node.Aggregate groups, Keyed keyed) {
        Kind kind = keyed.conditions().isEmpty() ? Kind.INNER : Kind.LEFT;
        List<Expr> conditions = Lists.map(keyed.conditions(), condition -> guards.protect(condition, keyed.keys()));
        node = new Node.Join(kind, node, groups, Exprs.and(conditions));
    }

    private Opened open(Node rows) {
        return decorrelator(workspace.reads(rows), workspace.isFragile(rows)).open(rows);
    }

    private Node gated(Node rows) {
        boolean guarded = !guards.isEmpty() || passed.isPresent();
        return guarded && workspace.isFragile(rows)
                ? guards.gate(workspace, rows, outerRows(new BitSet(), guards, true))
                : rows;
    }

    /**
     * The outer rows may get copied. The copy leaves out rows that never reach the subquery, so that {@code CASE WHEN n <> 0
     * THEN (SELECT x / n ...)} cannot fail. For a subquery that cannot fail anyway, only the cheap guards are applied.
     */
    private Decorrelator decorrelator(BitSet needed, boolean fragile) {
        BitSet gained = gained();
        Guards applied = fragile
                ? guards
                : new Guards(Lists.filter(
                        guards.conditions(), guard -> !Terms.reads(guard, gained) && !Terms.isFragile(guard)));
        return new Decorrelator(workspace, applied.filter(outerRows(needed, applied, fragile)));
    }

    /**
     * The rows from before any subquery was joined are cheaper, and nearly always do. But a subquery or a guard that can
     * fail may count on an earlier subquery to have dropped some.
     */
    private Node outerRows(BitSet needed, Guards applied, boolean fragile) {
        BitSet gained = gained();
        boolean baseWillDo = !gained.intersects(needed)
                && applied.conditions().stream()
                        .noneMatch(guard -> Terms.reads(guard, gained) || Terms.isFragile(guard));
        readPassed |= fragile;
        return baseWillDo ? passed.filter(_ -> fragile).orElse(base) : node;
    }

    private BitSet gained() {
        BitSet gained = Terms.variables(node.columns());
        gained.andNot(Terms.variables(base.columns()));
        return gained;
    }

    /** Strips what cannot change whether there is a row. */
    private static Node presence(Node rows) {
        return switch (rows) {
            case Node.Project project -> presence(project.input());
            case Node.Sort sort when keepsARow(sort) -> presence(sort.input());
            default -> rows;
        };
    }

    private static boolean keepsARow(Node.Sort sort) {
        return sort.offset().equals(Node.NO_LIMIT)
                && Exprs.withoutWidening(sort.limit()) instanceof Expr.Literal limit
                && (limit.value() == null || (Long) limit.value() > 0);
    }
}
