package io.cutline.cluster.state;

import java.util.Map;
import java.util.Optional;

/** One version of the metadata. Each node holds a copy, which may lag. Both maps are by name. */
public record ClusterState(long version, Map<String, NodeInfo> nodes, Map<String, IndexInfo> indices) {
    public static final ClusterState EMPTY = new ClusterState(0, Map.of(), Map.of());

    public Optional<IndexInfo> index(String name) {
        return Optional.ofNullable(indices.get(name));
    }
}
