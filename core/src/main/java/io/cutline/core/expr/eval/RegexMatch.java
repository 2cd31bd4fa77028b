package io.cutline.core.expr.eval;

import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.value.Regex;
import io.cutline.core.memory.Reservation;
import java.util.List;
import java.util.function.Predicate;

/**
 * {@code ~} and {@code ~*}. A pattern of a few characters can compile to many megabytes, and a statement can have any number of
 * patterns. So each is compiled anew for each batch, and is charged for as long as it is in use.
 */
record RegexMatch(boolean ignoreCase, List<Node> args) implements Node {
    static Node of(Expr.Call call, List<Node> args) {
        boolean ignoreCase = call.op() == Op.IREGEX;
        if (call.arg(1) instanceof Expr.Literal literal && literal.value() instanceof String pattern) {
            Regex.check(pattern, ignoreCase);
        }
        return new RegexMatch(ignoreCase, args);
    }

    @Override
    public Vector evaluate(Rows rows) {
        try (Reservation room = rows.scratch().apart()) {
            return new RowFunction(Type.BOOLEAN, true, args, new LastPattern(ignoreCase, room), null).evaluate(rows);
        }
    }

    /** Keeps a pattern compiled until a row has another. */
    private static final class LastPattern implements RowFunction.Body {
        private final boolean ignoreCase;
        private final Reservation room;
        private String pattern;
        private Predicate<String> compiled;

        LastPattern(boolean ignoreCase, Reservation room) {
            this.ignoreCase = ignoreCase;
            this.room = room;
        }

        @Override
        public Object apply(Args row) {
            if (!row.text(1).equals(pattern)) {
                pattern = row.text(1);
                compiled = null;
                compiled = Regex.compile(pattern, ignoreCase, room::cover);
            }
            return compiled.test(row.text(0));
        }
    }
}
