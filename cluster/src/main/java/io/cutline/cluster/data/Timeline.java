package io.cutline.cluster.data;

import io.cutline.core.rpc.Scheduler;
import io.cutline.core.wire.Added;
import io.cutline.metadata.Timings;
import io.cutline.raft.LeaderLog;
import io.cutline.raft.RaftReplica;
import io.cutline.raft.recovery.Machine;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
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
     * The most that a wide bracket can cost a write, unless the group's own round trips are long too, or the brackets stay
     * wide. It covers any delay that is too short to get the assembler replaced.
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
        private final LogLineage.Mark mark;
        private final long committedNanos;
        private long revealedNanos = NEVER;
        private Note previous;

        private Note(long[] seqNos, LogLineage.Mark mark, long committedNanos, Note previous) {
            this.mark = mark;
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
    public record Vouched(long[] seqNos, long[] newest, Origin origin) {}

    /**
     * The entries behind a leader's numbers.
     *
     * @param vouched the last that it vouches for
     * @param newest all that it had when it was asked
     * @param abridged whether it knows of older terms than it tells
     */
    public record Origin(
            LogLineage.Mark vouched,
            LogLineage newest,
            @Added(tag = 0, skippable = true) boolean abridged) {
        public Origin abridge() {
            LogLineage recent = newest.recent();
            return new Origin(
                    vouched, recent, recent.ends().size() < newest.ends().size());
        }
    }

    private final Scheduler scheduler;
    private final Deque<Note> notes = new ArrayDeque<>();
    private LogLineage lineage = LogLineage.unknownThrough(Machine.Position.NONE);
    private final BracketWidths widths = new BracketWidths();
    private final Supplier<Timings> timings;
    private long holdNanos;
    private long quorumRoundTripNanos;
    private long ledTerm = -1;
    private long ledSinceNanos;

    public Timeline(Scheduler scheduler) {
        this(scheduler, () -> Timings.DEFAULT);
    }

    public Timeline(Scheduler scheduler, Supplier<Timings> timings) {
        this.scheduler = scheduler;
        this.timings = timings;
        holdNanos = timings.get().leastHold().toNanos();
    }

    Timings timings() {
        return timings.get();
    }

    /** Notes each shard's newest number, before anything may reveal it. */
    public synchronized Note committed(long[] seqNos, LogLineage lineage) {
        long now = scheduler.nanoTime();
        this.lineage = lineage;
        notes.addLast(new Note(seqNos, lineage.last(), now, notes.peekLast()));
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
     * if this replica cannot vouch for that. One that has handed over still can, until its heir serves.
     */
    public CompletableFuture<Optional<Vouched>> committedAt(LeaderLog raft, long early, long late) {
        return committedAt(raft, early, late, _ -> false);
    }

    /** @param objects says, given the term, whether the leader has a reason of its own not to vouch. It is asked again after the quorum */
    CompletableFuture<Optional<Vouched>> committedAt(LeaderLog raft, long early, long late, LongPredicate objects) {
        // On a follower too, which then knows what hold it needs as soon as it leads.
        noteWidth(late - early);
        RaftReplica.Status status = raft.status();
        boolean leads = status.role() == RaftReplica.Role.LEADER;
        OptionalLong led = leads ? OptionalLong.of(status.term()) : raft.handedOverTerm();
        if (led.isEmpty()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        long term = led.getAsLong();
        Optional<Vouched> vouched = lookBack(term, early, late).filter(_ -> !objects.test(term));
        // Asked even after a refusal, since the time that it takes sets the cap on the hold.
        CompletableFuture<Boolean> confirmed = (leads ? timed(raft, term) : CompletableFuture.completedFuture(false))
                .thenCompose(
                        stillLeads -> stillLeads ? CompletableFuture.completedFuture(true) : raft.confirmVacancy(term));
        return vouched.isEmpty()
                ? CompletableFuture.completedFuture(vouched)
                : confirmed.thenApply(isLastToServe -> vouched.filter(_ -> isLastToServe && !objects.test(term)));
    }

    private synchronized void noteWidth(long nanos) {
        widths.add(scheduler.nanoTime(), nanos);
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
        long distanceNanos = Math.max(ROUND_TRIPS_ABOVE_CAP * quorumRoundTripNanos, widths.lastingNanos());
        holdNanos = Math.clamp(
                nanos, timings().leastHold().toNanos(), Math.min(HOLD_CAP_NANOS + distanceNanos, MAX_HOLD_NANOS));
    }

    private synchronized Optional<Vouched> lookBack(long term, long early, long late) {
        long now = scheduler.nanoTime();
        if (term != ledTerm) {
            ledTerm = term;
            ledSinceNanos = now;
            setHold(2 * widths.lastingNanos());
        }
        if (early <= ledSinceNanos || late >= now) {
            return Optional.empty();
        }
        if (late - early >= holdNanos && timings().areSparing()) {
            // Were each of hundreds of groups to wait for a refusal of its own, no cut would be whole for seconds.
            setHold(Math.min(2 * (late - early), 4 * holdNanos));
        }
        for (Note note : notes.reversed()) {
            if (note.committedNanos < early) {
                setHold(Math.clamp(2 * (late - early), holdNanos * 3 / 4, holdNanos));
                return Optional.of(new Vouched(note.seqNos, newest().seqNos, new Origin(note.mark, lineage, false)));
            }
            if (note.revealedNanos <= late) {
                // A slow link widens every bracket and a hiccup only one, so the hold grows a step at a time,
                // unless that width has lasted.
                setHold(Math.clamp(2 * (late - early), holdNanos, 2 * Math.max(holdNanos, widths.lastingNanos())));
                return Optional.empty();
            }
        }
        return Optional.empty();
    }
}
