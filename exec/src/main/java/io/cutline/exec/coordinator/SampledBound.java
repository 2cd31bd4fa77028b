package io.cutline.exec.coordinator;

import io.cutline.core.data.Vector;
import io.cutline.exec.operator.Context;
import io.cutline.exec.operator.HashBuilder;
import io.cutline.exec.operator.JoinTable;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.NodeHash;
import io.cutline.plan.physical.Pipeline;
import io.cutline.plan.physical.ShardCursor;
import io.cutline.plan.physical.Step;
import java.util.List;
import java.util.Optional;

/**
 * Guesses where the best rows of a scan end, by the first sort key, from the best of a few shards. Without that, each node would send
 * that many of its own. Documents are spread by a hash, so any shards will do, and those of this node take no round trip.
 */
final class SampledBound {
    /** So many rows place a bound to within about an eighth of the rows that it admits. */
    private static final int SAMPLED_ROWS = 64;

    /** A sample pays only if it is at most one part in so many of the index. */
    private static final int LEAST_PARTS = 4;

    private SampledBound() {}

    /** @param sort keeps the rows in question */
    static Optional<Vector> of(Pipeline.Scan scan, Step.Sort sort, Scans scans, Context context) {
        IndexInfo index = scans.indexOf(scan);
        int shards = index.settings().shards();
        int count = Math.toIntExact(Math.ceilDiv((long) SAMPLED_ROWS * shards, sort.keep()));
        if (sort.keys().isEmpty()
                || scan.extent().isPresent()
                || index.groups().size() < LEAST_PARTS
                || LEAST_PARTS * count > shards) {
            return Optional.empty();
        }
        List<ShardCursor> few = choose(
                count, scans.cursors(index, scan), index, scans.coordinator().self());
        int wanted = Math.toIntExact(Math.ceilDiv(sort.keep() * count, shards));
        try (HashBuilder best = new HashBuilder(sort.types(), List.of(), context)) {
            scans.run(
                    new Pipeline.Scan(
                            scan.index(),
                            scan.spec(),
                            scan.keys(),
                            scan.estimate(),
                            Optional.of(new Pipeline.Rest(few))),
                    List.of(),
                    List.of(new Step.Sort(sort.types(), sort.keys(), wanted)),
                    context,
                    Scans.Reader.PLAIN,
                    best);
            return best.table() instanceof JoinTable listed && listed.rows().rows() == wanted
                    ? Optional.of(listed.rows()
                                    .slice(wanted - 1, wanted)
                                    .column(sort.keys().getFirst().column()))
                            .filter(last -> !last.isNull(0))
                    : Optional.empty();
        }
    }

    /** This node's own if it has so many, or else some that other coordinators are unlikely to choose. */
    private static List<ShardCursor> choose(int count, List<ShardCursor> all, IndexInfo index, String self) {
        List<ShardCursor> own = index.groups().stream()
                .filter(group -> group.readers().contains(self))
                .flatMap(group -> all.subList(group.firstShard(), group.firstShard() + group.shardCount()).stream())
                .limit(count)
                .toList();
        int from = Math.min(NodeHash.of(self, all.size()), all.size() - count);
        return own.size() == count ? own : all.subList(from, from + count);
    }
}
