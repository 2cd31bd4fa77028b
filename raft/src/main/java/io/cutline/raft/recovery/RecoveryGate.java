package io.cutline.raft.recovery;

import io.cutline.core.wire.Added;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Decides what one replica may do in its group. After each start it is recovering, whatever it has stored.
 *
 * <pre>
 * Recovering ── a leader's admission ──▶ Admitted ── applied up to the index ──▶ Trusted
 *    └────── every replica's promise ────▶ Chosen ──── applied up to the index ──▶ Trusted
 * any ────── its own promise ─────────▶ Recovering, under a new nonce
 * any ────── another in its seat ─────▶ Recovering, under a new nonce
 * </pre>
 */
public final class RecoveryGate {
    private sealed interface Standing {}

    /** Takes no part in Raft. */
    private record Recovering() implements Standing {}

    /** Takes appends from {@code term} on. Whatever it once promised lies before {@code index}, or is void. */
    private record Admitted(long term, long index) implements Standing {}

    /** Admitted, and has every replica's leave to lead in {@code term}. */
    private record Chosen(long term, long index) implements Standing {}

    private record Trusted() implements Standing {}

    /**
     * Goes with every append.
     *
     * @param nonce the receiver's, which shows that the append was sent after it last started or promised
     * @param index for a recovering receiver: it is whole once it has applied this far
     */
    public record Pass(
            long nonce,
            Optional<Long> index,
            @Added(tag = 0) Optional<Incumbents> incumbents) {}

    /** Why an append was turned away: it named another nonce, or the replica still waits to be admitted. */
    public record Refusal(long nonce, boolean recovering) {}

    /**
     * A replica's answer to a recovery election.
     *
     * @param outOfReach nodes that are running, but that it has lately been unable to call in time
     */
    public record Report(
            long term,
            boolean trusted,
            boolean leading,
            Voters voters,
            LogPosition logPosition,
            @Added(tag = 0) long nonce,
            @Added(tag = 1) Optional<Incumbents> incumbents,
            @Added(tag = 2, skippable = true) List<String> outOfReach) {
        Report unableToCall(List<String> nodes) {
            return new Report(term, trusted, leading, voters, logPosition, nonce, incumbents, nodes);
        }

        /** Whether the node that sent this hears no other voter in time, or not even its own replica. It would not lead for long. */
        public boolean isSlow(String sender) {
            return outOfReach.contains(sender)
                    || (!outOfReach.isEmpty()
                            && voters.all().stream()
                                    .allMatch(node -> node.equals(sender) || outOfReach.contains(node)));
        }
    }

    /** Only the log bears on safety. Among equal logs, the replica with the least to replay is ready soonest. */
    public record LogPosition(Machine.Position last, boolean eligible, long appliedIndex, boolean preferred) {
        static final Comparator<LogPosition> BY_READINESS =
                Comparator.comparingLong(LogPosition::appliedIndex).thenComparing(LogPosition::preferred);
    }

    /** A replica's promise to take nothing from any leader until one admits this nonce. */
    public record Promise(long nonce, Machine.Position last) {}

    /** What becomes of this replica's request for a vote. */
    public sealed interface Candidacy {
        /** An ordinary election. */
        record Ask() implements Candidacy {}

        /** The recovery election was the election. */
        record Granted() implements Candidacy {}

        /** The recovery election was for a later term, so move to this one and stand again. */
        record Advance(long term) implements Candidacy {}

        record Wait() implements Candidacy {}
    }

    private final String self;
    private final boolean preferred;
    private final LogView log;
    private final LongSupplier nonces;
    private volatile Standing standing;
    private volatile long nonce;
    private volatile Incumbents incumbents;

    /** @param preferred whether this replica should win a recovery election among equal logs */
    public RecoveryGate(String self, boolean preferred, LogView log, LongSupplier nonces) {
        this.self = self;
        this.preferred = preferred;
        this.log = log;
        this.nonces = nonces;
        doubt();
    }

    private void doubt() {
        standing = new Recovering();
        nonce = nonces.getAsLong();
        incumbents = Incumbents.NONE;
    }

    /** Starts afresh. A lone voter has nobody to ask, and nobody to contradict. */
    public synchronized void reset() {
        doubt();
        if (isLoneVoter()) {
            standing = new Trusted();
        }
    }

    private boolean isLoneVoter() {
        return log.voters().isOnly(self);
    }

    /** Whether this replica may vote, stand and answer. */
    public boolean isTrusted() {
        return standing instanceof Trusted || (hasCaughtUp() && promote());
    }

    /** Whether this replica's vote or term may count with a caller that takes {@code incumbent} for its nonce. */
    public boolean isTrustedAs(Optional<Long> incumbent) {
        return incumbent.orElse(nonce) == nonce && isTrusted();
    }

    /** Called in turn with the replica's messages. */
    public void recordTrust() {
        if (!log.wasEverTrusted() && isTrusted()) {
            log.storeTrust();
        }
    }

    public Incumbents incumbents() {
        return incumbents;
    }

    /** On the leader of {@code term}: from now on, only this nonce speaks for the node. */
    synchronized void seat(long term, String node, long itsNonce) {
        incumbents = incumbents.seat(term, node, itsNonce);
    }

    /** What the leader of {@code term} tells with an append whose entries it has already read. */
    synchronized Incumbents proclaim(long term) {
        seat(term, self, nonce);
        return incumbents;
    }

    private boolean hasCaughtUp() {
        return switch (standing) {
            case Recovering _ -> false;
            case Admitted admitted -> log.appliedIndex() >= admitted.index();
            case Chosen chosen -> log.appliedIndex() >= chosen.index();
            case Trusted _ -> true;
        };
    }

    private synchronized boolean promote() {
        if (!hasCaughtUp()) {
            return false;
        }
        standing = new Trusted();
        return true;
    }

    /** Looks at the pass that came with an append, and lets it admit this replica if it can. */
    public synchronized Optional<Refusal> admit(long term, Pass pass) {
        Incumbents told = pass.incumbents().orElse(Incumbents.NONE);
        if (pass.nonce() == nonce && told.displace(self, nonce) && term >= log.term()) {
            // Another node has had this one's name meanwhile, and what that acknowledged is as good as forgotten.
            doubt();
        }
        boolean recovering = standing instanceof Recovering;
        if (pass.nonce() != nonce || (recovering && pass.index().isEmpty())) {
            return Optional.of(new Refusal(nonce, recovering));
        }
        if (recovering) {
            standing = new Admitted(term, pass.index().get());
        }
        if (Incumbents.BY_AGE.compare(told, incumbents) > 0) {
            // A learner takes no part in a recovery election, but every voter comes out of one with a new nonce.
            if (told.displaceAll(log.voters().all(), incumbents)) {
                log.noteRecoveryElection();
            }
            incumbents = told;
        }
        return Optional.empty();
    }

    /** Whether entries or a snapshot from the leader of this term may reach Raft. */
    public boolean mayFollow(long term) {
        return switch (standing) {
            case Recovering _ -> false;
            case Admitted admitted -> term >= admitted.term();
            case Chosen chosen -> term >= chosen.term();
            case Trusted _ -> true;
        };
    }

    /** Whether an append, already built, may leave. The lock orders this against a promise, which reads the log. */
    public synchronized boolean mayLead(long term) {
        return isTrusted() || (standing instanceof Chosen chosen && chosen.term() == term);
    }

    /** @param term the term that the replica would lead in */
    public synchronized Candidacy stand(long term) {
        if (isTrusted()) {
            return new Candidacy.Ask();
        }
        if (standing instanceof Chosen chosen && term <= chosen.term()) {
            return term == chosen.term() ? new Candidacy.Granted() : new Candidacy.Advance(chosen.term() - 1);
        }
        return new Candidacy.Wait();
    }

    public synchronized Report report() {
        LogPosition logPosition =
                new LogPosition(log.last(), log.voters().isEligible(self), log.appliedIndex(), preferred);
        return new Report(
                Math.max(log.term(), log.promisedTerm()),
                isTrusted(),
                isLeading(),
                log.voters(),
                logPosition,
                nonce,
                Optional.of(incumbents),
                List.of());
    }

    private boolean isLeading() {
        return log.leader().equals(Optional.of(self)) && mayLead(log.term());
    }

    /** Backs a replica whose log ends at {@code best} for a term that this one has neither seen nor promised. */
    public synchronized Optional<Promise> promise(long term, Machine.Position best) {
        Report report = report();
        Machine.Position last = report.logPosition().last();
        if (report.leading() || report.term() >= term || last.compareTo(best) > 0) {
            return Optional.empty();
        }
        // If the winner loses its disk and gets it back later, no other log may have used its term meanwhile.
        log.storePromise(term);
        log.noteRecoveryElection();
        doubt();
        return Optional.of(new Promise(nonce, last));
    }

    /** Every replica has promised. False if this one has moved on since it made its own promise. */
    public synchronized boolean choose(long term, Promise own) {
        if (nonce != own.nonce() || !(standing instanceof Recovering)) {
            return false;
        }
        standing = new Chosen(term, own.last().index() + 1);
        return true;
    }
}
