package io.cutline.exec.exchange;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.Timings;
import io.cutline.net.relay.Tree;
import io.cutline.plan.physical.ShardCursor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;

/** Divides one node's scans into splits: one for each group if those are few and little travels, or else one for each range of groups. Thread-safe. */
final class Splits {
    private static final int CHAINS_KEPT = 256;

    /** Sixteen copies take as long as seven do through four relays, which add a round trip. */
    private static final long MOST_UNRELAYED_BYTES = 4 << 20;

    private static final int LEAST_RELAYED_TASKS = 9;

    private final Branching branching;
    private final String self;
    private final MetadataView catalog;
    private final Cache<UUID, Chain> chains =
            CacheBuilder.newBuilder().maximumSize(CHAINS_KEPT).build();

    private volatile Optional<RelayChoice> relays = Optional.empty();

    Splits(Branching branching, String self, MetadataView catalog) {
        this.catalog = catalog;
        this.branching = branching;
        this.self = self;
    }

    List<Split> of(ExchangeManager.Job job, boolean onRelay) {
        List<Split> splits = byGroup(job.index(), job.cursors(), onRelay);
        boolean bulky = !onRelay && fillsTheLink(job, splits.size());
        if (!onRelay && !bulky && splits.size() <= branching.treeAbove()) {
            return splits;
        }
        Chain chain = chain(job.index());
        splits.sort(Comparator.comparingInt(split -> chain.places().get(split.homeShard())));
        Timings timings = Timings.of(catalog.state());
        int tasks = timings.areSparing() ? setsAmong(splits) : chain.tasksFor(splits.size());
        int fanOut = branching.under(timings).fanOut();
        boolean few = onRelay ? tasks <= fanOut : Math.min(splits.size(), chain.nodes()) <= branching.treeAbove();
        if (!few) {
            // A small coordinator's queue is most of the slowest joins' time, so it leaves to its relays all that it
            // can.
            Tree tree = new Tree(fanOut);
            int count = Math.max(2, timings.areSparing() && !onRelay ? tree.leastWidthAtTop(tasks) : tree.width(tasks));
            return ranges(job.index(), splits, count, timings.areSparing() || job.byJoinIndex());
        }
        int sets = setsAmong(splits);
        return bulky
                        && fillsTheLink(
                                job,
                                Math.min(
                                        sets,
                                        chain.nodes()
                                                / splits.getFirst().nodes().size()))
                ? ranges(job.index(), splits, (int) Math.round(Math.sqrt(sets)), true)
                : splits;
    }

    /** Whether so many tasks would keep this node's link busy for longer than it takes to share them among relays. */
    private static boolean fillsTheLink(ExchangeManager.Job job, int tasks) {
        return job.byJoinIndex()
                && !job.merge().isEmpty()
                && tasks >= LEAST_RELAYED_TASKS
                && tasks * (job.bytes() + job.replyBytes()) > MOST_UNRELAYED_BYTES;
    }

    /** The cursors must be in rising order of shard. */
    static List<Split> byGroup(IndexInfo index, List<ShardCursor> cursors, boolean onRelay) {
        List<Split> splits = new ArrayList<>();
        for (int from = 0, to = 0; from < cursors.size(); from = to) {
            GroupInfo group = index.groupOf(cursors.get(from).shard());
            // As a rule it has all the group's shards.
            int end = Math.min(
                    cursors.size(),
                    from
                            + group.firstShard()
                            + group.shardCount()
                            - cursors.get(from).shard());
            to = group.holds(cursors.get(end - 1).shard()) ? end : from;
            while (to < cursors.size() && group.holds(cursors.get(to).shard())) {
                to++;
            }
            Split.Kind kind = onRelay ? Split.Kind.OPTIONAL : Split.Kind.GROUP;
            splits.add(new Split(kind, cursors.subList(from, to), group.firstShard(), group.readers()));
        }
        return splits;
    }

    /** @param count at least two, so that each level of a tree has less to do than the one above */
    private List<Split> ranges(IndexInfo index, List<Split> groups, int count, boolean wholeSets) {
        List<Split> ranges = new ArrayList<>();
        int reach = wholeSets ? (groups.size() / count - 1) / 2 : 0;
        for (int i = 1, from = 0; i <= count; i++) {
            int to = i == count ? groups.size() : boundaryNear(i * groups.size() / count, groups, reach);
            List<Split> range = groups.subList(from, to);
            ranges.add(range.size() == 1 ? range.getFirst() : range(index, range));
            from = to;
        }
        return ranges;
    }

    /** Small nodes get one task for each. */
    private static int setsAmong(List<Split> groups) {
        return 1
                + (int) IntStream.range(1, groups.size())
                        .filter(at -> beginsASet(groups, at))
                        .count();
    }

    private static boolean beginsASet(List<Split> groups, int at) {
        return !groups.get(at - 1).nodes().containsAll(groups.get(at).nodes());
    }

    /** Between two sets of nodes, if that is within reach. A set whose groups lie in two ranges is asked twice. */
    private static int boundaryNear(int even, List<Split> groups, int reach) {
        for (int step = 0; step <= 2 * reach; step++) {
            int at = even + (step % 2 == 0 ? -step / 2 : (step + 1) / 2);
            if (beginsASet(groups, at)) {
                return at;
            }
        }
        return even;
    }

    /** Each node has its own relays for a range, and always the same. So it has few peers, and all share the relaying. */
    private Split range(IndexInfo index, List<Split> groups) {
        ClusterState state = catalog.state();
        RelayChoice choice = relays.filter(known -> known.isFor(state)).orElseGet(() -> new RelayChoice(self, state));
        relays = Optional.of(choice);
        return new Split(
                Split.Kind.RANGE,
                Split.cursorsOf(groups),
                choice.home(groups).homeShard(),
                choice.of(index.uuid(), groups));
    }

    private Chain chain(IndexInfo index) {
        return chains.asMap().compute(index.uuid(), (_, known) -> {
            if (known != null && known.groups().equals(index.groups())) {
                return known;
            }
            return known != null && Timings.of(catalog.state()).areSparing()
                    ? known.followedBy(index.groups())
                    : Chain.of(index.groups());
        });
    }
}
