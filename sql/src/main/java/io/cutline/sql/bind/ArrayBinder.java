package io.cutline.sql.bind;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.typing.Typing;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Node;
import io.cutline.plan.algebra.Subquery;
import io.cutline.plan.algebra.Workspace;
import io.cutline.sql.bind.Names.Field;
import io.cutline.sql.parse.SqlException;
import io.cutline.sql.parse.Term;
import java.util.List;

/** Binds the terms that make an array, or compare a value with its elements. */
final class ArrayBinder {
    private final Binder binder;
    private final Typing typing;
    private final TermBinder terms;

    ArrayBinder(Binder binder, TermBinder terms) {
        this.binder = binder;
        this.typing = binder.typing();
        this.terms = terms;
    }

    Expr of(List<Term> items) {
        return typing.array(terms.alike(items));
    }

    Expr of(Output output) {
        if (output.names().size() != 1) {
            throw ErrorCode.SYNTAX_ERROR.error("subquery must return only one column");
        }
        Workspace workspace = binder.workspace();
        Node.Project selected = (Node.Project) output.rows();
        Grouping all = new Grouping(binder, Names.NONE, List.of());
        Expr array = all.measure(OrderedAggregates.gathering(selected.values(), List.of()), false, null);
        Expr gathered = workspace.standIn(
                new Subquery.Scalar(workspace.project(all.aggregate(selected.input()), List.of(array)), 0));
        return Exprs.call(Op.COALESCE, array.type(), gathered, typing.array(List.of(), array.type()));
    }

    /** A comparison holds for ALL elements unless its opposite holds for ANY. */
    Expr elementwise(Term.Elementwise test) {
        String symbol = test.symbol();
        if (!TermBinder.OPPOSITES.containsKey(symbol) && !symbol.matches("!?~~?\\*?")) {
            throw SqlException.unsupported(symbol + " with ANY or ALL", test.at());
        }
        String opposite =
                TermBinder.OPPOSITES.getOrDefault(symbol, symbol.startsWith("!") ? symbol.substring(1) : "!" + symbol);
        Field left = terms.field(test.left());
        Field array = terms.field(test.array());
        Field element = array.with(binder.workspace().fresh(array.value().type().scalar()));
        // A pattern is matched against the padding too.
        Expr value = symbol.contains("~") ? left.value() : new Conversions(binder).compared(left, element);
        Expr any = typing.any(
                test.all() ? opposite : symbol,
                binder.catalog().beside(array.object(), left.with(value)),
                array.value());
        return test.all() ? Exprs.not(any) : any;
    }

    /** A cast to the type of an array. Over {@code ARRAY[...]} it applies to each item. */
    Expr cast(Term.Cast cast) {
        String element = cast.type().substring(1);
        boolean objects = terms.objectOf(cast).isObject();
        Type type = objects ? Type.OID_ARRAY : Typing.type(cast.type());
        if (type == Type.TEXT_ARRAY && !element.equals("text")) {
            binder.noteOtherText();
        }
        Term operand = cast.operand();
        if (objects && isSpelledOut(operand)) {
            Expr names = cast(new Term.Cast(operand, "_text", List.of(), cast.at()));
            return binder.catalog()
                    .function("cutline_private." + element + "_array", List.of(names), cast.at())
                    .orElseThrow();
        } else if (operand instanceof Term.Array array) {
            return typing.array(
                    Lists.map(
                            array.items(),
                            item -> terms.cast(new Term.Cast(item, element, cast.modifiers(), cast.at()))),
                    type);
        } else if (objects) {
            Expr oids = terms.expr(operand);
            String message = "a cast of names to " + element + "[] is not supported, unless they are spelled out";
            return typing.coerce(
                    oids.type().scalar().isInteger() || oids.equals(Typing.nullLiteral())
                            ? oids
                            : terms.unsupported(new Term.Unsupported(message, List.of(), cast.at())),
                    type);
        }
        return typing.cast(
                type == Type.TEXT_ARRAY ? terms.named(operand) : terms.converted(operand),
                cast.type(),
                cast.modifiers());
    }

    private static boolean isSpelledOut(Term names) {
        return names instanceof Term.Text
                || (names instanceof Term.Array array
                        && array.items().stream()
                                .allMatch(item -> item instanceof Term.Text || item instanceof Term.Null));
    }
}
