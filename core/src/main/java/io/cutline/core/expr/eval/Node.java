package io.cutline.core.expr.eval;

import io.cutline.core.data.Vector;

/** A compiled expression. It holds no state, so threads may share it. */
interface Node {
    /** One value for each of the rows, in their order. */
    Vector evaluate(Rows rows);
}
