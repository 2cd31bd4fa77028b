package io.cutline.joinindex.scan;

import io.cutline.joinindex.slab.MaskTest;
import io.cutline.joinindex.slab.SlabView;
import io.cutline.joinindex.slab.Stored;
import io.cutline.shard.Scanner;
import io.cutline.shard.column.CodeReader;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.scan.Ranking;
import io.cutline.shard.scan.Scan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntroSelector;

/** Gives a sorting sink the best matches of a projection first, so that its bound spares the rest from being read. */
final class BestRuns extends IntroSelector {
    private static final int FIRST_BATCH_ROWS = 128;
    private static final int MOST_ROWS_HELD = 1 << 11;

    private final SharedField field;
    private final Ranking ranking;
    private final SlabOutput output;
    private final SlabScan.Matches joined;
    private final Scanner.Rows sink;
    private final List<SlabRows> sources = new ArrayList<>();
    private final int[] someRows = new int[Scan.RUN_ROWS];
    private final int[] someHandles = new int[Scan.RUN_ROWS];
    private CodeReader codes;
    private long bound;

    /** It sends early at first, since a bound spares most rows from being listed at all. */
    private int rowsHeld = 2 * FIRST_BATCH_ROWS;

    /** For each match in order of arrival: its source, its row and its handle. */
    private int[] matches = {};

    // Those that are still in the running.
    private int[] running = {};
    private long[] ranks = {};
    private int size;
    private long pivot;

    BestRuns(SharedField field, Ranking ranking, FurtherJoins further, SlabOutput output, Scanner.Rows sink) {
        this.field = field;
        this.ranking = ranking;
        this.output = output;
        this.sink = sink;
        joined = further.into(output::add);
        bound = ranking.ofBound(sink.bound());
    }

    /** As {@link SlabScan.Matches}. */
    boolean add(SlabRows source, int[] rows, int[] handles, int count) {
        if (sources.isEmpty() || !sources.getLast().equals(source)) {
            sources.add(source);
            codes = source.codes(field);
        }
        matches = ArrayUtil.grow(matches, 3 * (size + count));
        running = ArrayUtil.grow(running, size + count);
        ranks = ArrayUtil.grow(ranks, size + count);
        int first = size;
        codes.read(rows, count, ranks, first);
        for (int i = 0; i < count; i++) {
            matches[3 * size] = sources.size() - 1;
            matches[3 * size + 1] = rows[i];
            matches[3 * size + 2] = handles[i];
            running[size] = size;
            ranks[size] = ranking.of(codes.isNull(rows[i]), ranks[first + i]);
            size += ranks[size] >= bound ? 1 : 0;
        }
        if (size < rowsHeld) {
            return true;
        }
        rowsHeld = Math.min(2 * rowsHeld, MOST_ROWS_HELD);
        return send();
    }

    /** Whether some row of a run may be within the sink's bound. */
    boolean mayWant(SlabRows run) {
        bound = ranking.ofBound(sink.bound());
        return ranking.ofColumn(run.codes(field)) >= bound;
    }

    /** Passes the zones of a tail that may have a row within the bound, as that moves. */
    IntPredicate withinBound(SlabView slab, Stored column) {
        return ranking.descending()
                ? slab.zonesWithin(column, () -> bound, () -> Long.MAX_VALUE)
                : slab.zonesWithin(column, () -> Long.MIN_VALUE, () -> ~bound);
    }

    /** A test that clears a run's rows as the bound passes them, where the run can test their codes by masks. */
    MaskTest withinBound(SlabRows run, Stored column) {
        boolean possible = !(ranking.nullsFirst() && run.codes(field).hasNulls());
        return new MaskTest() {
            private long tested = Long.MIN_VALUE;
            private MaskTest test;

            @Override
            public int keepEntries(int[] blocks, int[] entries, int count) {
                return isCurrent() ? test.keepEntries(blocks, entries, count) : count;
            }

            @Override
            public void keep(int[] words, long[] masks, int count) {
                if (isCurrent()) {
                    test.keep(words, masks, count);
                }
            }

            // False while there is nothing to test.
            private boolean isCurrent() {
                if (possible && bound > tested) {
                    tested = bound;
                    test = ranking.descending()
                            ? run.slab.between(column, bound, Long.MAX_VALUE, false)
                            : run.slab.between(column, Long.MIN_VALUE, ~bound, false);
                }
                return test != null;
            }
        };
    }

    /** Gives what it holds, and says whether the sink wants more. Each round takes more, in case the sink wants very many. */
    boolean send() {
        for (int most = FIRST_BATCH_ROWS; size > 0; most *= 2) {
            int first = Math.max(0, size - most);
            if (first > 0) {
                select(0, size, first);
            }
            Arrays.sort(running, first, size);
            if (!give(first) || !output.flush()) {
                return false;
            }
            keepWithinBound(first);
        }
        return true;
    }

    private boolean give(int first) {
        for (int next = first; next < size; ) {
            int source = matches[3 * running[next]];
            int count = 0;
            for (; next < size && count < someRows.length && matches[3 * running[next]] == source; next++) {
                someRows[count] = matches[3 * running[next] + 1];
                someHandles[count++] = matches[3 * running[next] + 2];
            }
            if (!joined.accept(sources.get(source), someRows, someHandles, count)) {
                return false;
            }
        }
        return true;
    }

    private void keepWithinBound(int end) {
        bound = ranking.ofBound(sink.bound());
        size = 0;
        for (int i = 0; i < end; i++) {
            running[size] = running[i];
            ranks[size] = ranks[i];
            size += ranks[i] >= bound ? 1 : 0;
        }
    }

    @Override
    protected void setPivot(int i) {
        pivot = ranks[i];
    }

    @Override
    protected int comparePivot(int j) {
        return Long.compare(pivot, ranks[j]);
    }

    @Override
    protected void swap(int i, int j) {
        int match = running[i];
        running[i] = running[j];
        running[j] = match;
        long rank = ranks[i];
        ranks[i] = ranks[j];
        ranks[j] = rank;
    }
}
