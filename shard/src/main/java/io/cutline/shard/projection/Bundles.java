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
final class Bundles {
    private static final int MOST_PIECES = 1024;

    private record Lane(Bundle bundle, int number) {}

    private final long mostRows;
    /** By the lane's first shard. */
    private volatile Map<LiveShard, Lane> lanes = Map.of();
    /** Sets of shards that are no lane, such as halves of a large group. Each is a bundle of its own. */
    private final Map<List<LiveShard>, Bundle> pieces = new ConcurrentHashMap<>();

    private Map<UUID, List<Bundle>> byIndex = Map.of();

    Bundles(long mostRows) {
        this.mostRows = mostRows;
    }

    /** Each reader is in exactly one selection. */
    List<Selection> select(List<ShardReader> readers) {
        Map<Bundle, Selection> selections = new LinkedHashMap<>();
        int from = 0;
        for (int to = 1; to <= readers.size(); to++) {
            if (to == readers.size()
                    || readers.get(to).group() != readers.get(from).group()) {
                List<ShardReader> group = readers.subList(from, to);
                Lane lane = laneOf(group);
                selections.computeIfAbsent(lane.bundle(), Selection::new).add(lane.number(), group);
                from = to;
            }
        }
        return List.copyOf(selections.values());
    }

    private Lane laneOf(List<ShardReader> group) {
        List<LiveShard> shards = new ArrayList<>(group.size());
        group.forEach(reader -> shards.add(((PartsReader) reader).source()));
        Lane lane = lanes.get(shards.getFirst());
        if (lane != null && lane.bundle().lanes().get(lane.number()).equals(shards)) {
            return lane;
        }
        if (pieces.size() > MOST_PIECES) {
            pieces.clear();
        }
        return new Lane(pieces.computeIfAbsent(shards, _ -> new Bundle(List.of(shards))), 0);
    }

    /** An index keeps its bundles until its shards change or one grows too large, since new ones have no projections yet. */
    void update(Collection<? extends LiveShard> open) {
        pieces.keySet().removeIf(shards -> shards.stream().anyMatch(LiveShard::isClosed));
        Map<UUID, List<Bundle>> updated = new HashMap<>();
        Map<LiveShard, Lane> found = new HashMap<>();
        groupsByIndex(open).forEach((index, groups) -> {
            List<Bundle> known = byIndex.getOrDefault(index, List.of());
            updated.put(index, suit(known, groups) ? known : pack(groups, known));
            for (Bundle bundle : updated.get(index)) {
                for (int lane = 0; lane < bundle.lanes().size(); lane++) {
                    found.put(bundle.lanes().get(lane).getFirst(), new Lane(bundle, lane));
                }
            }
        });
        byIndex = updated;
        lanes = found;
    }

    /** Whether scans can still be given this bundle. */
    boolean isCurrent(Bundle bundle) {
        Lane lane = lanes.get(bundle.shards().getFirst());
        return (lane != null && lane.bundle().equals(bundle)) || bundle.equals(pieces.get(bundle.shards()));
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

    private boolean suit(List<Bundle> bundles, List<List<LiveShard>> groups) {
        return bundles.stream()
                        .flatMap(bundle -> bundle.lanes().stream())
                        .toList()
                        .equals(groups)
                && bundles.stream().allMatch(bundle -> bundle.lanes().size() == 1 || bundle.rows() <= mostRows);
    }

    /** Leaves each room to grow, and keeps those that come out the same. */
    private List<Bundle> pack(List<List<LiveShard>> groups, List<Bundle> known) {
        List<Bundle> bundles = new ArrayList<>();
        for (List<LiveShard> group : groups) {
            List<List<LiveShard>> joined = new ArrayList<>(
                    bundles.isEmpty() ? List.of() : bundles.getLast().lanes());
            joined.add(group);
            if (joined.size() > 1 && new Bundle(joined).rows() <= mostRows * 7 / 8) {
                bundles.set(bundles.size() - 1, new Bundle(joined));
            } else {
                bundles.add(new Bundle(List.of(group)));
            }
        }
        bundles.replaceAll(made -> known.stream()
                .filter(old -> old.lanes().equals(made.lanes()))
                .findAny()
                .orElse(made));
        return bundles;
    }
}
