package io.cutline.shard.projection;

import io.cutline.shard.ShardReader;
import io.cutline.shard.part.LiveShard;
import io.cutline.shard.part.PartsReader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Puts a node's small groups of an index together. A scan pays several cache misses for each key in each projection, and with few
 * rows to a key that is most of its cost. Thread-safe.
 */
final class ProjectionScopes {
    private static final int MOST_PIECES = 1024;

    private record Partition(ProjectionScope scope, int number) {}

    private final long mostRows;
    /** By the partition's first shard. */
    private volatile Map<LiveShard, Partition> partitions = Map.of();
    /** Sets of shards that are no partition, such as halves of a large group. Each is a scope of its own. */
    private final Map<List<LiveShard>, ProjectionScope> pieces = new ConcurrentHashMap<>();

    private Map<UUID, List<ProjectionScope>> byIndex = Map.of();

    ProjectionScopes(long mostRows) {
        this.mostRows = mostRows;
    }

    /** Each reader is in exactly one selection. */
    List<Selection> select(List<ShardReader> readers) {
        Map<ProjectionScope, Selection> selections = new LinkedHashMap<>();
        int from = 0;
        for (int to = 1; to <= readers.size(); to++) {
            if (to == readers.size()
                    || readers.get(to).group() != readers.get(from).group()) {
                List<ShardReader> group = readers.subList(from, to);
                Partition partition = partitionOf(group);
                selections.computeIfAbsent(partition.scope(), Selection::new).add(partition.number(), group);
                from = to;
            }
        }
        return List.copyOf(selections.values());
    }

    private Partition partitionOf(List<ShardReader> group) {
        List<LiveShard> shards = new ArrayList<>(group.size());
        group.forEach(reader -> shards.add(((PartsReader) reader).source()));
        Partition partition = partitions.get(shards.getFirst());
        if (partition != null
                && partition.scope().partitions().get(partition.number()).equals(shards)) {
            return partition;
        }
        if (pieces.size() > MOST_PIECES) {
            pieces.clear();
        }
        return new Partition(pieces.computeIfAbsent(shards, _ -> new ProjectionScope(List.of(shards))), 0);
    }

    /** An index keeps its scopes until its shards change or one grows too large, since new ones have no projections yet. */
    void update(Collection<? extends LiveShard> open) {
        pieces.keySet().removeIf(shards -> shards.stream().anyMatch(LiveShard::isClosed));
        Map<UUID, List<ProjectionScope>> updated = new HashMap<>();
        Map<LiveShard, Partition> found = new HashMap<>();
        groupsByIndex(open).forEach((index, groups) -> {
            List<ProjectionScope> known = byIndex.getOrDefault(index, List.of());
            updated.put(index, suit(known, groups) ? known : pack(groups, known));
            for (ProjectionScope scope : updated.get(index)) {
                for (int partition = 0; partition < scope.partitions().size(); partition++) {
                    found.put(scope.partitions().get(partition).getFirst(), new Partition(scope, partition));
                }
            }
        });
        byIndex = updated;
        partitions = found;
    }

    /** Whether scans can still be given this scope. */
    boolean isCurrent(ProjectionScope scope) {
        Partition partition = partitions.get(scope.shards().getFirst());
        return (partition != null && partition.scope().equals(scope)) || scope.equals(pieces.get(scope.shards()));
    }

    private static Map<UUID, List<List<LiveShard>>> groupsByIndex(Collection<? extends LiveShard> open) {
        var byGroup = Collectors.collectingAndThen(
                Collectors.groupingBy(
                        (LiveShard shard) -> shard.settings().group(), TreeMap::new, Collectors.<LiveShard>toList()),
                groups -> List.copyOf(groups.values()));
        return open.stream()
                .sorted(Comparator.comparingInt(shard -> shard.settings().shard()))
                .collect(Collectors.groupingBy(shard -> shard.settings().index(), byGroup));
    }

    private boolean suit(List<ProjectionScope> scopes, List<List<LiveShard>> groups) {
        return scopes.stream()
                        .flatMap(scope -> scope.partitions().stream())
                        .toList()
                        .equals(groups)
                && scopes.stream().allMatch(scope -> scope.partitions().size() == 1 || scope.rows() <= mostRows);
    }

    /** Leaves each room to grow, and keeps those that come out the same. */
    private List<ProjectionScope> pack(List<List<LiveShard>> groups, List<ProjectionScope> known) {
        List<ProjectionScope> scopes = new ArrayList<>();
        for (List<LiveShard> group : groups) {
            List<List<LiveShard>> joined = new ArrayList<>(
                    scopes.isEmpty() ? List.of() : scopes.getLast().partitions());
            joined.add(group);
            if (joined.size() > 1 && new ProjectionScope(joined).rows() <= mostRows * 7 / 8) {
                scopes.set(scopes.size() - 1, new ProjectionScope(joined));
            } else {
                scopes.add(new ProjectionScope(List.of(group)));
            }
        }
        scopes.replaceAll(made -> known.stream()
                .filter(old -> old.partitions().equals(made.partitions()))
                .findAny()
                .orElse(made));
        return scopes;
    }
}
