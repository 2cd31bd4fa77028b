package io.cutline.harness.bench;

import io.cutline.harness.load.Schedule;
import io.cutline.harness.report.Usage;
import io.cutline.tools.client.Node;
import io.cutline.tools.util.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Measures the node processes on this machine. Memory and open files are read from /proc, and are 0 without it. */
final class Meter {
    private static final int STEP_SECONDS = 10;
    private static final long MB = 1 << 20;

    private final Supplier<List<Node>> nodes;
    /** Kept for dead processes too, so that a kill loses a second of CPU time at most. */
    private final Map<Long, Duration> cpuByPid = new HashMap<>();

    /** @param nodes asked again and again, since a node that restarts has a new pid */
    Meter(Supplier<List<Node>> nodes) {
        this.nodes = nodes;
    }

    /** Blocks through the timed part, and gives the usage at every tenth second and at the last. */
    List<Usage> watch(Schedule schedule, int seconds) {
        schedule.sleepUntil(0);
        double nodesBefore = nodeCpuSeconds();
        double ownBefore = ownCpuSeconds();
        List<Usage> usage = new ArrayList<>();
        for (int second = 1; second <= seconds; second++) {
            schedule.sleepUntil(TimeUnit.SECONDS.toNanos(second));
            double cpuSeconds = nodeCpuSeconds() - nodesBefore;
            if (second % STEP_SECONDS == 0 || second == seconds) {
                usage.add(new Usage(
                        second,
                        cpuSeconds,
                        ownCpuSeconds() - ownBefore,
                        largestMb("VmRSS"),
                        largestMb("VmHWM"),
                        local().mapToLong(Meter::openFiles).sum(),
                        local().mapToLong(node -> Folders.bytes(Path.of(node.data())))
                                        .sum()
                                / MB));
            }
        }
        return usage;
    }

    /** The elections since the nodes started, apart from hand-overs and those that a node's death caused. Empty if none tells. */
    OptionalLong leadsLost() {
        return local().flatMap(node ->
                        node.rest().attempt("GET", "/metrics", "").body().lines())
                .filter(line -> line.startsWith("cutline_leads_lost_total"))
                .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .reduce(Long::sum);
    }

    private Stream<Node> local() {
        return nodes.get().stream().filter(node -> node.pid() != 0);
    }

    double nodeCpuSeconds() {
        local().forEach(node -> ProcessHandle.of(node.pid())
                .flatMap(process -> process.info().totalCpuDuration())
                .ifPresent(cpu -> cpuByPid.put(node.pid(), cpu)));
        return cpuByPid.values().stream().mapToLong(Duration::toMillis).sum() / 1e3;
    }

    static double ownCpuSeconds() {
        return ProcessHandle.current()
                        .info()
                        .totalCpuDuration()
                        .orElse(Duration.ZERO)
                        .toMillis()
                / 1e3;
    }

    private long largestMb(String field) {
        return local().mapToLong(node -> kilobytes(node, field)).max().orElse(0) / 1024;
    }

    private static long kilobytes(Node node, String field) {
        try (Stream<String> lines = Files.lines(proc(node, "status"))) {
            return lines.filter(line -> line.startsWith(field))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException | UncheckedIOException gone) {
            return 0;
        }
    }

    private static long openFiles(Node node) {
        String[] descriptors = proc(node, "fd").toFile().list();
        return descriptors == null ? 0 : descriptors.length;
    }

    private static Path proc(Node node, String file) {
        return Path.of("/proc", String.valueOf(node.pid()), file);
    }
}
