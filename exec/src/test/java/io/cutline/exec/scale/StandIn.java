package io.cutline.exec.scale;

import io.cutline.exec.exchange.Branching;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.lucene.util.IOUtils;

/**
 * Prints the figures of one simulated run. Each argument is a setting, such as {@code nodes=255}, or a phase and its seconds, such as {@code
 * healthy:20}. The rates may change between phases. See docs/internals/benchmark.md.
 */
final class StandIn {
    private StandIn() {}

    static void main(String[] arguments) throws IOException {
        Map<String, Integer> settings = new HashMap<>(Map.of(
                "seed",
                1,
                "nodes",
                999,
                "coordinators",
                58,
                "shards",
                480,
                "cores",
                1,
                "fan_out",
                Branching.DEFAULT.fanOut(),
                "cold",
                0,
                "progress",
                0,
                "joins",
                300,
                "writes",
                20_000));
        // With some seconds here, cold nodes start within those and greet the seeds, connections cost calls, and voters
        // are slow.
        settings.put("discover_within", 0);
        Path folder = Files.createTempDirectory("stand-in");
        Optional<Clients> clients = Optional.empty();
        List<Figures> phases = new ArrayList<>();
        System.out.println(String.join(" ", arguments));
        for (String argument : arguments) {
            String[] parts = argument.split("[=:]", 2);
            int number = Integer.parseInt(parts[1]);
            if (!argument.contains("=")) {
                clients = clients.or(() -> Optional.of(open(settings, folder)));
                phases.add(clients.orElseThrow()
                        .offer(parts[0], Duration.ofSeconds(number), settings.get("joins"), settings.get("writes")));
                if (phases.size() > 1) {
                    System.out.println(phases.removeFirst());
                }
            } else if (settings.put(parts[0], number) == null) {
                throw new IllegalArgumentException("there is no setting " + parts[0]);
            }
        }
        clients.orElseThrow().finish();
        System.out.println(phases.removeFirst());
        System.out.println("violations: " + clients.orElseThrow().violations);
        IOUtils.rm(folder);
    }

    private static void printEachSecond(SmallCluster cluster) {
        Figures second = new Figures("", cluster);
        cluster.sim.after(Duration.ofSeconds(1), () -> {
            second.end();
            System.out.printf(
                    "    %d s: %s; %s%n",
                    Duration.ofNanos(cluster.sim.nowNanos()).toSeconds(), second.machines(), second.calls());
            printEachSecond(cluster);
        });
    }

    private static Clients open(Map<String, Integer> settings, Path folder) {
        var shape = new SmallCluster.Shape(
                settings.get("nodes"),
                settings.get("coordinators"),
                settings.get("shards"),
                settings.get("cores"),
                new Branching(Branching.DEFAULT.treeAbove(), settings.get("fan_out")));
        SmallCluster cluster = new SmallCluster(settings.get("seed"), shape, folder);
        if (settings.get("progress") > 0) {
            printEachSecond(cluster);
        }
        Figures figures = new Figures("forming and opening", cluster);
        Duration joined = settings.get("discover_within") > 0
                ? cluster.formByDiscovery(Duration.ofSeconds(settings.get("discover_within")))
                : cluster.form(settings.get("cold") > 0);
        Duration opened = cluster.open();
        figures.end();
        System.out.printf(
                "all joined after %d s, and had cuts of the indices %d s later; the busiest machine was %.0f%% busy%n",
                joined.toSeconds(), opened.toSeconds(), figures.busyPercent(1));
        return new Clients(cluster);
    }
}
