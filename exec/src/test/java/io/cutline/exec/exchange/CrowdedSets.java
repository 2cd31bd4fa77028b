package io.cutline.exec.exchange;

import io.cutline.core.cpu.QueueDelay;
import io.cutline.core.data.Mapping;
import io.cutline.core.memory.Memory;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.wire.Codec;
import io.cutline.exec.task.Packed;
import io.cutline.exec.task.ScanReply;
import io.cutline.exec.task.ScanRequest;
import io.cutline.exec.task.WorkerCalls;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.MetadataView;
import io.cutline.net.health.PeerHealth;
import io.cutline.plan.physical.ShardCursor;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Real exchanges among sets of three machines of eight cores, whose hosts steal time unevenly. Every machine coordinates. A join is a light
 * round, a heavy one, and often another light one. The times are fitted to results/full-size-by-classes.txt.
 */
final class CrowdedSets implements MetadataView {
    /** Writes and upkeep have the rest. */
    private static final int CORES = 6;

    private static final double LIGHT_MILLIS = 0.35;
    private static final double HEAVY_MILLIS = 4.6;
    private static final double MEAN_SPELL_MILLIS = 60_000;
    private static final Packed NO_ROWS = Packed.of(Codec.of(ScanReply.Rows.class), new ScanReply.Rows(List.of()));

    /** @param sharedMillis what the coordinator's own delays add to every request of the round */
    record Round(double millis, double sharedMillis) {}

    /** In milliseconds, and for a join. */
    record Figures(double p50, double p99, double requests, double coreMillis) {
        @Override
        public String toString() {
            return String.format(
                    Locale.ROOT, "p50 %.1f, p99 %.1f, %.1f requests, %.0f CPU-ms", p50, p99, requests, coreMillis);
        }
    }

    final Simulation sim;
    final List<Machine> machines = new ArrayList<>();
    private final RandomGenerator random;
    private final RandomGenerator traffic;
    private final int crowdedPercent;
    private final IndexInfo index;
    private final ClusterState state;
    private final Memory memory = Memory.ofNode(Long.MAX_VALUE);
    private long requests;
    private double coreMillis;

    CrowdedSets(long seed, int sets, int crowdedPercent) {
        this.crowdedPercent = crowdedPercent;
        sim = new Simulation(seed);
        random = sim.random();
        traffic = new SplittableRandom(seed).split();
        List<GroupInfo> groups = IntStream.range(0, sets)
                .mapToObj(set -> {
                    List<String> nodes = List.of("n" + 3 * set, "n" + (3 * set + 1), "n" + (3 * set + 2));
                    return new GroupInfo(new UUID(1, set), set, 1, nodes, nodes);
                })
                .toList();
        index = new IndexInfo("orders", new UUID(0, 0), 0, true, new IndexSettings(sets, 2, 10), Mapping.EMPTY, groups);
        state = new ClusterState(1, Map.of(), Map.of(index.name(), index));
        IntStream.range(0, 3 * sets).forEach(node -> machines.add(new Machine("n" + node, 1000 * seed + node)));
    }

    @Override
    public ClusterState state() {
        return state;
    }

    @Override
    public CompletableFuture<ClusterState> sync() {
        return CompletableFuture.completedFuture(state);
    }

    private static Duration millis(double millis) {
        return Duration.ofNanos((long) (millis * 1e6));
    }

    private static double logNormal(RandomGenerator from, double mean, double spread) {
        return mean * Math.exp(spread * from.nextGaussian() - spread * spread / 2);
    }

    final class Machine {
        final SimNode node;
        private final ExchangeManager exchanges;
        /** Its own, so that two builds meet the same hosts. */
        private final RandomGenerator host;

        private final Deque<Runnable> waiting = new ArrayDeque<>();
        private int running;
        private double stolen;
        private boolean away;

        Machine(String name, long seed) {
            node = sim.start(name);
            host = new SplittableRandom(seed).split();
            exchanges = new ExchangeManager(
                    new PeerHealth(node, node), node, CrowdedSets.this, Branching.DEFAULT, (_, _, _) -> {});
            node.serve(WorkerCalls.SCAN, (from, request) -> answer(machineOf(from), request));
            node.serve(WorkerCalls.RELEASE, (_, _) -> CompletableFuture.completedFuture(Rpc.Empty.INSTANCE));
            beginSpell();
            collect();
        }

        private void beginSpell() {
            stolen = host.nextInt(100) < crowdedPercent ? host.nextDouble(0.1, 0.4) : host.nextDouble(0.06);
            sim.after(millis(MEAN_SPELL_MILLIS * host.nextExponential()), this::beginSpell);
        }

        /** The collector's pauses. */
        private void collect() {
            Duration pause = millis(logNormal(host, 18, 0.65));
            sim.after(millis(3200 * host.nextExponential()), () -> {
                node.pause();
                sim.after(pause, () -> {
                    if (!away) {
                        node.resume();
                    }
                    collect();
                });
            });
        }

        /** It is paused for good. */
        void leave() {
            away = true;
            node.pause();
        }

        /** For some threads to wake in turn, which takes longer beside other work. */
        private double wakeMillis() {
            return logNormal(random, (0.6 + 12 * stolen) * (1 + running / 4.0), 0.9);
        }

        CompletableFuture<ScanReply> answer(Machine asker, ScanRequest request) {
            requests++;
            Round round = request.fragment().orElseThrow().unpack(Round.class);
            boolean own = asker.equals(this);
            double wayMillis = own ? 0 : wakeMillis();
            double backMillis = own ? 0 : wayMillis / 2 + asker.wakeMillis() + round.sharedMillis;
            CompletableFuture<ScanReply> reply = new CompletableFuture<>();
            node.schedule(millis(wayMillis / 2), () -> {
                long arrivedNanos = sim.nowNanos();
                waiting.add(() -> work(round, arrivedNanos, backMillis, reply));
                startWaiting();
            });
            return reply;
        }

        private void startWaiting() {
            while (running < CORES && !waiting.isEmpty()) {
                waiting.poll().run();
            }
        }

        /** A request that has been cancelled is not begun. */
        private void work(Round round, long arrivedNanos, double backMillis, CompletableFuture<ScanReply> reply) {
            if (reply.isDone()) {
                return;
            }
            double took = logNormal(random, round.millis * (1 + 2.8 * stolen) * (1 + 0.06 * running), 0.3);
            long beganNanos = sim.nowNanos();
            running++;
            coreMillis += took;
            node.schedule(millis(took), () -> {
                running--;
                var work = new ScanReply.Work(
                        0, sim.nowNanos() - arrivedNanos, sim.nowNanos() - beganNanos, QueueDelay.NONE);
                node.schedule(
                        millis(backMillis),
                        () -> reply.complete(new ScanReply.Page(NO_ROWS, List.of(), List.of(), false, work)));
                startWaiting();
            });
        }

        CompletableFuture<Void> scan(int shape, double millis) {
            var job = new ExchangeManager.Job(
                    new UUID(random.nextLong(), random.nextLong()),
                    index,
                    IntStream.range(0, index.settings().shards())
                            .mapToObj(shard -> ShardCursor.start(shard, 0))
                            .toList(),
                    Packed.of(Codec.of(Round.class), new Round(millis, wakeMillis())),
                    false,
                    shape,
                    List.of(),
                    Optional.empty(),
                    true,
                    0,
                    List.of(),
                    () -> 0);
            Exchange<Packed> exchange = exchanges.open(job, request -> answer(this, request), memory);
            return read(exchange).whenComplete((_, _) -> exchange.close());
        }
    }

    private Machine machineOf(String name) {
        return machines.get(Integer.parseInt(name.substring(1)));
    }

    private static CompletableFuture<Void> read(Exchange<Packed> exchange) {
        return exchange.next()
                .thenCompose(page -> page.isEmpty() ? CompletableFuture.completedFuture(null) : read(exchange));
    }

    /** Offers joins in an open loop. One that fails or does not end is infinitely slow. */
    Figures offer(double perSecond, int seconds) {
        requests = 0;
        coreMillis = 0;
        List<double[]> times = new ArrayList<>();
        for (double at = 0; at < 1000 * seconds; at += 1000 * traffic.nextExponential() / perSecond) {
            Machine machine = machines.get(traffic.nextInt(machines.size()));
            double heavyMillis = logNormal(traffic, HEAVY_MILLIS, 0.7);
            boolean fetches = traffic.nextDouble() < 0.6;
            if (!machine.away && !machine.node.hasCrashed()) {
                double[] took = {Double.POSITIVE_INFINITY};
                times.add(took);
                sim.after(millis(at), () -> join(machine, heavyMillis, fetches, took));
            }
        }
        sim.run(Duration.ofSeconds(seconds + 1));
        double[] rising = times.stream().mapToDouble(took -> took[0]).sorted().toArray();
        int count = rising.length;
        return new Figures(rising[count / 2], rising[count * 99 / 100], (double) requests / count, coreMillis / count);
    }

    private void join(Machine machine, double heavyMillis, boolean fetches, double[] took) {
        long beganNanos = sim.nowNanos();
        machine.node.execute(() -> machine.scan(0, LIGHT_MILLIS)
                .thenCompose(_ -> machine.scan(1, heavyMillis))
                .thenCompose(_ -> fetches ? machine.scan(2, LIGHT_MILLIS) : CompletableFuture.completedFuture(null))
                .thenRun(() -> took[0] = (double) (sim.nowNanos() - beganNanos) / 1e6));
    }

    /**
     * Prints the figures of three seeds.
     *
     * @param arguments the percent of machines that are crowded, joins a second, and {@code healthy}, {@code pause} or {@code kill}
     */
    static void main(String[] arguments) {
        int rate = Integer.parseInt(arguments[1]);
        IntStream.rangeClosed(1, 3)
                .parallel()
                .mapToObj(seed -> {
                    var cluster = new CrowdedSets(seed, 16, Integer.parseInt(arguments[0]));
                    cluster.offer(rate, 5);
                    Machine victim = cluster.machines.getFirst();
                    switch (arguments[2]) {
                        case "pause" -> victim.leave();
                        case "kill" -> victim.node.kill();
                        default -> {}
                    }
                    return cluster.offer(rate, Math.max(5, 4500 / rate));
                })
                .forEachOrdered(System.out::println);
    }
}
