package io.cutline.shard.scan;

import io.cutline.shard.Scanner;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.ColumnPins;
import io.cutline.shard.column.SharedField;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Visits the blocks of many slices in order of the best row that each could hold, and stops at the sink's bound.
 *
 * <p>A slice is opened, and a range of its blocks split, only when it comes first. So what cannot beat the bound costs one entry. While
 * the cache is short of room, it finishes one slice before it opens the next, and so holds the columns of only one.
 */
final class BestFirst {
    private static final int FAN_OUT = 16;
    /** A small batch tells the sink's bound early, and so saves reading wide columns. */
    private static final int BATCH_ROWS = 32;
    /** Postings give rows in no useful order, so they must beat scanning one row in this many. */
    private static final int SHARE_SCANNED = 2;
    /** A range is scanned whole once it is expected to hold no more matches than this. */
    private static final int MATCHES_PER_RANGE = 4;

    private record Unopened(long rank, Slice slice) {}

    /** The blocks from {@code first} up to {@code end}. */
    private record Range(long rank, Codes codes, SliceFilter filter, int first, int end) {}

    private final Scan scan;
    private final SharedField field;
    private final Ranking ranking;
    private final BatchBuilder output;
    private final Scanner.Rows sink;
    private final Queue<Range> queue = new PriorityQueue<>((left, right) -> Long.compare(right.rank(), left.rank()));
    private final Queue<Unopened> unopened =
            new PriorityQueue<>((left, right) -> Long.compare(right.rank(), left.rank()));
    private final ColumnPins pins = new ColumnPins();
    private Codes inHand;
    private long bound;
    private long matches;
    private long rowsSent;

    BestFirst(Scan scan, SharedField field, Ranking ranking, BatchBuilder output, Scanner.Rows sink) {
        this.scan = scan;
        this.field = field;
        this.ranking = ranking;
        this.output = output;
        this.sink = sink;
        this.bound = ranking.ofBound(sink.bound());
    }

    void run(List<Slice> slices) {
        scan.siftBy((_, rows, count) -> keepWithinBound(rows, count));
        for (Slice slice : slices) {
            unopened.add(new Unopened(
                    ranking.ofColumn(slice.part().columns().get(field).outline(slice.to())), slice));
        }
        if (pins.during(this::visitAll) && output.rows() > 0) {
            sink.accept(output.build());
        }
    }

    /** False, as are the methods below, once the sink wants no more. */
    private boolean visitAll() {
        for (boolean more = true; more; ) {
            boolean mayOpen = !unopened.isEmpty() && unopened.peek().rank() >= bound;
            if (queue.isEmpty() || queue.peek().rank() < bound) {
                if (!mayOpen) {
                    return true;
                }
                queue.clear();
                pins.release();
                more = open(unopened.remove());
            } else if (mayOpen && unopened.peek().rank() > queue.peek().rank() && !field.isCacheShort()) {
                more = open(unopened.remove());
            } else {
                more = visit(queue.remove());
            }
        }
        return false;
    }

    private boolean open(Unopened next) {
        Slice slice = next.slice();
        SliceFilter filter = scan.bind(slice);
        if (filter == null) {
            return true;
        }
        inHand = slice.codes(field);
        SliceFilter.Route route = filter.cheapestRoute(slice.rows() / SHARE_SCANNED);
        if (route != null) {
            return scan.along(route, filter, this::offer);
        }
        filter.noteScanned();
        return visit(new Range(next.rank(), inHand, filter, 0, Codes.blocks(slice.to())));
    }

    private boolean visit(Range range) {
        inHand = range.codes();
        Scan.Matches out = this::offer;
        SliceFilter filter = range.filter();
        if (range.end() - range.first() <= blocksAtOnce()) {
            return !filter.mayPassAny(range.first(), range.end())
                    || scan.blocks(filter, range.first(), range.end(), out);
        }
        split(range, filter);
        return true;
    }

    /** Where matches are sparse, choosing among single blocks costs more than reading them. */
    private int blocksAtOnce() {
        return Math.clamp(MATCHES_PER_RANGE * scan.visited() / Codes.BLOCK_ROWS / (matches + 1), 1, Scan.RUN_BLOCKS);
    }

    private void split(Range range, SliceFilter filter) {
        int step = Math.ceilDiv(range.end() - range.first(), FAN_OUT);
        for (int first = range.first(); first < range.end(); first += step) {
            int end = Math.min(first + step, range.end());
            long rank = Long.MIN_VALUE;
            for (int block = first; block < end; block++) {
                rank = Math.max(rank, ranking.ofBlock(range.codes(), block));
            }
            if (rank >= bound && filter.mayPassAny(first, end)) {
                queue.add(new Range(rank, range.codes(), filter, first, end));
            }
        }
    }

    private int keepWithinBound(int[] rows, int count) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            if (ranking.ofRow(inHand, rows[i]) >= bound) {
                rows[kept++] = rows[i];
            }
        }
        // The residue might have refused some of these, but they cost no more than a match would.
        matches += count - kept;
        return kept;
    }

    private boolean offer(Slice slice, int[] rows, int kept) {
        matches += kept;
        for (int from = 0; from < kept; ) {
            from += output.add(slice, rows, from, kept);
            // Batches grow with the rows sent, in case the sink wants very many.
            boolean enough = output.isFull() || output.rows() >= Math.max(rowsSent / 8, BATCH_ROWS);
            if (enough && !send()) {
                return false;
            }
        }
        return true;
    }

    private boolean send() {
        rowsSent += output.rows();
        boolean more = sink.accept(output.build());
        bound = Math.max(bound, ranking.ofBound(sink.bound()));
        return more;
    }
}
