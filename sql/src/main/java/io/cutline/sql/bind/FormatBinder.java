package io.cutline.sql.bind;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.typing.Typing;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Binds {@code format()}, whose pattern must be a literal, as a concatenation. */
record FormatBinder(Binder binder, int at) {
    private static final Pattern PIECE = Pattern.compile("[^%]+|%(?:([1-9][0-9]{0,3})\\$)?(.?)", Pattern.DOTALL);

    Expr bind(List<Expr> args) {
        if (!(args.getFirst() instanceof Expr.Literal literal && literal.value() instanceof String pattern)) {
            throw ErrorCode.UNSUPPORTED.error(
                    "format with anything but a string literal for its pattern is not supported");
        }
        List<Expr> pieces = new ArrayList<>(List.of(Typing.string("")));
        int position = 0;
        for (Matcher piece = PIECE.matcher(pattern); piece.find(); binder.step()) {
            if (piece.group(2) == null || piece.group().equals("%%")) {
                pieces.add(Typing.string(piece.group(2) == null ? piece.group() : "%"));
                continue;
            }
            position = piece.group(1) == null ? position + 1 : Integer.parseInt(piece.group(1));
            if (position >= args.size()) {
                throw ErrorCode.BAD_REQUEST.error("too few arguments for format()");
            }
            pieces.add(converted(piece.group(2), args.get(position)));
        }
        return binder.typing().function("concat", pieces);
    }

    private Expr converted(String conversion, Expr value) {
        Typing typing = binder.typing();
        // A cast would spell a boolean out, where concat gives t or f.
        Expr text = value.type() == Type.BOOLEAN
                ? typing.function("nullif", List.of(typing.function("concat", List.of(value)), Typing.string("")))
                : typing.coerce(value, Type.TEXT);
        return switch (conversion) {
            case "s" -> text;
            case "L" -> call("quote_nullable", text);
            case "I" ->
                typing.function(
                        "coalesce",
                        List.of(
                                call("quote_ident", text),
                                Exprs.raising(
                                        ErrorCode.NULL_NOT_ALLOWED.error(
                                                "null values cannot be formatted as an SQL identifier"),
                                        Type.TEXT)));
            default -> throw ErrorCode.UNSUPPORTED.error("format with anything but %s, %I, %L and %% is not supported");
        };
    }

    private Expr call(String function, Expr argument) {
        return binder.catalog().function(function, List.of(argument), at).orElseThrow();
    }
}
