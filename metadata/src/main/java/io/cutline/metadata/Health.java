package io.cutline.metadata;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * How the cluster was at some time after it was asked.
 *
 * @param state the metadata that the rest was judged against
 * @param isCurrent whether a leader confirmed that state
 * @param newestLevels for each node that answered, the highest wire level that its build knows
 * @param metadataLeader the node that leads the metadata, which also assembles cuts
 * @param replicas one for each replica that each shard has or should have, by index and shard
 * @param problems in plain words, what keeps the status from being green
 */
public record Health(
        Status status,
        ClusterState state,
        boolean isCurrent,
        Map<String, Integer> newestLevels,
        Optional<String> metadataLeader,
        List<Replica> replicas,
        List<String> problems) {
    public Set<String> answering() {
        return newestLevels.keySet();
    }

    /**
     * A draining node is stopped when this reaches 0. So its replica of the metadata counts too, and it does not matter whether the
     * node has answered.
     */
    public long replicasLeftOn(NodeInfo node) {
        long ofShards = state.indices().values().stream()
                .flatMap(index -> index.groups().stream())
                .filter(group -> group.isOn(node.name()))
                .mapToLong(GroupInfo::shardCount)
                .sum();
        return ofShards + (node.draining() && state.metadata().isOn(node.name()) ? 1 : 0);
    }

    /** How many documents each index has. One that serves none is left out: it has lost writes, is not open, or has a shard without a leader. */
    public Map<String, Long> documents() {
        Map<String, Long> documents = new TreeMap<>();
        replicas.stream()
                .filter(Replica::leader)
                .collect(Collectors.groupingBy(Replica::index))
                .forEach((name, leaders) -> {
                    if (state.index(name)
                            .filter(index -> index.open() && !index.lostWrites())
                            .filter(index -> leaders.size() >= index.settings().shards())
                            .isPresent()) {
                        documents.put(
                                name,
                                leaders.stream()
                                        .mapToLong(replica -> replica.docs().orElse(0))
                                        .sum());
                    }
                });
        return documents;
    }

    /** From best to worst. */
    public enum Status {
        /** Every replica is there, trusted and caught up. */
        GREEN,
        /** Every group has a leader. */
        YELLOW,
        RED;

        public boolean isAtLeast(Status other) {
            return compareTo(other) <= 0;
        }
    }

    public enum ReplicaState {
        STARTED,
        /** Started, and about to be replaced by a replica on another node. */
        RELOCATING,
        /** Opening, recovering, or catching up. */
        INITIALIZING,
        /** It has no node, or its node does not answer. */
        UNASSIGNED
    }

    /** One replica of one shard. */
    public record Replica(
            String index,
            int shard,
            Optional<String> node,
            boolean leader,
            boolean learner,
            ReplicaState state,
            OptionalLong docs) {}
}
