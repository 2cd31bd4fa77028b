package io.cutline.cluster.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.data.GroupCalls.Operation;
import io.cutline.cluster.data.GroupCalls.Reply;
import io.cutline.cluster.data.GroupCalls.Result;
import io.cutline.cluster.witness.Witness;
import io.cutline.cluster.write.LeaderCache;
import io.cutline.cluster.write.LeaderCall;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.NodeInfo;
import io.cutline.net.health.PeerHealth;
import io.cutline.net.relay.Relays;
import io.cutline.net.relay.Tree;
import io.cutline.shard.Write;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A call waits for its group's leader while an operator accepts a loss in that index. */
class CallAcrossEpochsTest {
    private static final List<String> MEMBERS = List.of("a");
    private static final GroupInfo GROUP = new GroupInfo(new UUID(1, 0), 0, 1, MEMBERS, MEMBERS);
    private static final Map<String, Operation> OPERATIONS = Map.of(
            "count",
            new Operation.Count(),
            "tombstones",
            new Operation.ListTombstones(0, 7, 1),
            "sweep",
            new Operation.Apply(
                    new UUID(2, 1),
                    Mapping.EMPTY,
                    List.of(new WriteEntry.ShardWrites(
                            0,
                            List.of(new Write.Delete(
                                    "id", Optional.of(new Write.Expected(7, Write.Expected.ANY_TERM))))))),
            "write",
            new Operation.Apply(
                    new UUID(2, 0),
                    Mapping.EMPTY,
                    List.of(new WriteEntry.ShardWrites(0, List.of(new Write.Create("id", new byte[0]))))));

    private final Simulation sim = new Simulation(1);
    private IndexInfo index = indexOf(GROUP);
    private long term = 1;
    private CompletableFuture<Reply> reply;
    private LeaderCall.Context sender;

    private static IndexInfo indexOf(GroupInfo group) {
        return new IndexInfo("i", new UUID(0, 0), 0, true, new IndexSettings(1, 0, 1), Mapping.EMPTY, List.of(group));
    }

    @BeforeEach
    void start() {
        SimNode leader = sim.start("a");
        var _ = new PeerHealth(leader, leader);
        leader.serve(
                GroupCalls.STATUS, (_, _) -> CompletableFuture.completedFuture(new GroupCalls.Leading.Yes(term, 0)));
        leader.serve(GroupCalls.REQUEST, (_, _) -> reply);
        MetadataView catalog = new MetadataView() {
            @Override
            public ClusterState state() {
                return new ClusterState(
                        1, Map.of("a", new NodeInfo("a", "", "", "", "", true, false)), Map.of("i", index));
            }

            @Override
            public CompletableFuture<ClusterState> sync() {
                return CompletableFuture.completedFuture(state());
            }
        };
        SimNode client = sim.start("client");
        PeerHealth health = new PeerHealth(client, client);
        Relays relays = new Relays(
                health.transport(),
                client,
                health,
                catalog,
                Tree.DEFAULT,
                List.of(GroupCalls.STATUS, GroupCalls.REQUEST));
        sender =
                new LeaderCall.Context(relays, client, catalog, new LeaderCache(relays, client, health), new Witness());
    }

    @ParameterizedTest
    @CsvSource({
        "count, false, true, true",
        "write, false, false, true",
        "write, true, true, true",
        "write, false, true, false",
        "sweep, true, true, false",
        "tombstones, true, false, false"
    })
    void itGoesOnUnlessThatIsUnsafe(String operation, boolean wasAnswered, boolean isRescued, boolean succeeds) {
        reply = wasAnswered ? CompletableFuture.completedFuture(new Reply.NotLeader()) : new CompletableFuture<>();
        CompletableFuture<Result> call = LeaderCall.start(sender, index, GROUP, OPERATIONS.get(operation));
        sim.run(Duration.ofSeconds(2));

        index = indexOf(isRescued ? GROUP.rescuedOn(MEMBERS) : GROUP).inNextEpoch();
        term++;
        reply = CompletableFuture.completedFuture(new Reply.Done(new Result.Written(List.of()), 0));
        sim.run(Duration.ofSeconds(10));

        assertThat(call).isDone();
        assertThat(call.isCompletedExceptionally()).isEqualTo(!succeeds);
    }
}
