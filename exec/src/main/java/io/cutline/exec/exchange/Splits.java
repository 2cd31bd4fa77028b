package io.cutline.exec.exchange;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.cutline.net.relay.Tree;
import io.cutline.net.state.Catalog;
import io.cutline.net.state.GroupInfo;
import io.cutline.net.state.IndexInfo;
import io.cutline.net.state.NodeInfo;
import io.cutline.net.state.Timings;
import io.cutline.plan.physical.ShardCursor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Divides one node's scans into splits: one for each group if those are few, or else one for each range of groups. Thread-safe. */
final class Splits {
    private static final int CHAINS_KEPT = 256;
    private static final int FEW_COORDINATORS = 128;
    private static final int PLACES = 1 << 16;

    private final Branching branching;
    private final String self;
    private final Catalog catalog;
    private final Cache<UUID, Chain> chains =
            CacheBuilder.newBuilder().maximumSize(CHAINS_KEPT).build();

    Splits(Branching branching, String self, Catalog catalog) {
        this.catalog = catalog;
        this.branching = branching;
        this.self = self;
    }

    List<Split> of(ExchangeManager.Job job, boolean onRelay) {
        List<Split> splits = byGroup(job.index(), job.cursors(), onRelay);
        if (!onRelay && splits.size() <= branching.treeAbove()) {
            return splits;
        }
        Chain chain = chain(job.index());
        splits.sort(Comparator.comparingInt(split -> chain.places().get(split.homeShard())));
        int tasks = chain.tasksFor(splits.size());
        boolean few = onRelay ? tasks <= branching.fanOut() : chain.nodes() <= branching.treeAbove();
        return few ? splits : ranges(splits, tasks);
    }

    /** The cursors must be in rising order of shard. */
    static List<Split> byGroup(IndexInfo index, List<ShardCursor> cursors, boolean onRelay) {
        List<Split> splits = new ArrayList<>();
        for (int from = 0, to = 0; from < cursors.size(); from = to) {
            GroupInfo group = index.groupOf(cursors.get(from).shard());
            while (to < cursors.size() && group.holds(cursors.get(to).shard())) {
                to++;
            }
            Split.Kind kind = onRelay ? Split.Kind.OPTIONAL : Split.Kind.GROUP;
            splits.add(new Split(kind, cursors.subList(from, to), group.firstShard(), group.readers()));
        }
        return splits;
    }

    /** At least two, so that each level of a tree has less to do than the one above. */
    private List<Split> ranges(List<Split> groups, int tasks) {
        int count = Math.max(2, new Tree(branching.fanOut()).width(tasks));
        List<Split> ranges = new ArrayList<>();
        double place = place();
        for (int i = 0; i < count; i++) {
            List<Split> range = groups.subList(i * groups.size() / count, (i + 1) * groups.size() / count);
            ranges.add(range.size() == 1 ? range.getFirst() : range(range, place));
        }
        return ranges;
    }

    /** Each node has its own relays for a range, and always the same. So it has few peers, and all share the relaying. */
    private Split range(List<Split> groups, double place) {
        int home = (int) (place * groups.size());
        List<String> relays = Timings.of(catalog.state()).areSparing()
                ? ofSeveralSets(groups, home)
                : groups.get(home).nodes();
        return new Split(
                Split.Kind.RANGE, Split.cursorsOf(groups), groups.get(home).homeShard(), relays);
    }

    /** A set of small nodes that are all slow can hardly do its own scans. So the relaying can go elsewhere. */
    private static List<String> ofSeveralSets(List<Split> groups, int home) {
        List<String> own = groups.get(home).nodes();
        Stream<String> spread = IntStream.range(0, own.size()).mapToObj(step -> {
            List<String> nodes = groups.get((home + step * groups.size() / own.size()) % groups.size())
                    .nodes();
            return nodes.get(step % nodes.size());
        });
        return Stream.concat(spread, own.stream()).distinct().limit(own.size()).toList();
    }

    /** From 0 up to 1. A few dozen coordinators go by their order, since a hash would give some relays twice their share. */
    private double place() {
        List<String> coordinators = catalog.state().nodes().values().stream()
                .filter(node -> node.traits().coordinates())
                .map(NodeInfo::name)
                .limit(FEW_COORDINATORS + 1)
                .toList();
        return coordinators.size() <= FEW_COORDINATORS && coordinators.contains(self)
                ? (coordinators.indexOf(self) + 0.5) / coordinators.size()
                : IndexInfo.shardOf(self, PLACES) / (double) PLACES;
    }

    private Chain chain(IndexInfo index) {
        return chains.asMap()
                .compute(
                        index.uuid(),
                        (_, known) -> known != null && known.groups().equals(index.groups())
                                ? known
                                : Chain.of(index.groups()));
    }
}
