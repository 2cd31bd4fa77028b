package io.cutline.cluster.meta;

import com.google.common.collect.Lists;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.NodeTraits;
import io.cutline.net.health.Detours;
import io.cutline.net.health.PeerHealth;
import io.cutline.raft.recovery.Machine;
import io.cutline.simulation.ModelLog;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The real clients and leaders of the metadata over a model log, where nodes call the voters through delegates. It judges every lease. */
final class DelegatesWorld {
    static final List<String> VOTERS = List.of("n0", "n1", "n2");
    static final Duration WRITE_LEASE = Duration.ofSeconds(14);
    private static final GroupInfo METADATA = GroupInfo.unstarted(new UUID(0, 0), 0, 0, VOTERS);

    /** What a delegate does wrong. */
    enum Bug {
        NONE,
        /** When the leader is silent, it gives the last answer that it had. */
        ANSWERS_FROM_MEMORY,
        /** It gives a bundle's answers to the wrong callers. */
        MIXES_UP_ANSWERS,
        /** It takes a bundle's first answer for all of them. */
        ASKS_ONCE_FOR_ALL
    }

    private record Run(String name, SimNode node, MetadataClient client) {}

    final Simulation sim;
    final ModelLog<byte[]> log;
    final List<String> nodes;

    /** Processes whose clocks have stood still. Their own leases are for a second clock to end, and this world has none. */
    final Set<SimNode> excused = new HashSet<>();

    long spread;
    private long spreadToWriters;
    private final Path folder;
    private final Bug bug;
    private final NodeTraits traits;
    private final Map<String, MetadataClient> clients = new TreeMap<>();
    private final List<Run> processes = new ArrayList<>();
    private final List<MetadataService> voters = new ArrayList<>();
    private final MetadataMachine truth;
    private final Map<Long, ClusterState> states = new HashMap<>(Map.of(0L, ClusterState.EMPTY));

    /** By true time, a version that some voter had applied by then. Until that, a leader may not know of its commit. */
    private final NavigableMap<Long, Long> versions = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

    private int applied;

    DelegatesWorld(long seed, int count, NodeTraits traits, Bug bug, Path parent) {
        this.bug = bug;
        this.traits = traits;
        nodes = IntStream.range(0, count).mapToObj(node -> "n" + node).toList();
        sim = new Simulation(seed);
        log = new ModelLog<>(sim, VOTERS);
        try {
            folder = Files.createTempDirectory(parent, "world");
            truth = new MetadataMachine(folder, () -> {});
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        nodes.forEach(this::start);
        log.elect("n0", "n1");
        sim.run(Duration.ofSeconds(5));
        judge();
    }

    /** A process that it replaces is judged as if it had only hung. */
    void start(String name) {
        SimNode node = sim.start(name);
        node.clock().runAt(sim.random().nextDouble(0.98, 1.02));
        PeerHealth health = new PeerHealth(node, node);
        Detours detours = new Detours(node, node, health, () -> client(name).state());
        var service = new MetadataService(
                detours, new ModelHost(node, log), ticking(node), Duration.ofHours(1), WRITE_LEASE, sim.random());
        if (VOTERS.contains(name)) {
            voters.add(service);
            try {
                service.open(Files.createTempDirectory(folder, name), METADATA, _ -> {});
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        NodeInfo info = new NodeInfo(name, name + ":" + processes.size(), "", "", "", true, false, traits);
        var client = new MetadataClient(info, new Faulty(detours.withoutPings()), node, () -> Optional.of(METADATA));
        client.listen(state -> {
            agreed();
            if (!state.equals(states.get(state.version()))) {
                throw new AssertionError(name + " has a state that never was");
            }
        });
        clients.put(name, client);
        processes.add(new Run(name, node, client));
        client.start(_ -> true, () -> true, health::watch);
    }

    /** As on a real clock, no two readings are equal. */
    private static Scheduler ticking(SimNode node) {
        return new Scheduler() {
            private long readings;

            @Override
            public long nanoTime() {
                return node.nanoTime() + readings++;
            }

            @Override
            public Timer schedule(Duration delay, Runnable task) {
                return node.schedule(delay, task);
            }

            @Override
            public void execute(Runnable task) {
                node.execute(task);
            }
        };
    }

    MetadataClient client(String name) {
        return clients.get(name);
    }

    SimNode process(String name) {
        return sim.node(name).orElseThrow();
    }

    /** In the order in which that node tries them. */
    List<String> delegatesOf(String name) {
        return Delegates.inOrderFor(name, Lists.transform(Delegates.among(agreed()), NodeInfo::name));
    }

    ClusterState agreed() {
        while (applied < log.committed().size()) {
            truth.apply(new Machine.Position(1, applied), log.committed().get(applied++));
            states.put(truth.state().version(), truth.state());
        }
        return truth.state();
    }

    private void judge() {
        versions.put(
                sim.nowNanos(),
                voters.stream().mapToLong(MetadataService::stateVersion).max().orElseThrow());
        for (Run run : processes) {
            if (!excused.contains(run.node())) {
                requireFresh(run, run.client().holdsLease(), Lease.LENGTH, spread);
                requireFresh(run, run.client().holdsWriteLease(), WRITE_LEASE, spreadToWriters);
            }
        }
        sim.after(Duration.ofMillis(50), this::judge);
    }

    private void requireFresh(Run run, boolean holds, Duration lease, long knownToAll) {
        long since = versions.floorEntry(
                        sim.nowNanos() - Lease.surelyLapsed(lease).toNanos())
                .getValue();
        if (holds && run.client().state().version() < Math.max(since, knownToAll)) {
            throw new AssertionError(run.name() + " holds a lease of " + lease + " on a state that is too old");
        }
    }

    CompletableFuture<Void> changeAndSpread(String name) {
        MetadataClient client = client(name);
        boolean draining = agreed().nodes().get("n4").draining();
        return client.submit(new Command.Drain("n4", !draining))
                .thenCompose(version -> CompletableFuture.allOf(
                        client.spreadToLeased(version).thenRun(() -> spread = Math.max(spread, version)),
                        client.spreadToWriters(version, Optional.empty(), WRITE_LEASE)
                                .thenRun(() -> spreadToWriters = Math.max(spreadToWriters, version))));
    }

    void heal() {
        sim.network().heal();
        for (String name : nodes) {
            process(name).resume();
            if (excused.contains(process(name))) {
                process(name).clock().runAt(1);
            }
            if (process(name).hasCrashed()) {
                start(name);
            }
        }
    }

    String any(List<String> names) {
        return names.get(sim.random().nextInt(names.size()));
    }

    private final class Faulty implements Transport {
        private final Transport sound;
        private Optional<Bundles.Fate> last = Optional.empty();

        Faulty(Transport sound) {
            this.sound = sound;
        }

        @Override
        public String self() {
            return sound.self();
        }

        @Override
        public <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler) {
            sound.serve(rpc, handler);
        }

        @Override
        @SuppressWarnings("unchecked")
        public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, Duration timeout) {
            if (bug == Bug.NONE
                    || !(request instanceof Bundles.Bundle bundle)
                    || !bundle.rpc().equals(MetadataCalls.POLL.name())) {
                return sound.call(node, rpc, request, timeout);
            }
            Duration patience = bug == Bug.ANSWERS_FROM_MEMORY ? timeout.dividedBy(3) : timeout;
            return (CompletableFuture<R>) sound.call(node, Bundles.BUNDLE, bundle, patience)
                    .handle((fates, failure) -> new Bundles.Fates(
                            spoil(Optional.ofNullable(fates), bundle.requests().size())));
        }

        private List<Bundles.Fate> spoil(Optional<Bundles.Fates> fates, int count) {
            if (fates.isEmpty()) {
                return Collections.nCopies(
                        count, last.filter(_ -> bug == Bug.ANSWERS_FROM_MEMORY).orElse(new Bundles.Unanswered(false)));
            }
            List<Bundles.Fate> whole = IntStream.range(0, count)
                    .mapToObj(place -> Bundles.whole(fates.get().inOrder(), place))
                    .toList();
            last = Optional.of(whole.getFirst())
                    .filter(Bundles.Answered.class::isInstance)
                    .or(() -> last);
            return switch (bug) {
                case MIXES_UP_ANSWERS -> whole.reversed();
                case ASKS_ONCE_FOR_ALL -> Collections.nCopies(count, whole.getFirst());
                case NONE, ANSWERS_FROM_MEMORY -> whole;
            };
        }
    }
}
