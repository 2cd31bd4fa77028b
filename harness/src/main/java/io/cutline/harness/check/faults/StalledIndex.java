package io.cutline.harness.check.faults;

import io.cutline.harness.check.probe.Probes;
import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Position;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.Cut;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.util.Threads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * An index with two copies can still be read when one is away, but gets no new cut. A connection that has read a newer
 * cut of another index must then not be given the old one, which alone covers both.
 */
record StalledIndex(LocalCluster cluster, Notebook notebook) {
    private static final String INDEX = "check_stalled";
    private static final String LIVE = "SELECT count(*) FROM " + Probes.LEFT;
    private static final String BOTH = LIVE + " UNION ALL SELECT count(*) FROM " + INDEX;
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Duration GAP = Duration.ofMillis(100);

    /** @param absence takes one node away for a while */
    void readDuring(Runnable absence, int witness) {
        Probes.createIndex(cluster.rest(witness), INDEX, 2 * cluster.nodes().size(), 1);
        Recovery.await(cluster.nodes(), List.of(INDEX));
        CompletableFuture<Void> over = Threads.start(absence);
        while (!over.isDone()) {
            cluster.rest(witness).withTimeout(TIMEOUT).onOneConnection(client -> converse(client, witness));
        }
        over.join();
        Recovery.awaitAndDelete(cluster.nodes(), witness, INDEX);
    }

    /** An error, or no answer, breaks no promise here. */
    private void converse(RestClient client, int node) {
        List<Position> cuts = new ArrayList<>();
        for (String query : List.of(BOTH, LIVE, BOTH)) {
            notebook.sleep(GAP);
            RestClient.Response response =
                    client.attempt("POST", "/_sql", Json.write(Map.of("query", query, "explain_cut", true)));
            if (!response.ok()) {
                break;
            }
            cuts.add(Position.parse(Cut.of(response.json().required("cut")).seqNos()));
        }
        notebook.add(new Event.Conversation(node, cuts));
    }
}
