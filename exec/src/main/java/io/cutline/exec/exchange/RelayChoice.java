package io.cutline.exec.exchange;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.NodeHash;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.Timings;
import io.cutline.net.relay.Tree;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * The relays that one node uses for ranges of groups, in one state of the cluster. As a rule they are the replicas of one of the groups. But
 * relaying takes more of a small node than its own scans do, so among those it is spread over all that have no other duty. Thread-safe.
 */
final class RelayChoice {
    private static final int FEW_COORDINATORS = 128;
    private static final int PLACES = 1 << 16;

    /** Enough that one is likely to be quick. Neighbouring askers share all but one, so load can shift along the whole range. */
    private static final int CANDIDATES = 4;

    private record Range(UUID index, int firstShard, int lastShard, int groups) {}

    private final long version;
    private final double place;
    private final boolean sparing;
    private final Set<String> excused = new HashSet<>();
    private final Cache<Range, List<String>> chosen =
            CacheBuilder.newBuilder().maximumSize(1024).build();

    RelayChoice(String self, ClusterState state) {
        place = placeOf(self, state);
        sparing = Timings.of(state).areSparing();
        version = state.version();
        excused.add(self);
        excused.addAll(state.metadata().members());
        Tree.DEFAULT.heads(List.copyOf(state.nodes().keySet())).forEach(excused::add);
    }

    /** From 0 up to 1. A few dozen coordinators go by their order, since a hash would give some relays twice their share. */
    private static double placeOf(String self, ClusterState state) {
        List<String> coordinators = state.nodes().values().stream()
                .filter(node -> node.traits().coordinates())
                .map(NodeInfo::name)
                .limit(FEW_COORDINATORS + 1)
                .toList();
        return coordinators.size() <= FEW_COORDINATORS && coordinators.contains(self)
                ? (coordinators.indexOf(self) + 0.5) / coordinators.size()
                : NodeHash.of(self, PLACES) / (double) PLACES;
    }

    boolean isFor(ClusterState state) {
        return state.version() == version;
    }

    Split home(List<Split> groups) {
        return groups.get((int) (place * groups.size()));
    }

    List<String> of(UUID index, List<Split> groups) {
        if (!sparing) {
            return home(groups).nodes();
        }
        Range range =
                new Range(index, groups.getFirst().homeShard(), groups.getLast().homeShard(), groups.size());
        return chosen.asMap().computeIfAbsent(range, _ -> choose(groups));
    }

    /** By hash, so that they are of several sets: one whose nodes are all slow can hardly do its own scans. */
    private List<String> choose(List<Split> groups) {
        List<String> all = groups.stream()
                .flatMap(group -> group.nodes().stream())
                .distinct()
                .sorted(Comparator.comparingInt(node -> NodeHash.of(node, Integer.MAX_VALUE)))
                .toList();
        List<String> free = all.stream().filter(node -> !excused.contains(node)).toList();
        List<String> among = free.size() < 2 ? all : free;
        return IntStream.range(0, Math.min(CANDIDATES, among.size()))
                .mapToObj(step -> among.get(((int) (place * among.size()) + step) % among.size()))
                .toList();
    }
}
