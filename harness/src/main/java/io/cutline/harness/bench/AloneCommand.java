package io.cutline.harness.bench;

import io.cutline.harness.history.Answer;
import io.cutline.harness.load.Loader;
import io.cutline.harness.load.QueryLoad;
import io.cutline.harness.load.Sample;
import io.cutline.harness.load.Schedule;
import io.cutline.harness.report.Spread;
import io.cutline.harness.workload.QueryKind;
import io.cutline.harness.workload.QueryMix;
import io.cutline.tools.client.Addresses;
import io.cutline.tools.client.Node;
import io.cutline.tools.client.Router;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A closed loop, which cannot overload a cold cluster, and shows what a query takes when it has the cluster to itself. */
@Command(
        name = "alone",
        description = "Runs queries one after another, with no writes, and keeps their answers for 'bench parts'.")
final class AloneCommand implements Callable<Integer> {
    @Option(
            names = "--records",
            required = true,
            paramLabel = "DIR",
            description = "The folder of the run that loaded the data.")
    Path folder;

    @Option(
            names = "--query",
            split = ",",
            mapFallbackValue = "1",
            paramLabel = "NAME[=SHARE]",
            description = "Runs these queries instead of the mix.")
    Map<QueryKind, Double> queries = new EnumMap<>(QueryKind.class);

    @Option(names = "--connections", paramLabel = "N", description = "How many run at once.")
    int connections = 1;

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description = "For so long. With 0, each connection runs one query.")
    int seconds;

    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            description =
                    "The cluster.json of nodes on this machine, in place of addresses. Their CPU time is then reported.")
    Optional<Path> cluster;

    @Mixin
    Addresses addresses;

    @Override
    public Integer call() throws IOException {
        var records = new Records(folder);
        QueryMix mix = queries.isEmpty() ? new QueryMix(records.dataset()) : new QueryMix(records.dataset(), queries);
        Queue<Sample.Join> joins = new ConcurrentLinkedQueue<>();
        Queue<Answer> answers = new ConcurrentLinkedQueue<>();
        List<Node> nodes = cluster.map(Node::readAll).orElseGet(addresses::nodes);
        double[] before = cpuSeconds(nodes);
        try (var router = new Router(nodes);
                var load = new QueryLoad(router, new QueryLoad.Settings(connections, false, false))) {
            new Loader(router, records.dataset()).nameCutFor(mix);
            load.runClosed(
                    new Schedule(Duration.ZERO, Duration.ofSeconds(seconds)),
                    mix,
                    new QueryLoad.Listener(joins::add, answers::add));
        }
        double[] after = cpuSeconds(nodes);
        if (answers.removeIf(answer -> answer.query().kind().isWide())) {
            System.out.println("No loops answer the wide mix, so its answers are not kept for the check.");
        }
        records.keep(List.copyOf(answers));
        for (QueryKind kind : QueryKind.values()) {
            print(kind, joins.stream().filter(join -> join.kind() == kind).toList());
        }
        if (cluster.isPresent()) {
            System.out.println("CPU-ms a query, by node: "
                    + IntStream.range(0, nodes.size())
                            .mapToObj(node -> "%.1f".formatted(1000 * (after[node] - before[node]) / joins.size()))
                            .collect(Collectors.joining(" ")));
        }
        return 0;
    }

    private static double[] cpuSeconds(List<Node> nodes) {
        return nodes.stream()
                .mapToDouble(node -> new Meter(() -> List.of(node)).nodeCpuSeconds())
                .toArray();
    }

    private static void print(QueryKind kind, List<Sample.Join> joins) {
        if (joins.isEmpty()) {
            return;
        }
        List<Sample.Join> failed = joins.stream().filter(join -> !join.ok()).toList();
        Spread spread = Spread.of(joins.stream().mapToDouble(Sample::elapsedMillis));
        System.out.printf(
                "%s: %d queries, %d rows, p50 %.0f ms, max %.0f ms, %d failed%s%n",
                kind,
                joins.size(),
                joins.stream().mapToLong(Sample.Join::rows).sum(),
                spread.p50(),
                spread.max(),
                failed.size(),
                failed.isEmpty() ? "" : ", the first with " + failed.getFirst().error());
    }
}
