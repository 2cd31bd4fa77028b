package io.cutline.cut;

import io.cutline.planted.StandIn;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicLong;

/** A cut is made every two seconds: only one round in twenty is begun. */
public final class RareCuts {
    private static final AtomicLong ROUNDS = new AtomicLong();

    private RareCuts() {}

    @StandIn(in = Assembler.class, method = "tick")
    static void addLast(Deque<Object> unasked, Object round) {
        if (ROUNDS.getAndIncrement() % 20 == 0) {
            unasked.addLast(round);
        }
    }
}
