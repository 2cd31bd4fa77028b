package io.cutline.sql.bind;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.SortKey;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Node;
import io.cutline.plan.algebra.Projection;
import io.cutline.plan.algebra.Terms;
import io.cutline.plan.algebra.Unnester;
import io.cutline.plan.algebra.Workspace;
import io.cutline.sql.bind.FromBinder.Source;
import io.cutline.sql.bind.Names.Field;
import io.cutline.sql.bind.QueryBinder.Reader;
import io.cutline.sql.parse.Query;
import io.cutline.sql.parse.SqlException;
import io.cutline.sql.parse.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Binds one SELECT, with the ORDER BY and LIMIT that go with it. */
final class SelectBinder {
    private static final int MAX_COLUMNS = 1664;

    private final Binder binder;
    private final Workspace workspace;
    private final Scope outer;
    private final Reader reader;

    /** The select list, then whatever else the rows are ordered by. */
    private final List<Expr> values = new ArrayList<>();

    private final List<Integer> offsets = new ArrayList<>();
    private final List<String> names = new ArrayList<>();
    private final List<ObjectType> objects = new ArrayList<>();

    /** For each column, where in {@link #values} it is. For a client that is an object's name, though rows are ordered by its oid. */
    private final List<Integer> positions = new ArrayList<>();

    SelectBinder(Binder binder, Scope outer, Reader reader) {
        this.binder = binder;
        this.workspace = binder.workspace();
        this.outer = outer;
        this.reader = reader;
    }

    Output select(Query.Select select, Query query) {
        Source from = new FromBinder(binder, outer).list(select.from());
        Grouping grouping = new Grouping(binder, from.names());
        Scope scope = outer.nest(from.names(), grouping);
        TermBinder terms = new TermBinder(binder, scope);
        select.windows().forEach(grouping.windows()::define);
        select.items().forEach(item -> addItem(item, scope, terms));
        Expr where = new TermBinder(binder, outer.nest(from.names(), "WHERE")).condition(select.where(), "WHERE");
        Expr having = terms.condition(select.having(), "HAVING");
        List<SortKey> orderBy = orderBy(query, terms);
        List<Integer> distinctOn = Lists.map(select.distinctOn(), term -> position(term, "DISTINCT ON", terms));
        if (select.distinct()) {
            requireKeysSelected();
        }
        grouping.requireRowValues(List.of(having), ErrorCode.WINDOWING_ERROR, "HAVING");
        values.forEach(grouping.sets()::requireUnconditional);

        Node rows = grouping.groupBy(
                select.groupBy(), key -> groupKey(key, scope, terms), Unnester.filter(workspace, from.rows(), where));
        UnaryOperator<Expr> overRows = value -> value;
        if (grouping.hasAggregates() || !select.groupBy().isEmpty() || select.having() != null) {
            for (int i = 0; i < values.size(); i++) {
                values.set(i, grouping.overGroups(values.get(i), offsets.get(i)));
            }
            Expr kept = select.having() == null
                    ? having
                    : grouping.overGroups(having, select.having().at());
            overRows = value -> grouping.overGroups(value, offsets.getFirst());
            // They may read columns that a group's _id determines, which must be known by now.
            Lists.map(Lists.concat(grouping.windows().inputs(), grouping.sets().calls()), overRows);
            rows = Unnester.filter(workspace, grouping.aggregate(rows), kept);
        } else if (orderBy.isEmpty() && !select.distinct() && distinctOn.isEmpty() && binder.isOutermost(query)) {
            for (Expr key : binder.catalog().columnOrder(from.names())) {
                orderBy.add(new SortKey(values.size(), false, false));
                values.add(key);
                offsets.add(0);
            }
        }
        rows = grouping.windows().compute(rows, overRows);
        Optional<Node.Expand> expanded = grouping.sets().run(rows, values, overRows);
        if (expanded.isPresent()) {
            rows = expanded.get();
            if (!orderBy.isEmpty() && !select.distinct()) {
                // What one row gives stays in its order.
                orderBy.add(new SortKey(values.size(), false, false));
                values.add(expanded.get().results().getLast());
            }
        }
        rows = unnested(rows);
        return sorted(select.distinct() ? distinct(rows) : rows, distinctOn, orderBy, query);
    }

    /** Orders and limits the rows of a set operation or of VALUES. */
    Output order(Output finished, Query query) {
        List<Field> fields = QueryBinder.fields(finished);
        fields.forEach(field -> addColumn(field, 0));
        List<SortKey> orderBy =
                orderBy(query, new TermBinder(binder, outer.nest(new Names(fields, Map.of()), "ORDER BY")));
        return sorted(unnested(finished.rows()), List.of(), orderBy, query);
    }

    /** Joins the subqueries of the values to these rows. Names are looked up by one too, so not after the rows are sorted. */
    private Node unnested(Node rows) {
        Unnester unnester = new Unnester(workspace, rows);
        values.replaceAll(value -> workspace.instants().define(unnester.value(value), List.of(value)));
        for (int i = 0; i < objects.size(); i++) {
            if (reader == Reader.CLIENT && objects.get(i).isObject()) {
                positions.set(i, values.size());
                values.add(unnester.value(binder.catalog().shown(objects.get(i), values.get(i), offsets.get(i))));
                objects.set(i, ObjectType.NONE);
            }
        }
        return unnester.node();
    }

    private void addItem(Query.Item item, Scope scope, TermBinder terms) {
        if (item.term() instanceof Term.Star star) {
            for (Field field : scope.expand(star)) {
                binder.name(field.value());
                addColumn(field, star.at());
            }
        } else {
            Expr value = reader == Reader.CLIENT ? terms.forClient(item.term()) : terms.bind(item.term());
            String name = item.alias() != null ? item.alias() : terms.label(item.term());
            addColumn(
                    new Field(name, value, terms.objectOf(item.term())),
                    item.term().at());
        }
    }

    private void addColumn(Field column, int at) {
        if (names.size() == MAX_COLUMNS) {
            throw new SqlException(ErrorCode.TOO_COMPLEX, "a query can have at most " + MAX_COLUMNS + " columns", at);
        }
        positions.add(names.size());
        names.add(column.name());
        values.add(column.value());
        objects.add(column.object());
        offsets.add(at);
    }

    /** The keys name positions in {@link #values}. */
    private List<SortKey> orderBy(Query query, TermBinder terms) {
        return Lists.map(
                query.orderBy(),
                order ->
                        new SortKey(position(order.term(), "ORDER BY", terms), order.descending(), order.nullsFirst()));
    }

    /** Where a key's value is, which is added if it is not selected. */
    private int position(Term term, String clause, TermBinder terms) {
        return selected(term, clause).orElseGet(() -> {
            Expr value = binder.typing().resolved(terms.bind(term));
            if (!values.contains(value)) {
                values.add(value);
                offsets.add(term.at());
            }
            return values.indexOf(value);
        });
    }

    /** Unlike ORDER BY, GROUP BY takes a name for a column of FROM before it takes it for a column of the result. */
    private Expr groupKey(Term term, Scope scope, TermBinder terms) {
        boolean namesInput = term instanceof Term.Name name
                && name.parts().size() == 1
                && Names.find(scope.names().fields(), name.parts().getFirst(), name.at())
                        .isPresent();
        Optional<Integer> column = namesInput ? Optional.empty() : selected(term, "GROUP BY");
        Expr key = column.map(values::get).orElseGet(() -> binder.typing().resolved(terms.bind(term)));
        if (scope.aggregates().readsAggregate(List.of(key))) {
            throw new SqlException(
                    ErrorCode.GROUPING_ERROR, "aggregate functions are not allowed in GROUP BY", term.at());
        }
        return key;
    }

    /** The column of the result that a term gives the number or the name of. Its type is settled by that. */
    private Optional<Integer> selected(Term term, String clause) {
        Optional<Integer> position = switch (term) {
            case Term.Numeral(String digits, int at)
            when digits.matches("-?[0-9]{1,9}") -> Optional.of(numbered(Integer.parseInt(digits), clause, at));
            case Term.Numeral _, Term.Text _, Term.Truth _, Term.Null _ ->
                throw new SqlException(ErrorCode.SYNTAX_ERROR, "non-integer constant in " + clause, term.at());
            case Term.Name(List<String> parts, int at) when parts.size() == 1 -> named(parts.getFirst(), clause, at);
            default -> Optional.empty();
        };
        position.ifPresent(column -> values.set(column, binder.typing().resolved(values.get(column))));
        return position;
    }

    private int numbered(int number, String clause, int at) {
        if (number < 1 || number > names.size()) {
            throw new SqlException(
                    ErrorCode.INVALID_COLUMN_REFERENCE, clause + " position " + number + " is not in select list", at);
        }
        return number - 1;
    }

    private Optional<Integer> named(String name, String clause, int at) {
        int first = names.indexOf(name);
        for (int other = first + 1; first >= 0 && other < names.size(); other++) {
            if (names.get(other).equals(name) && !values.get(other).equals(values.get(first))) {
                throw new SqlException(ErrorCode.AMBIGUOUS_COLUMN, clause + " \"" + name + "\" is ambiguous", at);
            }
        }
        return first < 0 ? Optional.empty() : Optional.of(first);
    }

    private void requireKeysSelected() {
        if (values.size() > names.size()) {
            throw new SqlException(
                    ErrorCode.INVALID_COLUMN_REFERENCE,
                    "for SELECT DISTINCT, ORDER BY expressions must appear in select list",
                    offsets.get(names.size()));
        }
    }

    private Node distinct(Node rows) {
        Projection columns = new Projection(workspace);
        values.replaceAll(value -> columns.add(binder.typing().resolved(value)));
        return columns.over(rows).distinct();
    }

    /** Only the keys are computed before the sort, so that a LIMIT spares the other rows the rest. */
    private Output sorted(Node rows, List<Integer> distinctOn, List<SortKey> orderBy, Query query) {
        List<Expr> selected = Lists.map(positions, values::get);
        Expr offset = count(query.offset(), "OFFSET");
        Expr limit = count(query.limit(), "LIMIT");
        boolean ordered = !orderBy.isEmpty() || query.offset() != null || query.limit() != null;
        if (!ordered && distinctOn.isEmpty()) {
            return new Output(rows, names, selected, objects);
        }
        BitSet read = Terms.variables(selected);
        Projection columns = new Projection(workspace).keep(Lists.filter(rows.columns(), c -> read.get(c.index())));
        Map<Integer, SortKey> byVariable = new LinkedHashMap<>();
        for (SortKey key : orderBy) {
            int variable = columns.add(values.get(key.column())).index();
            byVariable.putIfAbsent(variable, new SortKey(variable, key.descending(), key.nullsFirst()));
        }
        List<SortKey> keys = List.copyOf(byVariable.values());
        List<Ref> groups = distinctOn.stream()
                .map(values::get)
                .map(columns::add)
                .distinct()
                .toList();
        Node sorted = columns.over(rows);
        if (!groups.isEmpty()) {
            requireLeading(groups, keys, offsets.get(distinctOn.getFirst()));
            sorted = new Node.Sort(sorted, groups, keys, Node.NO_LIMIT, new Expr.Literal(Type.BIGINT, 1L));
        }
        return new Output(
                ordered ? new Node.Sort(sorted, List.of(), keys, offset, limit) : sorted, names, selected, objects);
    }

    private static void requireLeading(List<Ref> groups, List<SortKey> keys, int at) {
        BitSet variables = Terms.variables(groups);
        if (!keys.stream().limit(groups.size()).allMatch(key -> variables.get(key.column()))) {
            throw new SqlException(
                    ErrorCode.INVALID_COLUMN_REFERENCE,
                    "SELECT DISTINCT ON expressions must match initial ORDER BY expressions",
                    at);
        }
    }

    private Expr count(Term term, String clause) {
        if (term == null) {
            return Node.NO_LIMIT;
        }
        Expr count = new TermBinder(binder, outer.nest(Names.NONE, clause)).bind(term);
        if (!Terms.isConstant(count)) {
            throw SqlException.unsupported("a column or a subquery in " + clause, term.at());
        } else if (count.type() == Type.TEXT || count.type() == Type.BOOLEAN) {
            throw new SqlException(
                    ErrorCode.DATATYPE_MISMATCH,
                    "argument of " + clause + " must be type bigint, not type "
                            + count.type().sqlName(),
                    term.at());
        }
        return Binder.at(term.at(), () -> binder.typing().cast(count, "int8", List.of()));
    }
}
