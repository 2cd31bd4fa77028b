package io.cutline.plan.physical;

import io.cutline.core.wire.Tag;
import java.util.List;

/**
 * The first rows of a sorted join, found from the side that is sorted. That side's best rows, the <em>shortlist</em>, are
 * fetched first, and only they are joined. If that gives enough rows that sort before the last of the shortlist, no other row can
 * matter. If it does not, the next try follows, and at last the whole join.
 *
 * @param table holds the shortlist. Its flow is a scan and a sort by the leading keys of the join's own sort
 * @param joined the sorted join, with that table in the place of its scan
 * @param whole the sorted join
 */
@Tag(4)
public record Shortlist(int table, List<Try> tries, List<Sketch> sketches, Flow joined, Flow whole)
        implements Flow.Source {
    /** @param sifted whether the shortlist takes only rows that pass the sketches */
    public record Try(long rows, boolean sifted) {}

    /**
     * The keys of one of the join's other sides, which come and go only as hashes.
     *
     * @param column of the shortlist's scan
     * @param leastKeys with fewer, so many rows would be sifted that the whole join is cheaper
     */
    public record Sketch(int column, Flow hashes, long expectedKeys, long leastKeys) {}
}
