package io.cutline.cluster.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.NodeConfig;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Deletion;
import io.cutline.metadata.Holder;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.OtherClocks;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class GrantsTest {
    private static final Deletion DELETION = new Deletion(new UUID(0, 1), List.of(), false);

    @Test
    void aDeletionWaitsForTheLeaseOfANodeThatWasReplaced() {
        NodeInfo first = new NodeInfo("a", "old:9300", "", "", "", true, false);
        NodeInfo second = new NodeInfo("a", "new:9300", "", "", "", true, false);
        Grants grants = new Grants(NodeConfig.WRITE_LEASE, 0, nanos -> nanos, OtherClocks.NONE);
        grants.asked(Holder.of(second), 1, Set.of(DELETION.index()));

        assertThat(grants.due(listing(second), 0)).isPresent();
        ClusterState replaced = new Command.SeeNodes(List.of(second)).applyTo(listing(first));
        assertThat(grants.due(replaced, Lease.LENGTH.toNanos())).isEmpty();
        assertThat(grants.due(replaced, Duration.ofSeconds(11).toNanos()))
                .contains(new Command.FinishDeletion(DELETION.index()));
    }

    @Test
    void aNewLeaderDoesNotBeginTheWaitForASilentNodeAgain() {
        ClusterState state = listing(new NodeInfo("a", "old:9300", "", "", "", true, false));
        PendingActs acts = new PendingActs();
        acts.see(state, 0);
        long electedNanos = Duration.ofSeconds(9).toNanos();
        Grants grants = new Grants(NodeConfig.WRITE_LEASE, electedNanos, nanos -> nanos, OtherClocks.NONE, acts);

        assertThat(grants.due(state, Lease.LENGTH.toNanos())).isEmpty();
        assertThat(grants.due(state, Duration.ofSeconds(11).toNanos()))
                .contains(new Command.FinishDeletion(DELETION.index()));
    }

    private static ClusterState listing(NodeInfo node) {
        return new ClusterState(1, Map.of(node.name(), node), Map.of()).withDeletion("index", DELETION);
    }
}
