package io.cutline.sql.session;

import com.google.common.hash.Hashing;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.WireLevel;
import io.cutline.sql.session.CutKeyKeeper.Answer;
import io.cutline.sql.session.CutKeyKeeper.Proposal;
import io.cutline.sql.session.CutKeyKeeper.Question;
import io.cutline.sql.session.CutKeyKeeper.Vote;
import io.cutline.sql.session.KeeperLineage.KeeperSet;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Gives the statements of one key one cut, on any node. A statement reads only a cut for which most {@link CutKeyKeeper keepers} have
 * voted, and proposes its own where they have none. That alone makes it safe. The rest keeps the votes from being split, which would cost
 * a wait until their window ends. Thread-safe. See journal/cut-keys.md.
 */
public final class CutKeys {
    /** A cut can be recalled for 30 s after its last use. */
    static final Duration LONGEST_WINDOW = Duration.ofSeconds(25);

    /** Beyond the window, by when split votes have run out and new keepers have begun. */
    private static final Duration GIVE_UP_AFTER = Duration.ofSeconds(5);

    private static final Duration RETRY_AFTER = Duration.ofMillis(100);

    private final Transport transport;
    private final Scheduler scheduler;
    private final Supplier<KeeperSet> keepers;

    /** @param keepers the metadata's voters. Most of them are up while there are cuts, and they seldom change */
    CutKeys(Transport transport, Scheduler scheduler, Supplier<KeeperSet> keepers) {
        this.transport = transport;
        this.scheduler = scheduler;
        this.keepers = keepers;
    }

    /**
     * Begins to vote, whenever this node is among the keepers.
     *
     * @param nextCut gives the id of a cut that is made after the call
     */
    void keep(Supplier<CompletableFuture<Long>> nextCut) {
        new CutKeyKeeper(transport, scheduler, keepers, nextCut).start();
    }

    /**
     * The id of the cut that this user's key stands for.
     *
     * @param newestId of the cuts that would suit this statement, for a later try. Keepers take none that is older than the key's last
     */
    CompletableFuture<Long> agree(String user, long ofUser, Duration window, long proposedId, LongSupplier newestId) {
        WireLevel.require(WireLevel.of(Question.class), "a cut key");
        long key = Hashing.murmur3_128()
                .newHasher()
                .putLong(ofUser)
                .putUnencodedChars(user)
                .hash()
                .asLong();
        var attempt = new Attempt(
                key,
                Hashing.murmur3_128().hashUnencodedChars(user).asLong(),
                new Vote(proposedId, window.toMillis(), 0),
                0,
                newestId,
                scheduler.nanoTime() + window.plus(GIVE_UP_AFTER).toNanos(),
                new CompletableFuture<>());
        tryToAgree(attempt);
        return attempt.outcome();
    }

    /** @param closedCut of a vote that one keeper still shows, though others have seen its window run out */
    private record Attempt(
            long key,
            long user,
            Vote own,
            long closedCut,
            LongSupplier newestId,
            long deadlineNanos,
            CompletableFuture<Long> outcome) {
        Attempt renewed(long closed) {
            Vote newest = new Vote(Math.max(own.cutId(), newestId.getAsLong()), own.windowMillis(), 0);
            return new Attempt(key, user, newest, Math.max(closedCut, closed), newestId, deadlineNanos, outcome);
        }
    }

    private void tryToAgree(Attempt attempt) {
        Poll look = new Poll(new LinkedHashMap<>());
        keepers.get().names().forEach(keeper -> look.answers().put(keeper, ask(keeper, attempt, Optional.empty())));
        look.until(poll -> poll.chosen().isPresent()
                        || poll.isMost(poll.ableToCast(attempt.own()).size()))
                .thenCompose(_ -> look.chosen().isPresent()
                        ? CompletableFuture.completedFuture(look)
                        : voteToSpread(look, attempt)
                                .thenCompose(vote -> vote.map(each -> spread(each, look, attempt))
                                        .orElseGet(() -> CompletableFuture.completedFuture(look))))
                .whenComplete((poll, failure) -> conclude(
                        attempt,
                        failure == null ? poll.chosen() : Optional.empty(),
                        failure == null ? closedCutIn(poll, attempt) : 0,
                        failure));
    }

    /** The cut of a vote that some keeper could have taken up, and has not. Otherwise 0. */
    private static long closedCutIn(Poll poll, Attempt attempt) {
        long unmoved = poll.ableToCast(attempt.own()).values().stream()
                .filter(answer -> answer.vote().isEmpty())
                .count();
        return unmoved > 0 && !poll.isMost(poll.votes().size())
                ? poll.votes().stream().mapToLong(Vote::cutId).max().orElse(0)
                : 0;
    }

    private void conclude(Attempt attempt, Optional<Long> chosen, long closedCut, Throwable failure) {
        if (chosen.isPresent()) {
            attempt.outcome().complete(chosen.get());
        } else if (failure != null
                && failure.getCause() instanceof CutlineException refusal
                && refusal.code() == ErrorCode.OVERLOADED) {
            attempt.outcome().completeExceptionally(refusal);
        } else if (scheduler.nanoTime() - attempt.deadlineNanos() > 0) {
            attempt.outcome()
                    .completeExceptionally(ErrorCode.UNAVAILABLE.error(
                            "cutline.cut_key needs most of ",
                            keepers.get().names(),
                            " to agree on a cut, and they do not"));
        } else if (!attempt.outcome().isDone()) {
            scheduler.schedule(RETRY_AFTER, () -> tryToAgree(attempt.renewed(closedCut)));
        }
    }

    /** One that has been cast, or else what one keeper makes of this statement's. Statements that race mostly ask the same one. */
    private CompletableFuture<Optional<Vote>> voteToSpread(Poll look, Attempt attempt) {
        Map<String, Answer> able = look.ableToCast(attempt.own());
        Optional<Vote> cast = look.votes().stream()
                .filter(vote -> vote.cutId() > attempt.closedCut())
                .max(Comparator.comparingLong(Vote::cutId))
                // It must not pass for a new one, even if its keeper's clock stands still.
                .map(vote -> new Vote(vote.cutId(), vote.windowMillis(), Math.max(1, vote.openForMillis())));
        return able.entrySet().stream()
                .filter(_ -> cast.isEmpty() && look.isMost(able.size()))
                .filter(each -> each.getValue().vote().isEmpty())
                .findFirst()
                .map(first -> propose(first.getKey(), first.getValue(), attempt.own(), attempt)
                        .thenApply(Answer::vote))
                .orElseGet(() -> CompletableFuture.completedFuture(cast));
    }

    private CompletableFuture<Poll> spread(Vote vote, Poll look, Attempt attempt) {
        Poll poll = new Poll(new LinkedHashMap<>());
        look.answers()
                .forEach((keeper, answer) ->
                        poll.answers().put(keeper, answer.thenCompose(last -> propose(keeper, last, vote, attempt))));
        return poll.until(each -> each.chosen().isPresent());
    }

    private CompletableFuture<Answer> propose(String keeper, Answer last, Vote vote, Attempt attempt) {
        return ask(keeper, attempt, Optional.of(new Proposal(vote, last.nanos())));
    }

    private CompletableFuture<Answer> ask(String keeper, Attempt attempt, Optional<Proposal> proposal) {
        return transport.call(
                keeper, CutKeyKeeper.ASK, new Question(attempt.key(), proposal, attempt.user()), CutKeyKeeper.PATIENCE);
    }

    /** A call to each keeper. */
    private record Poll(Map<String, CompletableFuture<Answer>> answers) {
        /** Completes once that holds, or every call has ended. */
        CompletableFuture<Poll> until(Predicate<Poll> enough) {
            CompletableFuture<Poll> done = new CompletableFuture<>();
            Runnable check = () -> {
                if (answers.values().stream().allMatch(Future::isDone) || enough.test(this)) {
                    done.complete(this);
                }
            };
            answers.values().forEach(answer -> answer.whenComplete((_, _) -> check.run()));
            check.run();
            return done;
        }

        boolean isMost(long count) {
            return count > answers.size() / 2;
        }

        Map<String, Answer> heard() {
            Map<String, Answer> heard = new LinkedHashMap<>();
            answers.forEach((keeper, answer) -> {
                if (answer.state() == Future.State.SUCCESS) {
                    heard.put(keeper, answer.resultNow());
                }
            });
            List<Answer> all = List.copyOf(heard.values());
            heard.entrySet().removeIf(each -> !counts(each.getKey(), each.getValue(), all));
            return heard;
        }

        /** Not if it is of other keepers, or if one of them knows another process on its node. Below wire level 10 none says. */
        private boolean counts(String keeper, Answer answer, List<Answer> all) {
            long process = answer.processes().getOrDefault(keeper, 0L);
            return answer.processes().isEmpty()
                    || (answer.processes().keySet().equals(answers.keySet())
                            && all.stream()
                                    .map(other -> other.processes().getOrDefault(keeper, 0L))
                                    .allMatch(known -> known == 0 || known == process));
        }

        Map<String, Answer> ableToCast(Vote vote) {
            Map<String, Answer> able = heard();
            able.values().removeIf(answer -> answer.keeperForMillis() < vote.windowMillis());
            return able;
        }

        List<Vote> votes() {
            return heard().values().stream()
                    .flatMap(answer -> answer.vote().stream())
                    .toList();
        }

        Optional<Long> chosen() {
            return votes().stream()
                    .collect(Collectors.groupingBy(Vote::cutId, Collectors.counting()))
                    .entrySet()
                    .stream()
                    .filter(count -> isMost(count.getValue()))
                    .map(Map.Entry::getKey)
                    .findAny();
        }
    }
}
