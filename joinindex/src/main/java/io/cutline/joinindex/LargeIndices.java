package io.cutline.joinindex;

import io.cutline.joinindex.build.Projections;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.column.WarmSet;
import io.cutline.shard.join.Origin;
import io.cutline.shard.join.Readiness;
import io.cutline.shard.join.WarmHints;
import io.cutline.shard.store.LuceneShard;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;

/** Those indices of which a node has so many rows that what their scans need takes seconds to build. Thread-safe. */
final class LargeIndices implements Readiness {
    private static final int TICKS_TOLD = 10;

    /** An index of so small a share of many rows still takes a second or more to warm up. A large join's selective side is often such. */
    private static final int WARMED_SHARE = 16;

    private final Projections projections;
    private final ColumnCache cache;
    private final int manyRows;
    private volatile Map<UUID, List<LuceneShard>> byIndex = Map.of();

    /** The large ones, and those that are only slow to warm up. */
    private volatile Map<UUID, List<LuceneShard>> slowToWarm = Map.of();

    LargeIndices(Projections projections, ColumnCache cache, int manyRows) {
        this.projections = projections;
        this.cache = cache;
        this.manyRows = manyRows;
    }

    /** Is given all the node's shards, about once a second. */
    void findAmong(Collection<LuceneShard> shards) {
        Map<UUID, List<LuceneShard>> all = shards.stream()
                .collect(Collectors.groupingBy(shard -> shard.settings().index()));
        slowToWarm = withAtLeast(manyRows / WARMED_SHARE, all);
        byIndex = withAtLeast(manyRows, all);
    }

    private static Map<UUID, List<LuceneShard>> withAtLeast(int rows, Map<UUID, List<LuceneShard>> all) {
        Map<UUID, List<LuceneShard>> large = new HashMap<>(all);
        large.values()
                .removeIf(some -> some.stream().mapToLong(LuceneShard::count).sum() < rows);
        return large;
    }

    @Override
    public boolean isWarming(UUID index) {
        return (byIndex.containsKey(index) && projections.isRestoring(index))
                || slowToWarm.getOrDefault(index, List.of()).stream().anyMatch(LuceneShard::isCold);
    }

    /** An index's shards are alike, so the one that is most in use stands for all. */
    @Override
    public List<WarmHints> wishes() {
        return byIndex.entrySet().stream()
                .map(index -> new WarmHints(
                        index.getKey(),
                        projections.wishes(index.getKey()),
                        index.getValue().stream()
                                .filter(_ -> !projections.isPending(index.getKey()))
                                .map(shard -> shard.depthsScannedSince(cache.tick() - TICKS_TOLD))
                                .max(Comparator.comparingLong(depths -> depths.stream()
                                        .mapToLong(WarmSet.Depth::rows)
                                        .sum()))
                                .orElse(List.of())))
                .filter(wishes -> !wishes.joins().isEmpty() || !wishes.columns().isEmpty())
                .toList();
    }

    @Override
    public void prepareFor(WarmHints wishes) {
        List<LuceneShard> shards = byIndex.get(wishes.index());
        if (shards != null) {
            wishes.joins().forEach(join -> projections.prepareFor(wishes.index(), join));
            shards.forEach(shard -> shard.warmTo(wishes.columns(), false));
        }
    }

    @Override
    public Optional<String> lackOfRoom(UUID original, UUID copy) {
        return projections.lackOfRoom(original, copy);
    }

    @Override
    public boolean isWorthAwaiting(UUID index) {
        return byIndex.containsKey(index)
                && (projections.isRestoring(index) || projections.isWorthAwaiting((own, _) -> own.equals(index)));
    }

    @Override
    public boolean isWorthAwaiting(Origin origin) {
        return byIndex.keySet().stream().anyMatch(projections::isRestoring)
                || projections.isWorthAwaiting((_, own) -> own.equals(origin));
    }
}
