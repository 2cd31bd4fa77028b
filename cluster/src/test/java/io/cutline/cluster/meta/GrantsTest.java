package io.cutline.cluster.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.state.ClusterState;
import io.cutline.cluster.state.Deletion;
import io.cutline.cluster.state.NodeInfo;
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
        Grants grants = new Grants(0);
        grants.asked("a", Set.of(DELETION.index()), 0);

        assertThat(grants.finished(listing(first.listedAfter(first)), 0)).isPresent();
        ClusterState replaced = listing(second.listedAfter(first));
        assertThat(grants.finished(replaced, Lease.LENGTH.toNanos())).isEmpty();
        assertThat(grants.finished(replaced, Duration.ofSeconds(11).toNanos())).isPresent();
    }

    private static ClusterState listing(NodeInfo node) {
        return new ClusterState(1, Map.of(node.name(), node), Map.of()).withDeletion("index", DELETION);
    }
}
