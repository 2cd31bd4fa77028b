package io.cutline.core.expr.typing;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Knows which of one statement's {@code timestamp}s are instants. A {@code date} field is one, and so is every timestamp
 * that is computed from one, by way of its day too: it is in UTC, whatever the session's zone. Any other timestamp is a
 * local time, as in PostgreSQL.
 */
public final class Instants {
    /** A column is taken for a field's unless it is here, with the parameters whose values it may hold. */
    private final Map<Expr, BitSet> local = new HashMap<>();

    private final BitSet parameters = new BitSet();

    /** Notes that a column holds these values, or what an aggregate makes of them, and returns it. */
    public <T extends Expr> T define(T column, List<? extends Expr> sources) {
        if (!hasNoZone(column)) {
            return column;
        } else if (sources.stream().anyMatch(this::isOfField)) {
            meet(sources);
            local.remove(column);
        } else {
            BitSet held = new BitSet();
            sources.forEach(source -> addParameters(source, held));
            local.put(column, held);
        }
        return column;
    }

    public boolean isInstant(Expr expr) {
        return expr.type() == Type.TIMESTAMP && isOfField(expr);
    }

    private boolean isOfField(Expr expr) {
        return hasNoZone(expr)
                && !local.containsKey(expr)
                && switch (expr) {
                    case Expr.Ref _, Expr.Subresult _ -> true;
                    case Expr.Call call -> call.args().stream().anyMatch(this::isOfField);
                    case Expr.Literal _, Expr.Param _ -> false;
                };
    }

    private static boolean hasNoZone(Expr expr) {
        return expr.type() == Type.TIMESTAMP || expr.type() == Type.DATE;
    }

    /** Notes the operands of one operator or function. If one is an instant, so are the parameters among the others. */
    public void meet(List<? extends Expr> operands) {
        if (operands.stream().anyMatch(this::isInstant)) {
            operands.forEach(operand -> addParameters(operand, parameters));
        }
    }

    private void addParameters(Expr expr, BitSet found) {
        if (expr.type() != Type.TIMESTAMP) {
            return;
        } else if (expr instanceof Expr.Param parameter) {
            found.set(parameter.index());
        } else if (local.containsKey(expr)) {
            found.or(local.get(expr));
        } else if (expr instanceof Expr.Call call) {
            call.args().forEach(arg -> addParameters(arg, found));
        }
    }

    /** The positions of the {@code timestamp} parameters that meet an instant. */
    public List<Integer> parameters() {
        return parameters.stream().boxed().toList();
    }
}
