package io.cutline.harness.check.faults;

import io.cutline.harness.check.probe.Probes;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.local.LocalCluster;
import io.cutline.harness.workload.Table;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Indices that are being written and read gain and lose replicas, while one node is killed and its disk wiped. They
 * never have fewer than the three that the promises assume.
 */
record ReplicaChanges(LocalCluster cluster, Notebook notebook, RandomGenerator random) {
    private static final List<String> INDICES =
            List.of(Probes.LEFT, Probes.RIGHT, Table.ORDERS.index(), Table.SUPPLIERS.index());
    private static final int USUAL = 2;
    private static final int ROUNDS = 4;
    private static final int LONGEST_GAP_MILLIS = 1_500;
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration BACK_OFF = Duration.ofMillis(200);

    /** Each round ends green, so that only one disk is ever lost. The last ends with the usual number. */
    void dealTo(int victim, int witness) {
        int most = cluster.nodes().size() - 1;
        for (int round = 1; round <= ROUNDS; round++) {
            INDICES.forEach(index -> set(witness, index, random.nextInt(USUAL + 1, most + 1)));
            notebook.sleep(Duration.ofMillis(random.nextInt(LONGEST_GAP_MILLIS)));
            cluster.kill(victim);
            if (round % 2 == 0) {
                cluster.wipeDisk(victim);
            }
            for (String index : INDICES) {
                set(witness, index, round == ROUNDS ? USUAL : random.nextInt(USUAL, most + 1));
            }
            cluster.startNode(victim);
            cluster.awaitGreen();
            notebook.sleep(Duration.ofMillis(LONGEST_GAP_MILLIS));
        }
    }

    /** It may fail while the metadata elects a leader. */
    private void set(int node, String index, int replicas) {
        String path = "/" + index + "/_settings";
        String settings = "{\"number_of_replicas\": " + replicas + "}";
        long deadline = notebook.now() + PATIENCE.toNanos();
        var response = cluster.rest(node).attempt("PUT", path, settings);
        while (response.status() / 100 == 5 && notebook.now() < deadline) {
            notebook.sleep(BACK_OFF);
            response = cluster.rest(node).attempt("PUT", path, settings);
        }
        response.require();
    }
}
