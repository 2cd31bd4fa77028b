package io.cutline.sql.bind;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.typing.Typing;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Node;
import io.cutline.sql.catalog.BaseTables;
import io.cutline.sql.catalog.Definitions;
import io.cutline.sql.catalog.Relation;
import io.cutline.sql.parse.Query;
import io.cutline.sql.parse.SqlException;
import io.cutline.sql.parse.Term;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Binds one statement's uses of the system catalog: its tables, its functions, and casts such as {@code regclass}. */
final class CatalogBinder {
    static final Set<String> VIEW_SCHEMAS = Set.of("pg_catalog", "information_schema");
    private static final Set<String> OBJECT_TYPES = Set.of("regclass", "regtype", "regnamespace", "regrole");

    /** How the catalog's own functions fail. */
    private static final Map<String, Function<Object, CutlineException>> FAILURES = Map.of(
            "cutline_private.unsupported", feature -> ErrorCode.UNSUPPORTED.error(feature, " is not supported"),
            "cutline_private.invalid", reason -> ErrorCode.BAD_REQUEST.error(reason));

    private final Binder binder;
    private final Function<String, Optional<BaseTables.Table>> source;

    /** Each is read once, so that all its uses agree. */
    private final Map<String, Optional<Output>> baseTables = new HashMap<>();

    private boolean read;

    CatalogBinder(Binder binder, Function<String, Optional<BaseTables.Table>> source) {
        this.binder = binder;
        this.source = source;
    }

    /** Whether any of its tables has been bound so far. */
    boolean isRead() {
        return read;
    }

    /** Empty if the name should be an index's. An index hides a table of {@code pg_catalog} that is named bare. */
    Optional<Output> table(Query.Table table) {
        List<String> parts = table.name();
        String name = parts.getLast();
        String schema = parts.size() == 1 ? "pg_catalog" : parts.get(parts.size() - 2);
        if (parts.size() == 1 && binder.hasIndex(name)) {
            return Optional.empty();
        }
        Optional<Output> found = schema.equals("cutline")
                ? baseTables.computeIfAbsent(name, _ -> source.apply(name).map(this::values))
                : within(table.at(), () -> relation(schema, name));
        if (found.isEmpty() && VIEW_SCHEMAS.contains(schema) && (parts.size() > 1 || name.startsWith("pg_"))) {
            throw SqlException.unsupported("the system catalog " + schema + "." + name, table.at());
        }
        read |= found.isPresent();
        return found;
    }

    private Optional<Output> relation(String schema, String name) {
        Optional<Output> view =
                Definitions.view(schema, name).map(query -> new QueryBinder(binder).query(query, Scope.OUTERMOST));
        // Most names that come here are those of indices that do not exist.
        Optional<Relation> declared = schema.equals("information_schema") || name.startsWith("pg_")
                ? Relation.named(schema, name)
                : Optional.empty();
        return declared.map(
                        relation -> view.map(rows -> widened(rows, relation)).orElseGet(() -> empty(relation)))
                .or(() -> view);
    }

    private Output empty(Relation relation) {
        return values(new BaseTables.Table(
                Lists.map(relation.attributes(), column -> new Column(column.name(), column.type())), List.of()));
    }

    /** Gives a view all of PostgreSQL's columns, and after them any of its own. */
    private Output widened(Output view, Relation relation) {
        Map<String, Expr> given = new LinkedHashMap<>();
        IntStream.range(0, view.names().size())
                .forEach(i -> given.put(view.names().get(i), view.values().get(i)));
        List<Expr> values = Lists.map(
                relation.attributes(),
                column -> binder.typing()
                        .coerce(
                                Objects.requireNonNullElseGet(given.remove(column.name()), () -> absent(column)),
                                column.type()));
        return new Output(
                view.rows(),
                Lists.concat(Lists.map(relation.attributes(), Relation.Attribute::name), List.copyOf(given.keySet())),
                Lists.concat(values, List.copyOf(given.values())));
    }

    private static Expr absent(Relation.Attribute column) {
        return column.notNull() ? Typing.string(column.type() == Type.TEXT ? "" : "0") : Typing.nullLiteral();
    }

    private Output values(BaseTables.Table table) {
        List<Expr.Ref> columns =
                Lists.map(table.columns(), column -> binder.workspace().fresh(column.type()));
        List<List<Expr>> rows = Lists.map(
                table.rows(),
                row -> IntStream.range(0, columns.size())
                        .<Expr>mapToObj(i -> row.get(i) instanceof BaseTables.SettingValue(String name)
                                ? binder.setting(name)
                                : new Expr.Literal(columns.get(i).type(), row.get(i)))
                        .toList());
        return new Output(new Node.Values(columns, rows), Lists.map(table.columns(), Column::name));
    }

    Optional<Expr> function(String name, List<Expr> args, int at) {
        if (name.equals("format") && !args.isEmpty()) {
            return Optional.of(new FormatBinder(binder, at).bind(args));
        } else if (FAILURES.containsKey(name) && args.size() == 1 && args.getFirst() instanceof Expr.Literal reason) {
            return Optional.of(Exprs.raising(FAILURES.get(name).apply(reason.value()), Type.UNKNOWN));
        }
        return Definitions.function(name, args.size()).map(macro -> {
            List<Names.Field> fields = IntStream.range(0, args.size())
                    .mapToObj(i -> new Names.Field(macro.parameters().get(i), args.get(i), false))
                    .toList();
            Scope scope = Scope.OUTERMOST.nest(new Names(fields, Map.of()), name);
            return within(at, () -> new TermBinder(binder, scope).bind(macro.body()));
        });
    }

    /** The rows of a function that takes no arguments. */
    Optional<Output> tableFunction(String name) {
        return relation("cutline_functions", name);
    }

    /**
     * What to sort by if a query lists tables' columns and names no order. PostgreSQL happens to give them in the order of
     * their table, and clients rely on that.
     */
    List<Expr> columnOrder(Names from) {
        if (!read || binder.readsAnyIndex()) {
            return List.of();
        }
        return Stream.of("attrelid", "attnum", "table_name", "ordinal_position")
                .flatMap(name -> from.fields().stream()
                        .filter(field -> field.name().equals(name))
                        .limit(1))
                .map(Names.Field::value)
                .filter(value -> value.type().isInteger() || value.type() == Type.TEXT)
                .toList();
    }

    /** Whether values of this type are oids that are read and written as names. */
    static boolean namesObjects(String type) {
        return OBJECT_TYPES.contains(type);
    }

    Expr oidOf(Term.Cast cast, Expr operand) {
        Typing typing = binder.typing();
        if (operand.type().isInteger()) {
            return typing.coerce(operand, Type.OID);
        }
        if (operand instanceof Expr.Literal literal
                && literal.value() instanceof String digits
                && digits.matches("[0-9]+")) {
            return typing.coerce(operand, Type.OID);
        }
        Expr name = typing.resolved(operand);
        Expr unknown = Exprs.call(
                Op.RAISE,
                Type.OID,
                Exprs.errorCode(ErrorCode.INDEX_NOT_FOUND),
                typing.function(
                        "concat",
                        List.of(Typing.string(cast.type() + " \""), name, Typing.string("\" does not exist"))));
        Expr oid = function("to_" + cast.type(), List.of(name), cast.at()).orElseThrow();
        return typing.caseWhen(
                List.of(typing.isNull(name)),
                List.of(Typing.nullLiteral()),
                typing.function("coalesce", List.of(oid, unknown)));
    }

    Expr nameOf(Term.Cast cast, Expr oid) {
        return function(cast.type() + "out", List.of(oid), cast.at()).orElseThrow();
    }

    /** An offset in a definition would mean nothing to the client, so a failure there points at its use. */
    private static <T> T within(int at, Supplier<T> definition) {
        try {
            return definition.get();
        } catch (SqlException e) {
            throw new SqlException(e.code(), e.getMessage(), at);
        }
    }
}
