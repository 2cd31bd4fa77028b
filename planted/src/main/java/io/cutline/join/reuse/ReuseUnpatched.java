package io.cutline.join.reuse;

import io.cutline.join.view.Answer;
import io.cutline.join.view.Pass;
import io.cutline.planted.StandIn;

/** An answer that was kept is given at a later cut, without the writes since. */
public final class ReuseUnpatched {
    private ReuseUnpatched() {}

    @StandIn(in = Entry.class)
    static void advance(Answer answer, Pass pass) {}
}
