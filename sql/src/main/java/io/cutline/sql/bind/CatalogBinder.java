package io.cutline.sql.bind;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.typing.Typing;
import io.cutline.core.expr.value.Casts;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Node;
import io.cutline.plan.algebra.Terms;
import io.cutline.sql.bind.Names.Field;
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
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Binds one statement's uses of the system catalog: its tables, its functions, and casts such as {@code regclass}. */
final class CatalogBinder {
    private static final Set<String> VECTORS = Set.of("indkey", "indclass", "indoption", "indcollation", "proargtypes");

    static final Set<String> VIEW_SCHEMAS = Set.of("pg_catalog", "information_schema");
    /** How the catalog's own functions fail. */
    private static final Map<String, Function<Object, CutlineException>> FAILURES = Map.of(
            "cutline_private.unsupported", feature -> ErrorCode.UNSUPPORTED.error(feature, " is not supported"),
            "cutline_private.invalid", reason -> ErrorCode.BAD_REQUEST.error(reason));

    private record Use(String function, List<Expr> args) {}

    private final Binder binder;
    private boolean hasGivenVector;
    private final Function<String, Optional<BaseTables.Table>> source;

    /** Each is read once, so that all its uses agree. */
    private final Map<String, Optional<Output>> baseTables = new HashMap<>();

    /** A function's subqueries are bound once for the same arguments, so that GROUP BY and DISTINCT know two calls to be one value. */
    private final Map<Use, Expr> expansions = new HashMap<>();

    /** The calls that the expansions with a subquery came from. */
    private final Map<Expr, Use> calls = new HashMap<>();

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
        if (parts.size() == 1 && binder.views().isTable(name)) {
            return Optional.empty();
        }
        Optional<Output> found = schema.equals("cutline")
                ? baseTables.computeIfAbsent(name, _ -> source.apply(name).map(this::values))
                : within(table.at(), () -> relation(schema, name));
        if (found.isEmpty() && VIEW_SCHEMAS.contains(schema) && (parts.size() > 1 || name.startsWith("pg_"))) {
            throw SqlException.unsupported("the system catalog " + schema + "." + name, table.at());
        }
        found.ifPresent(_ -> binder.views().level().requireName(name));
        read |= found.isPresent();
        if (found.isPresent() && VIEW_SCHEMAS.contains(schema)) {
            binder.noteOtherText();
        }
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
        values.addAll(given.values());
        return new Output(
                view.rows(),
                Lists.concat(Lists.map(relation.attributes(), Relation.Attribute::name), List.copyOf(given.keySet())),
                values,
                IntStream.range(0, values.size())
                        .mapToObj(i ->
                                objectOf(relation.attributes().stream().skip(i).findFirst(), values.get(i)))
                        .toList());
    }

    private ObjectType objectOf(Optional<Relation.Attribute> column, Expr value) {
        if (column.filter(Relation.Attribute::isFunction).isPresent()) {
            return ObjectType.REGPROC;
        } else if (column.map(Relation.Attribute::name)
                .filter(VECTORS::contains)
                .isPresent()) {
            hasGivenVector = true;
            return ObjectType.VECTOR;
        }
        return value.type() == Type.OID ? ObjectType.OID : ObjectType.NONE;
    }

    boolean hasGivenVector() {
        return hasGivenVector;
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
                                ? binder.listedSetting(name)
                                : new Expr.Literal(columns.get(i).type(), row.get(i)))
                        .toList());
        return new Output(
                new Node.Values(columns, rows),
                Lists.map(table.columns(), Column::name),
                Lists.map(columns, _ -> ObjectType.NONE));
    }

    Optional<Expr> function(String name, List<Expr> args, int at) {
        if (name.equals("format") && !args.isEmpty()) {
            return Optional.of(new FormatBinder(binder, at).bind(args));
        } else if (FAILURES.containsKey(name) && args.size() == 1 && args.getFirst() instanceof Expr.Literal reason) {
            return Optional.of(Exprs.raising(FAILURES.get(name).apply(reason.value()), Type.UNKNOWN));
        }
        return Definitions.function(name, args.size()).map(macro -> {
            Use use = new Use(name, args);
            if (!expansions.containsKey(use)) {
                List<Field> fields = IntStream.range(0, args.size())
                        .mapToObj(i -> new Field(macro.parameters().get(i), args.get(i), ObjectType.NONE))
                        .toList();
                Scope scope = Scope.OUTERMOST.nest(Names.unnamed(fields), name);
                expansions.put(use, within(at, () -> new TermBinder(binder, scope).bind(macro.body())));
                if (binder.workspace().hasSubquery(expansions.get(use)) && !args.contains(expansions.get(use))) {
                    calls.put(expansions.get(use), use);
                }
            }
            return expansions.get(use);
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

    /** If the value is a call that has become a subquery, the same call with its arguments changed. */
    Optional<Expr> withArguments(Expr value, UnaryOperator<Expr> change) {
        return Optional.ofNullable(calls.get(value))
                .flatMap(use -> function(use.function(), Lists.map(use.args(), change), 0));
    }

    /** A value that must have one type with others. Beside objects, a bare literal is the name of one. */
    Expr among(ObjectType common, Field field, int at) {
        Expr value = field.value();
        if (common.isObject() && value.type() == Type.UNKNOWN && !value.equals(Typing.nullLiteral())) {
            return oidOf(common, value, at);
        } else if (common.isOid() && value.type().isNumber() && !value.type().isInteger()) {
            throw ErrorCode.UNSUPPORTED.error(
                    "a choice between an oid and type ", value.type().sqlName(), " is not supported");
        }
        return beside(common, field);
    }

    /** A value that is compared with another. Beside an oid, PostgreSQL takes a number for one too, and wraps a negative one round. */
    Expr beside(ObjectType other, Field field) {
        Expr value = field.value();
        if (!other.isOid() || field.object().isOid() || value.equals(Typing.nullLiteral())) {
            return value;
        } else if (!value.type().isInteger() && value.type() != Type.UNKNOWN) {
            throw ErrorCode.UNDEFINED_FUNCTION.error(
                    "operator does not exist: oid = ", value.type().sqlName());
        }
        return unsigned(value);
    }

    private Expr unsigned(Expr number) {
        boolean fits = number instanceof Expr.Literal literal
                && literal.value() instanceof Long n
                && n >= 0
                && n <= Integer.MAX_VALUE;
        return fits || number.type() == Type.OID ? number : binder.typing().cast(number, "oid", List.of());
    }

    /** A cast to or from an oid or an object, but for one from an object to text. */
    Expr cast(Field operand, Term.Cast cast) {
        Typing typing = binder.typing();
        ObjectType from = operand.object();
        ObjectType to = ObjectType.named(cast.type());
        Expr value = operand.value();
        boolean exists = to.isOid()
                ? (value.type().isInteger() || Casts.isImplicit(value.type(), Type.TEXT))
                        && !(from.isObject() && to.isObject() && !from.sqlName().equals(to.sqlName()))
                : Set.of(Type.INTEGER, Type.BIGINT, Type.TEXT).contains(Typing.type(cast.type()));
        if (!exists) {
            throw ErrorCode.CANNOT_CAST.error(
                    "cannot cast type ",
                    from.isOid() ? from.sqlName() : value.type().sqlName(),
                    " to ",
                    cast.type());
        } else if (to.isObject()) {
            return from.isOid() ? value : oidOf(to, value, cast.at());
        }
        Expr result = typing.cast(value, cast.type(), cast.modifiers());
        return result.type() == Type.INTEGER && (value.type() == Type.OID || value.type() == Type.BIGINT)
                ? typing.caseWhen(
                        List.of(typing.operator(">", value, Typing.number("2147483647"))),
                        List.of(refusal("an oid above 2147483647 is not supported as an integer", Type.INTEGER)),
                        result)
                : result;
    }

    private Expr oidOf(ObjectType object, Expr operand, int at) {
        Typing typing = binder.typing();
        if (operand.type().isInteger()) {
            return typing.coerce(unsigned(operand), Type.OID);
        }
        Expr name = typing.resolved(operand);
        ErrorCode missing = switch (object.kind()) {
            case REGCLASS -> ErrorCode.INDEX_NOT_FOUND;
            case REGTYPE -> ErrorCode.UNDEFINED_SETTING;
            default -> ErrorCode.UNSUPPORTED;
        };
        Expr unknown = Exprs.call(
                Op.RAISE,
                Type.OID,
                Exprs.errorCode(missing),
                typing.function(
                        "concat",
                        List.of(Typing.string(object.sqlName() + " \""), name, Typing.string("\" does not exist"))));
        if (object.kind() == ObjectType.Kind.REGTYPE) {
            // A look-up that no row of a join reaches is not run, but a filter below that join may still see its NULL.
            Expr notRun = typing.isNull(function("to_regtype", List.of(typing.resolved(Typing.string("int4"))), at)
                    .orElseThrow());
            unknown = typing.caseWhen(List.of(notRun), List.of(Typing.nullLiteral()), unknown);
        }
        Expr oid = function("to_" + object.sqlName(), List.of(name), at).orElseThrow();
        // The text may give the oid itself. For a regclass only a bare literal may, or the parameter that the plan
        // cache has made of one.
        Expr isNumber = operand.type() == Type.UNKNOWN || object.kind() != ObjectType.Kind.REGCLASS
                ? typing.operator("~", name, Typing.string("^([0-9]+|-)$"))
                : Expr.FALSE;
        return typing.caseWhen(
                List.of(typing.isNull(name), isNumber),
                List.of(
                        Typing.nullLiteral(),
                        function("numbered_object", List.of(name), at).orElseThrow()),
                typing.function(
                        "coalesce",
                        List.of(
                                oid,
                                function("in_other_schema", List.of(name), at).orElseThrow(),
                                unknown)));
    }

    private static Expr refusal(String message, Type type) {
        return Exprs.raising(ErrorCode.UNSUPPORTED.error(message), type);
    }

    /** A value as text or a client has it: an object's name, and anything else as it is. */
    Expr shown(ObjectType object, Expr value, int at) {
        if (object.isObject() && value.type().isArray()) {
            return Terms.onlyIf(
                    Exprs.not(Terms.isNull(value)),
                    refusal("showing a " + object.sqlName() + "[] is not supported", Type.TEXT_ARRAY));
        }
        return object.isObject()
                ? function(object.sqlName() + "out", List.of(value), at).orElseThrow()
                : value;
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
