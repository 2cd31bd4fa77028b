package io.cutline.cluster;

import io.cutline.cluster.data.DataService;
import io.cutline.cluster.data.Seed;
import io.cutline.cluster.discovery.Discovery;
import io.cutline.cluster.disk.Roster;
import io.cutline.cluster.history.Histories;
import io.cutline.cluster.history.StoredState;
import io.cutline.cluster.meta.LossPlan;
import io.cutline.cluster.meta.MetadataClient;
import io.cutline.cluster.meta.MetadataService;
import io.cutline.cluster.recovery.ReplicaAssignment;
import io.cutline.cluster.recovery.ReplicaManager;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Doubt;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The replicas that this node should hold. The metadata's own replica goes by the roster, since it must open before there can be a leader. A
 * data replica is neither opened nor deleted until a leader has spoken.
 */
record NodeDuties(
        String self,
        Discovery discovery,
        MetadataClient client,
        MetadataService metadata,
        DataService data,
        StoredState stored,
        Histories histories,
        Seed.Source snapshots)
        implements ReplicaManager.Duties {
    @Override
    public Known now() {
        boolean joined = client.joined().isDone();
        ClusterState state = client.state();
        Map<UUID, ReplicaAssignment> replicas = new LinkedHashMap<>();
        Optional<Roster> roster = discovery
                .roster()
                .filter(known -> known.version() > state.version() || state.version() == 0 || isAwaited(known, state));
        roster.map(Roster::group)
                .or(() -> Optional.of(state.metadata()))
                .filter(group -> group.hosts().contains(self))
                .ifPresent(group -> replicas.put(
                        group.id(),
                        new ReplicaAssignment(
                                group, OptionalInt.empty(), Optional.empty(), Optional.empty(), metadata::open)));
        if (joined) {
            for (IndexInfo index : state.indices().values()) {
                ReplicaAssignment.Opener opener =
                        (folder, group, onFailure) -> data.open(index, group, folder, onFailure);
                OptionalInt epoch = OptionalInt.of(index.epoch());
                index.groupsOn(self)
                        .forEach(group -> replicas.put(
                                group.id(),
                                new ReplicaAssignment(
                                        group,
                                        epoch,
                                        Optional.of(data.salvage(index, group)),
                                        index.restoring().map(_ -> new Seed(index, group, snapshots)),
                                        opener)));
            }
        }
        Set<UUID> deleted = state.deletions().values().stream()
                .flatMap(deletion -> deletion.groups().stream())
                .map(GroupInfo::id)
                .collect(Collectors.toSet());
        return new Known(replicas, joined, deleted);
    }

    @Override
    public List<Doubt> doubts() {
        return Stream.of(
                        discovery.doubt().map(Doubt::fatal).stream(),
                        client.halt().map(Doubt::fatal).stream(),
                        metadata.doubts().stream(),
                        histories.doubts().stream())
                .flatMap(some -> some)
                .toList();
    }

    @Override
    public void enter(LossPlan plan) throws IOException {
        stored.enter(plan);
    }

    @Override
    public void enterAlone(LossPlan plan) throws IOException {
        histories.enterAlone(plan);
    }

    /** The next start goes by the roster, so that must say that this node is to be the only voter before its log can. */
    private boolean isAwaited(Roster roster, ClusterState state) {
        return state.metadata().moving()
                && state.metadata().mayBeAloneOn(self)
                && !roster.group().mayBeAloneOn(self);
    }
}
