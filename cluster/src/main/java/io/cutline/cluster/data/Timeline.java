package io.cutline.cluster.data;

import io.cutline.cluster.raft.LeaderLog;
import io.cutline.cluster.raft.RaftReplica;
import io.cutline.cluster.state.Timings;
import io.cutline.core.rpc.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * When one replica of a group committed each sequence number, and when it first gave that write away, by its own clock.
 *
 * <p>Both times err on the safe side: a commit is noted after it happened, and a reveal before the reply leaves. Waiting
 * between the two, the hold, makes it likely that a cut's instant falls clear of both. Safety does not depend on the
 * hold's length, since {@link #committedAt} refuses where it was too short.
 */
public final class Timeline {

    /**
     * The most that a wide bracket can cost a write, unless the group's own round trips are long too. It covers any delay
     * that is too short to get the assembler replaced.
     */
    private static final long HOLD_CAP_NANOS = Duration.ofMillis(200).toNanos();

    /** Where all links are slow, each level of relays widens a bracket by a round trip. */
    private static final int ROUND_TRIPS_ABOVE_CAP = 5;

    private static final long MAX_HOLD_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long KEEP_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long NEVER = Long.MAX_VALUE;

    /** The group's numbers after one log entry. */
    public static final class Note {
        private final long[] seqNos;
        private final long committedNanos;
        private long revealedNanos = NEVER;
        private Note previous;

        private Note(long[] seqNos, long committedNanos, Note previous) {
            this.seqNos = seqNos;
            this.committedNanos = committedNanos;
            this.previous = previous;
        }
    }

    /**
     * A leader's word on one instant.
     *
     * @param newest its numbers when it was asked. Unless writes were lost, no leader had vouched for higher ones by then
     */
    public record Vouched(long[] seqNos, long[] newest) {}

    private final Scheduler scheduler;
    private final Deque<Note> notes = new ArrayDeque<>();
    private final Supplier<Timings> timings;
    private long holdNanos;
    private long quorumRoundTripNanos;
    private long ledTerm = -1;
    private long vouchesAfterNanos;
    private long sealedNanos = NEVER;

    public Timeline(Scheduler scheduler) {
        this(scheduler, () -> Timings.DEFAULT);
    }

    public Timeline(Scheduler scheduler, Supplier<Timings> timings) {
        this.scheduler = scheduler;
        this.timings = timings;
        holdNanos = timings().leastHold().toNanos();
    }

    Timings timings() {
        return timings.get();
    }

    /** Notes each shard's newest number, before anything may reveal it. */
    public synchronized Note committed(long[] seqNos) {
        long now = scheduler.nanoTime();
        notes.addLast(new Note(seqNos, now, notes.peekLast()));
        // Of the old notes the last stays, as it says what was committed until the next.
        while (now - notes.getFirst().committedNanos > KEEP_NANOS) {
            Note oldest = notes.removeFirst();
            if (now - notes.getFirst().committedNanos <= KEEP_NANOS) {
                notes.addFirst(oldest);
                break;
            }
        }
        notes.getFirst().previous = null;
        return notes.getLast();
    }

    /** For a child that has just been opened. It has the numbers that its parent ended with, which were committed when those were. */
    synchronized void succeed(Timeline parent) {
        notes.addLast(new Note(notes.removeLast().seqNos, parent.newest().committedNanos, null));
    }

    /**
     * This replica is a ready leader in {@code term}, so it has noted every entry that an earlier leader can have revealed. It
     * vouches for instants after the newest of them, also for those from before its election.
     */
    synchronized void leads(long term) {
        if (term != ledTerm) {
            ledTerm = term;
            vouchesAfterNanos = newest().committedNanos;
        }
    }

    /** From now on the group's children may take writes that this replica never hears of, so to lead it proves nothing of later instants. */
    public synchronized void seal() {
        sealedNanos = Math.min(sealedNanos, scheduler.nanoTime());
    }

    public synchronized Note newest() {
        return notes.getLast();
    }

    /** Completes when a reply may give away the writes up to this note. */
    public CompletableFuture<Void> reveal(Note note) {
        CompletableFuture<Void> revealed = new CompletableFuture<>();
        scheduler.schedule(holdLeft(note), () -> {
            markRevealed(note);
            revealed.complete(null);
        });
        return revealed;
    }

    private synchronized Duration holdLeft(Note note) {
        return Duration.ofNanos(
                note.revealedNanos != NEVER ? 0 : note.committedNanos + holdNanos - scheduler.nanoTime());
    }

    /** A shard's writes are ordered, so giving one away gives away all before it. */
    private synchronized void markRevealed(Note upTo) {
        long now = scheduler.nanoTime();
        for (Note note = upTo; note != null && note.revealedNanos == NEVER; note = note.previous) {
            note.revealedNanos = now;
        }
    }

    /**
     * Numbers that hold for any real instant at which this node's clock read from {@code early} to {@code late}: every
     * write in them had been committed by then, and no later write had been revealed, here or by another leader. Empty
     * if this replica cannot vouch for that.
     */
    public CompletableFuture<Optional<Vouched>> committedAt(LeaderLog raft, long early, long late) {
        RaftReplica.Status status = raft.status();
        if (status.role() != RaftReplica.Role.LEADER) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        Optional<Vouched> vouched = lookBack(status.term(), early, late);
        // Asked even after a refusal, since the time that it takes sets the cap on the hold.
        CompletableFuture<Boolean> confirmed = timed(raft, status.term());
        return vouched.isEmpty()
                ? CompletableFuture.completedFuture(vouched)
                : confirmed.thenApply(stillLeads -> stillLeads ? vouched : Optional.empty());
    }

    /** The newest numbers, if they had been committed by {@code early} and {@code late} is past. */
    synchronized Optional<long[]> unchangedSince(long early, long late) {
        return newest().committedNanos < early && late < scheduler.nanoTime()
                ? Optional.of(newest().seqNos)
                : Optional.empty();
    }

    private CompletableFuture<Boolean> timed(LeaderLog raft, long term) {
        long askedNanos = scheduler.nanoTime();
        return raft.confirmLeadership(term).whenComplete((_, _) -> tookForQuorum(scheduler.nanoTime() - askedNanos));
    }

    /** Forgets a long round trip slowly, so that the cap does not follow the jitter. */
    private synchronized void tookForQuorum(long nanos) {
        quorumRoundTripNanos = Math.max(nanos, quorumRoundTripNanos * 7 / 8);
    }

    private void setHold(long nanos) {
        long cap = Math.min(HOLD_CAP_NANOS + ROUND_TRIPS_ABOVE_CAP * quorumRoundTripNanos, MAX_HOLD_NANOS);
        holdNanos = Math.clamp(nanos, timings().leastHold().toNanos(), cap);
    }

    private synchronized Optional<Vouched> lookBack(long term, long early, long late) {
        leads(term);
        if (early <= vouchesAfterNanos || late >= scheduler.nanoTime() || late >= sealedNanos) {
            return Optional.empty();
        }
        // A slow link widens every bracket and a hiccup only one, so the hold grows a step at a time. It grows even if
        // no write
        // fell in a bracket that was too wide: were each of hundreds of groups to wait for a refusal of its own, no cut
        // would be
        // complete for many seconds.
        setHold(Math.clamp(
                2 * (late - early),
                holdNanos * 3 / 4,
                late - early >= holdNanos ? timings().holdStep() * holdNanos : holdNanos));
        for (Note note : notes.reversed()) {
            if (note.committedNanos < early) {
                return Optional.of(new Vouched(note.seqNos, newest().seqNos));
            }
            if (note.revealedNanos <= late) {

                return Optional.empty();
            }
        }
        return Optional.empty();
    }
}
