package io.cutline.cluster.recovery;

import com.google.common.collect.Maps;
import io.cutline.cluster.data.Digests;
import io.cutline.cluster.data.GroupReplica;
import io.cutline.metadata.GroupInfo;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Compares the new voters of a move with those from before it. Once it has settled, new ones that all misread the log would outvote those, or
 * outlive them. So one that differs holds the move up, until its own {@link ConsistencyCheck} has had it rebuilt.
 */
final class ArrivalCheck {
    private ArrivalCheck() {}

    /** Whether none is known to differ. Ask once they have caught up. */
    static CompletableFuture<Boolean> passes(GroupInfo group, OpenReplica leader, ReplicaManager.Context context) {
        List<String> arrivals = group.target().stream()
                .filter(node -> !group.members().contains(node))
                .toList();
        if (arrivals.isEmpty() || !(leader.replica() instanceof GroupReplica own)) {
            return CompletableFuture.completedFuture(true);
        }
        List<String> asked = Stream.concat(group.members().stream(), arrivals.stream())
                .filter(context.metadata().state()::isUp)
                .toList();
        Digests ofLeader = own.digests();
        return context.peers().askDigests(asked, group.id()).thenApply(answers -> {
            Map<String, Digests> all = new HashMap<>(answers);
            all.put(context.self(), ofLeader);
            Collection<Digests> earlier =
                    Maps.filterKeys(all, group.members()::contains).values();
            return arrivals.stream()
                    .noneMatch(node -> DigestVerdict.isContradicted(all.getOrDefault(node, Digests.NONE), earlier));
        });
    }
}
