package io.cutline.sql.bind;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.typing.Typing;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Node;
import io.cutline.plan.algebra.Terms;
import io.cutline.plan.algebra.Unnester;
import io.cutline.plan.algebra.Workspace;
import io.cutline.plan.logical.Plan.Join.Kind;
import io.cutline.sql.bind.Names.Field;
import io.cutline.sql.parse.Query;
import io.cutline.sql.parse.Query.SetOperator;
import io.cutline.sql.parse.SqlException;
import io.cutline.sql.parse.Term;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Binds WITH, VALUES and the set operations. */
final class QueryBinder {
    /** Who gets a query's rows. A client is given objects by name. */
    enum Reader {
        CLIENT,
        QUERY
    }

    /** The rows of VALUES, or the two sides of a set operation, with one type for each column. */
    private record Unified(List<List<Expr>> rows, List<ObjectType> objects) {}

    private final Binder binder;
    private final Workspace workspace;

    QueryBinder(Binder binder) {
        this.binder = binder;
        this.workspace = binder.workspace();
    }

    Output query(Query query, Scope outer) {
        return query(query, outer, Reader.QUERY);
    }

    Output query(Query query, Scope outer, Reader reader) {
        Scope scope = query.with().isEmpty() ? outer : with(query.with(), outer);
        if (query.body() instanceof Query.Select select) {
            return new SelectBinder(binder, scope, reader).select(select, query);
        } else if (!query.isOrderedOrCut() && query.body() instanceof Query.Nested nested) {
            return query(nested.query(), scope, reader);
        }
        return ordered(body(query.body(), scope), query, scope, reader);
    }

    private Output ordered(Output output, Query query, Scope scope, Reader reader) {
        boolean needsNames =
                reader == Reader.CLIENT && output.objects().stream().anyMatch(ObjectType::isObject);
        return query.isOrderedOrCut() || needsNames
                ? new SelectBinder(binder, scope, reader).order(binder.finish(output), query)
                : output;
    }

    static List<Field> fields(Output output) {
        return IntStream.range(0, output.names().size())
                .mapToObj(i -> new Field(
                        output.names().get(i),
                        output.values().get(i),
                        output.objects().get(i)))
                .toList();
    }

    /** Gives the first columns the names that an alias lists. */
    static List<String> renamed(List<String> names, Query.Alias alias) {
        int count = alias.columns().size();
        if (count > names.size()) {
            throw new SqlException(
                    ErrorCode.INVALID_COLUMN_REFERENCE,
                    "table \"%s\" has %d columns available but %d columns specified"
                            .formatted(alias.table(), names.size(), count),
                    alias.at());
        }
        return Lists.concat(alias.columns(), names.subList(count, names.size()));
    }

    private Scope with(List<Query.With> definitions, Scope outer) {
        Map<String, Output> queries = new HashMap<>();
        Scope scope = outer.nest(queries);
        for (Query.With with : definitions) {
            Output body = with.recursive() ? recursive(with, scope) : query(with.query(), scope);
            Output output = binder.finish(body);
            // A single use has none to agree with, and so its guards may enter it, and its LIMIT end it.
            int uses = with.mentions() - (body.rows() instanceof Node.Recursive ? 1 : 0);
            Node rows = uses > 1 ? workspace.pinned(output.rows()) : output.rows();
            Output named = new Output(rows, renamed(output.names(), with.name()), output.objects());
            if (queries.put(with.name().table(), named) != null) {
                throw new SqlException(
                        ErrorCode.DUPLICATE_ALIAS,
                        "WITH query name \"" + with.name().table() + "\" specified more than once",
                        with.name().at());
            }
        }
        return scope;
    }

    /** One of the queries after WITH RECURSIVE, which need not refer to itself. */
    private Output recursive(Query.With with, Scope outer) {
        Query query = with.query();
        // Until its columns are known, to read it is an error.
        Map<String, Output> itself = new HashMap<>(
                Map.of(with.name().table(), new Output(binder.newWorkTable(List.of()), List.of(), List.of())));
        Scope around = outer.nest(itself);
        if (!(query.body() instanceof Query.Compound(Query.Body first, List<Query.Step> steps))
                || !steps.getLast().operator().name().startsWith("UNION")) {
            return query(query, around);
        }
        Scope scope = with(query.with(), around);
        Query.Step last = steps.getLast();
        Output seed = compound(new Query.Compound(first, steps.subList(0, steps.size() - 1)), scope);
        if (seed.values().isEmpty()) {
            throw SqlException.unsupported("UNION of no columns", last.at());
        }
        Node start = binder.finish(seed).rows();
        Node.WorkTable table = binder.newWorkTable(workspace.fresh(start.columns()));
        itself.put(with.name().table(), new Output(table, renamed(seed.names(), with.name()), seed.objects()));
        Output step = binder.inRecursion(() -> body(last.operand(), scope));
        boolean distinct = last.operator() == SetOperator.UNION;
        if (!binder.isRead(table)) {
            Unified arms = unify(List.of(fields(seed), fields(step)), "UNION", last.at());
            Node rows = combine(last.operator(), seed.rows(), step.rows(), arms.rows());
            Output union = ordered(
                    new Output(distinct ? rows.distinct() : rows, seed.names(), arms.objects()),
                    query,
                    scope,
                    Reader.QUERY);
            // Its ORDER BY may have been the first to read it.
            if (!binder.isRead(table)) {
                return union;
            }
        }
        if (query.isOrderedOrCut()) {
            throw SqlException.unsupported("ORDER BY, OFFSET or LIMIT in a recursive query", last.at());
        } else if (!passesRowsOf(step.rows(), table, Collections.newSetFromMap(new IdentityHashMap<>()))) {
            throw new SqlException(
                    ErrorCode.INVALID_RECURSION,
                    "a recursive reference must not be aggregated, in a subquery, or on the optional side of a join",
                    last.at());
        }
        Unified unified = unify(
                List.of(fields(new Output(start, seed.names(), seed.objects())), fields(step)), "UNION", last.at());
        List<List<Expr>> typed = unified.rows();
        if (!typed.getFirst().equals(start.columns())) {
            throw new SqlException(
                    ErrorCode.DATATYPE_MISMATCH,
                    "a column of a recursive query has a narrower type in its non-recursive term than overall",
                    last.at(),
                    "Cast the output of the non-recursive term.");
        } else if (!Lists.map(unified.objects(), ObjectType::firstPlace)
                .equals(Lists.map(seed.objects(), ObjectType::firstPlace))) {
            throw SqlException.unsupported(
                    "a recursion that mixes a vector, such as indkey, with other arrays", last.at());
        }
        if (distinct) {
            start.columns().forEach(column -> Typing.requireComparable(column.type()));
        }
        return new Output(
                workspace.recursion(table.id(), start, computed(step.rows(), typed.getLast()), distinct),
                seed.names(),
                unified.objects());
    }

    /** Whether each of the node's rows can stem from one of the table's. */
    private static boolean passesRowsOf(Node node, Node.WorkTable table, Set<Node> seen) {
        List<Node> inputs = switch (node) {
            case Node.Join join
            when join.kind() != Kind.INNER -> join.kind() == Kind.FULL ? List.of() : List.of(join.left());
            case Node.Aggregate aggregate when !aggregate.calls().isEmpty() -> List.of();
            default -> node.inputs();
        };
        return table.equals(node)
                || inputs.stream().anyMatch(input -> seen.add(input) && passesRowsOf(input, table, seen));
    }

    private Output body(Query.Body body, Scope scope) {
        return switch (body) {
            case Query.Select _ -> query(new Query(List.of(), body, List.of(), null, null, false), scope);
            case Query.Nested nested -> query(nested.query(), scope);
            case Query.Values values -> values(values.rows(), scope);
            case Query.Compound compound -> compound(compound, scope);
        };
    }

    private Output values(List<Term.Row> written, Scope scope) {
        TermBinder terms = new TermBinder(binder, scope.nest(Names.NONE, "VALUES"));
        List<List<Field>> rows = Lists.map(
                written, row -> Lists.map(row.items(), item -> new Field("", terms.bind(item), terms.objectOf(item))));
        Unified unified = unify(rows, "VALUES", written.getFirst().at());
        List<List<Expr>> typed = unified.rows();
        List<Ref> columns = workspace.fresh(typed.getFirst());
        List<String> names = IntStream.rangeClosed(1, columns.size())
                .mapToObj(i -> "column" + i)
                .toList();
        if (typed.stream().flatMap(List::stream).allMatch(Terms::isConstant)) {
            return new Output(new Node.Values(columns, typed), names, unified.objects());
        }
        List<Node> arms = Lists.map(typed, row -> computed(Node.oneRow(), row));
        return new Output(new Node.Union(columns, arms), names, unified.objects());
    }

    private Node computed(Node rows, List<Expr> row) {
        Unnester unnester = new Unnester(workspace, rows);
        List<Expr> values = Lists.map(row, unnester::value);
        return workspace.project(unnester.node(), values);
    }

    private Output compound(Query.Compound compound, Scope scope) {
        Output left = body(compound.first(), scope);
        List<Query.Step> steps = compound.steps();
        for (int i = 0; i < steps.size(); i++) {
            Query.Step step = steps.get(i);
            Output right = body(step.operand(), scope);
            String name = step.operator().name().replace("_ALL", "");
            Unified unified = unify(List.of(fields(left), fields(right)), name, step.at());
            if (left.values().isEmpty()) {
                throw SqlException.unsupported(name + " of no columns", step.at());
            }
            Node rows = combine(step.operator(), left.rows(), right.rows(), unified.rows());
            // In a run of UNIONs only the last need remove duplicates.
            boolean distinctLater = i + 1 < steps.size() && steps.get(i + 1).operator() == SetOperator.UNION;
            left = new Output(
                    step.operator().name().endsWith("_ALL") || distinctLater ? rows : rows.distinct(),
                    left.names(),
                    unified.objects());
        }
        return left;
    }

    /** The result may have duplicates. */
    private Node combine(SetOperator operator, Node left, Node right, List<List<Expr>> typed) {
        if (operator != SetOperator.UNION_ALL) {
            typed.getFirst().forEach(column -> Typing.requireComparable(column.type()));
        }
        Node first = typed.getFirst().equals(left.columns()) && left instanceof Node.Union
                ? left
                : computed(left, typed.getFirst());
        Node second = computed(right, typed.getLast());
        if (operator == SetOperator.INTERSECT && binder.readsWorkTable(second)) {
            // A recursion's own rows cannot be those that a semi join only looks for.
            Expr same = Exprs.and(Terms.same(first.columns(), second.columns()));
            return workspace.project(new Node.Join(Kind.INNER, first, second.distinct(), same), first.columns());
        }
        if (operator == SetOperator.INTERSECT || operator == SetOperator.EXCEPT) {
            Kind kind = operator == SetOperator.INTERSECT ? Kind.SEMI : Kind.ANTI;
            return new Node.Join(kind, first, second, Exprs.and(Terms.same(first.columns(), second.columns())));
        }
        if (operator == SetOperator.INTERSECT_ALL || operator == SetOperator.EXCEPT_ALL) {
            return byCounts(operator == SetOperator.INTERSECT_ALL, counted(first), counted(second));
        }
        return first instanceof Node.Union union
                ? new Node.Union(union.columns(), Lists.concat(union.arms(), List.of(second)))
                : new Node.Union(workspace.fresh(first.columns()), List.of(first, second));
    }

    private Node.Aggregate counted(Node rows) {
        var count = new AggregateCall(AggregateCall.Kind.COUNT, Type.BIGINT, List.of(), false, -1);
        return new Node.Aggregate(rows, rows.columns(), List.of(count), List.of(workspace.fresh(Type.BIGINT)));
    }

    /** Gives each row as often as the lesser of its two counts, or else as their difference. */
    private Node byCounts(boolean intersect, Node.Aggregate left, Node.Aggregate right) {
        Node both = new Node.Join(
                intersect ? Kind.INNER : Kind.LEFT,
                left,
                right,
                Exprs.and(Terms.same(left.groupBy(), right.groupBy())));
        Expr times = Exprs.call(
                intersect ? Op.LEAST : Op.SUBTRACT,
                Type.BIGINT,
                left.results().getFirst(),
                right.resultOrEmpty(0, right.results().getFirst()));
        Expr one = new Expr.Literal(Type.BIGINT, 1L);
        List<Expr> repeats = List.of(Exprs.call(Op.GENERATE_SERIES, Type.BIGINT, one, times, one));
        return workspace.project(SetCalls.expand(workspace, both, repeats, workspace.fresh(repeats)), left.groupBy());
    }

    /** Casts each column of these rows to the type that its values have in common. */
    private Unified unify(List<List<Field>> rows, String construct, int at) {
        int width = rows.getFirst().size();
        if (rows.stream().anyMatch(row -> row.size() != width)) {
            throw new SqlException(
                    ErrorCode.SYNTAX_ERROR, "each part of " + construct + " must have the same number of columns", at);
        }
        List<ObjectType> objects = IntStream.range(0, width)
                .mapToObj(column -> objectAmong(Lists.map(rows, row -> row.get(column))))
                .toList();
        return Binder.at(at, () -> {
            List<List<Expr>> values = Lists.map(
                    rows,
                    row -> IntStream.range(0, width)
                            .mapToObj(column -> binder.catalog().among(objects.get(column), row.get(column), at))
                            .toList());
            return new Unified(coerced(values, construct), objects);
        });
    }

    private static ObjectType objectAmong(List<Field> fields) {
        ObjectType common = ObjectType.common(fields.stream()
                .filter(field -> field.value().type() != Type.UNKNOWN)
                .map(Field::object));
        return fields.stream()
                        .map(Field::value)
                        .anyMatch(value -> value.type() == Type.UNKNOWN && !value.equals(Typing.nullLiteral()))
                ? common.orFromOne()
                : common;
    }

    private List<List<Expr>> coerced(List<List<Expr>> rows, String construct) {
        int width = rows.getFirst().size();
        List<Type> types = IntStream.range(0, width)
                .mapToObj(column -> binder.typing().commonType(Lists.map(rows, row -> row.get(column)), construct))
                .toList();
        return Lists.map(
                rows,
                row -> IntStream.range(0, width)
                        .mapToObj(column -> binder.typing().coerce(row.get(column), types.get(column)))
                        .toList());
    }
}
