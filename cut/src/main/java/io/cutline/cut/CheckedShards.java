package io.cutline.cut;

import io.cutline.cluster.data.LocalShards;
import io.cutline.cluster.state.Catalog;
import io.cutline.cluster.state.IndexInfo;
import io.cutline.shard.Shard;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/**
 * This node's shards, as queries may read them. An old disk looks sound to a group's only replica, and so do two to a group of three.
 * They would serve an earlier cut with new writes under the lost ones' numbers. So a replica serves none until a cut covers its index
 * from after this process began, and after any recovery election that the replica has lived through. The assembler allows such a cut only if
 * nothing of the earlier ones is missing. Thread-safe.
 */
final class CheckedShards implements LocalShards {
    /** @param beforeNanos a reading of this node's clock from before the cut's instant */
    private record Check(int epoch, long beforeNanos) {
        static final Comparator<Check> BY_AGE =
                Comparator.comparingInt(Check::epoch).thenComparingLong(Check::beforeNanos);
    }

    private final LocalShards shards;
    private final Catalog catalog;
    private final CutBoard board;
    private final Map<UUID, Check> checks = new ConcurrentHashMap<>();

    CheckedShards(LocalShards shards, Catalog catalog, CutBoard board) {
        this.shards = shards;
        this.catalog = catalog;
        this.board = board;
    }

    /** Takes a cut that was dated by this process's clock. */
    void note(DatedCut dated) {
        Map<UUID, Cut.Numbers> covered = dated.cut().indices();
        if (checks.size() > covered.size()) {
            Set<UUID> existing = catalog.state().indices().values().stream()
                    .map(IndexInfo::uuid)
                    .collect(Collectors.toSet());
            checks.keySet().retainAll(existing);
        }
        covered.forEach((index, numbers) -> checks.merge(
                index, new Check(numbers.epoch(), dated.beforeNanos()), BinaryOperator.maxBy(Check.BY_AGE)));
    }

    /** A cut that was taken before a loss was found can still be held. */
    @Override
    public Optional<Shard> shard(UUID index, int epoch, int shard) {
        Check check = checks.get(index);
        return check == null || check.epoch() < epoch || board.hasLostWrites(index, epoch)
                ? Optional.empty()
                : shards.shard(index, epoch, shard, check.beforeNanos());
    }
}
