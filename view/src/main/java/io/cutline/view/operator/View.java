package io.cutline.view.operator;

import java.util.List;
import java.util.Optional;

/** One operator's output, as of the cut of the last pass. */
interface View {
    /** Moves to the pass's cut, and gives the difference. */
    List<Changes> advance(Pass pass, Interest interest);

    /** All its rows, if it has them in memory. Otherwise running its plan gives them. */
    default Optional<Changes> held(Pass pass) {
        return Optional.empty();
    }
}
