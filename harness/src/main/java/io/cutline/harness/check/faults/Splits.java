package io.cutline.harness.check.faults;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.check.probe.Probes;
import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Promise;
import io.cutline.harness.local.Rig;
import io.cutline.harness.workload.Table;
import io.cutline.tools.client.Node;
import io.cutline.tools.client.RestClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/** Raises the {@code number_of_groups} of the indices that are being written and read, for as long as they have shards to divide. */
public record Splits(List<Node> nodes, Notebook notebook, RandomGenerator random) {
    private static final List<String> INDICES =
            List.of(Probes.LEFT, Probes.RIGHT, Table.ORDERS.index(), Table.SUPPLIERS.index());
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration BACK_OFF = Duration.ofMillis(200);
    private static final Duration LOOK_EVERY = Duration.ofMillis(2);

    /** Groups are sealed at multiples of this, so each gets one split. */
    private static final Duration ROUND = Duration.ofSeconds(5);

    /** When a fault may fall, counted from the first seal. */
    public enum Window {
        /** About as long as a split takes, so on any of its steps. */
        WHOLE("split+", 1_000),

        /** While writes wait for the metadata to list the children. */
        SEALED("seal+", 400);

        final String prefix;
        private final int millis;

        Window(String prefix, int millis) {
            this.prefix = prefix;
            this.millis = millis;
        }
    }

    private record Layout(int shards, int groups, int wanted) {}

    /** Splits one index after another until the run is over, whatever faults come. */
    public void keepSplitting() {
        int asked = 0;
        for (int turn = 0; !notebook.isOver(); turn++) {
            asked += raise(INDICES.get(turn % INDICES.size()), 1);
            notebook.sleep(ROUND);
        }
        awaitAll(asked);
    }

    /** Splits every index, and runs {@code blow} a moment after the first group is sealed. Returns when all splits have ended. */
    void strike(Rig rig, Window window, Runnable blow) {
        long sealed = rig.timesLogged("Sealing group");
        int asked = INDICES.stream()
                .mapToInt(index -> raise(index, random.nextInt(1, 3)))
                .sum();
        if (asked == 0) {
            throw new IllegalStateException("no index has shards left to divide; give more with --probe-shards");
        }
        for (long end = notebook.now() + PATIENCE.toNanos();
                rig.timesLogged("Sealing group") == sealed;
                notebook.sleep(LOOK_EVERY)) {
            if (notebook.now() > end) {
                throw new IllegalStateException("no group was sealed for " + PATIENCE);
            }
        }
        notebook.sleep(Duration.ofMillis(random.nextInt(window.millis)));
        blow.run();
        awaitAll(asked);
    }

    /** Says by how many groups it raised the number. It leaves alone an index that is still splitting. */
    private int raise(String index, int most) {
        Layout layout = layoutOf(index);
        int more = layout.groups() < layout.wanted() ? 0 : Math.min(most, layout.shards() - layout.groups());
        String settings = "{\"number_of_groups\": " + (layout.groups() + more) + "}";
        return more > 0
                        && anyNode()
                                .attempt("PUT", "/" + index + "/_settings", settings)
                                .ok()
                ? more
                : 0;
    }

    private void awaitAll(int asked) {
        long end = notebook.now() + PATIENCE.toNanos();
        List<String> unfinished = new ArrayList<>(INDICES);
        while (!unfinished.isEmpty() && notebook.now() < end) {
            LockSupport.parkNanos(BACK_OFF.toNanos());
            unfinished.removeIf(index -> {
                Layout layout = layoutOf(index);
                return layout.groups() == layout.wanted();
            });
        }
        notebook.add(new Event.Trial(
                Promise.RECOVERS,
                "groups gained by splits",
                asked,
                unfinished.stream()
                        .map(index -> index + " did not finish splitting: " + layoutOf(index))
                        .toList()));
    }

    private Layout layoutOf(String index) {
        long end = notebook.now() + PATIENCE.toNanos();
        RestClient.Response response = anyNode().attempt("GET", "/" + index + "/_settings", "");
        while (!response.ok() && notebook.now() < end) {
            LockSupport.parkNanos(BACK_OFF.toNanos());
            response = anyNode().attempt("GET", "/" + index + "/_settings", "");
        }
        JsonNode settings = response.require().requiredAt("/" + index + "/settings/index");
        int groups = settings.required("current_groups").asInt();
        return new Layout(
                settings.required("number_of_shards").asInt(),
                groups,
                settings.required("number_of_groups").asInt(groups));
    }

    private RestClient anyNode() {
        return nodes.get(random.nextInt(nodes.size())).rest().withTimeout(TIMEOUT);
    }
}
