package io.cutline.core.expr.eval;

import io.cutline.core.data.Vector;

/** A literal. Nodes that care for speed read its one row and never have it repeated. */
record Constant(Vector single) implements Node {
    @Override
    public Vector evaluate(Rows rows) {
        rows.spend();
        return single.gather(new int[rows.count()], rows.count());
    }
}
