package io.cutline.sql.bind;

import com.google.common.collect.Maps;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.value.Zone;
import io.cutline.core.expr.value.Zones;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.SavedView;
import io.cutline.metadata.SavedView.Attribute;
import io.cutline.metadata.SavedView.Source;
import io.cutline.metadata.SavedViews;
import io.cutline.plan.algebra.Lists;
import io.cutline.sql.bind.Names.Field;
import io.cutline.sql.parse.Lexer;
import io.cutline.sql.parse.Parser;
import io.cutline.sql.parse.Query;
import io.cutline.sql.parse.SqlException;
import io.cutline.sql.parse.Statement;
import io.cutline.sql.parse.Token;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Puts each saved view's query in the place of its name, so the planner sees only a subquery. Inside, a table has just the columns that it
 * had when the view was defined.
 */
final class ViewBinder {
    private final Binder binder;
    private final ClusterState state;
    private final MemoryAccount memory;
    private final Map<String, Query> parsed = new LinkedHashMap<>();

    /** Those whose queries are being bound, the innermost first. */
    private final Deque<SavedView> open = new ArrayDeque<>();

    private Optional<Statement.CreateView> defining = Optional.empty();
    private final Map<String, Source> sources = new LinkedHashMap<>();

    ViewBinder(Binder binder, ClusterState state, MemoryAccount memory) {
        this.binder = binder;
        this.state = state;
        this.memory = memory;
    }

    List<SavedView> used() {
        return parsed.keySet().stream().map(state.views()::get).toList();
    }

    /** What may be bound just now. The views that a new one reads have been stored already. */
    ViewLevel level() {
        return defining.isPresent() && !isInside() ? ViewLevel.IN_FORCE : ViewLevel.ANY;
    }

    boolean isInside() {
        return !open.isEmpty();
    }

    /** Whether the name is that of a view, an index or an alias, to the query in hand. */
    boolean isTable(String name) {
        return isInside()
                ? open.peek().source(name).isPresent()
                : state.views().containsKey(name) || !state.named(name).isEmpty();
    }

    SavedView define(Statement.CreateView create, Zone zone) {
        defining = Optional.of(create);
        Output output = bind(create.query());
        Query.Alias alias = create.alias();
        if (!binder.effects().effects().isEmpty()) {
            throw SqlException.unsupported("pg_cancel_backend or set_config in a view", alias.at());
        } else if (alias.columns().size() > output.names().size()) {
            throw new SqlException(
                    ErrorCode.SYNTAX_ERROR, "CREATE VIEW specifies more column names than columns", alias.at());
        } else if (!sources.keySet().containsAll(create.limits().keySet())) {
            throw new SqlException(
                    ErrorCode.INDEX_NOT_FOUND, "an option names a table that the view does not read", alias.at());
        }
        List<String> names = QueryBinder.renamed(output.names(), alias);
        Map<String, Attribute> columns = new LinkedHashMap<>();
        for (String name : names) {
            if (columns.put(
                            name,
                            new Attribute(
                                    name, output.values().get(columns.size()).type()))
                    != null) {
                throw ErrorCode.DUPLICATE_COLUMN.error("column \"", name, "\" specified more than once");
            }
        }
        // The text alone has to give the names, since clients make the view again from it. It may end in a comment.
        String sql = names.equals(output.names())
                ? create.sql()
                : "SELECT * FROM (\n" + create.sql() + "\n) AS v ("
                        + String.join(", ", Lists.map(names, Token::quotedName)) + ")";
        return new SavedView(
                alias.table(), sql, zone.name(), List.copyOf(columns.values()), List.copyOf(sources.values()));
    }

    /** Empty if there is no such view. An offset in its text would mean nothing to the client, so a failure points at its use. */
    Optional<Output> expand(String name, int at) {
        SavedView view = state.views().get(name);
        if (view == null) {
            return Optional.empty();
        } else if (open.contains(view)) {
            throw SavedViews.readsItself(name);
        }
        binder.step(view.sql().length());
        memory.add(view.size() * Binder.BYTES_PER_STEP);
        open.push(view);
        try {
            Query query = parsed.computeIfAbsent(
                    name,
                    _ -> ((Statement.Read) Parser.parse(
                                    Lexer.statements(view.sql(), memory).getFirst()))
                            .query());
            return Optional.of(binder.typing().readingLiteralsIn(Zones.ofSetting(view.zone()), () -> bind(query)));
        } catch (SqlException e) {
            throw new SqlException(e.code(), e.getMessage() + ", in view \"" + name + '"', at);
        } finally {
            open.pop();
        }
    }

    private Output bind(Query query) {
        return binder.finish(new QueryBinder(binder).query(query, Scope.OUTERMOST));
    }

    /** A table's fields as the query in hand is to see them. */
    List<Field> seen(String table, List<Field> fields, int at) {
        if (!isInside() && defining.isEmpty()) {
            return fields;
        }
        List<Field> all = Names.shown(fields);
        Map<String, Field> byName = Maps.uniqueIndex(all, Field::name);
        List<Field> shown;
        if (isInside()) {
            shown = Lists.map(
                    open.peek().source(table).orElseThrow().columns(),
                    then -> asItWas(
                            then, byName.get(then.name()), table, open.peek().name()));
        } else {
            List<Statement.SeenColumn> listed = defining.get().limits().get(table);
            shown = listed == null
                    ? all
                    : Lists.map(listed, column -> asListed(column, byName.get(column.name()), table, at));
            List<Attribute> columns = Lists.map(
                    shown, field -> new Attribute(field.name(), field.value().type()));
            sources.put(table, new Source(table, state.views().containsKey(table), columns));
        }
        return Lists.concat(shown, Lists.filter(fields, Field::hidden));
    }

    private Field asListed(Statement.SeenColumn column, Field now, String table, int at) {
        if (column.type().isPresent()) {
            return asItWas(
                    new Attribute(column.name(), column.type().get()),
                    now,
                    table,
                    defining.orElseThrow().alias().table());
        } else if (now == null) {
            throw new SqlException(
                    ErrorCode.UNDEFINED_COLUMN,
                    "column \"%s\" of \"%s\" does not exist".formatted(column.name(), table),
                    at);
        }
        return now;
    }

    /** The table's name may have passed to another index. A column that this lacks fails only a query that reads it. */
    private static Field asItWas(Attribute then, Field now, String table, String view) {
        if (now != null && now.value().type() == then.type()) {
            return now;
        }
        CutlineException failure = (now == null ? ErrorCode.UNDEFINED_COLUMN : ErrorCode.DATATYPE_MISMATCH)
                .error("view \"%s\" needs a column \"%s\" of type %s in \"%s\": map that, or define the view again"
                        .formatted(view, then.name(), then.type().sqlName(), table));
        return new Field(then.name(), Exprs.raising(failure, then.type()), ObjectType.NONE);
    }
}
