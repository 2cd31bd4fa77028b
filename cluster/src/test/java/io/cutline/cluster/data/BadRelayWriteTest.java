package io.cutline.cluster.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.data.GroupCalls.Reply;
import io.cutline.cluster.witness.Witness;
import io.cutline.cluster.write.LeaderCache;
import io.cutline.cluster.write.LeaderCall;
import io.cutline.core.data.Mapping;
import io.cutline.core.rpc.NoReply;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Transport;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.NodeInfo;
import io.cutline.net.health.Detours;
import io.cutline.net.health.PeerHealth;
import io.cutline.net.relay.Relays;
import io.cutline.net.relay.Tree;
import io.cutline.shard.Write;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Among 18 simulated nodes, n00 writes to n11, by way of n10 at first or else of n01. */
class BadRelayWriteTest {
    private static final String SENDER = "n00";
    private static final String RELAY = "n10";
    private static final List<String> LEADER = List.of("n11");
    private static final List<String> NODES =
            IntStream.range(0, 18).mapToObj("n%02d"::formatted).toList();
    private static final GroupInfo GROUP = new GroupInfo(new UUID(1, 0), 0, 1, LEADER, LEADER);
    private static final IndexInfo INDEX =
            new IndexInfo("i", new UUID(0, 0), 0, true, new IndexSettings(1, 0, 1), Mapping.EMPTY, List.of(GROUP));

    private final Simulation sim = new Simulation(1);
    private final Map<String, Long> bytesPerSecond = new HashMap<>();
    private LeaderCall.Context sender;
    private int arrivals;

    @BeforeEach
    void start() {
        Map<String, NodeInfo> infos = new TreeMap<>();
        NODES.forEach(name -> infos.put(name, new NodeInfo(name, "", "", "", "", true, false)));
        FixedCatalog catalog = new FixedCatalog(new ClusterState(1, infos, Map.of("i", INDEX)));
        for (String name : NODES.reversed()) {
            SimNode node = sim.start(name);
            PeerHealth health = new PeerHealth(new Throttled(node), node);
            Detours detours = new Detours(health.transport(), node, health, catalog::state);
            Relays relays = new Relays(
                    detours, node, health, catalog, Tree.DEFAULT, List.of(GroupCalls.STATUS, GroupCalls.REQUEST));
            sender =
                    new LeaderCall.Context(relays, node, catalog, new LeaderCache(relays, node, health), new Witness());
            detours.serve(
                    GroupCalls.STATUS, (_, _) -> CompletableFuture.completedFuture(new GroupCalls.Leading.Yes(1, 0)));
            detours.serve(GroupCalls.REQUEST, (_, _) -> {
                arrivals++;
                return CompletableFuture.completedFuture(new Reply.Done(new GroupCalls.Result.Written(List.of()), 0));
            });
        }
        sim.run(Duration.ofSeconds(3));
    }

    /** A node's requests on the lane of writes queue for each peer, and a timeout takes none of them back. */
    private final class Throttled implements Transport {
        private final SimNode node;
        private final Map<String, Long> busyUntilNanos = new HashMap<>();

        Throttled(SimNode node) {
            this.node = node;
        }

        @Override
        public String self() {
            return node.self();
        }

        @Override
        public <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler) {
            node.serve(rpc, handler);
        }

        @Override
        public <Q, R> CompletableFuture<R> call(String to, Rpc<Q, R> rpc, Q request, Duration timeout) {
            if (rpc.lane() != Rpc.Lane.WRITE || !bytesPerSecond.containsKey(self())) {
                return node.call(to, rpc, request, timeout);
            }
            long takesNanos = rpc.request().encode(request).length * 1_000_000_000L / bytesPerSecond.get(self());
            long sentNanos = Math.max(sim.nowNanos(), busyUntilNanos.getOrDefault(to, 0L)) + takesNanos;
            busyUntilNanos.put(to, sentNanos);
            CompletableFuture<R> reply = new CompletableFuture<>();
            node.schedule(timeout, () -> reply.completeExceptionally(new NoReply(to, "timed out")));
            node.schedule(
                    Duration.ofNanos(sentNanos - sim.nowNanos()),
                    () -> node.call(to, rpc, request, timeout).thenAccept(reply::complete));
            return reply;
        }
    }

    /** Gives how long it took. */
    private CompletableFuture<Duration> write(int bytes) {
        long sentNanos = sim.nowNanos();
        var shards = List.of(new WriteEntry.ShardWrites(0, List.of(new Write.Create("id", new byte[bytes]))));
        return LeaderCall.start(
                        sender,
                        INDEX,
                        GROUP,
                        new GroupCalls.Operation.Apply(new UUID(2, sentNanos), Mapping.EMPTY, shards))
                .thenApply(_ -> Duration.ofNanos(sim.nowNanos() - sentNanos));
    }

    /** The times of 20 writes a second, of 10 KB each. */
    private List<CompletableFuture<Duration>> keepWriting(int seconds) {
        List<CompletableFuture<Duration>> writes = new ArrayList<>();
        while (writes.size() < 20 * seconds) {
            writes.add(write(10_000));
            sim.run(Duration.ofMillis(50));
        }
        return writes;
    }

    private void assertTakeLessThan(Duration limit, List<CompletableFuture<Duration>> writes) {
        sim.run(limit);
        assertThat(writes).allSatisfy(write -> assertThat(write.getNow(limit)).isLessThan(limit));
    }

    @Test
    void aLargeDocumentThatTakesLongToSendIsSentOnce() {
        bytesPerSecond.put(SENDER, 1_000_000L);
        assertTakeLessThan(Duration.ofSeconds(3), List.of(write(2_000_000)));
        assertThat(arrivals).isOne();
    }

    @Test
    void aSmallOneOnANarrowerLinkGetsThroughToo() {
        bytesPerSecond.put(SENDER, 50_000L);
        assertTakeLessThan(Duration.ofSeconds(6), List.of(write(100_000)));
    }

    @ParameterizedTest
    @ValueSource(ints = {150, 600, 1100, 3000})
    void aSlowRelayIsAvoidedForAsLongAsItIsSlow(int millis) {
        sim.network().slowDown(RELAY, Duration.ofMillis(millis));
        assertTakeLessThan(Duration.ofSeconds(5), keepWriting(3));
        assertTakeLessThan(Duration.ofMillis(50), keepWriting(20));
    }

    @Test
    void aRelayThatIsShortOfBandwidthHoldsUpNoWriteForLong() {
        bytesPerSecond.put(RELAY, 40_000L);
        assertTakeLessThan(Duration.ofSeconds(5), keepWriting(30));
    }

    @Test
    void aRelayThatStaysShortOfBandwidthIsTriedEverMoreSeldom() {
        bytesPerSecond.put(RELAY, 40_000L);
        keepWriting(60);
        assertTakeLessThan(Duration.ofMillis(50), keepWriting(120));
    }

    @Test
    void oneThatWasShortOfItOnceIsSoonUsedAgain() {
        bytesPerSecond.put(RELAY, 40_000L);
        keepWriting(4);
        bytesPerSecond.clear();
        keepWriting(40);
        long before = carriedByRelay();
        keepWriting(1);
        assertThat(carriedByRelay()).isGreaterThan(before);
    }

    private long carriedByRelay() {
        return sim.node(RELAY).orElseThrow().callsByName().get("made " + GroupCalls.REQUEST.name());
    }

    @Test
    void norDoesOneThatReachesOnlyTheSender() {
        sim.network().isolate(RELAY, NODES.subList(1, NODES.size()));
        assertTakeLessThan(Duration.ofSeconds(5), keepWriting(30));
    }
}
