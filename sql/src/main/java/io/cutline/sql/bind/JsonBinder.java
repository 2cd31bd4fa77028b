package io.cutline.sql.bind;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.typing.Typing;
import io.cutline.core.expr.value.JsonOutput;
import io.cutline.plan.algebra.Lists;
import io.cutline.sql.parse.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Binds the functions that make JSON. An object is a concatenation of its members' texts. */
record JsonBinder(Binder binder, Typing typing, Scope scope) {
    /** Empty for any other function. */
    Optional<Expr> bind(Term.Call call, Function<Term, Expr> terms) {
        if (call.distinct() || call.filter() != null || !call.order().isEmpty()) {
            return Optional.empty();
        } else if (call.name().equals("json_build_object")) {
            return Optional.of(object(Lists.map(call.args(), terms)));
        } else if (call.args().size() != 1) {
            return Optional.empty();
        }
        return switch (call.name()) {
            case "to_json" -> Optional.of(toJson(terms.apply(call.args().getFirst())));
            case "row_to_json" -> Optional.of(row(call.args().getFirst()));
            default -> Optional.empty();
        };
    }

    private Expr toJson(Expr value) {
        Type type = value.type().scalar();
        if (type == Type.JSON) {
            return value;
        }
        // PostgreSQL does not count an oid as a number.
        JsonOutput.Form form = (type.isNumber() && type != Type.OID) || type == Type.BOOLEAN
                ? JsonOutput.Form.NUMBER_OR_BOOLEAN
                : type.isTimestamp() ? JsonOutput.Form.TIMESTAMP : JsonOutput.Form.STRING;
        Expr text = typing.coerce(value, value.type().isArray() ? Type.TEXT_ARRAY : Type.TEXT);
        return Exprs.call(Op.TO_JSON, Type.JSON, text, new Expr.Literal(Type.TEXT, form.name()));
    }

    private Expr object(List<Expr> args) {
        if (args.size() % 2 != 0) {
            throw ErrorCode.BAD_REQUEST.error("argument list must have even number of elements");
        }
        List<Names.Field> members = new ArrayList<>();
        for (int i = 0; i < args.size(); i += 2) {
            if (!(args.get(i) instanceof Expr.Literal key && key.value() instanceof String name)) {
                throw ErrorCode.UNSUPPORTED.error(
                        "json_build_object with anything but string literals for its keys is not supported");
            }
            members.add(new Names.Field(name, args.get(i + 1), ObjectType.NONE));
        }
        return object(members, " : ", ", ");
    }

    /** Among several tables, one's row may have been made up by an outer join, and nothing would tell. */
    private Expr row(Term table) {
        Map<String, List<Names.Field>> tables = scope.names().tables();
        List<String> name = switch (table) {
            case Term.Name bare -> bare.parts();
            case Term.Star star -> star.table();
            default -> List.of();
        };
        if (name.size() != 1 || !tables.keySet().equals(Set.copyOf(name))) {
            throw ErrorCode.UNSUPPORTED.error("row_to_json of anything but the only table of FROM is not supported");
        }
        List<Names.Field> members = Lists.map(
                Names.shown(tables.get(name.getFirst())),
                field -> field.with(binder.catalog().shown(field.object(), binder.name(field.value()), table.at())));
        return object(members, ":", ",");
    }

    private Expr object(List<Names.Field> members, String colon, String comma) {
        List<Expr> pieces = new ArrayList<>(List.of(Typing.string("{")));
        for (Names.Field member : members) {
            pieces.add(Typing.string(pieces.size() == 1 ? "" : comma));
            pieces.add(textOf(Typing.string(member.name())));
            pieces.add(Typing.string(colon));
            pieces.add(typing.function("coalesce", List.of(textOf(member.value()), Typing.string("null"))));
        }
        pieces.add(Typing.string("}"));
        return typing.coerce(typing.function("concat", pieces), Type.JSON);
    }

    private Expr textOf(Expr value) {
        return typing.coerce(toJson(value), Type.TEXT);
    }
}
