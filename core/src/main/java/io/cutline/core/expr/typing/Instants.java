package io.cutline.core.expr.typing;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Knows which of one statement's {@code timestamp}s are instants. A {@code date} field is one, and so is every timestamp
 * that is computed from one: it is in UTC, whatever the session's zone. Any other timestamp is a local time, as in
 * PostgreSQL.
 */
public final class Instants {
    /** A column is taken for a field's unless it is here. */
    private final Set<Expr> local = new HashSet<>();

    private final BitSet parameters = new BitSet();

    /** Notes that a column holds these values, or what an aggregate makes of them, and returns it. */
    public <T extends Expr> T define(T column, List<? extends Expr> sources) {
        if (column.type() != Type.TIMESTAMP) {
            return column;
        } else if (sources.stream().anyMatch(this::isInstant)) {
            local.remove(column);
        } else {
            local.add(column);
        }
        return column;
    }

    boolean isInstant(Expr expr) {
        return expr.type() == Type.TIMESTAMP
                && !local.contains(expr)
                && switch (expr) {
                    case Expr.Ref _, Expr.Subresult _ -> true;
                    case Expr.Call call -> call.args().stream().anyMatch(this::isInstant);
                    case Expr.Literal _, Expr.Param _ -> false;
                };
    }

    /** Notes the operands of one operator or function. If one is an instant, so are the parameters among the others. */
    void meet(List<Expr> operands) {
        if (operands.stream().anyMatch(this::isInstant)) {
            operands.forEach(this::noteParameters);
        }
    }

    private void noteParameters(Expr expr) {
        if (expr.type() == Type.TIMESTAMP && expr instanceof Expr.Param parameter) {
            parameters.set(parameter.index());
        } else if (expr.type() == Type.TIMESTAMP && expr instanceof Expr.Call call) {
            call.args().forEach(this::noteParameters);
        }
    }

    /** The positions of the {@code timestamp} parameters that meet an instant. */
    public List<Integer> parameters() {
        return parameters.stream().boxed().toList();
    }
}
