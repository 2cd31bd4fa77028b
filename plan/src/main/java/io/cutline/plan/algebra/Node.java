package io.cutline.plan.algebra;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.SortKey;
import io.cutline.core.expr.WindowCall;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.logical.Plan.Join.Kind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** An operator. Those named as in {@code Plan} mean the same. Trees share subtrees, so hash them by identity. */
public sealed interface Node {

    /** An absent OFFSET or LIMIT. */
    Expr NO_LIMIT = new Expr.Literal(Type.BIGINT, null);

    /** What a SELECT without FROM reads. */
    static Node oneRow() {
        return new Values(List.of(), List.of(List.of()));
    }

    List<Ref> columns();

    default List<Node> inputs() {
        Effort.step();
        return switch (this) {
            case Scan _, Values _, WorkTable _, Held _, Given _ -> List.of();
            case Apply apply -> List.of(apply.input());
            case Expand expand -> List.of(expand.input());
            case Window window -> List.of(window.input());
            case Recursive recursive -> List.of(recursive.seed(), recursive.step());
            case Filter filter -> List.of(filter.input());
            case Project project -> List.of(project.input());
            case Join join -> List.of(join.left(), join.right());
            case Gate gate -> List.of(gate.input(), gate.reached());
            case Aggregate aggregate -> List.of(aggregate.input());
            case Sort sort -> List.of(sort.input());
            case Union union -> union.arms();
        };
    }

    default Node withInputs(UnaryOperator<Node> change) {
        Effort.step();
        return switch (this) {
            case Scan _, Values _, WorkTable _, Held _, Given _ -> this;
            case Apply(var input, var reached, var values, var results, var call) ->
                new Apply(change.apply(input), reached, values, results, call);
            case Expand(var input, var calls, var results) -> new Expand(change.apply(input), calls, results);
            case Window(var input, var partition, var order, var calls, var results) ->
                new Window(change.apply(input), partition, order, calls, results);
            case Recursive(var id, var columns, var seed, var step, var distinct, var mayBeCopied) ->
                new Recursive(id, columns, change.apply(seed), change.apply(step), distinct, mayBeCopied);
            case Filter(var input, var condition) -> new Filter(change.apply(input), condition);
            case Project(var input, var columns, var values) -> new Project(change.apply(input), columns, values);
            case Join(var kind, var left, var right, var condition) ->
                new Join(kind, change.apply(left), change.apply(right), condition);
            case Gate(var input, var reached) -> new Gate(change.apply(input), change.apply(reached));
            case Aggregate(var input, var groupBy, var calls, var results) ->
                new Aggregate(change.apply(input), groupBy, calls, results);
            case Sort(var input, var partition, var keys, var offset, var limit) ->
                new Sort(change.apply(input), partition, keys, offset, limit);
            case Union(var columns, var arms) -> new Union(columns, Lists.map(arms, change));
        };
    }

    /** The only places where a variable of an enclosing query may appear. */
    default List<Expr> expressions() {
        return switch (this) {
            case Filter filter -> List.of(filter.condition());
            case Project project -> project.values();
            case Join join -> List.of(join.condition());
            case Expand expand -> expand.calls();
            case Apply apply -> Lists.concat(List.of(apply.reached()), apply.values());
            case Held held -> List.copyOf(held.variables());
            case WorkTable rows -> List.of(new Ref(rows.id(), Type.BOOLEAN));
            case Scan _, Values _, Gate _, Aggregate _, Sort _, Union _, Window _, Recursive _, Given _ -> List.of();
        };
    }

    /**
     * Whether this operator gives the very same rows in whatever order its input arrives. A LIMIT or a window may break ties either way,
     * a sum of doubles rounds as it goes, and of equal values that are spelt differently any may stand for the rest.
     */
    default boolean isRepeatable() {
        return switch (this) {
            case Sort sort -> !sort.dropsRows();
            case Aggregate aggregate ->
                aggregate.groupBy().stream().noneMatch(key -> key.type().hasSpellings())
                        && aggregate.calls().stream().allMatch(AggregateCall::isRepeatable);
            case Window _ -> false;
            case Recursive recursive -> recursive.mayBeCopied();
            case Scan _, Values _, Filter _, Project _, Join _, Gate _, Union _, Expand _, WorkTable _ -> true;
            case Held _, Given _ -> true;
            case Apply apply -> apply.call().isRepeatable();
        };
    }

    default Node where(List<Expr> conditions) {
        return conditions.isEmpty() ? this : new Filter(this, Exprs.and(conditions));
    }

    default Node distinct() {
        return new Aggregate(this, columns(), List.of(), List.of());
    }

    record Scan(String index, List<Column> fields, List<Ref> columns) implements Node {}

    /** The rows read no variable. */
    record Values(List<Ref> columns, List<List<Expr>> rows) implements Node {}

    record Filter(Node input, Expr condition) implements Node {
        @Override
        public List<Ref> columns() {
            return input.columns();
        }
    }

    record Project(Node input, List<Ref> columns, List<Expr> values) implements Node {}

    record Join(Kind kind, Node left, Node right, Expr condition) implements Node {
        @Override
        public List<Ref> columns() {
            return kind == Kind.SEMI || kind == Kind.ANTI
                    ? left.columns()
                    : Lists.concat(left.columns(), right.columns());
        }

        /** As a record's own, but it can be stopped, since shared subtrees are compared once for each use. */
        @Override
        public boolean equals(Object other) {
            Effort.step();
            return other instanceof Join join
                    && kind == join.kind
                    && condition.equals(join.condition)
                    && left.equals(join.left)
                    && right.equals(join.right);
        }

        @Override
        public int hashCode() {
            return condition.hashCode();
        }
    }

    /**
     * Its input, which is not run unless {@code reached} has a row. Where that has none the rows do not matter, so an
     * enclosing query may open the gate for all its rows if one of them reaches it.
     */
    record Gate(Node input, Node reached) implements Node {
        @Override
        public List<Ref> columns() {
            return input.columns();
        }

        public Join asJoin() {
            return new Join(Kind.SEMI, input, reached, Expr.TRUE);
        }
    }

    /** The calls name their columns by variable, and give {@code results}. */
    record Aggregate(Node input, List<Ref> groupBy, List<AggregateCall> calls, List<Ref> results) implements Node {
        @Override
        public List<Ref> columns() {
            return Lists.concat(groupBy, results);
        }

        /** A result, read through an outer join that may have found no group: a count of no rows is 0. */
        public Expr resultOrEmpty(int call, Ref result) {
            return calls.get(call).kind() == AggregateCall.Kind.COUNT
                    ? Exprs.call(Op.COALESCE, Type.BIGINT, result, new Expr.Literal(Type.BIGINT, 0L))
                    : result;
        }
    }

    /** OFFSET and LIMIT count within each partition, if there is any. The keys name their columns by variable. */
    record Sort(Node input, List<Ref> partition, List<SortKey> keys, Expr offset, Expr limit) implements Node {
        @Override
        public List<Ref> columns() {
            return input.columns();
        }

        public boolean dropsRows() {
            return !offset.equals(NO_LIMIT) || !limit.equals(NO_LIMIT);
        }

        /**
         * This sort of other rows, once for each value of some columns. Ties are broken, because a correlated subquery may
         * be copied before it is rewritten, and the copies must agree.
         */
        Sort forEach(List<Ref> values, Node rows) {
            Map<Integer, SortKey> total = new LinkedHashMap<>();
            keys.forEach(key -> total.put(key.column(), key));
            input.columns().forEach(tie -> total.putIfAbsent(tie.index(), new SortKey(tie.index(), false, false)));
            return new Sort(rows, Lists.concat(partition, values), List.copyOf(total.values()), offset, limit);
        }
    }

    /** UNION ALL. The arms' columns correspond by position. */
    record Union(List<Ref> columns, List<Node> arms) implements Node {}

    record Expand(Node input, List<Expr> calls, List<Ref> results) implements Node {
        @Override
        public List<Ref> columns() {
            return Lists.concat(input.columns(), results);
        }
    }

    /** The order and the calls name their columns by variable. */
    record Window(Node input, List<Ref> partition, List<SortKey> order, List<WindowCall> calls, List<Ref> results)
            implements Node {
        /** Whether a call fails on a count that is not positive. */
        boolean isFragile() {
            return calls.stream()
                    .anyMatch(call -> call.kind() == WindowCall.Kind.NTILE || call.kind() == WindowCall.Kind.NTH_VALUE);
        }

        @Override
        public List<Ref> columns() {
            return Lists.concat(input.columns(), results);
        }
    }

    /**
     * The columns of the seed and the step correspond by position.
     *
     * @param mayBeCopied whether each use may run it, and so stop it
     */
    record Recursive(int id, List<Ref> columns, Node seed, Node step, boolean dropsRepeats, boolean mayBeCopied)
            implements Node {
        /** Whether each row plainly gives another. */
        boolean isEndless() {
            Node source = step;
            while (source instanceof Project project) {
                source = project.input();
            }
            return !dropsRepeats && source instanceof WorkTable;
        }
    }

    /** @param id a variable that nothing produces and that this counts as reading, so that a tree shows whether it holds one */
    record WorkTable(int id, List<Ref> columns) implements Node {}

    /** @param values of the call's variables, and then whatever else tells them apart */
    record Apply(Node input, Expr reached, List<Expr> values, List<Ref> results, Call call) implements Node {
        /** Its trees are no inputs: they read nothing but its variables, and are planned by themselves. */
        public record Call(
                Plan.Apply.Use kind, List<Ref> variables, Node forOne, Optional<Node> forMany, boolean isRepeatable) {}

        @Override
        public List<Ref> columns() {
            return Lists.concat(input.columns(), results);
        }
    }

    /**
     * @param variables those of enclosing queries that the rows read
     * @param order with {@code inOrder}, the keys of their {@link Ordering} and whether that is whole
     */
    record Held(Node rows, List<Ref> variables, List<SortKey> order, boolean inOrder) implements Node {
        @Override
        public List<Ref> columns() {
            return rows.columns();
        }
    }

    record Given(List<Ref> columns) implements Node {}
}
