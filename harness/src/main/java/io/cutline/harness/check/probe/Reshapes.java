package io.cutline.harness.check.probe;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Promise;
import io.cutline.tools.client.Node;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.util.Threads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.Lock;
import java.util.random.RandomGenerator;

/** Reshapes two indices in turn, for ever: to other shards, groups and types, back, and forth again. */
public record Reshapes(List<Node> nodes, Notebook notebook, RandomGenerator random) implements Runnable {
    static final List<String> INDICES = List.of("check_reshaped_even", "check_reshaped_odd");

    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration LOOK_EVERY = Duration.ofMillis(50);
    private static final Duration LONGEST_WAIT_FOR_A_SEAL = Duration.ofSeconds(20);
    private static final int MOST_SHARDS = 7;
    private static final int MOST_SWITCHES = 8;
    private static final int NOT_FOUND = 404;

    /** Longer than a query that began before the last switch can take. */
    private static final String KEEP_OLD = "8s";

    /** Their tombstones outlast any run, so that a document's version only rises. */
    static void createIndices(RestClient rest) {
        INDICES.forEach(index -> rest.put("/" + index, """
                        {"settings": {"number_of_shards": 2, "number_of_replicas": 2, "gc_deletes": "7d"}, "mappings": {"properties":
                         {"writer": {"type": "long"}, "pair": {"type": "long"}, "step": {"type": "long"}}}}
                        """).require());
    }

    /** Returns just as an index is seen to be sealed, or after a while if none is. */
    public static void awaitSeal(RestClient rest, Notebook notebook) {
        long end = notebook.now() + LONGEST_WAIT_FOR_A_SEAL.toNanos();
        boolean isSealed = false;
        while (!isSealed && notebook.now() < end) {
            notebook.sleep(Duration.ofMillis(5));
            isSealed = rest.withTimeout(TIMEOUT)
                    .attempt("GET", "/_cat/reshapes?h=stage", "")
                    .body()
                    .contains("sealing");
        }
        notebook.add(new Event.Trial(Promise.RESHAPES, "faults dealt at a seal", isSealed ? 1 : 0, List.of()));
    }

    @Override
    public void run() {
        List<Runnable> each = new ArrayList<>();
        for (String index : INDICES) {
            RandomGenerator own = new SplittableRandom(random.nextLong());
            each.add(() -> keepReshaping(index, own));
        }
        Threads.runAll(each);
    }

    /** It goes by what it sees, so a request that fails needs no care. */
    private void keepReshaping(String index, RandomGenerator own) {
        String path = "/" + index + "/_reshape";
        String serving = "";
        int switchesLeft = 0;
        while (!notebook.isOver()) {
            notebook.sleep(LOOK_EVERY);
            RestClient rest = nodes.get(own.nextInt(nodes.size())).rest().withTimeout(TIMEOUT);
            RestClient.Response response = rest.attempt("GET", path, "");
            if (response.status() == NOT_FOUND) {
                switchesLeft = own.nextInt(MOST_SWITCHES / 2, MOST_SWITCHES + 1);
                begin(rest, path, own);
            } else if (response.ok()) {
                JsonNode now = response.json();
                String live = now.requiredAt("/live/uuid").asText();
                if (!serving.isEmpty() && !live.equals(serving)) {
                    switchesLeft--;
                    notebook.add(new Event.Trial(Promise.RESHAPES, "switches", 1, List.of()));
                }
                serving = live;
                String stage = now.required("stage").asText();
                if (stage.equals("stopped") || !now.required("misfits").isEmpty()) {
                    notebook.add(
                            new Event.Trial(Promise.RESHAPES, "switches", 1, List.of("a reshape has failed: " + now)));
                    return;
                } else if (stage.equals("keeping") && switchesLeft > 0) {
                    boolean isNew = now.required("serving").asText().equals("new");
                    var _ = rest.attempt("POST", path + (isNew ? "/_revert" : "/_switch"), "");
                }
            }
        }
    }

    private void begin(RestClient rest, String path, RandomGenerator own) {
        int shards = own.nextInt(1, MOST_SHARDS + 1);
        String body = """
                {"settings": {"number_of_shards": %d, "number_of_groups": %d}, "keep_old": "%s", "max_pause": "2s",
                 "mappings": {"properties": {"step": {"type": "%s"}}}}
                """.formatted(
                shards, own.nextInt(1, Math.min(shards, 3) + 1), KEEP_OLD, own.nextBoolean() ? "long" : "double");
        Lock creating = notebook.creations().readLock();
        creating.lock();
        try {
            var _ = rest.attempt("POST", path, body);
        } finally {
            creating.unlock();
        }
    }
}
