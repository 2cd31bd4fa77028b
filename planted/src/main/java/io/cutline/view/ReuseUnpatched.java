package io.cutline.view;

import io.cutline.planted.StandIn;
import io.cutline.view.operator.Answer;
import io.cutline.view.operator.Pass;

/** An answer that was kept is given at a later cut, without the writes since. */
public final class ReuseUnpatched {
    private ReuseUnpatched() {}

    @StandIn(in = Entry.class)
    static void advance(Answer answer, Pass pass) {}
}
