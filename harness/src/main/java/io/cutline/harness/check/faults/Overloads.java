package io.cutline.harness.check.faults;

import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Promise;
import io.cutline.harness.local.LocalCluster;
import io.cutline.harness.local.Rig;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** The stories of promise 9. The usual clients go on beside each, and the judge looks at what they got. */
record Overloads(Rig rig, Notebook notebook, Duration length) {
    /** The 5 s in which the cluster must be well again, and as long again to see that it is. */
    private static final Duration AFTERMATH = Duration.ofSeconds(10);

    private static final Duration RECOVERY_PATIENCE = Duration.ofMinutes(2);

    void floodWithQueries() {
        List<Integer> all = IntStream.range(0, cluster().nodes().size()).boxed().toList();
        new QueryFlood(cluster(), notebook)
                .through(all)
                .untilMeasuredRight(Event.Excess.QUERIES, () -> notebook.sleep(length), this::note);
        Recovery.awaitAndDelete(cluster().nodes(), 0, QueryFlood.INDEX);
    }

    void floodWithWrites() {
        var flood = new WriteFlood(cluster(), notebook);
        flood.during(() -> notebook.sleep(length), this::note);
        Recovery.await(cluster().nodes(), List.of(WriteFlood.INDEX));
        flood.lookForMarkers();
        cluster().rest(0).delete("/" + WriteFlood.INDEX).require();
    }

    /** The flood ends only when the victim has its replicas back. Its rate is not judged, since a node is missing. */
    void wipeDuringFlood(int victim, List<Integer> others) {
        new QueryFlood(cluster(), notebook).through(others).during(Event.Excess.QUERIES, () -> {
            cluster().kill(victim);
            cluster().wipeDisk(victim);
            cluster().startNode(victim);
            notebook.add(new Event.Trial(Promise.NO_COLLAPSE, "recoveries in a flood", 1, awaitGreen(victim)));
        });
        requireRunning();
        Recovery.awaitAndDelete(cluster().nodes(), 0, QueryFlood.INDEX);
    }

    private List<String> awaitGreen(int node) {
        try {
            cluster().rest(node).awaitGreen(RECOVERY_PATIENCE);
            return List.of();
        } catch (IllegalStateException e) {
            return List.of(e.getMessage());
        }
    }

    void stallClients(int node) {
        new StalledClients(cluster().node(node), node, notebook).stayFor(length);
        requireRunning();
    }

    private void note(Event.Flood flood) {
        notebook.add(flood);
        notebook.clock().sleepUntil(flood.to() + AFTERMATH.toNanos());
        requireRunning();
    }

    private void requireRunning() {
        List<String> ended = IntStream.range(0, cluster().nodes().size())
                .filter(node -> !rig.isRunning(node))
                .mapToObj("node %d ended under overload"::formatted)
                .toList();
        notebook.add(new Event.Trial(Promise.NO_COLLAPSE, "overloads", 1, ended));
        if (!ended.isEmpty()) {
            throw new IllegalStateException(ended.getFirst());
        }
    }

    private LocalCluster cluster() {
        return rig.cluster();
    }
}
