package io.cutline.join.view;

import io.cutline.core.expr.Expr;
import java.util.List;
import java.util.Optional;

/** One operator's output, as of the cut of the last pass. */
interface View {
    /**
     * Moves to the pass's cut, and gives the difference.
     *
     * @param wanted changes to rows for which this is not true may be wrong or missing
     */
    List<Changes> advance(Pass pass, Expr wanted);

    /** All its rows, if it has them in memory. Otherwise running its plan gives them. */
    default Optional<Changes> held() {
        return Optional.empty();
    }
}
