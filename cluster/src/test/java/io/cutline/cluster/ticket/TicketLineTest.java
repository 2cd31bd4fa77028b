package io.cutline.cluster.ticket;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.simulation.Simulation;
import java.time.Duration;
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
    void aPlaceTurnsOlderTicketsAwayOnlyWhileItIsHeld() {
        long old = line.count();
        line.reserve(new UUID(0, 1), KEY, 0);
        assertThat(enter(2, old, KEY)).isFalse();

        sim.run(Duration.ofSeconds(1));
        assertThat(enter(2, old, KEY)).isTrue();
        assertThat(enter(1, old + 1, KEY)).isFalse();
        assertThat(passed).containsExactly(2);
    }

    @Test
    void aLapsedPlaceLinksNoTwoKeysButPassesItsReadsOnToThePlaceAhead() {
        line.reserve(new UUID(0, 1), KEY, Duration.ofSeconds(1).toNanos());
        line.reserve(new UUID(0, 2), new int[] {7, 8}, 0);
        CompletableFuture<Boolean> read = line.enterToRead(KEY, () -> CompletableFuture.completedFuture(passed.add(0)));
        assertThat(enter(3, line.count(), new int[] {8})).isTrue();

        sim.run(Duration.ofSeconds(1));
        assertThat(passed).containsExactly(3);
        assertThat(enter(1, line.count(), KEY)).isTrue();
        assertThat(passed).containsExactly(3, 1, 0);
        assertThat(read).isDone();
    }

    @Test
    void aFarPlaceYieldsToAWriteThatWaitsForItThroughAnother() {
        line.reserve(new UUID(0, 1), KEY, Duration.ofSeconds(3).toNanos());
        line.reserve(new UUID(0, 2), new int[] {7, 8}, Duration.ofSeconds(1).toNanos());
        CompletableFuture<Void> read = line.enterToRead(KEY, () -> CompletableFuture.completedFuture(null));
        assertThat(enter(3, line.count(), new int[] {8})).isTrue();
        assertThat(read).isNotDone();

        assertThat(enter(2, line.count(), KEY)).isTrue();
        assertThat(passed).containsExactly(2, 3);
        assertThat(read).isDone();
    }

    @Test
    void aWriteThatPassesLateLeavesALaterReadInForce() {
        line.reserve(new UUID(0, 1), KEY, 0);
        long beforeTheRead = line.count();
        var _ = line.enterToRead(KEY, () -> CompletableFuture.completedFuture(null));
        assertThat(enter(1, beforeTheRead, KEY)).isTrue();

        assertThat(enter(2, beforeTheRead, KEY)).isFalse();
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
