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
 * This node's shards, as queries may read them. A group's only replica has no peer to find out that its disk is an old one, and
 * would serve an earlier cut with new writes under the lost ones' numbers. So it serves none until a cut from after this process
 * began covers its index, which the assembler allows only if nothing of the earlier cuts is missing. Thread-safe.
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
        boolean unchecked = coveredEpochs.getOrDefault(index, -1) < epoch
                && catalog.state().indices().values().stream()
                        .anyMatch(known -> known.uuid().equals(index)
                                && known.groupOf(shard).members().size() == 1);
        return unchecked ? Optional.empty() : shards.shard(index, epoch, shard);
    }
}
