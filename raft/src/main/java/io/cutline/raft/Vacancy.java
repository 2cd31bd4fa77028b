package io.cutline.raft;

import io.cutline.core.rpc.Rpc;
import io.cutline.core.wire.Since;
import io.cutline.raft.recovery.LogView;
import io.cutline.raft.recovery.Voters;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;

/**
 * The time between a leader that has handed over and its heir. Only a leader that serves reveals writes, so until the heir does, the
 * old one knows of all that were revealed. Thread-safe. See journal/bugs/leads-handed-back.md.
 *
 * <p>Every voter is asked. If none has seen a term beyond the next, only that term can have a leader, which is one of them. Each
 * knows whether it has served in it, since after a restart it is trusted only in a term that another leads.
 */
final class Vacancy {
    /** @param incumbent the only nonce under which the node may answer */
    @Since(8)
    public record Question(UUID group, long term, Optional<Long> incumbent) {}

    @Since(8)
    public record Answer(boolean agrees) {}

    static final Rpc<Question, Answer> ASK = Rpc.of("raft.vacancy", Rpc.Lane.CONTROL, Question.class, Answer.class);

    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** None of it may change meanwhile. A write that has failed may be in the heir's log, and no cut may pass it. */
    private record Legacy(long term, Voters voters, Map<String, Long> nonces, long failedWrites) {}

    private final Wiring wiring;
    private final LogView log;
    private final Proposals proposals;
    private final AtomicLong servedTerm = new AtomicLong(-1);
    private final AtomicReference<Optional<Legacy>> legacy = new AtomicReference<>(Optional.empty());

    Vacancy(Wiring wiring, LogView log, Proposals proposals) {
        this.wiring = wiring;
        this.log = log;
        this.proposals = proposals;
    }

    /** Before anyone is told that this replica leads in that term. */
    void noteServing(long term) {
        if (servedTerm.get() < term) {
            servedTerm.accumulateAndGet(term, Math::max);
        }
    }

    /** Before the leader of that term tells its heir to stand. False if its lead is over already, which may have failed writes. */
    boolean beginUnless(BooleanSupplier isOver, long term) {
        Legacy left = legacyOf(term);
        if (isOver.getAsBoolean()) {
            return false;
        }
        legacy.set(Optional.of(left).filter(_ -> servedTerm.get() == term));
        return true;
    }

    private Legacy legacyOf(long term) {
        return new Legacy(term, log.voters(), wiring.gate().incumbents().nonces(), proposals.failed());
    }

    /** As {@link LeaderLog#handedOverTerm}. */
    OptionalLong term() {
        return legacy.get().stream().mapToLong(Legacy::term).findAny();
    }

    /** As {@link LeaderLog#confirmVacancy}. The first voter that objects or is silent ends it for good. */
    CompletableFuture<Boolean> confirm(long term) {
        Optional<Legacy> left = legacy.get();
        CompletableFuture<Boolean> confirmed = left.filter(legacyOf(term)::equals)
                .map(this::askVoters)
                .orElseGet(() -> CompletableFuture.completedFuture(false));
        return confirmed.thenApply(stands -> {
            if (!stands) {
                legacy.compareAndSet(left, Optional.empty());
            }
            return stands;
        });
    }

    private CompletableFuture<Boolean> askVoters(Legacy left) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        List<String> voters = left.voters().all();
        AtomicInteger awaited = new AtomicInteger(voters.size());
        for (String voter : voters) {
            var question = new Question(
                    wiring.group(),
                    left.term(),
                    Optional.ofNullable(left.nonces().get(voter)));
            CompletableFuture<Answer> reply = voter.equals(wiring.transport().self())
                    ? answer(question)
                    : wiring.transport().call(voter, ASK, question, TIMEOUT);
            reply.whenComplete((answer, failure) -> {
                if (failure != null || !answer.agrees()) {
                    result.complete(false);
                } else if (awaited.decrementAndGet() == 0) {
                    result.complete(true);
                }
            });
        }
        return result;
    }

    CompletableFuture<Answer> answer(Question question) {
        return CompletableFuture.completedFuture(new Answer(wiring.gate().isTrustedAs(question.incumbent())
                && log.term() <= question.term() + 1
                && servedTerm.get() <= question.term()));
    }
}
