package io.cutline.harness.local;

import io.cutline.tools.client.Node;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A local cluster whose nodes each have their own links, wall clock and disk, as if on machines of their own. It starts
 * them with {@code bin/cutline node}, since the launcher treats all nodes alike.
 */
public final class Rig implements AutoCloseable {
    private static final Duration START_PATIENCE = Duration.ofMinutes(3);
    private static final Duration POLL = Duration.ofMillis(50);
    private static final int PORTS_PER_NODE = 3;

    private final Settings settings;
    private final int basePort;
    private final Links links;
    private final WallClocks clocks;
    private final SmallDisks disks;
    private final SlowDisks slowDisks;
    private final Map<Integer, Process> processes = new ConcurrentHashMap<>();
    private final AtomicBoolean dismantled = new AtomicBoolean();
    private final LocalCluster cluster;

    /** Each part changes how the nodes run, so it is fitted only when asked for. */
    public enum Part {
        LINKS("Linux's many loopback addresses"),
        WALL_CLOCKS("libfaketime"),
        SMALL_DISKS("the right to mount a tmpfs"),
        SLOW_DISKS("Linux and gcc");

        private final String needs;

        Part(String needs) {
            this.needs = needs;
        }

        public String needs() {
            return needs;
        }

        public boolean available() {
            return switch (this) {
                case LINKS -> Links.available();
                case WALL_CLOCKS -> WallClocks.library().isPresent();
                case SMALL_DISKS -> SmallDisks.available();
                case SLOW_DISKS -> SlowDisks.available();
            };
        }
    }

    /**
     * @param cores that the nodes share, such as {@code 0-23}
     * @param properties system properties for every node
     */
    public record Settings(
            int nodes,
            Path dir,
            Optional<Integer> basePort,
            String heap,
            Optional<String> cores,
            Map<String, String> properties,
            Set<Part> parts) {}

    /** Returns once the nodes listen. */
    public Rig(Settings settings) {
        this.settings = settings;
        basePort = settings.basePort().orElseGet(() -> Ports.freeRange(PORTS_PER_NODE * room()));
        links = new Links(room());
        clocks = new WallClocks(settings.dir());
        disks = new SmallDisks(
                has(Part.SMALL_DISKS) ? numbers().mapToObj(this::disk).toList() : List.of());
        slowDisks = new SlowDisks(settings.dir());
        Runtime.getRuntime().addShutdownHook(new Thread(this::dismantle));
        cluster = LocalCluster.ofNodes(settings.nodes())
                .dir(settings.dir())
                .startedBy(this::start)
                .start();
    }

    public LocalCluster cluster() {
        return cluster;
    }

    public Links links() {
        return links;
    }

    public WallClocks clocks() {
        return clocks;
    }

    public SmallDisks disks() {
        return disks;
    }

    public SlowDisks slowDisks() {
        return slowDisks;
    }

    public boolean isRunning(int node) {
        return processes.get(node).isAlive();
    }

    private List<Node> start(List<Integer> starting) {
        boolean isNew = processes.isEmpty() && numbers().allMatch(node -> Files.notExists(data(node)));
        try {
            for (int node : starting) {
                processes.put(node, command(node).start());
            }
            for (int node : starting) {
                awaitListening(node);
                if (has(Part.LINKS)) {
                    links.open(node, transportPort(node), processes.get(node));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (isNew) {
            node(0).rest().post("/_cluster/_init", "").require();
        }
        return IntStream.range(0, processes.size()).mapToObj(this::node).toList();
    }

    private ProcessBuilder command(int node) throws IOException {
        Files.createDirectories(disk(node));
        String seeds = numbers()
                .mapToObj(seed -> name(seed) + ":" + transportPort(seed))
                .collect(Collectors.joining(","));
        var command = new ProcessBuilder(Processes.cutline(
                "node",
                "--name=" + name(node),
                "--data=" + data(node),
                "--seeds=" + seeds,
                "--bind=127.0.0.1",
                "--advertise=" + name(node),
                "--transport-port=" + transportPort(node),
                "--sql-port=" + sqlPort(node),
                "--http-port=" + httpPort(node)));
        settings.cores().ifPresent(cores -> Processes.pin(command.command(), cores));
        var flags = new StringBuilder("-Djdk.net.hosts.file=" + writeHosts(node));
        settings.properties().forEach((name, value) -> flags.append(" -D%s=%s".formatted(name, value)));
        command.environment().merge("CUTLINE_JAVA_OPTS", flags.toString(), (a, b) -> a + " " + b);
        command.environment().put("CUTLINE_HEAP", settings.heap());
        command.environment().put("CUTLINE_NO_BUILD", "1");
        if (has(Part.WALL_CLOCKS)) {
            command.environment().putAll(clocks.environment(node));
        }
        if (has(Part.SLOW_DISKS)) {
            slowDisks.fit(node, command.environment());
        }
        return command.redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log(node).toFile()));
    }

    /** Each node has its own idea of where the others are. */
    private Path writeHosts(int node) throws IOException {
        List<String> lines = new ArrayList<>(List.of("127.0.0.1 localhost"));
        IntStream.range(0, room())
                .forEach(to -> lines.add((has(Part.LINKS) ? Links.address(node, to) : "127.0.0.1") + " " + name(to)));
        return Files.write(settings.dir().resolve(name(node) + ".hosts"), lines);
    }

    private void awaitListening(int node) {
        long deadline = System.nanoTime() + START_PATIENCE.toNanos();
        while (isRunning(node) && System.nanoTime() < deadline) {
            try {
                node(node).rest().get("/");
                return;
            } catch (UncheckedIOException _) {
                LockSupport.parkNanos(POLL.toNanos());
            }
        }
        throw new IllegalStateException(name(node) + " did not start; see " + log(node));
    }

    private Node node(int node) {
        return new Node(
                name(node),
                processes.get(node).pid(),
                "127.0.0.1:" + sqlPort(node),
                "127.0.0.1:" + httpPort(node),
                data(node).toString());
    }

    private boolean has(Part part) {
        return settings.parts().contains(part);
    }

    /** One node may be added to those that the cluster starts with. */
    private int room() {
        return settings.nodes() + 1;
    }

    private IntStream numbers() {
        return IntStream.range(0, settings.nodes());
    }

    private static String name(int node) {
        return "n" + node;
    }

    private Path disk(int node) {
        return settings.dir().resolve(name(node));
    }

    private Path data(int node) {
        return disk(node).resolve("data");
    }

    private Path log(int node) {
        return settings.dir().resolve(name(node) + ".log");
    }

    private int sqlPort(int node) {
        return basePort + PORTS_PER_NODE * node;
    }

    private int httpPort(int node) {
        return sqlPort(node) + 1;
    }

    private int transportPort(int node) {
        return sqlPort(node) + 2;
    }

    private void dismantle() {
        if (!dismantled.getAndSet(true)) {
            processes.values().forEach(Process::destroyForcibly);
            disks.remove();
        }
    }

    @Override
    public void close() {
        links.heal();
        cluster.close();
        dismantle();
    }
}
