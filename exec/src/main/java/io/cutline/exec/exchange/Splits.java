package io.cutline.exec.exchange;

import io.cutline.cluster.relay.Tree;
import io.cutline.cluster.state.IndexInfo;
import io.cutline.plan.physical.ShardCursor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.UUID;

/** Divides one node's scans into parts: one for each group if those are few, or else one for each range of groups. Thread-safe. */
final class Splits {
    private static final int CHAINS_KEPT = 256;

    private final Branching branching;
    private final String self;
    private final SequencedMap<UUID, Chain> chains = new LinkedHashMap<>(16, 0.75f, true);

    Splits(Branching branching, String self) {
        this.branching = branching;
        this.self = self;
    }

    List<Split> of(ExchangeManager.Job job, boolean onRelay) {
        List<Split> parts = byGroup(job.index(), job.cursors(), onRelay);
        if (!onRelay && parts.size() <= branching.treeAbove()) {
            return parts;
        }
        Chain chain = chain(job.index());
        parts.sort(Comparator.comparingInt(part -> chain.places().get(part.group)));
        boolean few = onRelay ? parts.size() <= branching.fanOut() : chain.nodes() <= branching.treeAbove();
        return few ? parts : ranges(parts);
    }

    /** The cursors must be in rising order of shard. */
    static List<Split> byGroup(IndexInfo index, List<ShardCursor> cursors, boolean onRelay) {
        List<Split> parts = new ArrayList<>();
        int to = 0;
        for (int group = 0; to < cursors.size(); group++) {
            int from = to;
            while (to < cursors.size()
                    && index.groups().get(group).holds(cursors.get(to).shard())) {
                to++;
            }
            if (to > from) {
                parts.add(
                        new Split(group, cursors.subList(from, to), onRelay ? Split.Kind.ON_RELAY : Split.Kind.GROUP));
            }
        }
        return parts;
    }

    /** At least two, so that each level of a tree has less to do than the one above. */
    private List<Split> ranges(List<Split> groups) {
        int count = Math.max(2, new Tree(branching.fanOut()).width(groups.size()));
        List<Split> ranges = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            List<Split> range = groups.subList(i * groups.size() / count, (i + 1) * groups.size() / count);
            ranges.add(range.size() == 1 ? range.getFirst() : range(range));
        }
        return ranges;
    }

    /** Each node has its own relays for a range, and always the same. So it has few peers, and all share the relaying. */
    private Split range(List<Split> groups) {
        Split ofRelays = groups.get(IndexInfo.shardOf(self, groups.size()));
        return new Split(ofRelays.group, Split.cursorsOf(groups), Split.Kind.RANGE);
    }

    private synchronized Chain chain(IndexInfo index) {
        if (chains.size() > CHAINS_KEPT) {
            chains.pollFirstEntry();
        }
        return chains.compute(
                index.uuid(),
                (_, known) ->
                        known != null && known.groups().equals(index.groups()) ? known : Chain.of(index.groups()));
    }
}
