package io.cutline.cluster.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.data.GroupCalls.Operation;
import io.cutline.cluster.data.GroupCalls.Reply;
import io.cutline.cluster.data.GroupCalls.Result;
import io.cutline.cluster.write.Documents;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.net.health.PeerHealth;
import io.cutline.shard.Version;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Several clients write through one node, to a leader that has no room for a wide document. */
class WideCallTest {
    private static final GroupInfo GROUP = new GroupInfo(new UUID(1, 0), 0, 1, List.of("a"), List.of("a"));
    private static final IndexInfo INDEX =
            new IndexInfo("i", new UUID(0, 0), 0, true, new IndexSettings(1, 0, 1), Mapping.EMPTY, List.of(GROUP));
    private static final WriteResult CREATED =
            new WriteResult.Applied(WriteResult.Effect.CREATED, new Version(0, 1, 1));

    @Test
    void smallWritesDoNotShareTheFateOfAWideOne() {
        Simulation sim = new Simulation(1);
        SimNode leader = sim.start("a");
        var _ = new PeerHealth(leader, leader);
        leader.serve(GroupCalls.STATUS, (_, _) -> CompletableFuture.completedFuture(new GroupCalls.Leading.Yes(1, 0)));
        leader.serve(
                GroupCalls.REQUEST,
                (_, request) -> CompletableFuture.completedFuture(answer((Operation.Apply) request.operation())));
        SimNode node = sim.start("client");
        ClusterState state = new ClusterState(1, Map.of(), Map.of("i", INDEX));
        Documents documents = new Documents(node, node, new PeerHealth(node, node), new FixedCatalog(state));

        List<CompletableFuture<List<WriteResult>>> answers = Stream.of(10, 11, 2 << 20, 12)
                .map(bytes -> documents.write(INDEX, List.of(new Write.Create("of " + bytes, new byte[bytes]))))
                .toList();
        sim.run(Duration.ofSeconds(5));

        assertThat(answers)
                .map(answer -> answer.resultNow().getFirst())
                .containsExactly(CREATED, CREATED, new WriteResult.Failed(ErrorCode.OVERLOADED, "no room"), CREATED);
    }

    private static Reply answer(Operation.Apply apply) {
        int writes = apply.shards().getFirst().writes().size();
        return WriteEntry.wideAmong(apply.shards()).isPresent()
                ? new Reply.Refused(ErrorCode.OVERLOADED, "no room")
                : new Reply.Done(new Result.Written(Collections.nCopies(writes, CREATED)), 0);
    }
}
