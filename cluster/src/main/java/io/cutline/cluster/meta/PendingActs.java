package io.cutline.cluster.meta;

import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Deletion;
import io.cutline.metadata.Fences;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Since when this node has known each deletion and each freeze, from a state that some leader had applied. Any lease that was asked for later
 * came with news of it, from whichever leader. So a node that takes the lead need not begin those waits again. Not thread-safe.
 */
final class PendingActs {
    private final Map<UUID, Long> seenNanos = new HashMap<>();
    private ClusterState newest = ClusterState.EMPTY;

    void see(ClusterState state, long nowNanos) {
        // After a loss of the metadata, leases may have been granted without an act that has since been made again.
        if (!state.history().lastLoss().equals(newest.history().lastLoss())) {
            seenNanos.clear();
        }
        Set<UUID> pending = Stream.concat(
                        state.deletions().values().stream().map(Deletion::index),
                        state.fences().freezes().stream().map(Fences.Freeze::id))
                .collect(Collectors.toSet());
        if (state.version() >= newest.version()) {
            seenNanos.keySet().retainAll(pending);
            newest = state;
        }
        pending.forEach(id -> seenNanos.putIfAbsent(id, nowNanos));
    }

    /** Of one that the state last seen has. */
    long seenNanos(UUID act) {
        return seenNanos.get(act);
    }
}
