package io.cutline.server.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Voters that are cut off from a node look dead to it. The command may still reach them, and so asks them itself. */
final class LivingMajority {
    /** Health waits for an election that is under way. */
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    private LivingMajority() {}

    /** Throws if another voter of the node's cluster has a leader, and the node has none. One that has a leader decides for itself. */
    static void requireNone(RestClient node) throws IOException {
        Optional<JsonNode> cluster = clusterOf(node);
        Map<String, CompletableFuture<Boolean>> asked = new TreeMap<>();
        node.call("GET", "/_cluster/_other_voters", PATIENCE).path("http").forEachEntry((name, address) -> {
            var voter = new RestClient(address.asText(), node.login());
            asked.put(
                    name,
                    CompletableFuture.supplyAsync(
                            () -> clusterOf(voter).equals(cluster) && hasALeader(voter), Thread::startVirtualThread));
        });
        List<String> led = asked.keySet().stream()
                .filter(name -> asked.get(name).exceptionally(_ -> false).join())
                .toList();
        if (!led.isEmpty() && !hasALeader(node)) {
            throw new IOException("nothing was changed, since the metadata has a leader among nodes " + led + ", which "
                    + node.address()
                    + " cannot reach. Mend the network between them. To go on without those nodes, stop them first");
        }
    }

    private static Optional<JsonNode> clusterOf(RestClient node) {
        return node.poll("/").flatMap(identity -> identity.optional("cluster_uuid"));
    }

    private static boolean hasALeader(RestClient node) {
        try {
            return node.call("GET", "/_cluster/health", PATIENCE)
                    .path("discovered_cluster_manager")
                    .asBoolean();
        } catch (IOException _) {
            return false;
        }
    }
}
