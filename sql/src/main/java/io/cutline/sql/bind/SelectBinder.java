package io.cutline.sql.bind;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.SortKey;
import io.cutline.core.expr.WindowCall;
import io.cutline.core.expr.WindowCall.Bound.Side;
import io.cutline.core.expr.eval.Folding;
import io.cutline.core.expr.typing.Typing;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Node;
import io.cutline.plan.algebra.Ordering;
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
import java.util.HashMap;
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

    /** Where in {@link #values} the keys of grouping sets are. */
    private final Map<Expr, Integer> setKeys = new HashMap<>();

    SelectBinder(Binder binder, Scope outer, Reader reader) {
        this.binder = binder;
        this.workspace = binder.workspace();
        this.outer = outer;
        this.reader = reader;
    }

    Output select(Query.Select select, Query query) {
        Source from = new FromBinder(binder, outer).list(select.from());
        Grouping grouping = new Grouping(binder, from.names(), select.groupBy());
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
        grouping.randoms()
                .requireNoneBesideWindowKeys(
                        Lists.concat(values, grouping.windows().inputs()));

        List<Expr> written = List.copyOf(values);
        Node rows = grouping.groupBy(
                select.groupBy(),
                key -> groupKey(key, written, scope, terms),
                Unnester.filter(workspace, from.rows(), where));
        if (!grouping.randoms().isEmpty()
                && (grouping.isBySet() || !grouping.sets().calls().isEmpty())) {
            throw ErrorCode.UNSUPPORTED.error(
                    "random() beside a set-returning function is not supported: put that in FROM");
        }
        if (!grouping.randoms().isEmpty()
                && (grouping.hasAggregates()
                        || !select.groupBy().isEmpty()
                        || select.having() != null
                        || !grouping.windows().inputs().isEmpty())) {
            binder.views().level().require(10, "random() beside groups or windows");
        }
        UnaryOperator<Expr> overRows = value -> value;
        if (grouping.hasAggregates() || !select.groupBy().isEmpty() || select.having() != null) {
            for (int i = 0; i < values.size(); i++) {
                values.set(i, grouping.overGroups(values.get(i), offsets.get(i)));
            }
            Expr kept = select.having() == null
                    ? having
                    : grouping.conditionOverGroups(having, select.having().at());
            overRows = value -> grouping.overGroups(value, offsets.getFirst());
            // They may read columns that a group's _id determines, which must be known by now.
            List<Expr> inputs = Lists.map(
                    Lists.concat(grouping.windows().inputs(), grouping.sets().calls()), overRows);
            List<Expr> read = Lists.concat(Lists.concat(values, inputs), List.of(kept));
            rows = Unnester.filter(workspace, grouping.randoms().forValues(grouping.aggregate(rows), read, true), kept);
        } else {
            rows = grouping.randoms()
                    .forValues(rows, Lists.concat(values, grouping.windows().inputs()), false);
            if (orderBy.isEmpty() && !select.distinct() && distinctOn.isEmpty() && binder.isOutermost(query)) {
                for (Expr key : binder.catalog().columnOrder(from.names())) {
                    orderBy.add(new SortKey(values.size(), false, false));
                    values.add(key);
                    offsets.add(0);
                }
            }
        }
        rows = grouping.windows().compute(rows, overRows);
        if (!distinctOn.isEmpty()
                && !orderBy.isEmpty()
                && !grouping.isBySet()
                && areOnlySelected(grouping.sets(), distinctOn, orderBy)) {
            // As in PostgreSQL, only the rows that DISTINCT ON keeps give their sets.
            List<Expr> needed = Lists.concat(values, Lists.map(grouping.sets().calls(), overRows));
            rows = firstOfEach(rows, needed, distinctOn, orderBy);
            distinctOn = List.of();
        }
        Optional<Node.Expand> expanded = grouping.sets().run(rows, values, overRows);
        if (expanded.isPresent()) {
            rows = expanded.get();
            if (!orderBy.isEmpty() && !select.distinct() && distinctOn.isEmpty()) {
                // What one row gives stays in its order.
                orderBy.add(new SortKey(values.size(), false, false));
                values.add(expanded.get().results().getLast());
            }
        }
        rows = unnested(rows);
        if (!distinctOn.isEmpty()) {
            rows = firstOfEach(rows, Lists.map(positions, values::get), distinctOn, orderBy);
        }
        return sorted(select.distinct() ? distinct(rows) : rows, orderBy, query);
    }

    private boolean areOnlySelected(SetCalls sets, List<Integer> distinctOn, List<SortKey> orderBy) {
        List<Integer> keys = Lists.concat(distinctOn, Lists.map(orderBy, SortKey::column));
        return sets.areReadBy(values) && !sets.areReadBy(Lists.map(keys, values::get));
    }

    /** Orders and limits the rows of a set operation or of VALUES. */
    Output order(Output finished, Query query) {
        List<Field> fields = QueryBinder.fields(finished);
        fields.forEach(field -> addColumn(field, 0));
        List<SortKey> orderBy = orderBy(query, new TermBinder(binder, outer.nest(Names.unnamed(fields), "ORDER BY")));
        return sorted(unnested(finished.rows()), orderBy, query);
    }

    /** Joins the subqueries of the values to these rows. Names are looked up by one too, so not after the rows are sorted. */
    private Node unnested(Node rows) {
        Unnester unnester = new Unnester(workspace, rows);
        values.replaceAll(unnester::value);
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
            Expr value = scope.aggregates()
                    .randoms()
                    .column(() -> reader == Reader.CLIENT ? terms.forClient(item.term()) : terms.bind(item.term()));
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
        int position = selected(term, clause).orElseGet(() -> {
            Expr value = terms.key(term);
            if (!values.contains(value)) {
                values.add(value);
                offsets.add(term.at());
            }
            return values.indexOf(value);
        });
        Typing.requireComparable(values.get(position).type());
        return position;
    }

    /** Unlike ORDER BY, GROUP BY takes a name for a column of FROM before it takes it for a column of the result. */
    private Expr groupKey(Term term, List<Expr> written, Scope scope, TermBinder terms) {
        boolean namesInput = term instanceof Term.Name name
                && name.parts().size() == 1
                && Names.find(scope.names().fields(), name.parts().getFirst(), name.at())
                        .isPresent();
        Optional<Integer> column = namesInput ? Optional.empty() : selected(term, "GROUP BY");
        Expr key = column.map(values::get).orElseGet(() -> terms.key(term));
        if (scope.aggregates().readsAggregate(List.of(key))) {
            throw new SqlException(
                    ErrorCode.GROUPING_ERROR, "aggregate functions are not allowed in GROUP BY", term.at());
        }
        if (!scope.aggregates().hasSets()) {
            return key;
        }
        int position = column.orElseGet(() -> written.indexOf(key));
        return position >= 0 && setKeys.containsValue(position)
                ? values.get(position)
                : keyOfSets(scope.aggregates(), key, position);
    }

    /**
     * Two equal columns are two keys, of which a set may lack one.
     *
     * @param position in {@link #values}, or -1
     */
    private Expr keyOfSets(Grouping grouping, Expr value, int position) {
        Expr key = grouping.asKey(value);
        while (setKeys.getOrDefault(key, position) != position) {
            binder.step();
            key = grouping.written().disguised(key);
        }
        setKeys.put(key, position);
        if (position >= 0) {
            values.set(position, key);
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
        values.forEach(value -> Typing.requireComparable(value.type()));
        Projection columns = new Projection(workspace);
        values.replaceAll(value -> columns.add(binder.typing().resolved(value)));
        return columns.over(rows).distinct();
    }

    /** DISTINCT ON. Of the rows that tie, it keeps the one that comes first. */
    private Node firstOfEach(Node rows, List<Expr> needed, List<Integer> distinctOn, List<SortKey> orderBy) {
        Ordering input = Ordering.of(workspace, rows);
        Projection columns = carrying(rows, needed);
        List<Ref> groups = distinctOn.stream()
                .map(values::get)
                .map(columns::add)
                .distinct()
                .toList();
        requireLeading(groups, computed(orderBy, columns), offsets.get(distinctOn.getFirst()));
        List<SortKey> leading = Lists.concat(orderBy, Lists.map(distinctOn, key -> new SortKey(key, false, false)));
        List<SortKey> keys =
                computed(input.keys().isEmpty() ? orderBy : Lists.concat(leading, input.keysAmong(values)), columns);
        orderBy.stream().map(SortKey::column).distinct().forEach(key -> values.set(key, columns.add(values.get(key))));
        return new Node.Sort(
                columns.over(input.rows()), groups, keys, Node.NO_LIMIT, new Expr.Literal(Type.BIGINT, 1L));
    }

    /** Only the keys are computed before the sort, so that a LIMIT spares the other rows the rest. */
    private Output sorted(Node rows, List<SortKey> orderBy, Query query) {
        List<Expr> selected = Lists.map(positions, values::get);
        Expr offset = count(query.offset(), "OFFSET");
        Expr limit = count(query.limit(), "LIMIT");
        Optional<Ordering> implied = orderBy.isEmpty() ? orderToRestore(rows, query) : Optional.empty();
        if (orderBy.isEmpty() && implied.isEmpty() && !query.isOrderedOrCut()) {
            return new Output(rows, names, selected, objects);
        }
        if (orderBy.isEmpty() && implied.isEmpty()) {
            workspace.noteUnsortedCut(rows);
        }
        Projection columns = carrying(rows, selected);
        List<SortKey> keys =
                computed(implied.map(order -> order.keysAmong(values)).orElse(orderBy), columns);
        List<SortKey> tying = computed(orderBy.subList(0, query.orderBy().size()), columns);
        Node input = columns.over(implied.map(Ordering::rows).orElse(rows));
        return new Output(
                query.withTies()
                        ? withTies(input, tying, keys, offset, limit)
                        : new Node.Sort(input, List.of(), keys, offset, limit),
                names,
                selected,
                objects);
    }

    /**
     * The last row that a LIMIT would keep has the highest rank that is kept.
     *
     * @param tying the first of the keys: those that the query has written
     */
    private Node withTies(Node input, List<SortKey> tying, List<SortKey> keys, Expr offset, Expr limit) {
        binder.views().level().require(9, "WITH TIES");
        Typing typing = binder.typing();
        Ref rank = workspace.fresh(Type.BIGINT);
        var all = new WindowCall.Frame(
                WindowCall.Frame.Unit.RANGE,
                new WindowCall.Bound(Side.UNBOUNDED_PRECEDING, List.of()),
                new WindowCall.Bound(Side.CURRENT_ROW, List.of()),
                WindowCall.Frame.Exclusion.NONE);
        Node ranked = new Node.Window(
                input,
                List.of(),
                tying,
                List.of(new WindowCall(WindowCall.Kind.RANK, Type.BIGINT, List.of(), Optional.empty(), all)),
                List.of(rank));
        Expr zero = Typing.number("0");
        Expr highest = typing.caseWhen(
                List.of(typing.operator(">", limit, zero), typing.operator("=", limit, zero)),
                List.of(typing.operator("+", limit, typing.function("coalesce", List.of(offset, zero))), zero),
                Exprs.raising(
                        ErrorCode.BAD_REQUEST.error(
                                "the count of FETCH FIRST ... WITH TIES must not be null or negative"),
                        Type.BIGINT));
        Node kept = Unnester.filter(workspace, ranked, typing.operator("<=", rank, Folding.fold(highest)));
        return new Node.Sort(kept, List.of(), keys, offset, Node.NO_LIMIT);
    }

    /** Without ORDER BY, the order of the input shows in what a LIMIT keeps and in what a client gets. */
    private Optional<Ordering> orderToRestore(Node rows, Query query) {
        if ((!query.isOrderedOrCut() && reader != Reader.CLIENT) || workspace.endsOnlyRowByRow(rows)) {
            return Optional.empty();
        }
        return Optional.of(Ordering.of(workspace, rows))
                .filter(order -> workspace.isCorrelated(rows) || (order.whole() && order.isLost()));
    }

    private Projection carrying(Node rows, List<Expr> needed) {
        BitSet read = workspace.reads(needed);
        return new Projection(workspace).keep(Lists.filter(rows.columns(), column -> read.get(column.index())));
    }

    /** The keys by their variables, each once. */
    private List<SortKey> computed(List<SortKey> keys, Projection columns) {
        Map<Integer, SortKey> byVariable = new LinkedHashMap<>();
        for (SortKey key : keys) {
            int variable = columns.add(values.get(key.column())).index();
            byVariable.putIfAbsent(variable, key.moved(_ -> variable));
        }
        return List.copyOf(byVariable.values());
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
