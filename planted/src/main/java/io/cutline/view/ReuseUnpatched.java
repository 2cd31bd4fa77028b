package io.cutline.view;

import io.cutline.planted.StandIn;
import io.cutline.view.operator.MaterializedView;
import io.cutline.view.operator.Pass;

/** An answer that was kept is given at a later cut, without the writes since. */
public final class ReuseUnpatched {
    private ReuseUnpatched() {}

    @StandIn(in = ViewEntry.class)
    static void advance(MaterializedView answer, Pass pass) {}
}
