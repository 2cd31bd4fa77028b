package io.cutline.plan.rewrite;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.SortKey;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Node;
import io.cutline.plan.algebra.Terms;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.logical.Plan.Join.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;

/**
 * Turns algebra into a plan, and variables into positions, in one pass from the top. Each condition is carried down as far
 * as it keeps its meaning, which is usually into a scan.
 *
 * <p>Conditions keep their order, inner ones first, since one may guard the next against a division by zero.
 */
final class PredicatePushdown {
    /** The engine and the wire codec recurse over plans and expressions on ordinary stacks. */
    private static final int MAX_DEPTH = 300;

    /** Inlining a column copies its expression for each use, so that nested projections could double at every level. */
    private static final int MAX_GROWTH_BY_INLINING = 100;

    /** A plan, which variable each of its columns holds, and how many operators deep it is. */
    private record Planned(Plan plan, ColumnLayout layout, int depth) {
        Planned {
            requireShallow(depth);
        }

        Planned under(Plan operator, List<Ref> columns) {
            return new Planned(operator, new ColumnLayout(columns), depth + 1);
        }

        Planned under(Plan operator) {
            return new Planned(operator, layout, depth + 1);
        }
    }

    /**
     * An input of a join. It is planned once it is known which conditions it can take.
     *
     * @param isDomain whether it may be the outer values of a subquery, whose join says which rows the subquery reaches
     */
    private record Input(BitSet variables, boolean isDomain, Function<List<Expr>, Planned> where) {}

    /** Plans the subtrees that run by themselves. */
    interface Parts {
        /** What stands for a shared subtree. */
        Plan reference(Node shared);

        int subqueryNumber(Node constant);

        int routineNumber(Node routine);
    }

    private final Sharing sharing;
    private final Copies copies;
    private final Parts parts;

    PredicatePushdown(Sharing sharing, Copies copies, Parts parts) {
        this.sharing = sharing;
        this.copies = copies;
        this.parts = parts;
    }

    /** Plans this node itself, even if it is shared. */
    Plan root(Node node) {
        return inOrder(operator(node, List.of()), node).plan();
    }

    /** The rows of the node that meet all the conditions. */
    private Planned plan(Node node, List<Expr> conditions) {
        if (!sharing.isShared(node)) {
            return operator(node, conditions);
        }
        return sharing.isConstant(node)
                ? project(below -> operator(Node.oneRow(), below), subresults(node), node.columns(), conditions)
                : leaf(node, parts.reference(node), conditions);
    }

    private List<Expr> subresults(Node constant) {
        int number = parts.subqueryNumber(constant);
        List<Ref> columns = constant.columns();
        return Lists.map(
                Trimmer.first(columns.size()),
                i -> new Expr.Subresult(number, i, columns.get(i).type()));
    }

    private Planned operator(Node node, List<Expr> conditions) {
        return switch (node) {
            case Node.Scan scan -> {
                List<Integer> all = Trimmer.first(scan.fields().size());
                ColumnLayout layout = new ColumnLayout(scan.columns());
                Expr filter = byPosition(Exprs.and(conditions), layout);
                yield new Planned(new Plan.Scan(scan.index(), scan.fields(), filter, all), layout, 0);
            }
            case Node.Values values ->
                leaf(values, new Plan.Values(Lists.map(values.columns(), Ref::type), values.rows()), conditions);
            case Node.Filter _ -> product(Product.of(node, conditions, sharing, copies), conditions);
            case Node.Join join
            when join.kind() == Kind.INNER -> product(Product.of(node, conditions, sharing, copies), conditions);
            case Node.Join join ->
                join(
                        join.kind(),
                        input(join.left()),
                        input(join.right()),
                        Exprs.conjuncts(Conditions.factored(join.condition())),
                        conditions);
            case Node.Gate gate -> operator(gate.asJoin(), conditions);
            case Node.Project project ->
                project(below -> plan(project.input(), below), project.values(), project.columns(), conditions);
            case Node.Aggregate aggregate -> aggregate(aggregate, conditions);
            case Node.Sort sort -> sort(sort, conditions);
            case Node.Union union -> union(union, conditions);
            case Node.Expand expand -> expand(expand, conditions);
            case Node.Window window -> window(window, conditions);
            case Node.Recursive recursive -> recursive(recursive, conditions);
            case Node.Apply apply -> apply(apply, conditions);
            case Node.Held held -> {
                int routine = parts.routineNumber(held.rows());
                List<Type> types = Lists.map(held.columns(), Ref::type);
                yield leaf(held, new Plan.Held(routine, Lists.map(held.variables(), Ref::index), types), conditions);
            }
            case Node.Given rows -> leaf(rows, new Plan.Given(Lists.map(rows.columns(), Ref::type)), conditions);
            case Node.WorkTable rows ->
                leaf(rows, new Plan.WorkTable(rows.id(), Lists.map(rows.columns(), Ref::type)), conditions);
        };
    }

    private Input input(Node node) {
        return new Input(Terms.variables(node.columns()), isDomain(node), conditions -> plan(node, conditions));
    }

    /** Distinct values, by themselves or each with a subquery's totals for it. */
    private static boolean isDomain(Node node) {
        Node values = node instanceof Node.Project project
                        && project.input() instanceof Node.Join join
                        && join.kind() == Kind.LEFT
                ? join.left()
                : node;
        return values instanceof Node.Aggregate distinct && distinct.calls().isEmpty();
    }

    private static Planned leaf(Node node, Plan plan, List<Expr> conditions) {
        return filter(new Planned(plan, new ColumnLayout(node.columns()), 0), conditions);
    }

    private static Planned filter(Planned input, List<Expr> conditions) {
        return conditions.isEmpty()
                ? input
                : input.under(new Plan.Filter(input.plan(), byPosition(Exprs.and(conditions), input.layout())));
    }

    private Planned product(Product product, List<Expr> above) {
        Input joined = innerJoinOf(product.inJoinOrder());
        for (Node.Join later : product.leftJoins()) {
            List<Expr> on = Exprs.conjuncts(Conditions.factored(later.condition()));
            joined = joinOf(Kind.LEFT, joined, input(later.right()), on);
        }
        List<Expr> conditions = Lists.concat(product.conditions(), above);
        if (product.constants().isEmpty()) {
            return joined.where().apply(conditions);
        }
        // As constants, the results of subqueries sink into the scans with the conditions that read them.
        List<Ref> columns = new ArrayList<>();
        product.inputs().forEach(input -> columns.addAll(input.columns()));
        List<Expr> values = new ArrayList<>(columns);
        for (Node subquery : product.constants()) {
            columns.addAll(subquery.columns());
            values.addAll(subresults(subquery));
        }
        return project(joined.where(), values, columns, conditions);
    }

    private static Input joinOf(Kind kind, Input left, Input right, List<Expr> on) {
        BitSet both = (BitSet) left.variables().clone();
        both.or(right.variables());
        return new Input(
                both, left.isDomain() || right.isDomain(), conditions -> join(kind, left, right, on, conditions));
    }

    /**
     * @param on decides which rows match
     * @param above filters the join's result, rows that an outer join has padded with NULLs included
     */
    private static Planned join(Kind kind, Input left, Input right, List<Expr> on, List<Expr> above) {
        // If no padded row can pass the conditions above, the join need not make any.
        if (kind == Kind.FULL && Conditions.rejectNulls(above, left.variables())) {
            return join(Kind.LEFT, left, right, on, above);
        } else if (kind == Kind.FULL && Conditions.rejectNulls(above, right.variables())) {
            return join(Kind.LEFT, right, left, on, above);
        } else if (kind == Kind.LEFT && Conditions.rejectNulls(above, right.variables())) {
            return join(Kind.INNER, left, right, on, above);
        }
        List<Expr> toLeft = new ArrayList<>();
        List<Expr> toRight = new ArrayList<>();
        List<Expr> matching = new ArrayList<>();
        List<Expr> after = new ArrayList<>();
        boolean dropsUnmatchedLeft = kind == Kind.INNER || kind == Kind.SEMI;
        // What is fragile does not sink past a join that a subquery became, which may be all that keeps a row from it.
        boolean ofSubquery = kind == Kind.SEMI || kind == Kind.ANTI || left.isDomain() || right.isDomain();
        BiPredicate<Expr, Input> sinksPast = (condition, other) ->
                !Terms.reads(condition, other.variables()) && !(ofSubquery && Terms.isFragile(condition));
        for (Expr condition : kind == Kind.INNER ? Lists.concat(on, above) : on) {
            if (dropsUnmatchedLeft && sinksPast.test(condition, right)) {
                toLeft.add(condition);
            } else if (kind != Kind.FULL && sinksPast.test(condition, left)) {
                toRight.add(condition);
            } else {
                matching.add(condition);
            }
        }
        if (kind != Kind.INNER) {
            for (Expr condition : above) {
                (kind != Kind.FULL && sinksPast.test(condition, right) ? toLeft : after).add(condition);
            }
        }
        Planned leftRows = left.where().apply(toLeft);
        Planned rightRows = right.where().apply(toRight);
        return filter(
                kind == Kind.LEFT && after.stream().anyMatch(condition -> dropsMatches(condition, rightRows, on))
                        ? unmatched(leftRows, rightRows, matching)
                        : hashJoin(kind, leftRows, rightRows, matching),
                after);
    }

    /** Whether it asks for NULL in a column of the right side that has none in a pair, which is how an anti join is often spelled. */
    private static boolean dropsMatches(Expr condition, Planned right, List<Expr> on) {
        if (!(condition instanceof Expr.Call test
                && test.op() == Op.IS_NULL
                && test.arg(0) instanceof Ref column
                && right.layout().columns().contains(column))) {
            return false;
        }
        return Conditions.rejectNulls(on, Terms.variables(List.of(column)))
                || (right.plan() instanceof Plan.Scan scan
                        && scan.columns()
                                .get(right.layout().position(column.index()))
                                .isId());
    }

    /** The rows of a left join that have no partner. */
    private static Planned unmatched(Planned left, Planned right, List<Expr> conditions) {
        List<Ref> kept = left.layout().columns();
        List<Ref> padded = right.layout().columns();
        return project(
                hashJoin(Kind.ANTI, left, right, conditions),
                Lists.<Expr>concat(kept, Lists.map(padded, column -> new Expr.Literal(column.type(), null))),
                Lists.concat(kept, padded));
    }

    private static Planned hashJoin(Kind kind, Planned left, Planned right, List<Expr> conditions) {
        ColumnLayout both = new ColumnLayout(
                Lists.concat(left.layout().columns(), right.layout().columns()));
        Expr condition = byPosition(Exprs.and(conditions), both);
        return new Planned(
                NestedJoins.fuse(kind, left.plan(), right.plan(), condition)
                        .orElseGet(() -> JoinKeys.join(kind, left.plan(), right.plan(), condition)),
                kind == Kind.SEMI || kind == Kind.ANTI ? left.layout() : both,
                1 + Math.max(left.depth(), right.depth()));
    }

    private static Planned project(
            Function<List<Expr>, Planned> input, List<Expr> values, List<Ref> columns, List<Expr> conditions) {
        ColumnLayout output = new ColumnLayout(columns);
        return inline(Lists.map(conditions, output::resolve), values)
                .map(below -> project(input.apply(Exprs.conjuncts(Exprs.and(below))), values, columns))
                .orElseGet(() -> filter(project(input.apply(List.of()), values, columns), conditions));
    }

    private static Planned project(Planned input, List<? extends Expr> values, List<Ref> columns) {
        List<Expr> computed = Lists.map(values, value -> byPosition(value, input.layout()));
        if (input.plan() instanceof Plan.Project inner) {
            Optional<List<Expr>> merged = inline(computed, inner.columns());
            if (merged.isPresent()) {
                return new Planned(
                        new Plan.Project(inner.input(), merged.get()), new ColumnLayout(columns), input.depth());
            }
        }
        return input.under(new Plan.Project(input.plan(), computed), columns);
    }

    /** The expressions with each column replaced by the value at its position, unless they would grow too much. */
    private static Optional<List<Expr>> inline(List<Expr> exprs, List<Expr> values) {
        long[] sizes = values.stream().mapToLong(value -> size(value, _ -> 1)).toArray();
        long allowed = MAX_GROWTH_BY_INLINING + Arrays.stream(sizes).sum();
        for (Expr expr : exprs) {
            allowed -= size(expr, column -> sizes[column]) - size(expr, _ -> 1);
        }
        return allowed < 0
                ? Optional.empty()
                : Optional.of(Lists.map(exprs, expr -> shallow(Exprs.substitute(expr, values))));
    }

    private static long size(Expr expr, IntToLongFunction sizeOfColumn) {
        return switch (expr) {
            case Ref ref -> sizeOfColumn.applyAsLong(ref.index());
            case Expr.Call call ->
                1
                        + call.args().stream()
                                .mapToLong(arg -> size(arg, sizeOfColumn))
                                .sum();
            default -> 1;
        };
    }

    /** A condition on the group's columns alone keeps or drops whole groups. But a total has its row even of no input. */
    private Planned aggregate(Node.Aggregate aggregate, List<Expr> conditions) {
        BitSet results = Terms.variables(aggregate.results());
        List<Expr> before = new ArrayList<>();
        List<Expr> after = new ArrayList<>();
        for (Expr condition : conditions) {
            (aggregate.groupBy().isEmpty() || Terms.reads(condition, results) ? after : before).add(condition);
        }
        Planned input = plan(aggregate.input(), before);
        List<Integer> groups = input.layout().positions(aggregate.groupBy()).stream()
                .distinct()
                .sorted()
                .toList();
        Plan plan = new Plan.Aggregate(
                input.plan(), groups, Lists.map(aggregate.calls(), call -> call.moved(input.layout()::position)));
        return filter(
                input.under(plan, Lists.concat(Lists.map(groups, input.layout().columns()::get), aggregate.results())),
                after);
    }

    /** No condition passes a LIMIT or an OFFSET, since it would change which rows they count. */
    private Planned sort(Node.Sort sort, List<Expr> conditions) {
        Planned input = plan(sort.input(), sort.dropsRows() ? List.of() : conditions);
        List<SortKey> keys = ColumnLayout.move(sort.keys(), input.layout()::position);
        Planned sorted;
        if (!sort.partition().isEmpty()) {
            List<Integer> groups = input.layout().positions(sort.partition());
            sorted = input.under(new Plan.GroupLimit(input.plan(), groups, keys, sort.offset(), sort.limit()));
        } else if (sort.dropsRows() || !keys.isEmpty()) {
            sorted = input.under(new Plan.Sort(input.plan(), keys, sort.offset(), sort.limit()));
        } else {
            sorted = input;
        }
        return sort.dropsRows() ? filter(sorted, conditions) : sorted;
    }

    private Planned union(Node.Union union, List<Expr> conditions) {
        if (!copies.allow(conditions, union.arms().size() - 1)) {
            return filter(union(union, List.of()), conditions);
        }
        List<Planned> arms = Lists.map(union.arms(), arm -> {
            List<Expr> its = Lists.map(conditions, each -> Terms.replace(each, union.columns(), arm.columns()));
            return inOrder(plan(arm, its), arm);
        });
        return new Planned(
                arms.size() == 1 ? arms.getFirst().plan() : new Plan.UnionAll(Lists.map(arms, Planned::plan)),
                new ColumnLayout(union.columns()),
                1 + arms.stream().mapToInt(Planned::depth).max().orElseThrow());
    }

    /** If only the function's results tie some tables to those that it reads, they are joined after it. */
    private Planned expand(Node.Expand expand, List<Expr> conditions) {
        Optional<Product.Split> split = Product.around(expand, conditions, sharing);
        if (split.isEmpty()) {
            return expand(expand, input(expand.input()), conditions);
        }
        Input read = innerJoinOf(split.get().read());
        BitSet variables = Terms.variables(expand.results());
        variables.or(read.variables());
        Input expanded = new Input(variables, read.isDomain(), its -> expand(expand, read, its));
        return join(
                Kind.INNER,
                innerJoinOf(split.get().others()),
                expanded,
                split.get().conditions(),
                conditions);
    }

    private Input innerJoinOf(List<Node> inputs) {
        return inputs.stream()
                .map(this::input)
                .reduce((left, right) -> joinOf(Kind.INNER, left, right, List.of()))
                .orElseThrow();
    }

    /** As in PostgreSQL, even a condition that can fail comes first, since it may be what keeps the function from failing. */
    private static Planned expand(Node.Expand expand, Input rows, List<Expr> conditions) {
        BitSet results = Terms.variables(expand.results());
        Predicate<Expr> stays = condition -> Terms.reads(condition, results);
        Planned input = rows.where().apply(Lists.filter(conditions, stays.negate()));
        Plan plan = new Plan.Expand(input.plan(), Lists.map(expand.calls(), call -> byPosition(call, input.layout())));
        return filter(
                input.under(plan, Lists.concat(input.layout().columns(), expand.results())),
                Lists.filter(conditions, stays));
    }

    /** A condition on the partition's columns alone keeps or drops whole partitions. Any other would change what the functions see. */
    private Planned window(Node.Window window, List<Expr> conditions) {
        BitSet varying = Terms.variables(window.columns());
        varying.andNot(Terms.variables(window.partition()));
        Predicate<Expr> stays = condition -> Terms.reads(condition, varying);
        Planned input = plan(window.input(), Lists.filter(conditions, stays.negate()));
        Plan plan = new Plan.Window(
                input.plan(),
                input.layout().positions(window.partition()),
                ColumnLayout.move(window.order(), input.layout()::position),
                Lists.map(window.calls(), call -> call.moved(input.layout()::position)),
                conditions.stream()
                        .flatMap(condition -> cutoff(window, condition).stream())
                        .findFirst());
        return filter(
                input.under(plan, Lists.concat(input.layout().columns(), window.results())),
                Lists.filter(conditions, stays));
    }

    /** From a condition such as {@code rank <= 3}. */
    private static Optional<Plan.Window.Cutoff> cutoff(Node.Window window, Expr condition) {
        if (condition instanceof Expr.Call(Op op, Type _, List<Expr> args)
                && (op == Op.LE || op == Op.LT || op == Op.EQ)
                && window.results().contains(args.getFirst())
                && window.calls().stream().allMatch(call -> call.kind().isRank())
                && !Exprs.anyMatch(args.getLast(), node -> node instanceof Ref || node instanceof Expr.Subresult)
                && !Exprs.canFail(args.getLast())) {
            return Optional.of(new Plan.Window.Cutoff(
                    window.calls()
                            .get(window.results().indexOf(args.getFirst()))
                            .kind(),
                    args.getLast()));
        }
        return Optional.empty();
    }

    /** With its filter it counts as one level, as does the semi join in whose place it stands. */
    private Planned apply(Node.Apply apply, List<Expr> conditions) {
        BitSet results = Terms.variables(apply.results());
        Predicate<Expr> stays = condition -> Terms.reads(condition, results);
        Planned input = plan(apply.input(), Lists.filter(conditions, stays.negate()));
        Node.Apply.Call call = apply.call();
        Plan plan = new Plan.Apply(
                input.plan(),
                byPosition(apply.reached(), input.layout()),
                Lists.map(apply.values(), value -> byPosition(value, input.layout())),
                new Plan.Apply.Call(
                        call.kind(),
                        Lists.map(call.variables(), Ref::index),
                        parts.routineNumber(call.forOne()),
                        call.forMany().map(parts::routineNumber),
                        Lists.map(apply.results(), Ref::type)));
        ColumnLayout layout = new ColumnLayout(Lists.concat(input.layout().columns(), apply.results()));
        List<Expr> after = Lists.filter(conditions, stays);
        return filter(new Planned(plan, layout, input.depth() + (after.isEmpty() ? 1 : 0)), after);
    }

    private Planned recursive(Node.Recursive recursive, List<Expr> conditions) {
        Planned seed = inOrder(plan(recursive.seed(), List.of()), recursive.seed());
        Planned step = inOrder(plan(recursive.step(), List.of()), recursive.step());
        Plan plan = new Plan.Recursive(recursive.id(), seed.plan(), step.plan(), recursive.dropsRepeats());
        return filter(
                new Planned(plan, new ColumnLayout(recursive.columns()), 1 + Math.max(seed.depth(), step.depth())),
                conditions);
    }

    /** The columns of a planned node, in the node's own order. */
    private static Planned inOrder(Planned rows, Node node) {
        return rows.layout().columns().equals(node.columns()) ? rows : project(rows, node.columns(), node.columns());
    }

    private static Expr byPosition(Expr overVariables, ColumnLayout layout) {
        return shallow(layout.resolve(overVariables));
    }

    private static Expr shallow(Expr expr) {
        requireShallow(depth(expr));
        return expr;
    }

    private static int depth(Expr expr) {
        return expr instanceof Expr.Call call
                ? 1
                        + call.args().stream()
                                .mapToInt(PredicatePushdown::depth)
                                .max()
                                .orElse(0)
                : 0;
    }

    private static void requireShallow(int depth) {
        if (depth > MAX_DEPTH) {
            throw ErrorCode.TOO_COMPLEX.error("the plan nests more than ", MAX_DEPTH, " levels deep");
        }
    }
}
