package io.cutline.raft.recovery;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;

/**
 * A leader's side of the recovering-replica rule: which followers it may let back in.
 *
 * <p>When a follower shows a nonce, the leader commits a marker without it. That proves that the leader is current, and
 * that the marker comes after everything the follower ever acknowledged. It also voids any vote that the follower cast
 * and forgot, since that candidate's log lacks the marker.
 */
public final class Admissions {
    private record Ticket(long term, long nonce, CompletableFuture<Long> index) {}

    private final LogView log;
    private final RecoveryGate gate;
    private final Map<String, Ticket> tickets = new ConcurrentHashMap<>();

    public Admissions(LogView log, RecoveryGate gate) {
        this.log = log;
        this.gate = gate;
    }

    /**
     * The follower turned away an append of this term. If it is not recovering, this leader only lacked its nonce. Or else it
     * is not the incumbent, and the next pass tells it so.
     */
    public void refused(String follower, long term, RecoveryGate.Refusal refusal) {
        Ticket known = tickets.get(follower);
        if (known == null
                || known.term() != term
                || known.nonce() != refusal.nonce()
                || known.index().isCompletedExceptionally()) {
            if (refusal.recovering() || gate.incumbents().of(follower).isEmpty()) {
                gate.seat(term, follower, refusal.nonce());
            }
            CompletableFuture<Long> index = refusal.recovering() ? log.commitMarker(term) : new CompletableFuture<>();
            tickets.put(follower, new Ticket(term, refusal.nonce(), index));
        }
    }

    /** After a recovery election, which needs no marker: the leader's first entry will be at {@code index}. */
    void grant(String follower, long term, long nonce, long index) {
        gate.seat(term, follower, nonce);
        tickets.put(follower, new Ticket(term, nonce, CompletableFuture.completedFuture(index)));
    }

    /** What to send along with an append of this term. */
    public RecoveryGate.Pass pass(String follower, long term) {
        Ticket ticket = tickets.get(follower);
        if (ticket == null || ticket.term() != term) {
            return new RecoveryGate.Pass(0, Optional.empty(), Optional.empty());
        }
        boolean committed = ticket.index().state() == Future.State.SUCCESS;
        return new RecoveryGate.Pass(
                ticket.nonce(),
                committed ? Optional.of(ticket.index().resultNow()) : Optional.empty(),
                Optional.of(gate.proclaim(term)));
    }
}
