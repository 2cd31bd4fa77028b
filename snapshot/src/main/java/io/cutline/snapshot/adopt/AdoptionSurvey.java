package io.cutline.snapshot.adopt;

import io.cutline.cluster.data.PreparedReplica;
import io.cutline.core.CutlineException;
import io.cutline.core.rpc.Transport;
import io.cutline.metadata.Adoption;
import io.cutline.metadata.ClusterState;
import io.cutline.snapshot.adopt.AdoptionCalls.Prepare;
import io.cutline.snapshot.adopt.AdoptionCalls.Prepared;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * The replicas of an earlier index that the nodes have prepared.
 *
 * @param silent the listed nodes that did not answer
 * @param troubles why, and the replicas that could not be read
 */
public record AdoptionSurvey(List<Copy> copies, List<String> silent, List<String> troubles) {
    public record Copy(Adoption.Source source, PreparedReplica replica) {
        boolean isForgotten() {
            return source.folder().startsWith("forgotten");
        }

        /** It was not serving when its index was deleted, so it may be on an old disk, or have been given up. */
        boolean missedTheDeletion() {
            return !isForgotten() && !replica.servedToTheEnd();
        }
    }

    /**
     * Blocks until each node that is up has finished, or failed to answer.
     *
     * @param from as in {@link Prepare}
     * @param check throws to stop the waiting
     */
    public static AdoptionSurvey take(
            Transport transport, ClusterState state, UUID source, UUID index, String from, Runnable check) {
        Map<String, Prepared> answers = new TreeMap<>();
        Map<String, String> failures = new TreeMap<>();
        List<String> nodes = new ArrayList<>(state.nodes().keySet());
        nodes.stream().filter(node -> !state.isUp(node)).forEach(node -> failures.put(node, "it is down"));
        Prepare order = new Prepare(source, index, from);
        for (nodes.removeAll(failures.keySet());
                !answers.keySet().containsAll(nodes);
                nodes.removeAll(failures.keySet())) {
            check.run();
            // Those that have finished are asked too, or they would take the adoption for abandoned.
            Map<String, CompletableFuture<AdoptionCalls.Progress>> calls = new TreeMap<>();
            nodes.forEach(
                    node -> calls.put(node, transport.call(node, AdoptionCalls.PREPARE, order, AdoptionCalls.TIMEOUT)));
            calls.forEach((node, call) -> {
                try {
                    call.join().prepared().ifPresent(prepared -> answers.put(node, prepared));
                } catch (CompletionException e) {
                    answers.remove(node);
                    failures.put(node, CutlineException.of(e).getMessage());
                }
            });
        }
        AdoptionSurvey survey =
                new AdoptionSurvey(new ArrayList<>(), List.copyOf(failures.keySet()), new ArrayList<>());
        failures.forEach((node, reason) -> survey.troubles.add("node " + node + " did not answer: " + reason));
        answers.forEach(survey::add);
        return survey;
    }

    private void add(String node, Prepared prepared) {
        prepared.replicas()
                .forEach((folder, replica) -> copies.add(new Copy(new Adoption.Source(node, folder), replica)));
        prepared.unreadable()
                .forEach((folder, reason) ->
                        troubles.add(new Adoption.Source(node, folder) + " cannot be read: " + reason));
    }
}
