package io.cutline.exec.coordinator;

import io.cutline.exec.exchange.RemoteWork;
import io.cutline.plan.algebra.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Some questions about shards, put in one call to each set of replicas. What one replica lacks is asked of the next. For one use. */
final class ShardInquiry<Q, T> {
    /** Puts some questions to the first of some nodes that answers, if any does. */
    interface Call<Q, T> {
        /** @param insists whether every replica has been asked in vain, so that one which is cold should answer once it can */
        CompletableFuture<Optional<RemoteWork.Answer<List<Optional<T>>>>> ask(
                List<String> nodes, List<Q> questions, boolean insists);
    }

    private final List<Q> questions;
    private final Call<Q, T> call;
    private final boolean mayBeDeclined;
    private final BiPredicate<Q, T> saysNothing;
    private final List<Optional<T>> answers;

    /**
     * @param mayBeDeclined whether a replica that is cold gives no answer unless the call insists
     * @param saysNothing whether an answer is that of a replica which lags
     */
    ShardInquiry(List<Q> questions, Call<Q, T> call, boolean mayBeDeclined, BiPredicate<Q, T> saysNothing) {
        this.mayBeDeclined = mayBeDeclined;
        this.questions = questions;
        this.call = call;
        this.saysNothing = saysNothing;
        answers =
                Collections.synchronizedList(new ArrayList<>(Collections.nCopies(questions.size(), Optional.empty())));
    }

    /** Ends with an answer for each question, which is empty if no replica had one. */
    CompletableFuture<List<Optional<T>>> start(Function<Q, List<String>> replicasOf) {
        Map<List<String>, List<Integer>> byReplicas = IntStream.range(0, questions.size())
                .boxed()
                .collect(Collectors.groupingBy(at -> replicasOf.apply(questions.get(at))));
        return CompletableFuture.allOf(byReplicas.entrySet().stream()
                        .map(some -> ask(some.getKey(), some.getValue()))
                        .toArray(CompletableFuture[]::new))
                .thenApply(_ -> List.copyOf(answers));
    }

    private CompletableFuture<Void> ask(List<String> nodes, List<Integer> positions) {
        return ask(nodes, positions, false)
                .thenCompose(_ -> ask(
                        nodes,
                        Lists.filter(
                                positions,
                                at -> mayBeDeclined && answers.get(at).isEmpty()),
                        true));
    }

    private CompletableFuture<Void> ask(List<String> nodes, List<Integer> positions, boolean insists) {
        if (nodes.isEmpty() || positions.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return call.ask(nodes, Lists.map(positions, questions::get), insists)
                .thenCompose(given -> given.map(answer -> ask(
                                Lists.filter(nodes, node -> !node.equals(answer.node())),
                                take(positions, answer.reply()),
                                insists))
                        .orElseGet(() -> CompletableFuture.completedFuture(null)));
    }

    /** Gives the positions for which the replica had nothing. */
    private List<Integer> take(List<Integer> positions, List<Optional<T>> given) {
        List<Integer> lacking = new ArrayList<>();
        for (int i = 0; i < positions.size(); i++) {
            Optional<T> answer = given.get(i);
            if (answer.isPresent()) {
                answers.set(positions.get(i), answer);
            }
            if (answer.isEmpty() || saysNothing.test(questions.get(positions.get(i)), answer.get())) {
                lacking.add(positions.get(i));
            }
        }
        return lacking;
    }
}
