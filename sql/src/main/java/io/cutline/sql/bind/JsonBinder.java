package io.cutline.sql.bind;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.typing.Typing;
import io.cutline.core.expr.value.JsonOutput;
import io.cutline.core.wire.WireLevel;
import io.cutline.plan.algebra.Lists;
import io.cutline.sql.parse.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Binds the functions that make JSON. An object is a concatenation of its members' texts. */
record JsonBinder(Binder binder, Typing typing, Scope scope) {
    private static final int AGGREGATES_SINCE = 9;

    /** Empty for any other function. */
    Optional<Expr> bind(Term.Call call, Function<Term, Expr> terms) {
        if (call.distinct() || call.filter() != null || !call.order().isEmpty()) {
            return Optional.empty();
        } else if (call.name().matches("jsonb?_build_(object|array)")) {
            List<Expr> args = Lists.map(call.args(), terms);
            return Optional.of(typedAs(call, call.name().endsWith("object") ? object(args) : array(args)));
        } else if (call.args().size() != 1) {
            return Optional.empty();
        }
        return switch (call.name()) {
            case "to_json", "to_jsonb" ->
                Optional.of(typedAs(call, toJson(terms.apply(call.args().getFirst()))));
            case "row_to_json" -> Optional.of(row(call.args().getFirst()));
            default -> Optional.empty();
        };
    }

    private Expr toJson(Expr value) {
        Type type = value.type().scalar();
        return type.isJson()
                ? typing.coerce(value, Type.JSON)
                : Exprs.call(
                        Op.TO_JSON,
                        Type.JSON,
                        typing.coerce(value, value.type().isArray() ? Type.TEXT_ARRAY : Type.TEXT),
                        formOf(type));
    }

    private Expr typedAs(Term.Call call, Expr json) {
        return typing.coerce(json, call.name().contains("jsonb") ? Type.JSONB : Type.JSON);
    }

    /** @param gather gives the array of a value in the group's rows */
    Expr aggregate(Term.Call call, Function<Term, Expr> terms, UnaryOperator<Expr> gather) {
        WireLevel.require(AGGREGATES_SINCE, call.name());
        if (call.args().size() != 1) {
            throw ErrorCode.UNDEFINED_FUNCTION.error("function ", call.name(), " takes one argument");
        }
        Term written = call.args().getFirst();
        Optional<Names.Field> scalar =
                isRow(written) ? scope.scalar(String.join(".", nameOf(written))) : Optional.empty();
        boolean isRow = isRow(written) && scalar.isEmpty();
        Expr value = isRow
                ? row(written)
                : scalar.filter(_ -> written instanceof Term.Star)
                        .map(column -> shown(column, written.at()))
                        .orElseGet(() -> typing.resolved(terms.apply(written)));
        boolean isWritten = value.type().isJson() || value.type().isArray();
        if (isWritten && call.distinct()) {
            throw ErrorCode.UNSUPPORTED.error(call.name(), " of distinct rows, arrays or JSON is not supported");
        }
        return typedAs(
                call,
                Exprs.call(
                        Op.TO_JSON,
                        Type.JSON,
                        typing.coerce(gather.apply(isWritten ? textOf(value) : value), Type.TEXT_ARRAY),
                        formOf(isWritten ? Type.JSON : value.type()),
                        new Expr.Literal(Type.TEXT, isRow || value.type().isArray() ? "\n " : "")));
    }

    private boolean isRow(Term term) {
        return term instanceof Term.Star
                || (term instanceof Term.Name(List<String> parts, int at)
                        && parts.size() == 1
                        && scope.names().tables().containsKey(parts.getFirst())
                        && scope.outwards()
                                .allMatch(level -> Names.find(level.names().fields(), parts.getFirst(), at)
                                        .isEmpty()));
    }

    private static Expr formOf(Type type) {
        // PostgreSQL does not count an oid as a number.
        JsonOutput.Form form = (type.isNumber() && type != Type.OID) || type == Type.BOOLEAN || type == Type.JSON
                ? JsonOutput.Form.NUMBER_OR_BOOLEAN
                : type.isTimestamp() ? JsonOutput.Form.TIMESTAMP : JsonOutput.Form.STRING;
        return new Expr.Literal(Type.TEXT, form.name());
    }

    private Expr object(List<Expr> args) {
        if (args.size() % 2 != 0) {
            throw ErrorCode.BAD_REQUEST.error("argument list must have even number of elements");
        }
        Expr noKey = Exprs.raising(ErrorCode.BAD_REQUEST.error("null value not allowed for object key"), Type.TEXT);
        List<List<Expr>> members = new ArrayList<>();
        for (int i = 0; i < args.size(); i += 2) {
            Expr key = typing.resolved(args.get(i));
            if (key.type() != Type.TEXT && !key.type().isInteger()) {
                throw ErrorCode.UNSUPPORTED.error(
                        "a key of type ", key.type().sqlName(), " is not supported in an object");
            }
            Expr quoted = textOf(typing.coerce(key, Type.TEXT));
            members.add(List.of(
                    typing.function("coalesce", List.of(quoted, noKey)),
                    Typing.string(" : "),
                    orNull(args.get(i + 1))));
        }
        return enclosed("{", members, ", ", "}");
    }

    private Expr array(List<Expr> elements) {
        return enclosed("[", Lists.map(elements, element -> List.of(orNull(element))), ", ", "]");
    }

    /** Among several tables, one's row may have been made up by an outer join, and nothing would tell. */
    private Expr row(Term table) {
        Map<String, List<Names.Field>> tables = scope.names().tables();
        List<String> name = nameOf(table);
        if (name.size() != 1
                || !tables.keySet().equals(Set.copyOf(name))
                || scope.names().hasOuterJoin()
                || !scope.names().scalars().isEmpty()) {
            throw ErrorCode.UNSUPPORTED.error("row_to_json of anything but the only table of FROM is not supported");
        }
        List<Names.Field> members =
                Lists.map(Names.shown(tables.get(name.getFirst())), field -> field.with(shown(field, table.at())));
        return enclosed(
                "{",
                Lists.map(
                        members,
                        member -> List.of(
                                textOf(Typing.string(member.name())), Typing.string(":"), orNull(member.value()))),
                ",",
                "}");
    }

    private static List<String> nameOf(Term table) {
        return switch (table) {
            case Term.Name bare -> bare.parts();
            case Term.Star star -> star.table();
            default -> List.of();
        };
    }

    private Expr shown(Names.Field column, int at) {
        return binder.catalog().shown(column.object(), binder.name(column.value()), at);
    }

    private Expr enclosed(String open, List<List<Expr>> items, String comma, String close) {
        List<Expr> pieces = new ArrayList<>(List.of(Typing.string(open)));
        for (List<Expr> item : items) {
            pieces.add(Typing.string(pieces.size() == 1 ? "" : comma));
            pieces.addAll(item);
        }
        pieces.add(Typing.string(close));
        return typing.coerce(typing.function("concat", pieces), Type.JSON);
    }

    private Expr orNull(Expr value) {
        return typing.function("coalesce", List.of(textOf(value), Typing.string("null")));
    }

    private Expr textOf(Expr value) {
        return typing.coerce(toJson(value), Type.TEXT);
    }
}
