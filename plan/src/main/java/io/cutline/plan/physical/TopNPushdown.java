package io.cutline.plan.physical;

import io.cutline.core.wire.Tag;
import java.util.List;

/**
 * The first rows of a sorted join, found from the side that is sorted. That side's best rows, the <em>candidates</em>, are
 * fetched first, and only they are joined. If that gives enough rows that sort before the last candidate, no other row can
 * matter. If it does not, the next try follows, and at last the whole join.
 *
 * @param table holds the candidates. Its pipeline is a scan and a sort by the leading keys of the join's own sort
 * @param joined the sorted join, with that table in the place of its scan
 * @param whole the sorted join
 */
@Tag(4)
public record TopNPushdown(int table, List<Try> tries, List<Sketch> sketches, Pipeline joined, Pipeline whole)
        implements Pipeline.Source {
    /** @param bloomFiltered whether the candidates must pass the sketches */
    public record Try(long rows, boolean bloomFiltered) {}

    /**
     * The keys of one of the join's other sides, which come and go only as hashes.
     *
     * @param column of the candidates' scan
     * @param leastKeys with fewer, so many rows would be sifted that the whole join is cheaper
     */
    public record Sketch(int column, Pipeline hashes, long expectedKeys, long leastKeys) {
        Pipeline.Scan scan() {
            return (Pipeline.Scan) hashes.source();
        }
    }
}
