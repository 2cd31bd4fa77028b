package io.cutline.sql.bind;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Column;
import io.cutline.core.data.Table;
import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.SortKey;
import io.cutline.core.expr.typing.Typing;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Node;
import io.cutline.plan.algebra.Ordering;
import io.cutline.plan.algebra.Projection;
import io.cutline.plan.algebra.Subquery;
import io.cutline.plan.algebra.Terms;
import io.cutline.plan.algebra.Workspace;
import io.cutline.sql.bind.Names.Field;
import io.cutline.sql.parse.SqlException;
import io.cutline.sql.parse.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The groups and aggregates of one SELECT, and with them the other calls that do not go row by row.
 *
 * <p>Its clauses are first bound over the rows of FROM, with a variable in place of each aggregate. {@link #overGroups} then
 * makes each of them a value over the groups.
 */
final class Grouping {
    /** @param filter null for every row */
    private record Measure(Typing.Aggregate function, boolean distinct, Expr filter) {
        Stream<Expr> inputs() {
            return Stream.concat(function.args().stream(), Stream.ofNullable(filter));
        }

        boolean followsInput() {
            return function.kind() == AggregateCall.Kind.ARRAY_AGG
                    && function.order().isEmpty();
        }

        boolean sortsInput() {
            return function.order().stream()
                    .anyMatch(key ->
                            !Ordering.isScalar(function.args().get(key.column()).type()));
        }

        Measure inOrder(Ordering order) {
            if (!followsInput()) {
                return this;
            }
            List<Expr> args = new ArrayList<>(function.args());
            List<SortKey> keys = order.keysAmong(args);
            return new Measure(OrderedAggregates.gathering(args, keys), distinct, filter);
        }
    }

    private final Workspace workspace;
    private final CatalogBinder catalog;
    private final Names names;
    private final BitSet rowVariables;
    private final Map<Measure, Ref> measures = new LinkedHashMap<>();
    private final Map<Expr, Ref> keys = new LinkedHashMap<>();

    private final Map<List<Expr>, Ref> masks = new LinkedHashMap<>();
    private final Windows windows;
    private final SetCalls sets;
    private final RandomCalls randoms;
    private List<Set<Expr>> groupingSets = List.of(Set.of());

    private final boolean hasKeys;
    private final boolean hasSets;
    private final WrittenCalls writtenCalls = new WrittenCalls();
    private boolean bySet;
    private int openAggregates;

    Grouping(Binder binder, Names names, List<Term> groupBy) {
        this.hasKeys = !groupBy.isEmpty();
        this.hasSets = groupBy.stream().anyMatch(Term.GroupingSets.class::isInstance);
        this.workspace = binder.workspace();
        this.catalog = binder.catalog();
        this.windows = new Windows(workspace);
        this.sets = new SetCalls(workspace);
        this.randoms = new RandomCalls(binder, names);
        this.names = names;
        this.rowVariables = names.variables();
    }

    /** The variable that holds an aggregate's result. */
    Ref measure(Typing.Aggregate function, boolean distinct, Expr filter) {
        return measures.computeIfAbsent(new Measure(function, distinct, filter), _ -> workspace.fresh(function.type()));
    }

    /** The variable that holds {@code GROUPING(keys)}. */
    Ref absentKeys(List<Expr> asked) {
        if (asked.size() >= Integer.SIZE) {
            throw ErrorCode.TOO_MANY_ARGUMENTS.error("GROUPING must have fewer than 32 arguments");
        }
        return masks.computeIfAbsent(Lists.map(asked, this::asKey), _ -> workspace.fresh(Type.INTEGER));
    }

    /** A constant is NULL only in the column that is the key, so no other may be taken for it. */
    Expr asKey(Expr value) {
        boolean constant = !Exprs.anyMatch(value, node -> node instanceof Ref || node instanceof Expr.Param);
        return hasSets && constant ? writtenCalls.disguised(value) : value;
    }

    /**
     * The operand of a cast to an object. That cast leaves no trace in an expression, so {@code n::regtype} would be taken for the key
     * {@code n::oid} or {@code n::regclass}. Each type gets a spelling of the same value that holds no other type's.
     */
    Expr castTo(ObjectType object, Expr operand) {
        if (!hasKeys || Terms.isConstant(operand)) {
            return operand;
        }
        List<Expr> nulls = Collections.nCopies(
                List.of(ObjectType.Kind.values()).indexOf(object.kind()), new Expr.Literal(operand.type(), null));
        return new Expr.Call(Op.COALESCE, operand.type(), Lists.concat(List.of(operand), nulls));
    }

    /** Whether a key can be NULL in some groups, so that it matters which key an expression is taken for. */
    boolean hasSets() {
        return hasSets;
    }

    Expr inAggregate(Supplier<Expr> binding) {
        openAggregates++;
        try {
            return binding.get();
        } finally {
            openAggregates--;
        }
    }

    /** For an argument of the open aggregate that is computed once for a group. */
    Expr outsideAggregate(Supplier<Expr> binding) {
        openAggregates--;
        try {
            return binding.get();
        } finally {
            openAggregates++;
        }
    }

    boolean isInAggregate() {
        return openAggregates > 0;
    }

    RandomCalls randoms() {
        return randoms;
    }

    WrittenCalls written() {
        return writtenCalls;
    }

    /** Whether a key of GROUP BY is a function that gives a set. */
    boolean isBySet() {
        return bySet;
    }

    Windows windows() {
        return windows;
    }

    SetCalls sets() {
        return sets;
    }

    /** Fails, with this code for a window function, if these values need more than one row of their input. */
    void requireRowValues(List<Expr> values, ErrorCode code, String place) {
        if (windows.areReadBy(values)) {
            throw code.error("window functions are not allowed in ", place);
        } else if (sets.areReadBy(values)) {
            throw ErrorCode.UNSUPPORTED.error("set-returning functions are not allowed in ", place);
        }
    }

    boolean hasAggregates() {
        return !measures.isEmpty() || !masks.isEmpty();
    }

    boolean readsAggregate(List<Expr> exprs) {
        return workspace
                .reads(exprs)
                .intersects(Terms.variables(Lists.concat(List.copyOf(measures.values()), List.copyOf(masks.values()))));
    }

    /** Takes the keys of GROUP BY, and gives the rows with any sets that those read. */
    Node groupBy(List<Term> items, Function<Term, Expr> keyOf, Node rows) {
        List<Expr> written = new ArrayList<>();
        groupingSets = GroupingSets.of(items, term -> {
            written.add(keyOf.apply(term));
            Typing.requireComparable(written.getLast().type());
            return written.getLast();
        });
        if (windows.areReadBy(written)) {
            throw ErrorCode.WINDOWING_ERROR.error("window functions are not allowed in GROUP BY");
        } else if (!masks.keySet().stream().allMatch(written::containsAll)) {
            throw ErrorCode.GROUPING_ERROR.error(
                    "arguments to GROUPING must be grouping expressions of the associated query level");
        }
        Node input = randoms.forKeys(rows, written);
        Optional<Node.Expand> expanded = sets.run(input, written, call -> {
            if (readsAggregate(List.of(call))) {
                throw ErrorCode.GROUPING_ERROR.error("aggregate functions are not allowed in GROUP BY");
            }
            return call;
        });
        bySet = expanded.isPresent();
        if (bySet
                && !sets.calls().isEmpty()
                && Lists.concat(expanded.get().calls(), sets.calls()).stream()
                        .anyMatch(call -> Exprs.anyMatch(call, Expr.Param.class::isInstance))) {
            // The parameters may stand for equal literals, which would make the two calls one.
            throw ErrorCode.UNSUPPORTED.error(
                    "set-returning functions with parameters both in and outside GROUP BY are not supported");
        }
        expanded.ifPresent(expand -> rowVariables.or(Terms.variables(expand.results())));
        written.forEach(this::groupBy);
        return expanded.isPresent() ? expanded.get() : input;
    }

    /** A plain column keeps its variable, so that subqueries over the groups can read it. */
    private void groupBy(Expr key) {
        keys.computeIfAbsent(key, _ -> isRowColumn(key) ? (Ref) key : workspace.fresh(key));
    }

    /** Fails if the value reads a column that varies within a group. */
    Expr overGroups(Expr value, int at) {
        if (hasSets) {
            requirePlainKeys(value);
        }
        Expr grouped = replaceKeys(value, new HashMap<>());
        BitSet read = workspace.reads(List.of(grouped));
        names.tables().forEach((table, fields) -> {
            for (Field field : fields) {
                if (field.value() instanceof Ref column && read.get(column.index()) && !keys.containsKey(column)) {
                    requireGroupedById(table, fields, field, at);
                    groupBy(column);
                }
            }
        });
        if (!readsOnlyKeys(grouped)) {
            throw ungrouped("a column", at);
        }
        return grouped;
    }

    /** PostgreSQL takes the conditions of HAVING apart before it looks for keys. */
    Expr conditionOverGroups(Expr having, int at) {
        if (hasSets
                && having instanceof Expr.Call call
                && call.op() == Op.AND
                && derivedKeys().contains(call)) {
            throw SimplifiedKeys.refusal();
        }
        return overGroups(having, at);
    }

    private void requirePlainKeys(Expr value) {
        List<Expr.Call> derived = derivedKeys();
        if (!derived.isEmpty()) {
            new SimplifiedKeys(keys.keySet(), derived, writtenCalls).requireNoneIn(value);
        }
    }

    /** The keys that could be computed from other keys. */
    private List<Expr.Call> derivedKeys() {
        return keys.keySet().stream()
                .flatMap(key ->
                        key instanceof Expr.Call call && !Terms.isConstant(call) ? Stream.of(call) : Stream.empty())
                .filter(key -> key.args().stream().allMatch(arg -> readsOnlyKeys(replaceKeys(arg, new HashMap<>()))))
                .toList();
    }

    Node aggregate(Node rows) {
        Optional<Ordering> order = measures.keySet().stream()
                .filter(Measure::followsInput)
                .findAny()
                .map(_ -> Ordering.under(
                        workspace,
                        rows,
                        measures.keySet().stream().flatMap(Measure::inputs).toList()))
                .filter(this::needsKeys)
                .map(found -> found.byScalars(workspace));
        Projection inputs = new Projection(workspace);
        List<Ref> groupBy = List.copyOf(keys.values());
        keys.forEach(inputs::put);
        List<AggregateCall> written = Lists.map(
                List.copyOf(measures.keySet()),
                measure -> call(order.map(measure::inOrder).orElse(measure), inputs));
        List<Ref> results = List.copyOf(measures.values());
        Node input = inputs.over(order.map(Ordering::rows).orElse(rows));
        List<AggregateCall> calls = new ArrayList<>();
        for (AggregateCall call : written) {
            // The keys are gathered in arrays too.
            List<SortKey> byVariable = Lists.map(call.order(), key -> key.moved(call.args()::get));
            Ordering scalar = new Ordering(input, byVariable, false, false).byScalars(workspace);
            calls.add(
                    scalar.keys().equals(byVariable)
                            ? call
                            : orderedBy(scalar.keys().getFirst(), call));
            input = scalar.rows();
        }
        return groupingSets.size() == 1 && masks.isEmpty()
                ? new Node.Aggregate(input, groupBy, calls, results)
                : new GroupingSets(workspace, groupingSets, masks).aggregate(input, keys, calls, results);
    }

    private static AggregateCall orderedBy(SortKey key, AggregateCall call) {
        List<Integer> args = List.of(call.args().getFirst(), key.column());
        return new AggregateCall(
                call.kind(), call.type(), args, call.distinct(), call.filter(), false, List.of(key.moved(_ -> 1)));
    }

    /** A group's rows may be gathered in parts, which only keys put together again. Each value under a DISTINCT makes a part. */
    private boolean needsKeys(Ordering order) {
        return order.isLost()
                || (order.whole() && !keys.isEmpty())
                || measures.keySet().stream().anyMatch(measure -> measure.distinct() || measure.sortsInput());
    }

    private AggregateCall call(Measure measure, Projection inputs) {
        return new AggregateCall(
                measure.function().kind(),
                measure.function().type(),
                Lists.map(
                        measure.function().args(),
                        arg -> inputs.add(admitted(workspace, arg, measure.filter()))
                                .index()),
                measure.distinct(),
                measure.filter() == null ? -1 : inputs.add(measure.filter()).index(),
                false,
                measure.function().order());
    }

    /** {@code sum(a / b) FILTER (WHERE b <> 0)} must not divide by zero. */
    static Expr admitted(Workspace workspace, Expr arg, Expr filter) {
        return filter == null || !(Exprs.canFail(arg) || workspace.hasSubquery(arg)) ? arg : Terms.onlyIf(filter, arg);
    }

    /**
     * From the top down, since one key may hold another.
     *
     * @param replaced what has become of each subquery so far. One that is the left side of another stands in it twice
     */
    private Expr replaceKeys(Expr value, Map<Expr, Expr> replaced) {
        if (keys.containsKey(value) && (hasSets || !Terms.isConstant(value))) {
            return keys.get(value);
        } else if (workspace.subquery(value).orElse(null) instanceof Subquery.Any any) {
            if (!replaced.containsKey(value)) {
                replaced.put(value, workspace.standIn(any.map(outer -> replaceKeys(outer, replaced))));
            }
            return replaced.get(value);
        }
        return catalog.withArguments(value, arg -> replaceKeys(arg, replaced))
                .orElseGet(() -> value instanceof Expr.Call call ? replaceInside(call, replaced) : value);
    }

    private Expr replaceInside(Expr.Call call, Map<Expr, Expr> replaced) {
        return new Expr.Call(
                call.op(),
                call.type(),
                Lists.map(
                        operands(call),
                        arg -> hasSets
                                        && keys.containsKey(arg)
                                        && !writtenCalls.mayBeKey(arg, call)
                                        && readsOnlyKeys(arg)
                                ? replaceInside((Expr.Call) arg, replaced)
                                : replaceKeys(arg, replaced)));
    }

    private boolean readsOnlyKeys(Expr value) {
        BitSet read = workspace.reads(List.of(value));
        read.andNot(Terms.variables(List.copyOf(keys.values())));
        return !read.intersects(rowVariables);
    }

    /** An AND or an OR has taken over the operands of its like, as of a BETWEEN. Where some make a key, it stands for each of them. */
    private List<Expr> operands(Expr.Call call) {
        if (call.op() != Op.AND && call.op() != Op.OR) {
            return call.args();
        }
        List<Expr> operands = new ArrayList<>(call.args());
        for (Expr key : keys.keySet()) {
            if (key instanceof Expr.Call inner && inner.op() == call.op()) {
                int start = Collections.indexOfSubList(call.args(), inner.args());
                if (start >= 0) {
                    Collections.fill(
                            operands.subList(start, start + inner.args().size()), key);
                }
            }
        }
        return operands;
    }

    /** {@code _id} is an index's primary key, with the positions in a nested table, so a group of it has one value of every field. */
    private void requireGroupedById(String table, List<Field> fields, Field read, int at) {
        List<Field> ids = Lists.filter(
                fields,
                field -> field.hidden()
                        && (field.name().equals(Column.ID.name())
                                || field.name().endsWith(Table.POSITION)));
        // Under the alias of a join, one side's key says nothing of the other side.
        if (ids.stream().noneMatch(Field::marksRow)
                || !ids.stream().allMatch(id -> groupingSets.stream().allMatch(set -> set.contains(id.value())))) {
            throw ungrouped("column \"" + table + "." + read.name() + '"', at);
        }
    }

    private boolean isRowColumn(Expr value) {
        return value instanceof Ref ref && rowVariables.get(ref.index());
    }

    private static SqlException ungrouped(String column, int at) {
        return new SqlException(
                ErrorCode.GROUPING_ERROR,
                column + " must appear in the GROUP BY clause or be used in an aggregate function",
                at);
    }
}
