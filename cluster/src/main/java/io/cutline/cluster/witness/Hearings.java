package io.cutline.cluster.witness;

import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Since;
import io.cutline.net.relay.Tree;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A node's part in a hearing, by which the metadata's leader asks every node what it has witnessed, and groups' leaders whether they have it.
 * The question goes down a tree, and relays merge the answers. Runs only on the scheduler's thread.
 */
public final class Hearings {
    /** An answer that comes too late for its hearing is still taken for so long, and passed on in a later one. */
    private static final Duration CALL_LIMIT = Duration.ofSeconds(20);

    /** How much longer than a leaf a relay may take, since it has to wait for its own. */
    private static final Duration RELAY_ALLOWANCE = Duration.ofMillis(300);

    /** @param leadership drawn at random for each term of the metadata's leader, since old disks use a term's number again */
    @Since(value = 9, early = true)
    record Id(long leadership, long number) {}

    /** All that was said in that hearing is stored, but for what these nodes said. */
    @Since(value = 9, early = true)
    record Stored(Id hearing, List<String> unheard) {}

    /**
     * @param below the nodes that the receiver asks in turn
     * @param toJudge by node, the stored entries of its groups that no leader has yet been found to have
     */
    @Since(value = 9, early = true)
    record Question(
            Id id, long patienceNanos, Optional<Stored> stored, List<String> below, Map<String, Testimony> toJudge) {
        Question toward(Tree.Branch branch) {
            Map<String, Testimony> theirs = new LinkedHashMap<>();
            nodesOf(branch).filter(toJudge::containsKey).forEach(node -> theirs.put(node, toJudge.get(node)));
            return new Question(id, patienceNanos, stored, List.copyOf(branch.below()), theirs);
        }
    }

    @Since(value = 9, early = true)
    record Answer(Testimony testimony, Verdicts verdicts, List<String> unheard) {
        static final Answer NONE = new Answer(Testimony.NONE, Verdicts.NONE, List.of());

        Answer plus(Answer other) {
            List<String> neither = new ArrayList<>(unheard);
            neither.addAll(other.unheard);
            return new Answer(testimony.plus(other.testimony), verdicts.plus(other.verdicts), neither);
        }
    }

    private record Said(Id hearing, Testimony testimony) {}

    private static final Rpc<Question, Answer> HEAR =
            Rpc.of("witness.hear", Rpc.Lane.CONTROL, Question.class, Answer.class);

    private final Transport transport;
    private final Scheduler scheduler;
    private final Witness witness;
    private final Supplier<Testimony> ofOnlyVoters;
    private final Function<Testimony, CompletableFuture<Verdicts>> judge;
    private final Tree tree;
    private Optional<Said> said = Optional.empty();

    /**
     * @param ofOnlyVoters gives what the only voters here say of themselves
     * @param judge holds the testimony against the replicas that lead here
     */
    public Hearings(
            Transport transport,
            Scheduler scheduler,
            Witness witness,
            Supplier<Testimony> ofOnlyVoters,
            Function<Testimony, CompletableFuture<Verdicts>> judge,
            Tree tree) {
        this.transport = transport;
        this.scheduler = scheduler;
        this.witness = witness;
        this.ofOnlyVoters = ofOnlyVoters;
        this.judge = judge;
        this.tree = tree;
        transport.serve(
                HEAR,
                (_, question) -> CompletableFuture.completedFuture(question).thenComposeAsync(this::answer, scheduler));
    }

    private CompletableFuture<Answer> answer(Question question) {
        Testimony own = testify(question);
        // A leader that waits for a quorum must not keep this node's testimony back. It is asked again in the next
        // hearing.
        CompletableFuture<Verdicts> verdicts = within(
                        Duration.ofNanos(question.patienceNanos() / 2),
                        judge.apply(question.toJudge().getOrDefault(transport.self(), Testimony.NONE)))
                .thenApply(given -> given.orElse(Verdicts.NONE));
        return verdicts.thenCombine(
                ask(question.below(), question), (given, below) -> new Answer(own, given, List.of()).plus(below));
    }

    /** A node may be asked twice in one hearing, and either answer may be the one that is stored. The later has all of the first. */
    private Testimony testify(Question question) {
        question.stored()
                .filter(stored -> !stored.unheard().contains(transport.self()))
                .flatMap(stored -> said.filter(last -> last.hearing().equals(stored.hearing())))
                .ifPresent(last -> witness.noteStored(last.testimony()));
        if (said.filter(last -> last.hearing().leadership() == question.id().leadership())
                .isEmpty()) {
            witness.doubtStored();
        }
        ofOnlyVoters.get().byGroup().forEach((group, entries) -> entries.forEach(entry -> witness.saw(group, entry)));
        Testimony own = witness.testify();
        if (said.filter(last -> last.hearing().equals(question.id())).isEmpty()) {
            said = Optional.of(new Said(question.id(), own));
        }
        return own;
    }

    /** Never fails. Each of the nodes has either testified after this call began, or is named as unheard. */
    CompletableFuture<Answer> ask(List<String> nodes, Question question) {
        return tree.branches(nodes).stream()
                .map(branch -> ask(branch, question))
                .reduce(CompletableFuture.completedFuture(Answer.NONE), (a, b) -> a.thenCombine(b, Answer::plus));
    }

    /** A relay that is silent has said nothing of the nodes below it, and one that reaches none of them may itself be cut off. */
    private CompletableFuture<Answer> ask(Tree.Branch branch, Question question) {
        Duration patience = Duration.ofNanos(question.patienceNanos())
                .plus(branch.below().isEmpty() ? Duration.ZERO : RELAY_ALLOWANCE);
        CompletableFuture<Answer> call = transport.call(branch.head(), HEAR, question.toward(branch), CALL_LIMIT);
        return within(patience, call).thenCompose(prompt -> {
            if (prompt.isEmpty()) {
                call.thenAccept(late -> witness.heard(late.testimony()));
            }
            Answer heard = prompt.orElseGet(() ->
                    new Answer(Testimony.NONE, Verdicts.NONE, nodesOf(branch).toList()));
            if (branch.below().isEmpty() || !heard.unheard().containsAll(branch.below())) {
                return CompletableFuture.completedFuture(heard);
            }
            List<String> head = prompt.isEmpty() ? List.of(branch.head()) : List.of();
            return ask(branch.below(), question).thenApply(new Answer(heard.testimony(), heard.verdicts(), head)::plus);
        });
    }

    /** Empty if it fails or takes longer. Completes on the scheduler's thread, and cancels nothing. */
    private <T> CompletableFuture<Optional<T>> within(Duration patience, CompletableFuture<T> outcome) {
        CompletableFuture<Optional<T>> prompt = new CompletableFuture<>();
        Scheduler.Timer timer = scheduler.schedule(patience, () -> prompt.complete(Optional.empty()));
        outcome.whenCompleteAsync(
                (value, _) -> {
                    timer.cancel();
                    prompt.complete(Optional.ofNullable(value));
                },
                scheduler);
        return prompt;
    }

    private static Stream<String> nodesOf(Tree.Branch branch) {
        return Stream.concat(Stream.of(branch.head()), branch.below().stream());
    }
}
