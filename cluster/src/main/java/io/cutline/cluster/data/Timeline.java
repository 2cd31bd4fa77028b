package io.cutline.cluster.data;

import io.cutline.core.rpc.Scheduler;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.WireLevel;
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

/**
 * The order in which one replica of a group committed each sequence number, and first gave that write away, among its node's
 * {@link ReplyGates#now readings}.
 *
 * <p>Both err on the safe side: a commit is noted after it happened, and a reveal before the reply leaves. Between the two a reply
 * passes the gates. Safety does not depend on those, since {@link #committedAt} refuses where one opened too soon.
 */
public final class Timeline {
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

    private final ReplyGates gates;
    private final TimedHold hold;
    private final Deque<Note> notes = new ArrayDeque<>();
    private LogLineage lineage = LogLineage.unknownThrough(Machine.Position.NONE);
    private long ledTerm = -1;
    private long ledSinceNanos;

    /** For a replica that takes part in no cuts. */
    public Timeline(Scheduler scheduler) {
        this(new ReplyGates(scheduler, () -> Timings.DEFAULT, WireLevel.ofProcess()));
    }

    public Timeline(ReplyGates gates) {
        this.gates = gates;
        hold = new TimedHold(gates::timings);
    }

    Timings timings() {
        return gates.timings();
    }

    /** Notes each shard's newest number, before anything may reveal it. */
    public synchronized Note committed(long[] seqNos, LogLineage lineage) {
        long now = gates.now();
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
        Runnable reply = () -> {
            markRevealed(note);
            revealed.complete(null);
        };
        if (gates.areInForce()) {
            gates.pass(note.committedNanos, reply);
        } else {
            gates.scheduler().schedule(holdLeft(note), reply);
        }
        return revealed;
    }

    private synchronized Duration holdLeft(Note note) {
        return note.revealedNanos != NEVER ? Duration.ZERO : hold.leftAfter(gates.now() - note.committedNanos);
    }

    /** A shard's writes are ordered, so giving one away gives away all before it. */
    private synchronized void markRevealed(Note upTo) {
        long now = gates.now();
        for (Note note = upTo; note != null && note.revealedNanos == NEVER; note = note.previous) {
            note.revealedNanos = now;
        }
    }

    /**
     * Numbers that hold for any real instant between this node's readings {@code early} and {@code late}: every
     * write in them had been committed by then, and no later write had been revealed, here or by another leader. Empty
     * if this replica cannot vouch for that. One that has handed over still can, until its heir serves.
     */
    public CompletableFuture<Optional<Vouched>> committedAt(LeaderLog raft, long early, long late) {
        return committedAt(raft, early, late, _ -> false);
    }

    /** @param objects says, given the term, whether the leader has a reason of its own not to vouch. It is asked again after the quorum */
    CompletableFuture<Optional<Vouched>> committedAt(LeaderLog raft, long early, long late, LongPredicate objects) {
        hold.noteAsked(gates.now(), late - early);
        RaftReplica.Status status = raft.status();
        boolean leads = status.role() == RaftReplica.Role.LEADER;
        OptionalLong led = leads ? OptionalLong.of(status.term()) : raft.handedOverTerm();
        if (led.isEmpty()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        gates.noteLead();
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

    private CompletableFuture<Boolean> timed(LeaderLog raft, long term) {
        long askedNanos = gates.now();
        return raft.confirmLeadership(term).whenComplete((_, _) -> hold.noteQuorum(gates.now() - askedNanos));
    }

    /** It must have led since before {@code early}, or an earlier leader may have revealed what it had yet to hear of. */
    private synchronized Optional<Vouched> lookBack(long term, long early, long late) {
        long now = gates.now();
        if (term != ledTerm) {
            ledTerm = term;
            ledSinceNanos = now;
            hold.noteNewTerm();
        }
        if (early <= ledSinceNanos || late >= now) {
            return Optional.empty();
        }
        Optional<Vouched> vouched = notes.reversed().stream()
                .filter(note -> note.committedNanos < early || note.revealedNanos <= late)
                .findFirst()
                .filter(note -> note.committedNanos < early)
                .map(note -> new Vouched(note.seqNos, newest().seqNos, new Origin(note.mark, lineage, false)));
        hold.noteOutcome(late - early, vouched.isPresent());
        return vouched;
    }
}
