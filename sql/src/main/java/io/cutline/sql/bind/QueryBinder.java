package io.cutline.sql.bind;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Binds WITH, VALUES and the set operations. */
final class QueryBinder {
    private final Binder binder;
    private final Workspace workspace;
    private final ObjectTerms.Form objects;

    QueryBinder(Binder binder) {
        this(binder, ObjectTerms.Form.NAME);
    }

    /** @param objects for the query's own columns */
    QueryBinder(Binder binder, ObjectTerms.Form objects) {
        this.binder = binder;
        this.objects = objects;
        this.workspace = binder.workspace();
    }

    Output query(Query query, Scope outer) {
        Scope scope = query.with().isEmpty() ? outer : with(query.with(), outer);
        if (query.body() instanceof Query.Select select) {
            return new SelectBinder(binder, scope, objects).select(select, query);
        }
        Output output = body(query.body(), scope);
        if (query.orderBy().isEmpty() && query.offset() == null && query.limit() == null) {
            return output;
        }
        Output finished = new Output(binder.finish(output), output.names());
        return new SelectBinder(binder, scope, objects).order(finished, query);
    }

    /** A query's columns, computed, as the fields of a table. */
    static List<Field> fields(Output finished) {
        return IntStream.range(0, finished.names().size())
                .mapToObj(i ->
                        new Field(finished.names().get(i), finished.values().get(i), false))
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
            Output output = new QueryBinder(binder).query(with.query(), scope);
            Output named = new Output(binder.finish(output), renamed(output.names(), with.name()));
            // A single use has none to agree with, and so its guards may enter it.
            if (with.mentions() > 1) {
                workspace.pin(named.rows());
            }
            if (queries.put(with.name().table(), named) != null) {
                throw new SqlException(
                        ErrorCode.DUPLICATE_ALIAS,
                        "WITH query name \"" + with.name().table() + "\" specified more than once",
                        with.name().at());
            }
        }
        return scope;
    }

    private Output body(Query.Body body, Scope scope) {
        return switch (body) {
            case Query.Select _ -> query(new Query(List.of(), body, List.of(), null, null), scope);
            case Query.Nested nested -> query(nested.query(), scope);
            case Query.Values values -> values(values.rows(), scope);
            case Query.Compound compound -> compound(compound, scope);
        };
    }

    private Output values(List<Term.Row> written, Scope scope) {
        TermBinder terms = new TermBinder(binder, scope.nest(Names.NONE, "VALUES"));
        List<List<Expr>> rows = Lists.map(written, row -> Lists.map(row.items(), item -> terms.column(item, objects)));
        List<List<Expr>> typed = Binder.at(written.getFirst().at(), () -> unify(rows, "VALUES"));
        if (objects == ObjectTerms.Form.NAME) {
            ObjectTerms.refuseMixedColumns(written);
        }
        List<Ref> columns = holding(workspace.fresh(typed.getFirst()), typed);
        List<String> names = IntStream.rangeClosed(1, columns.size())
                .mapToObj(i -> "column" + i)
                .toList();
        if (typed.stream().flatMap(List::stream).allMatch(Terms::isConstant)) {
            return new Output(new Node.Values(columns, typed), names);
        }
        List<Node> arms = Lists.map(typed, row -> {
            Unnester one = new Unnester(workspace, Node.oneRow());
            List<Expr> values = Lists.map(row, one::value);
            return workspace.project(one.node(), values);
        });
        return new Output(new Node.Union(columns, arms), names);
    }

    private Output compound(Query.Compound compound, Scope scope) {
        Output left = body(compound.first(), scope);
        List<Query.Step> steps = compound.steps();
        for (int i = 0; i < steps.size(); i++) {
            Query.Step step = steps.get(i);
            Output soFar = left;
            Output right = body(step.operand(), scope);
            Node rows = Binder.at(step.at(), () -> combine(step.operator(), soFar, right));
            // In a run of UNIONs only the last need remove duplicates.
            boolean distinctLater = i + 1 < steps.size() && steps.get(i + 1).operator() == SetOperator.UNION;
            left = new Output(
                    step.operator() == SetOperator.UNION_ALL || distinctLater ? rows : rows.distinct(), left.names());
        }
        return left;
    }

    /** The result may have duplicates. */
    private Node combine(SetOperator operator, Output left, Output right) {
        String name = operator == SetOperator.UNION_ALL ? "UNION" : operator.name();
        List<List<Expr>> typed = unify(List.of(left.values(), right.values()), name);
        if (left.values().isEmpty()) {
            throw ErrorCode.UNSUPPORTED.error(name, " of no columns is not supported");
        }
        Node first = typed.getFirst().equals(left.rows().columns()) && left.rows() instanceof Node.Union
                ? left.rows()
                : workspace.project(left.rows(), typed.getFirst());
        Node second = workspace.project(right.rows(), typed.getLast());
        if (operator == SetOperator.INTERSECT || operator == SetOperator.EXCEPT) {
            Kind kind = operator == SetOperator.INTERSECT ? Kind.SEMI : Kind.ANTI;
            IntStream.range(0, left.values().size())
                    .forEach(i -> workspace.instants().meet(Lists.map(typed, row -> row.get(i))));
            return new Node.Join(kind, first, second, Exprs.and(Terms.same(first.columns(), second.columns())));
        }
        return first instanceof Node.Union union
                ? new Node.Union(holding(union.columns(), typed), Lists.concat(union.arms(), List.of(second)))
                : new Node.Union(holding(workspace.fresh(first.columns()), typed), List.of(first, second));
    }

    /** Notes that each column takes its values from all these rows. */
    private List<Ref> holding(List<Ref> columns, List<List<Expr>> rows) {
        return IntStream.range(0, columns.size())
                .mapToObj(i -> workspace.instants().define(columns.get(i), Lists.map(rows, row -> row.get(i))))
                .toList();
    }

    /** Casts each column of these rows to the type that its values have in common. */
    private List<List<Expr>> unify(List<List<Expr>> rows, String construct) {
        int width = rows.getFirst().size();
        if (rows.stream().anyMatch(row -> row.size() != width)) {
            throw ErrorCode.SYNTAX_ERROR.error("each part of ", construct, " must have the same number of columns");
        }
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
