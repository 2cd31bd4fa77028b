package io.cutline.cluster.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.write.Documents;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.NodeInfo;
import io.cutline.net.health.PeerHealth;
import io.cutline.net.relay.Tree;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bulks among a thousand simulated nodes, of which 480 lead a group and acknowledge whatever they are sent. */
class RelayedBulkTest {
    private static final WriteResult DONE = new WriteResult.Failed(ErrorCode.VERSION_CONFLICT, "it reached its leader");

    private final Simulation sim = new Simulation(1);
    private final List<String> nodes =
            IntStream.range(0, 1000).mapToObj("n%03d"::formatted).toList();
    private final Map<String, Documents> documents = new HashMap<>();
    private final IndexInfo index = new IndexInfo(
            "i",
            new UUID(0, 0),
            0,
            true,
            new IndexSettings(480, 2, 1),
            Mapping.EMPTY,
            IntStream.range(0, 480).mapToObj(this::group).toList());

    private GroupInfo group(int shard) {
        List<String> members = nodes.subList(2 * shard + 1, 2 * shard + 4);
        return new GroupInfo(new UUID(1, shard), shard, 1, members, members);
    }

    @BeforeEach
    void start() {
        Map<String, NodeInfo> infos = new TreeMap<>();
        nodes.forEach(name -> infos.put(name, new NodeInfo(name, "", "", "", "", true, false)));
        MetadataView catalog = new FixedCatalog(new ClusterState(1, infos, Map.of("i", index)));
        for (String name : nodes) {
            SimNode node = sim.start(name);
            documents.put(
                    name,
                    new Documents(
                            node,
                            node,
                            new PeerHealth(node, node),
                            catalog,
                            new Tree(Integer.getInteger("cutline.fanOut", Tree.DEFAULT.fanOut()))));
            node.serve(
                    GroupCalls.STATUS,
                    (_, group) -> CompletableFuture.completedFuture(
                            leaderOf((int) group.getLeastSignificantBits()).equals(name)
                                    ? new GroupCalls.Leading.Yes(1, 0)
                                    : new GroupCalls.Leading.No()));
            node.serve(GroupCalls.REQUEST, (_, request) -> {
                int writes = ((GroupCalls.Operation.Apply) request.operation())
                        .shards()
                        .getFirst()
                        .writes()
                        .size();
                return CompletableFuture.completedFuture(
                        new GroupCalls.Reply.Done(new GroupCalls.Result.Written(Collections.nCopies(writes, DONE)), 0));
            });
        }
    }

    private String leaderOf(int shard) {
        return index.groupOf(shard).members().getFirst();
    }

    private CompletableFuture<List<WriteResult>> bulk(String node, int size, Predicate<String> toLeader) {
        return documents
                .get(node)
                .write(
                        index,
                        Stream.generate(() -> "id" + sim.random().nextLong())
                                .filter(id -> toLeader.test(leaderOf(index.shardOf(id))))
                                .limit(size)
                                .<Write>map(id -> new Write.Create(id, new byte[0]))
                                .toList());
    }

    private void assertWritten(CompletableFuture<List<WriteResult>> bulk, Duration within) {
        assertThat(sim.runUntil(bulk::isDone, within)).as("answered in time").isTrue();
        assertThat(bulk.join()).containsOnly(DONE);
    }

    @Test
    void aBulkCostsItsNodeFewCallsAndNoNodeGainsManyPeers() {
        for (int i = 0; i < 1000; i += 37) {
            assertWritten(bulk(nodes.get(i), 500, _ -> true), Duration.ofSeconds(1));
        }
        assertWritten(bulk("n500", 5000, _ -> true), Duration.ofSeconds(1));
        SimNode entry = sim.node("n500").orElseThrow();
        long before = entry.calls();
        assertWritten(bulk("n500", 500, _ -> true), Duration.ofMillis(100));
        int peers = nodes.stream()
                .mapToInt(node -> sim.node(node).orElseThrow().peers().size())
                .max()
                .orElseThrow();
        System.out.printf("calls for one bulk: %d; most peers: %d%n", entry.calls() - before, peers);
        assertThat(entry.calls() - before).isLessThanOrEqualTo(30);
        assertThat(peers).isLessThanOrEqualTo(27);
    }

    @Test
    void aGroupThatIsStuckHoldsUpNoWriteThatTravelsWithItsOwn() {
        assertWritten(bulk("n000", 5000, _ -> true), Duration.ofSeconds(1));
        sim.node("n555").orElseThrow().pause();
        CompletableFuture<List<WriteResult>> stuck = bulk("n000", 1, "n555"::equals);
        assertWritten(bulk("n000", 1, "n557"::equals), Duration.ofMillis(100));
        sim.run(Duration.ofSeconds(3));
        sim.node("n555").orElseThrow().resume();
        assertWritten(stuck, Duration.ofMillis(100));
    }

    @Test
    void whenEveryLeaderIsSlowTheWaitingAddsLittleToTheLoad() {
        assertWritten(bulk("n000", 5000, _ -> true), Duration.ofSeconds(1));
        AtomicInteger polls = new AtomicInteger();
        for (String name : nodes) {
            SimNode node = sim.node(name).orElseThrow();
            node.serve(GroupCalls.REQUEST, (_, _) -> new CompletableFuture<>());
            node.serve(GroupCalls.STATUS, (_, _) -> {
                polls.incrementAndGet();
                return CompletableFuture.completedFuture(new GroupCalls.Leading.No());
            });
        }
        bulk("n000", 500, _ -> true);
        sim.run(Duration.ofSeconds(2));
        assertThat(polls).hasValueBetween(1, 300);
    }

    /** The first and the second relay on the way to n551 and its row. */
    @ParameterizedTest
    @ValueSource(strings = {"n500", "n550"})
    void writesGoRoundARelayThatIsPaused(String relay) {
        assertWritten(bulk("n000", 5000, _ -> true), Duration.ofSeconds(1));
        sim.node(relay).orElseThrow().pause();
        assertWritten(bulk("n000", 2000, _ -> true), Duration.ofSeconds(2));
        assertWritten(bulk("n000", 2000, _ -> true), Duration.ofMillis(200));
    }
}
