package io.cutline.harness.check.faults;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.check.probe.Probes;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.local.Links.Condition;
import io.cutline.harness.local.LocalCluster;
import io.cutline.harness.local.Rig;
import io.cutline.tools.client.RestClient;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Faults on top of one another, with no time to recover between them. One node is drained and undrained meanwhile, so
 * with four nodes or more they also hit groups whose members are changing. No disk is harmed.
 */
record Storm(Rig rig, Notebook notebook, RandomGenerator random) {
    private static final int LONGEST_GAP_MILLIS = 2_000;
    private static final int LONGEST_DELAY_MILLIS = 300;
    private static final Duration PATIENCE = Duration.ofMinutes(5);
    private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(1);

    private enum Blow {
        KILL,
        PAUSE,
        CUT_LINK,
        SLOW_LINK,
        HEAL,
        DRAIN,
        UNDRAIN
    }

    void rage(int drained, Duration length) {
        LocalCluster cluster = rig.cluster();
        String drain = "/_nodes/" + cluster.node(drained).name() + "/_drain";
        List<Blow> blows = List.of(Blow.values());
        for (long end = notebook.now() + length.toNanos(); notebook.now() < end; pause()) {
            strike(blows.get(random.nextInt(blows.size())), drain);
        }
        rig.links().heal();
        cluster.nodes().forEach(node -> awaitGreenButForNewIndices(node.rest()));
        cluster.rest(0).delete(drain).require();
    }

    /** An index that is made while one of three nodes is drained has two replicas, rightly, until that is undone. */
    private void awaitGreenButForNewIndices(RestClient rest) {
        long deadline = notebook.now() + PATIENCE.toNanos();
        JsonNode health;
        do {
            health = rest.get("/_cluster/health?wait_for_status=green&timeout=1s")
                    .json();
            if (health.path("status").asText().equals("green") || onlyNewIndicesAreShort(health)) {
                return;
            }
        } while (notebook.now() < deadline);
        throw new IllegalStateException("not green %s after a storm: %s".formatted(PATIENCE, health));
    }

    private static boolean onlyNewIndicesAreShort(JsonNode health) {
        List<String> problems =
                health.path("problems").valueStream().map(JsonNode::asText).toList();
        return !problems.isEmpty()
                && problems.stream()
                        .allMatch(text -> text.startsWith("[" + Probes.NEW) && text.endsWith("2 of 3 replicas"));
    }

    private void strike(Blow blow, String drain) {
        LocalCluster cluster = rig.cluster();
        int node = random.nextInt(cluster.nodes().size());
        int other = (node + random.nextInt(1, cluster.nodes().size()))
                % cluster.nodes().size();
        switch (blow) {
            case KILL -> {
                List<Integer> victims = random.nextBoolean() ? List.of(node) : List.of(node, other);
                victims.forEach(cluster::kill);
                victims.forEach(cluster::startNode);
            }
            case PAUSE -> {
                cluster.pause(node);
                pause();
                cluster.resume(node);
            }
            case CUT_LINK -> rig.links().set(node, other, new Condition.Cut());
            case SLOW_LINK ->
                rig.links()
                        .set(node, other, new Condition.Slow(Duration.ofMillis(random.nextInt(LONGEST_DELAY_MILLIS))));
            case HEAL -> rig.links().heal();
            case DRAIN -> attempt(node, "PUT", drain);
            case UNDRAIN -> attempt(node, "DELETE", drain);
        }
    }

    private void attempt(int node, String method, String path) {
        try {
            rig.cluster().rest(node).withTimeout(ADMIN_TIMEOUT).send(method, path, "");
        } catch (UncheckedIOException _) {
            // In a storm the metadata often has no leader.
        }
    }

    private void pause() {
        notebook.sleep(Duration.ofMillis(random.nextInt(LONGEST_GAP_MILLIS)));
    }
}
