package io.cutline.exec.scale;

import io.cutline.cluster.data.ModelGroups;
import io.cutline.cluster.disk.Roster;
import io.cutline.cluster.meta.Command;
import io.cutline.cluster.placement.InitialPlacement;
import io.cutline.core.data.Mapping;
import io.cutline.exec.exchange.Branching;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.NodeTraits;
import io.cutline.metadata.Timings;
import io.cutline.raft.CallingRaft;
import io.cutline.simulation.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** The machines, in three zones. The first five vote in the metadata, the next coordinate, and the rest hold a group for each shard. */
final class SmallCluster {
    static final int VOTERS = 5;
    private static final Duration TIME_TO_OPEN = Duration.ofMinutes(3);

    /**
     * @param shards of orders. Suppliers and buyers have as many as in the standard profile, in proportion
     * @param claimedCores what the nodes say that they have. They all have one
     */
    record Shape(int nodes, int coordinators, int shards, int claimedCores, Branching branching) {}

    final Simulation sim;
    final Shape shape;
    final Path folder;
    final GroupInfo voters;
    final List<SmallMachine> machines = new ArrayList<>();
    final Map<UUID, ModelGroups.Truth> truths = new HashMap<>();
    final Map<Long, ClusterState> states = new HashMap<>();
    final Map<String, CallingRaft> raftHosts = new HashMap<>();
    private final Map<Integer, SmallNode> nodes = new TreeMap<>();

    /** Whether nodes have to greet the seeds to hear of the voters, and pay for their connections. */
    boolean discovers;

    /** Set before any node starts. Without it, joins are of one made-up shape. */
    Optional<Replay> replay = Optional.empty();

    /** When each process found itself listed, in true time. */
    final List<Long> joinedNanos = new ArrayList<>();

    private long poweredNanos;

    /** @param folder an empty one */
    SmallCluster(long seed, Shape shape, Path folder) {
        this.shape = shape;
        this.folder = folder;
        sim = new Simulation(seed);
        for (int number = 0; number < shape.nodes(); number++) {
            machines.add(new SmallMachine(sim, "n" + number, shape.nodes()));
        }
        voters = GroupInfo.unstarted(
                new UUID(0, 1),
                0,
                0,
                machines.stream().limit(VOTERS).map(machine -> machine.name).toList());
    }

    /** Starts all within a few seconds. Gives the time until every node had joined. */
    Duration form(boolean cold) {
        for (int number = 0; number < shape.nodes(); number++) {
            int which = number;
            sim.after(Duration.ofMillis(sim.random().nextInt(3000)), () -> start(which, cold));
        }
        return awaitAllUp();
    }

    /** As on real machines: the seeds found the cluster, and all others then start within so long. Gives the time until those had joined. */
    Duration formByDiscovery(Duration within) {
        discovers = true;
        for (int number = 0; number < VOTERS; number++) {
            machines.get(number).rosterDisk.writeRoster(new Roster(0, voters, Map.of()));
            machines.get(number).makeHub();
            start(number, true);
        }
        sim.run(Duration.ofSeconds(3));
        return startFrom(VOTERS, within);
    }

    /** As after a power cut. */
    Duration restartAll(Duration within) {
        nodes.values().forEach(node -> node.process.crash());
        nodes.clear();
        poweredNanos = sim.nowNanos();
        return startFrom(0, within);
    }

    private Duration startFrom(int first, Duration within) {
        IntStream.range(first, shape.nodes())
                .forEach(number -> sim.after(
                        Duration.ofNanos(sim.random().nextLong(within.toNanos())), () -> start(number, true)));
        return await(() -> nodes.size() == shape.nodes()
                        && nodes.values().stream().allMatch(node -> node.catalog.holdsWriteLease()))
                .plus(awaitAllUp());
    }

    List<String> seeds() {
        return voters.members().stream().map(SmallCluster::addressOf).toList();
    }

    private static String addressOf(String node) {
        return node + ":9440";
    }

    private Duration awaitAllUp() {
        return await(() -> nodes.size() == shape.nodes()
                && node(VOTERS).state().nodes().values().stream()
                                .filter(NodeInfo::up)
                                .count()
                        == shape.nodes());
    }

    /** Makes the indices, the small ones first. Gives the time until every coordinator had a cut of them all. */
    Duration open() {
        long beganNanos = sim.nowNanos();
        create("buyers", Math.ceilDiv(shape.shards(), 60));
        create("suppliers", Math.ceilDiv(shape.shards() * 2, 15));
        create("orders", shape.shards());
        await(() -> coordinators().stream()
                .allMatch(node -> node.state()
                        .index("orders")
                        .flatMap(orders -> node.cuts.standingOf(orders).newest())
                        .isPresent()));
        for (SmallNode node : coordinators()) {
            node.scans.door.shareAmong(shape.coordinators());
            node.scans.door.pace(Timings.of(node.state()));
        }
        return Duration.ofNanos(sim.nowNanos() - beganNanos);
    }

    private void create(String name, int shards) {
        SmallNode node = node(VOTERS);
        IndexSettings settings = new IndexSettings(shards, 2, 65_000, shards);
        List<GroupInfo> groups = InitialPlacement.groups(node.state(), settings, sim.random());
        node.catalog.submit(new Command.CreateIndex(
                new IndexInfo(name, new UUID(1, sim.random().nextLong()), 0, false, settings, Mapping.EMPTY, groups)));
        await(() -> node.state().index(name).filter(IndexInfo::open).isPresent());
    }

    private Duration await(BooleanSupplier condition) {
        long beganNanos = sim.nowNanos();
        while (!condition.getAsBoolean()) {
            if (sim.nowNanos() - poweredNanos > TIME_TO_OPEN.toNanos()) {
                throw new AssertionError("the cluster did not form and open its indices within " + TIME_TO_OPEN);
            }
            sim.run(Duration.ofMillis(100));
        }
        return Duration.ofNanos(sim.nowNanos() - beganNanos);
    }

    private void start(int number, boolean cold) {
        SmallMachine machine = machines.get(number);
        machine.start(cold);
        boolean holdsData = number >= VOTERS + shape.coordinators();
        var traits = new NodeTraits(shape.claimedCores(), holdsData, number >= VOTERS && !holdsData);
        nodes.put(
                number,
                new SmallNode(
                        this,
                        machine,
                        new NodeInfo(
                                machine.name,
                                addressOf(machine.name),
                                "",
                                "",
                                "zone" + number % 3,
                                true,
                                false,
                                traits)));
        node(number).catalog.joined().thenRun(() -> joinedNanos.add(sim.nowNanos()));
    }

    boolean isSlow(String node) {
        return machines.get(Integer.parseInt(node.substring(1))).isSlow;
    }

    SmallNode node(int number) {
        return nodes.get(number);
    }

    /** Those that are running. */
    List<SmallNode> coordinators() {
        return IntStream.range(VOTERS, VOTERS + shape.coordinators())
                .mapToObj(this::node)
                .filter(node -> node.process.isRunning())
                .toList();
    }

    /** The phases of the stand-in, with the victims that harness/scripts/many-nodes/step.sh chooses. */
    void bringOn(String phase, Duration lasting) {
        int last = shape.nodes() - 1;
        switch (phase) {
            case "warm-up", "healthy" -> {}
            case "kill" -> node(last).process.kill();
            case "pause" -> {
                node(last - 3).process.pause();
                sim.after(lasting.multipliedBy(2).dividedBy(3), node(last - 3).process::resume);
            }
            case "assembler" ->
                nodes.values().stream()
                        .limit(VOTERS)
                        .filter(node -> node.metadata.leadingTerm().isPresent())
                        .forEach(node -> node.process.kill());
            case "zone" -> {
                int stride = 3 * ((shape.nodes() - VOTERS) / 30);
                IntStream.range(0, 10)
                        .forEach(victim ->
                                node(last - 6 - victim * stride).process.kill());
            }
            case "return" ->
                IntStream.rangeClosed(0, last)
                        .filter(number -> node(number).process.hasCrashed())
                        .forEach(number -> start(number, true));
            default -> throw new IllegalArgumentException("there is no phase " + phase);
        }
    }
}
