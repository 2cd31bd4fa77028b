package io.cutline.harness.local;

import io.cutline.tools.client.Node;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.util.Folders;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Node processes started through {@code bin/cutline cluster}, numbered from 0 in the order of {@code cluster.json}.
 * Closing it, or the end of this JVM, kills them all and deletes the cluster's folder, unless the caller named one.
 */
public final class LocalCluster implements AutoCloseable {
    private static final Duration GREEN_PATIENCE = Duration.ofMinutes(5);

    private final Builder options;
    private final Path dir;
    private final int basePort;
    private final Processes processes = new Processes();
    private final Thread atExit = new Thread(this::destroy, "stop-cluster");
    private final Set<Integer> down = ConcurrentHashMap.newKeySet();
    private volatile List<Node> nodes = List.of();
    private boolean holdsPorts;

    /** Starts nodes in the launcher's place. */
    interface Starter {
        /** Returns once these nodes listen, with all nodes of the cluster. */
        List<Node> start(List<Integer> numbers);
    }

    /** What may differ from the defaults: free ports, a temporary folder, the launcher's heap size, all cores. */
    public static final class Builder {
        private final int nodes;
        private final List<String> jvmOptions = new ArrayList<>();
        private Map<String, String> environment = Map.of();
        private Optional<Path> dir = Optional.empty();
        private OptionalInt basePort = OptionalInt.empty();
        private Optional<String> heap = Optional.empty();
        private Optional<String> cores = Optional.empty();

        private Optional<Duration> rebuildAfter = Optional.empty();
        private Optional<Starter> starter = Optional.empty();

        private Builder(int nodes) {
            this.nodes = nodes;
        }

        /** A folder that outlives the cluster. */
        public Builder dir(Path dir) {
            this.dir = Optional.of(dir.toAbsolutePath());
            return this;
        }

        public Builder basePort(int basePort) {
            this.basePort = OptionalInt.of(basePort);
            return this;
        }

        /** As for -Xmx. */
        public Builder heap(String heap) {
            this.heap = Optional.of(heap);
            return this;
        }

        /** The cores that the nodes share, such as {@code 0-23}. Needs {@code taskset}. */
        public Builder cores(String cores) {
            this.cores = Optional.of(cores);
            return this;
        }

        /** How long a node may stay away before its copies are rebuilt elsewhere. */
        public Builder rebuildAfter(Duration time) {
            this.rebuildAfter = Optional.of(time);
            return this;
        }

        /** A system property for every node. */
        public Builder property(String name, String value) {
            jvmOptions.add("-D" + name + "=" + value);
            return this;
        }

        /** More variables for the launcher. */
        public Builder environment(Map<String, String> variables) {
            this.environment = variables;
            return this;
        }

        Builder startedBy(Starter starter) {
            this.starter = Optional.of(starter);
            return this;
        }

        /** Returns once the nodes serve. */
        public LocalCluster start() {
            var cluster = new LocalCluster(this);
            Runtime.getRuntime().addShutdownHook(cluster.atExit);
            try {
                cluster.startAll();
            } catch (RuntimeException e) {
                cluster.close();
                throw e;
            }
            return cluster;
        }
    }

    private LocalCluster(Builder options) {
        this.options = options;
        dir = options.dir.orElseGet(() -> Folders.temporary().resolve("cluster"));
        basePort = options.basePort.orElseGet(() -> Ports.freeRange(10 * options.nodes + 1));
        holdsPorts = options.basePort.isEmpty();
    }

    public static Builder ofNodes(int nodes) {
        return new Builder(nodes);
    }

    public Path dir() {
        return dir;
    }

    /** All nodes, running or not, each with the pid that it had last. */
    public List<Node> nodes() {
        return nodes;
    }

    public Node node(int node) {
        return nodes.get(node);
    }

    public int numberOf(String name) {
        return nodes.stream().map(Node::name).toList().indexOf(name);
    }

    /** The node that has a role, named as in {@code _cat/nodes}. */
    public Optional<Integer> holderOf(String role) {
        return rest(0).get("/_cat/nodes?format=json")
                .require()
                .valueStream()
                .filter(row -> row.path(role).asBoolean())
                .map(row -> numberOf(row.path("name").asText()))
                .findFirst();
    }

    public RestClient rest(int node) {
        return node(node).rest();
    }

    public Connection connect(int node) throws SQLException {
        return node(node).connect();
    }

    /** Returns once every node that is neither killed nor paused reports green. */
    public void awaitGreen() {
        for (int node = 0; node < nodes.size(); node++) {
            if (!down.contains(node)) {
                rest(node).awaitGreen(GREEN_PATIENCE);
            }
        }
    }

    /** SIGKILL. Returns once the process is gone. */
    public void kill(int node) {
        down.add(node);
        processes.kill(node(node).pid());
    }

    /** SIGTERM. Returns once the process is gone. */
    public void stop(int node) {
        down.add(node);
        ProcessHandle.of(node(node).pid()).ifPresent(process -> {
            process.destroy();
            Processes.awaitDeath(List.of(process));
        });
    }

    /** SIGKILL for all nodes at once. */
    public void killAll() {
        IntStream.range(0, nodes.size()).forEach(down::add);
        processes.killAll();
    }

    public void pause(int node) {
        down.add(node);
        signal("STOP", node);
    }

    public void resume(int node) {
        signal("CONT", node);
        down.remove(node);
    }

    /** Lets a paused node run for a moment. In one command, since starting a second takes longer than the moment. */
    public void resumeFor(int node, Duration moment) {
        long pid = node(node).pid();
        processes.run(
                "sh", "-c", "kill -CONT %d; sleep %s; kill -STOP %d".formatted(pid, moment.toMillis() / 1e3, pid));
    }

    /** Starts a killed node on whatever its folder holds. Returns once it listens, maybe before it has caught up. */
    public void startNode(int node) {
        if (options.starter.isPresent()) {
            startDirectly(List.of(node));
            return;
        }
        launch(Processes.cutline(
                "cluster", "start-node", "--dir", dir.toString(), node(node).name()));
        down.remove(node);
    }

    /** Starts one more node, which takes the next number. */
    public void addNode() {
        if (options.starter.isPresent()) {
            startDirectly(List.of(nodes.size()));
            return;
        }
        launch(Processes.cutline("cluster", "add-node", "--dir", dir.toString()));
    }

    /** Starts the whole cluster again after {@link #killAll}. */
    public void startAll() {
        if (options.starter.isPresent()) {
            startDirectly(IntStream.range(0, options.nodes).boxed().toList());
            return;
        }
        List<String> command = Processes.cutline("cluster", "start", "--dir", dir.toString());
        command.addAll(List.of("--nodes", String.valueOf(options.nodes), "--base-port", String.valueOf(basePort)));
        options.rebuildAfter.ifPresent(time -> command.add("--rebuild-after=" + time.toMillis() + "ms"));
        options.heap.ifPresent(heap -> command.addAll(List.of("--heap", heap)));
        launch(command);
        down.clear();
    }

    /** Leaves a killed node an empty data folder. */
    public void wipeDisk(int node) {
        Folders.delete(disk(node));
        disk(node).toFile().mkdirs();
    }

    /** Copies the data folder of a killed or paused node, for {@link #restoreDisk}. */
    public Path copyDisk(int node) {
        Path copy = dir.resolve("copy-of-" + node(node).name() + "-" + UUID.randomUUID());
        Folders.copy(disk(node), copy);
        return copy;
    }

    /** Replaces the data folder of a killed node. */
    public void restoreDisk(int node, Path copy) {
        Folders.copy(copy, disk(node));
    }

    @Override
    public void close() {
        destroy();
        try {
            Runtime.getRuntime().removeShutdownHook(atExit);
        } catch (IllegalStateException alreadyExiting) {
            // The hook runs, and finds nothing left to do.
        }
    }

    private synchronized void destroy() {
        adoptStartedByHand();
        killAll();
        if (holdsPorts) {
            holdsPorts = false;
            Ports.release(basePort);
        }
        if (options.dir.isEmpty()) {
            Folders.delete(dir.getParent());
        }
    }

    /** A user may have started a node again with {@code cluster start}. A listed pid may also have passed to another program. */
    private void adoptStartedByHand() {
        Path listing = dir.resolve("cluster.json");
        if (Files.exists(listing)) {
            Node.readAll(listing).stream()
                    .filter(node -> Processes.hasArgument(node.pid(), "--data=" + node.data()))
                    .forEach(node -> processes.adopt(node.pid()));
        }
    }

    private Path disk(int node) {
        if (!down.contains(node)) {
            throw new IllegalStateException("node " + node + " is still using its disk");
        }
        return Path.of(node(node).data());
    }

    private void signal(String signal, int node) {
        // The shell's own kill, since small systems have no program of that name.
        processes.run("sh", "-c", "kill -" + signal + " " + node(node).pid());
    }

    private void startDirectly(List<Integer> numbers) {
        nodes = options.starter.orElseThrow().start(numbers);
        numbers.forEach(node -> processes.adopt(node(node).pid()));
        numbers.forEach(down::remove);
    }

    private void launch(List<String> command) {
        options.cores.ifPresent(cores -> Processes.pin(command, cores));
        var builder = new ProcessBuilder(command);
        builder.environment().putAll(options.environment);
        if (!options.jvmOptions.isEmpty()) {
            builder.environment()
                    .merge("JAVA_TOOL_OPTIONS", String.join(" ", options.jvmOptions), (a, b) -> a + " " + b);
        }
        if (!nodes.isEmpty()) {
            // A node that returns runs the same build as its peers, even if the sources have been edited since.
            builder.environment().put("CUTLINE_NO_BUILD", "1");
        }
        processes.run(builder);
        nodes = Node.readAll(dir.resolve("cluster.json"));
        nodes.forEach(node -> processes.adopt(node.pid()));
    }
}
