package io.cutline.cluster.ticket;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What the simulation of whole writes rarely meets. */
class TicketLineTest {
    private static final int[] KEY = {7};

    private final Simulation sim = new Simulation(1);
    private final List<Integer> passed = new ArrayList<>();
    private long mostBytes = Long.MAX_VALUE;
    private long heldBytes;
    private final TicketLine line = new TicketLine(sim.start("leader"), bytes -> {
        heldBytes = bytes;
        return bytes <= mostBytes;
    });

    @Test
    void aDelayedAttemptDoesNotTakeThePlaceOfItsRequest() {
        long old = line.count();
        assertThat(enter(1, old, KEY)).isTrue();
        line.reserve(new UUID(0, 2), KEY, 0);

        assertThat(enter(2, old, KEY)).isFalse();
        assertThat(enter(2, line.count(), KEY)).isTrue();
        assertThat(passed).containsExactly(1, 2);
    }

    @Test
    void aNumberThatItNeverGaveIsNoTicket() {
        assertThat(enter(1, line.count() + 1, KEY)).isFalse();
        assertThat(enter(1, Ticket.UNHEARD, KEY)).isFalse();
    }

    @Test
    void whenItsShareOfMemoryShrinksOldTicketsEnd() {
        long old = line.count();
        assertThat(enter(1, old, KEY)).isTrue();
        assertThat(heldBytes).isPositive();

        mostBytes = 0;
        line.trim();

        assertThat(heldBytes).isZero();
        assertThat(enter(2, old, new int[] {8})).isFalse();
        assertThat(enter(2, line.count(), KEY)).isTrue();
    }

    private boolean enter(int request, long ticket, int[] keys) {
        return line.enter(
                        new UUID(0, request),
                        ticket,
                        keys,
                        () -> CompletableFuture.completedFuture(passed.add(request)))
                .isPresent();
    }
}
