package io.cutline.exec.scale;

import com.google.common.base.Splitter;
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
 * healthy:20}. Rates, prices and the recorded joins may change between phases. After {@code -} it reads more
 * of them from its input, since forming takes minutes. See harness/scripts/many-nodes/README.md.
 */
final class StandIn {
    private final Map<String, Integer> settings = new HashMap<>(
            Map.of("seed", 1, "nodes", 999, "coordinators", 58, "shards", 480, "cores", 1, "cold", 0, "progress", 0));
    private final List<RecordedJoin> recorded = new ArrayList<>();
    private final List<Figures> phases = new ArrayList<>();
    private final Path folder = Files.createTempDirectory("stand-in");
    private Optional<Clients> clients = Optional.empty();

    private StandIn() throws IOException {
        settings.putAll(Map.of("fan_out", Branching.DEFAULT.fanOut(), "joins", 300, "writes", 20_000));
        // With some seconds here, cold nodes start within those and greet the seeds, connections cost calls, and voters
        // are slow.
        settings.put("discover_within", 0);
        // What calls cost of the usual prices, and computing of what it did where the joins were recorded.
        settings.putAll(Map.of("call_percent", 100, "work_percent", 100, "settle", 0, "open_paths", 0));
        // The percent of machines whose hosts are crowded at a time, once the indices are open.
        settings.put("crowded", 0);
    }

    static void main(String[] arguments) throws IOException {
        StandIn run = new StandIn();
        for (String argument : arguments) {
            if (argument.equals("-")) {
                for (String line = IO.readln(); line != null; line = IO.readln()) {
                    Splitter.on(' ').omitEmptyStrings().split(line).forEach(run::take);
                }
            } else {
                run.take(argument);
            }
        }
        run.clients.orElseThrow().finish();
        System.out.println(run.phases.removeFirst());
        System.out.println("violations: " + run.clients.orElseThrow().violations);
        IOUtils.rm(run.folder);
    }

    private void take(String argument) {
        System.out.println("> " + argument);
        String[] parts = argument.split("[=:]", 2);
        if (parts[0].equals("replay")) {
            recorded.clear();
            recorded.addAll(RecordedJoin.read(Path.of(parts[1])));
        } else if (!argument.contains("=")) {
            clients = clients.or(() -> Optional.of(open()));
            Duration time = Duration.ofSeconds(Integer.parseInt(parts[1]));
            phases.add(clients.orElseThrow().offer(parts[0], time, settings.get("joins"), settings.get("writes")));
            if (phases.size() > 1) {
                System.out.println(phases.removeFirst());
            }
        } else if (settings.put(parts[0], Integer.parseInt(parts[1])) == null) {
            throw new IllegalArgumentException("there is no setting " + parts[0]);
        }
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

    private Clients open() {
        var shape = new SmallCluster.Shape(
                settings.get("nodes"),
                settings.get("coordinators"),
                settings.get("shards"),
                settings.get("cores"),
                new Branching(Branching.DEFAULT.treeAbove(), settings.get("fan_out")));
        SmallCluster cluster = new SmallCluster(settings.get("seed"), shape, folder);
        cluster.machines.forEach(machine -> machine.priceCallsAt(() -> settings.get("call_percent")));
        if (!recorded.isEmpty()) {
            cluster.replay = Optional.of(new Replay(cluster.sim, recorded, () -> settings.get("work_percent")));
        }
        if (settings.get("progress") > 0) {
            printEachSecond(cluster);
        }
        Figures figures = new Figures("forming and opening", cluster);
        Duration joined = settings.get("discover_within") > 0
                ? cluster.formByDiscovery(Duration.ofSeconds(settings.get("discover_within")))
                : cluster.form(settings.get("cold") > 0);
        List<Long> times = cluster.joinedNanos;
        System.out.printf(
                "half were listed at %.0f s, nine in ten at %.0f s, and the last at %.0f s%n",
                times.get(times.size() / 2) / 1e9, times.get(times.size() * 9 / 10) / 1e9, times.getLast() / 1e9);
        cluster.sim.run(Duration.ofSeconds(settings.get("settle")));
        Duration opened = cluster.open();
        figures.end();
        System.out.printf(
                "all joined after %d s, and had cuts of the indices %d s later; the busiest machine was %.0f%% busy%n",
                joined.toSeconds(), opened.toSeconds(), figures.busyPercent(1));
        cluster.machines.forEach(machine -> machine.openPathsFor(Duration.ofSeconds(settings.get("open_paths"))));
        if (settings.get("crowded") > 0) {
            cluster.machines.forEach(machine -> machine.shareHost(settings.get("seed"), () -> settings.get("crowded")));
        }
        return new Clients(cluster);
    }
}
