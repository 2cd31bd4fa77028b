package io.cutline.plan.algebra;

import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Gathers the values that an operator needs as columns, each once. */
public final class Projection {
    private final Workspace workspace;
    private final Map<Expr, Ref> columns = new LinkedHashMap<>();

    public Projection(Workspace workspace) {
        this.workspace = workspace;
    }

    /** Passes columns of the input on under their own variables. Call it before {@link #add}. */
    public Projection keep(List<Ref> inputColumns) {
        inputColumns.forEach(column -> columns.put(column, column));
        return this;
    }

    /** Computes a value into a variable of the caller's choice. Call it before {@link #add}. */
    public void put(Expr value, Ref variable) {
        columns.put(value, variable);
    }

    public Ref add(Expr value) {
        return columns.computeIfAbsent(value, _ -> workspace.fresh(value));
    }

    /** Computes the values over these rows, joining whatever subqueries they hold. */
    public Node over(Node input) {
        Unnester rows = new Unnester(workspace, input);
        List<Expr> values = Lists.map(List.copyOf(columns.keySet()), rows::value);
        return new Node.Project(rows.node(), List.copyOf(columns.values()), values);
    }
}
