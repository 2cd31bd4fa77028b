package io.cutline.tools.files;

import io.cutline.tools.client.Node;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.client.Router;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The nodes through which a command reaches an index. Any of them may fail. */
record Gateways(List<Node> nodes, String name) {
    private static final Duration GREETING = Duration.ofSeconds(10);
    private static final String NO_CLUSTER_YET = "_na_";

    /** Those that answer come first. */
    static Gateways ofOneCluster(List<String> http, String name) {
        List<Node> answering = new ArrayList<>();
        List<Node> silent = new ArrayList<>();
        Set<String> clusters = new TreeSet<>();
        for (String address : http) {
            Node node = new Node(address, 0, null, address, null);
            RestClient.Response greeting = node.rest().withTimeout(GREETING).attempt("GET", "/", "");
            (greeting.ok() ? answering : silent).add(node);
            if (greeting.ok()) {
                clusters.add(greeting.json().path("cluster_uuid").asText());
            }
        }
        clusters.remove(NO_CLUSTER_YET);
        if (clusters.size() > 1) {
            throw new IllegalStateException("--http names nodes of different clusters, so nothing was loaded");
        }
        answering.addAll(silent);
        return new Gateways(answering, name);
    }

    /**
     * Takes a step through one node after another, until one can, and goes round again while some say that they cannot yet. The step
     * must be safe to repeat.
     */
    <T> T throughAny(Function<RemoteIndex, T> step) {
        long deadline = System.nanoTime() + Importer.PATIENCE.toNanos();
        while (true) {
            List<RuntimeException> failures = new ArrayList<>();
            for (Node node : nodes) {
                try {
                    return step.apply(new RemoteIndex(node.rest(), name));
                } catch (UncheckedIOException | IllegalStateException e) {
                    failures.add(e);
                }
            }
            RuntimeException passing = failures.stream()
                    .filter(e -> e instanceof RestClient.Failure failure && failure.mayPass())
                    .findFirst()
                    .orElseThrow(failures::getFirst);
            if (System.nanoTime() - deadline > 0) {
                throw passing;
            }
            System.err.println("Trying again after " + passing.getMessage());
            LockSupport.parkNanos(Importer.LONGEST_PAUSE.toNanos());
        }
    }

    /** With those first that the router knows to be up. */
    Gateways upFirst(Router router) {
        return new Gateways(
                IntStream.range(0, router.nodes().size())
                        .boxed()
                        .sorted(Comparator.comparing(node -> !router.isUp(node)))
                        .map(router::node)
                        .toList(),
                name);
    }
}
