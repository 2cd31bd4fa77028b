package io.cutline.harness.check;

import io.cutline.harness.check.faults.Recovery;
import io.cutline.harness.check.judge.Findings;
import io.cutline.harness.check.judge.Judge;
import io.cutline.harness.check.probe.Extra;
import io.cutline.harness.check.probe.Probes;
import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Period;
import io.cutline.harness.check.seen.Promise;
import io.cutline.harness.check.tools.Tools;
import io.cutline.tools.client.Node;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.client.Router;
import io.cutline.tools.util.Threads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** One check of a running, empty cluster: load it, let the faults come, and judge. */
final class Run {
    private final List<Node> nodes;
    private final LoadOptions load;
    private final long seed;
    private final Path dir;

    /** Whatever harms the cluster. It returns when the load should end. */
    interface Faults {
        void deal(Notebook notebook, Runnable awaitRecovery, IntConsumer readAllThrough) throws IOException;
    }

    Run(List<Node> nodes, LoadOptions load, long seed, Path dir) {
        this.nodes = nodes;
        this.load = load;
        this.seed = seed;
        this.dir = dir;
    }

    Findings under(Faults faults) throws IOException, SQLException {
        nodes.forEach(node -> node.rest().awaitGreen(Duration.ofMinutes(3)));
        var notebook = new Notebook();
        try (var router = new Router(nodes)) {
            var probes = new Probes(nodes, notebook);
            probes.createIndices(load.probeShards.orElse(nodes.size()), load.extras);
            var harborline = new Harborline(router, load, seed, dir.resolve("write-logs"), notebook);
            List<String> indices = Stream.concat(Probes.INDICES.stream(), harborline.indices().stream())
                    .toList();
            Runnable awaitRecovery = () -> Recovery.await(nodes, indices);
            awaitRecovery.run();
            CompletableFuture<Void> clients = start(probes, harborline, notebook);
            try {
                warmUp(notebook);
                faults.deal(notebook, awaitRecovery, harborline::readAllThrough);
                notebook.clock().stop();
                clients.join();
                awaitRecovery.run();
                probes.getAllAtLast();
                harborline.readAllAtLast();
                harborline.replay();
            } catch (IllegalStateException | UncheckedIOException | CompletionException | SQLException e) {
                // What was seen until then is still worth judging, once the writes under way are in the record too.
                notebook.clock().stop();
                clients.join();
                notebook.add(new Event.Trial(Promise.RECOVERS, "faults", 1, List.of(e.getMessage())));
                if (e.getMessage().contains(RestClient.LOST_WRITES)) {
                    // Such an index serves nothing, so no read can show what is missing.
                    notebook.add(new Event.Trial(
                            Promise.DURABLE, "losses that the cluster reports", 1, List.of(e.getMessage())));
                }
            }
            harborline.noteCuts();
        }
        return Judge.of(notebook.events(), !load.noTiming);
    }

    private CompletableFuture<Void> start(Probes probes, Harborline harborline, Notebook notebook) {
        var seeds = new SplittableRandom(seed).split();
        RandomGenerator forWrites = seeds.split();
        RandomGenerator forJoins = seeds.split();
        List<Runnable> clients =
                new ArrayList<>(probes.clients(seeds, load.cache != LoadOptions.Cache.OFF, load.extras));
        clients.add(() -> harborline.write(forWrites));
        clients.addAll(harborline.analysts(forJoins));
        if (load.extras.contains(Extra.TOOLS)) {
            clients.addAll(Tools.clients(nodes, notebook, dir, seeds.split()));
        }
        notebook.begin();
        return Threads.start(() -> Threads.runAll(clients));
    }

    private void warmUp(Notebook notebook) {
        System.out.printf(
                "Offering %s joins/s and %.0f writes/s from %s%n", load.joinRate, load.writeRate, Instant.now());
        notebook.sleep(Duration.ofSeconds(load.warmUpSeconds));
        notebook.add(new Event.Fault(new Period(Period.WARM_UP, OptionalInt.empty(), 0, notebook.now())));
    }
}
