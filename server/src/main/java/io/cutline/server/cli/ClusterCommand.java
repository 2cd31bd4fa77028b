package io.cutline.server.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableMap;
import io.cutline.cluster.NodeConfig;
import io.cutline.cluster.disk.DataFolder;
import io.cutline.server.cli.Layout.Member;
import io.cutline.server.rest.TimeValue;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A cluster of node processes on this machine. */
@Command(name = "cluster", description = "Runs a cluster of node processes on this machine.")
final class ClusterCommand {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final int DEFAULT_NODES = 3;
    private static final int MAX_NODES = 100;
    private static final String NO_CLUSTER = "_na_";

    @Command(name = "start", description = "Starts a new cluster, or the stopped nodes of the one in DIR.")
    void start(
            @Mixin ClusterFolder folder,
            @Option(names = "--nodes", paramLabel = "N", description = "Default: 3.") Integer count,
            @Option(
                            names = "--base-port",
                            paramLabel = "P",
                            description = "Use ports from P up, and not 5440, 9240 and 9440 up.")
                    Integer basePort,
            @Option(
                            names = "--heap",
                            paramLabel = "SIZE",
                            description = "Each node's heap, such as 2g. Default: up to 3g.")
                    String heap,
            @Option(names = "--rebuild-after", paramLabel = "TIME", description = "As for `cutline node`.")
                    Duration rebuildAfter,
            // Off by default. NodeCommand.security says what it gains and costs, from journal/security.md.
            @Option(
                            names = "--security",
                            paramLabel = "DIR",
                            defaultValue = "${env:" + Login.FOLDER_VARIABLE + "}",
                            description = "As for `cutline node`. It is remembered. Needs CUTLINE_PASSWORD.")
                    Path security)
            throws IOException {
        List<Member> started = new ArrayList<>();
        Layout layout = folder.update(launch -> {
            Layout old = folder.holdsCluster()
                    ? folder.read()
                    : plan(folder.path(), count == null ? DEFAULT_NODES : count, basePort);
            requireSameShape(old, count, basePort);
            String rebuild = rebuildAfter == null ? old.rebuildAfter() : TimeValue.format(rebuildAfter);
            Layout next = new Layout(
                    old.nodes(),
                    old.seeds(),
                    old.basePort(),
                    heap == null ? old.heap() : heap,
                    rebuild,
                    security == null
                            ? old.security()
                            : security.toAbsolutePath().toString(),
                    old.unfounded());
            requireSameOptionsIfRunning(old, next);
            if (!next.unfounded()) {
                requireSomeData(next, folder);
            }
            // Fails for want of a password now, and not after the nodes have started.
            next.login();
            List<Member> stopped = next.nodes().stream()
                    .filter(node -> Processes.find(node).isEmpty())
                    .toList();
            for (Member node : stopped) {
                Processes.requireStopped(node);
            }
            for (Member node : stopped) {
                started.add(launch.start(next, node));
                next = next.with(started.getLast());
            }
            return next;
        });
        try {
            if (layout.unfounded()) {
                found(layout);
                folder.update(_ -> folder.read().founded());
            }
            await(
                    layout.nodes(),
                    "join the cluster",
                    node -> sees(layout.rest(node), layout.nodes().size()));
        } catch (IOException e) {
            Processes.stop(started);
            throw e;
        }
        // An index that has lost a shard stays red, and the cluster serves the others, so this wait may run out.
        layout.rest(layout.nodes().getFirst())
                .call("GET", "/_cluster/health?wait_for_status=yellow&timeout=60s", PATIENCE);
        print(layout);
    }

    @Command(name = "start-node", description = "Starts a stopped node again, on whatever its data folder now holds.")
    void startNode(@Mixin ClusterFolder folder, @Parameters(paramLabel = "NAME") String name) throws IOException {
        Layout layout = folder.update(launch -> {
            Layout old = folder.read();
            Processes.requireStopped(old.node(name));
            return old.with(launch.start(old, old.node(name)));
        });
        Member node = layout.node(name);
        await(List.of(node), "listen", started -> layout.rest(started).poll("/").isPresent());
        System.out.println(line(node));
    }

    @Command(name = "add-node", description = "Adds a node, which then gets a share of the replicas.")
    void addNode(@Mixin ClusterFolder folder) throws IOException {
        Layout layout = folder.update(launch -> {
            Layout old = folder.read();
            Member added =
                    Layout.member(folder.path(), old.basePort(), old.nodes().size());
            Processes.requireStopped(added);
            return old.with(launch.start(old.with(added), added));
        });
        Member node = layout.nodes().getLast();
        await(List.of(node), "join the cluster", added -> sees(layout.rest(added), 1));
        System.out.println(line(node));
    }

    @Command(name = "status", description = "Shows the nodes and the health. Exits with 1 unless every node runs.")
    int status(@Mixin ClusterFolder folder) throws IOException {
        Layout layout = folder.read();
        print(layout);
        return layout.nodes().stream().allMatch(node -> Processes.find(node).isPresent()) ? 0 : 1;
    }

    @Command(name = "stop", description = "Stops every node. The data stays.")
    void stop(@Mixin ClusterFolder folder) throws IOException {
        Processes.stop(folder.read().nodes());
        System.out.println("stopped");
    }

    private static Layout plan(Path dir, int count, Integer basePort) {
        if (count < 1 || count > MAX_NODES) {
            throw new IllegalArgumentException("--nodes must be from 1 to " + MAX_NODES);
        }
        List<Member> nodes = IntStream.range(0, count)
                .mapToObj(number -> Layout.member(dir, basePort, number))
                .toList();
        return new Layout(
                nodes,
                nodes.stream().map(Member::transport).toList(),
                basePort,
                null,
                TimeValue.format(NodeConfig.DEFAULT_REBUILD_AFTER),
                null,
                true);
    }

    static void found(Layout layout) throws IOException {
        await(layout.nodes(), "listen", node -> layout.rest(node).poll("/").isPresent());
        // An earlier start may have got this far before it was interrupted.
        if (!holdsData(layout)) {
            RestClient first = layout.rest(layout.nodes().getFirst());
            try {
                first.require("POST", "/_cluster/_init?timeout=2m", PATIENCE);
            } catch (IOException refused) {
                // Or another may be running beside this one.
                if (first.poll("/")
                        .map(node -> node.path("cluster_uuid").asText(NO_CLUSTER))
                        .orElse(NO_CLUSTER)
                        .equals(NO_CLUSTER)) {
                    throw refused;
                }
            }
        }
    }

    /** Or the nodes would wait for one another for ever. */
    private static void requireSomeData(Layout layout, ClusterFolder folder) throws IOException {
        if (!holdsData(layout)) {
            throw new IOException("every data folder of the cluster in " + folder.path()
                    + " is empty. Put them back, or run `cluster stop` and delete that folder to begin a new cluster");
        }
    }

    private static boolean holdsData(Layout layout) throws IOException {
        for (Member node : layout.nodes()) {
            if (DataFolder.holdsReplicas(Path.of(node.data()))) {
                return true;
            }
        }
        return false;
    }

    /** A node reads them as it starts, so those that run would go on without them. */
    private static void requireSameOptionsIfRunning(Layout old, Layout next) {
        List<String> running = old.nodes().stream()
                .filter(node -> Processes.find(node).isPresent())
                .map(Member::name)
                .toList();
        Map<String, Function<Layout, String>> options = ImmutableMap.of(
                "--heap", Layout::heap, "--rebuild-after", Layout::rebuildAfter, "--security", Layout::security);
        options.forEach((option, value) -> {
            if (!running.isEmpty() && !Objects.equals(value.apply(old), value.apply(next))) {
                throw new IllegalArgumentException(
                        option + " cannot change while nodes " + running + " run; run `cluster stop` first");
            }
        });
    }

    private static void requireSameShape(Layout layout, Integer count, Integer basePort) {
        if (count != null
                && count != layout.nodes().size()
                && count != layout.seeds().size()) {
            throw new IllegalArgumentException("this cluster has "
                    + layout.nodes().size() + " nodes; leave --nodes out, and use `cluster add-node` to grow it");
        }
        if (basePort != null && !basePort.equals(layout.basePort())) {
            throw new IllegalArgumentException("this cluster was made with other ports; leave --base-port out");
        }
    }

    /** Waits until every node is ready, and gives up at once if one of them ends. */
    private static void await(List<Member> nodes, String goal, Predicate<Member> ready) throws IOException {
        Predicate<Member> ended = node ->
                !ProcessHandle.of(node.pid()).map(ProcessHandle::isAlive).orElse(false);
        boolean settled = Processes.waitUntil(
                PATIENCE, () -> nodes.stream().anyMatch(ended) || nodes.stream().allMatch(ready));
        Optional<Member> dead = nodes.stream().filter(ended).findFirst();
        if (dead.isPresent() || !settled) {
            Member node = dead.or(() -> nodes.stream().filter(ready.negate()).findFirst())
                    .orElse(nodes.getFirst());
            String what = dead.isPresent() ? " ended before it could " : " took too long to ";
            throw new IOException(node.name() + what + goal + ". From " + node.log() + ":\n"
                    + NodeLog.lastWords(Path.of(node.log())));
        }
    }

    /** Whether the node has joined, and hears from this many nodes. */
    private static boolean sees(RestClient node, int count) {
        return health(node)
                .filter(health -> health.path("joined").asBoolean()
                        && health.path("discovered_cluster_manager").asBoolean())
                .filter(health -> health.path("number_of_nodes").asInt() >= count)
                .isPresent();
    }

    private static Optional<JsonNode> health(RestClient node) {
        return node.poll("/_cluster/health");
    }

    private static void print(Layout layout) {
        layout.nodes().forEach(node -> System.out.println(line(node)));
        layout.nodes().stream()
                .filter(node -> Processes.find(node).isPresent())
                .flatMap(node -> health(layout.rest(node)).stream())
                .findFirst()
                .ifPresent(health -> {
                    System.out.println("health: " + health.path("status").asText());
                    health.path("problems").forEach(problem -> System.out.println("  " + problem.asText()));
                });
    }

    private static String line(Member node) {
        String state = Processes.find(node).isPresent() ? "running, pid " + node.pid() : "stopped";
        return "%-4s sql %s  http %s  %s".formatted(node.name(), node.sql(), node.http(), state);
    }
}
