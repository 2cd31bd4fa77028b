package io.cutline.sql.bind;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Column;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Table;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.typing.Typing;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.TableName;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Node;
import io.cutline.plan.algebra.Unnester;
import io.cutline.plan.algebra.Workspace;
import io.cutline.plan.logical.Plan.Join.Kind;
import io.cutline.sql.bind.Names.Field;
import io.cutline.sql.parse.Query;
import io.cutline.sql.parse.Query.JoinType;
import io.cutline.sql.parse.SqlException;
import io.cutline.sql.parse.Term;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** Binds one FROM clause. */
final class FromBinder {
    /** Each is a level of the plan, and no plan may be deeper. */
    private static final int MAX_ITEMS = 300;

    /** Rows, and the names of their columns. */
    record Source(Node rows, Names names) {}

    private final Binder binder;
    private final Workspace workspace;
    private final Scope outer;
    private int items;

    FromBinder(Binder binder, Scope outer) {
        this.binder = binder;
        this.workspace = binder.workspace();
        this.outer = outer;
    }

    Source list(List<Query.From> list) {
        if (list.isEmpty()) {
            return new Source(Node.oneRow(), Names.NONE);
        }
        Query.From product = list.getFirst();
        for (Query.From item : list.subList(1, Math.min(list.size(), MAX_ITEMS + 1))) {
            product = new Query.Join(JoinType.INNER, product, item, new Query.Using(List.of()), offsetOf(item));
        }
        return from(product, outer);
    }

    private static int offsetOf(Query.From item) {
        return switch (item) {
            case Query.Table table -> table.at();
            case Query.Aliased aliased -> aliased.alias().at();
            case Query.Join join -> join.at();
            case Query.Derived _ -> 0;
            case Query.TableFunction function -> function.call().at();
        };
    }

    /** @param lateral what a LATERAL query sees: the items before it as well */
    private Source from(Query.From from, Scope lateral) {
        if (!(from instanceof Query.Join || from instanceof Query.Aliased) && ++items > MAX_ITEMS) {
            throw ErrorCode.TOO_COMPLEX.error("one FROM clause can join at most ", MAX_ITEMS, " tables");
        }
        return switch (from) {
            case Query.Table table -> table(table);
            case Query.Derived derived ->
                derived(new QueryBinder(binder).query(derived.query(), derived.lateral() ? lateral : outer));
            case Query.TableFunction function ->
                function(function, function.call().name(), lateral);
            case Query.Aliased(Query.TableFunction function, Query.Alias alias) -> {
                Source rows = function(function, alias.table(), lateral);
                Names renamed = aliased(rows, alias).names();
                yield new Source(rows.rows(), rows.names().scalars().isEmpty() ? renamed : renamed.asScalar());
            }
            case Query.Aliased aliased -> aliased(from(aliased.from(), lateral), aliased.alias());
            case Query.Join join -> join(join, lateral);
        };
    }

    private Source table(Query.Table table) {
        String name = String.join(".", Scope.withoutSchema(table.name()));
        Optional<Output> with = table.name().size() == 1 ? outer.withQuery(name) : Optional.empty();
        with.filter(found -> found.rows() instanceof Node.WorkTable)
                .ifPresent(found -> binder.readOnce((Node.WorkTable) found.rows(), name, table.at()));
        Optional<Output> query = with.or(() -> binder.catalog().table(table));
        if (query.isPresent()) {
            Source rows = derived(query.get());
            return new Source(
                    rows.rows(),
                    Names.table(table.name().getLast(), rows.names().fields()));
        }
        if (Scope.withoutSchema(table.name()).equals(table.name())) {
            binder.noteBareIndex();
        }
        ViewBinder views = binder.views();
        Source whole = views.expand(name, table.at()).map(FromBinder::sourceOf).orElseGet(() -> scan(name, table.at()));
        return new Source(
                whole.rows(), Names.table(name, views.seen(name, whole.names().fields(), table.at())));
    }

    private Source scan(String name, int at) {
        TableName meant = binder.tableName(name);
        IndexInfo index = binder.index(meant.index(), at);
        Table rows = new Table(index.mapping(), meant.nesting());
        List<Mapping.Field> mapped = rows.fields();
        List<Column> columns = Lists.concat(Lists.map(mapped, Mapping.Field::column), rows.hidden());
        List<Ref> variables = Lists.map(columns, column -> workspace.fresh(column.type()));
        Node scan = withDecimals(new Node.Scan(index.name(), columns, variables));
        List<Field> fields = IntStream.range(0, columns.size())
                .mapToObj(i -> new Field(
                                Table.nameOf(columns.get(i)),
                                scan.columns().get(i),
                                ObjectType.NONE,
                                i >= mapped.size())
                        .markingRow(columns.get(i).isId()))
                .toList();

        return new Source(scan, Names.table(name, fields));
    }

    /** Shards keep a decimal as a whole number of its units. */
    private Node withDecimals(Node.Scan scan) {
        List<Expr> values = new ArrayList<>();
        for (Column column : scan.fields()) {
            Ref stored = scan.columns().get(values.size());
            OptionalInt scale = column.field().map(Mapping.Field::scale).orElse(OptionalInt.empty());
            values.add(scale.isPresent() ? Exprs.decimal(stored, scale.getAsInt()) : stored);
        }
        return values.stream().allMatch(Ref.class::isInstance) ? scan : workspace.project(scan, values);
    }

    /** A function sees the items before it, with or without LATERAL. Its one column has the table's name. */
    private Source function(Query.TableFunction function, String name, Scope lateral) {
        Term.Call written = function.call();
        Optional<Output> listed = written.args().isEmpty() && !function.ordinality()
                ? binder.catalog().tableFunction(written.name())
                : Optional.empty();
        if (listed.isPresent()) {
            Source rows = derived(listed.get());
            return new Source(rows.rows(), Names.table(name, rows.names().fields()));
        }
        TermBinder terms = new TermBinder(binder, lateral.nest(Names.NONE, "functions in FROM"));
        List<Term.Call> each = written.name().equals("unnest") && written.args().size() > 1
                ? Lists.map(written.args(), array -> new Term.Call("unnest", List.of(array), written.at()))
                : List.of(written);
        List<Expr> calls = Lists.map(each, terms::tableFunction);
        Node rows;
        if (calls.getFirst() instanceof Expr.Call call && call.op().returnsSet()) {
            List<Expr> sets = function.ordinality() ? Lists.map(calls, FromBinder::byPlace) : calls;
            rows = SetCalls.expand(workspace, Node.oneRow(), sets, workspace.fresh(calls));
        } else {
            Unnester one = new Unnester(workspace, Node.oneRow());
            Expr value = one.value(binder.typing().resolved(calls.getFirst()));
            rows = workspace.project(one.node(), List.of(value, new Expr.Literal(Type.BIGINT, 1L)));
        }
        List<Ref> results = rows.columns()
                .subList(
                        rows.columns().size() - calls.size() - 1, rows.columns().size());
        List<Field> fields = new ArrayList<>();
        boolean namesColumn = written.name().matches("jsonb?_array_elements.*");
        for (int i = 0; i < each.size(); i++) {
            fields.add(new Field(
                    each.size() > 1 ? "unnest" : namesColumn ? "value" : name,
                    results.get(i),
                    terms.objectOf(each.get(i))));
        }
        if (function.ordinality()) {
            fields.add(new Field("ordinality", results.getLast(), ObjectType.NONE));
        }
        Names names = Names.table(name, fields);
        return new Source(rows, fields.size() == 1 ? names.asScalar() : names);
    }

    /** An array whose places are asked for is unnested as its whole slice, which fails if they mean nothing. */
    private static Expr byPlace(Expr set) {
        if (!(set instanceof Expr.Call call && call.op() == Op.UNNEST)
                || Exprs.columns(set).isEmpty()) {
            return set;
        }
        Expr whole = Exprs.call(
                Op.SLICE,
                call.arg(0).type(),
                call.arg(0),
                new Expr.Literal(Type.INTEGER, 1L),
                new Expr.Literal(Type.INTEGER, (long) Integer.MAX_VALUE));
        return Exprs.call(Op.UNNEST, call.type(), whole);
    }

    private Source derived(Output output) {
        return sourceOf(binder.finish(output));
    }

    private static Source sourceOf(Output finished) {
        return new Source(finished.rows(), Names.unnamed(QueryBinder.fields(finished)));
    }

    private static Source aliased(Source source, Query.Alias alias) {
        List<Field> fields = source.names().fields();
        Iterator<String> names = QueryBinder.renamed(Lists.map(Names.shown(fields), Field::name), alias)
                .iterator();
        List<Field> all = Lists.map(
                fields, field -> field.hidden() ? field : new Field(names.next(), field.value(), field.object()));
        return new Source(source.rows(), Names.table(alias.table(), all));
    }

    private Source join(Query.Join join, Scope lateral) {
        Source left = from(join.left(), lateral);
        boolean seesLeft = join.type() == JoinType.INNER || join.type() == JoinType.LEFT;
        Source right = from(join.right(), seesLeft ? lateral.nest(left.names(), "FROM") : lateral);
        Names both = left.names().plus(right.names(), join.at()).joined(join.type() != JoinType.INNER);
        return switch (join.on()) {
            case Query.On(Term term) -> {
                Expr condition = new TermBinder(binder, outer.nest(both, "JOIN conditions")).condition(term, "JOIN/ON");
                yield new Source(joined(join.type(), left.rows(), right.rows(), condition), both);
            }
            case Query.Using(List<String> columns) ->
                Binder.at(join.at(), () -> using(join, columns, left, right, both));
            case Query.Natural _ -> Binder.at(join.at(), () -> using(join, common(left, right), left, right, both));
        };
    }

    private static List<String> common(Source left, Source right) {
        List<String> rightNames = Lists.map(Names.shown(right.names().fields()), Field::name);
        return Lists.filter(Lists.map(Names.shown(left.names().fields()), Field::name), rightNames::contains);
    }

    private Source using(Query.Join join, List<String> columns, Source left, Source right, Names both) {
        Typing typing = binder.typing();
        List<Field> merged = new ArrayList<>();
        List<Expr> conditions = new ArrayList<>();
        for (String name : columns) {
            List<Field> sides = List.of(usingColumn(left, name, join.at()), usingColumn(right, name, join.at()));
            ObjectType object = ObjectType.common(sides.stream().map(Field::object));
            List<Expr> pair = Lists.map(sides, side -> binder.catalog().among(object, side, join.at()));
            if (merged.stream().anyMatch(field -> field.name().equals(name))) {
                throw ErrorCode.DUPLICATE_COLUMN.error(
                        "column name \"", name, "\" appears more than once in USING clause");
            }
            Type type = typing.commonType(pair, "JOIN/USING");
            conditions.add(typing.operator("=", pair.getFirst(), pair.getLast()));
            Expr value = switch (join.type()) {
                case INNER ->
                    pair.getFirst().type() != type && pair.getLast().type() == type ? pair.getLast() : pair.getFirst();
                case LEFT -> pair.getFirst();
                case RIGHT -> pair.getLast();
                case FULL -> typing.function("coalesce", pair);
            };
            merged.add(new Field(name, typing.coerce(value, type), object));
        }
        merged.addAll(Lists.filter(both.fields(), field -> !columns.contains(field.name())));
        Node rows = joined(join.type(), left.rows(), right.rows(), Exprs.and(conditions));
        return new Source(rows, both.with(merged));
    }

    private static Field usingColumn(Source side, String name, int at) {
        List<Field> fields = side.names().fields();
        return Names.find(fields, name, at)
                .orElseThrow(() -> new SqlException(
                        ErrorCode.UNDEFINED_COLUMN,
                        "column \"" + name + "\" specified in USING clause does not exist in both tables",
                        at,
                        Spelling.hint(name, Lists.map(fields, Field::name), "columns")));
    }

    private Node joined(JoinType type, Node left, Node right, Expr condition) {
        return switch (type) {
            case INNER -> Unnester.joined(workspace, Kind.INNER, left, right, condition);
            case LEFT -> Unnester.joined(workspace, Kind.LEFT, left, right, condition);
            case RIGHT -> joined(JoinType.LEFT, /* left= */ right, /* right= */ left, condition);
            case FULL -> Unnester.joined(workspace, Kind.FULL, left, right, condition);
        };
    }
}
