package io.cutline.cut;

import io.cutline.cluster.data.ReplyGates;
import io.cutline.planted.StandIn;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** A cut is made every two seconds: only one round in twenty is begun. */
public final class RareCuts {
    private static final AtomicLong ROUNDS = new AtomicLong();

    private RareCuts() {}

    @StandIn(in = Assembler.class)
    static CompletableFuture<CutCalls.Turnout> close(
            Branches branches, List<String> nodes, ReplyGates.Gate gate, long graceNanos) {
        return ROUNDS.getAndIncrement() % 20 == 0 ? branches.close(nodes, gate, graceNanos) : new CompletableFuture<>();
    }
}
