package io.cutline.cut;

import io.cutline.cluster.data.LocalShards;
import io.cutline.cluster.state.Catalog;
import io.cutline.cluster.state.IndexInfo;
import io.cutline.shard.Shard;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * This node's shards, as queries may read them. An old disk looks sound to a group's only replica, and so do two to a group of three.
 * They would serve an earlier cut with new writes under the lost ones' numbers. So a node serves none until a cut from after this process
 * began covers the index, which the assembler allows only if nothing of the earlier cuts is missing. Thread-safe.
 */
final class CheckedShards implements LocalShards {
    private final LocalShards shards;
    private final Catalog catalog;
    private final Map<UUID, Integer> coveredEpochs = new ConcurrentHashMap<>();

    CheckedShards(LocalShards shards, Catalog catalog) {
        this.shards = shards;
        this.catalog = catalog;
    }

    /** Takes a cut that was dated by this process's clock. */
    void note(Cut cut) {
        if (coveredEpochs.size() > cut.indices().size()) {
            Set<UUID> existing = catalog.state().indices().values().stream()
                    .map(IndexInfo::uuid)
                    .collect(Collectors.toSet());
            coveredEpochs.keySet().retainAll(existing);
        }
        cut.indices().forEach((index, numbers) -> coveredEpochs.merge(index, numbers.epoch(), Math::max));
    }

    @Override
    public Optional<Shard> shard(UUID index, int epoch, int shard) {
        return coveredEpochs.getOrDefault(index, -1) < epoch ? Optional.empty() : shards.shard(index, epoch, shard);
    }
}
