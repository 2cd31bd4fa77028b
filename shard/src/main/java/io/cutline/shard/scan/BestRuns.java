package io.cutline.shard.scan;

import io.cutline.shard.Scanner;
import io.cutline.shard.column.CodeReader;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.projection.RunReader;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntroSelector;

/** Gives a sorting sink the best matches of projections first, so that its bound spares the rest from being read. */
final class BestRuns extends IntroSelector {
    private static final int FIRST_BATCH_ROWS = 128;

    private final KeyedScan scan;
    private final SharedField field;
    private final Ranking ranking;
    private final BatchBuilder output;
    private final Scanner.Rows sink;
    // The matches of one run that are still in the running.
    private int[] rows = {};
    private long[] ranks = {};
    private int size;
    private long pivot;

    BestRuns(KeyedScan scan, SharedField field, Ranking ranking, BatchBuilder output, Scanner.Rows sink) {
        this.scan = scan;
        this.field = field;
        this.ranking = ranking;
        this.output = output;
        this.sink = sink;
    }

    /** Says whether the sink wants more. */
    boolean run(List<RunReader> runs) {
        Comparator<RunReader> byRank = Comparator.comparingLong(run -> ranking.ofColumn(run.codes(field)));
        for (RunReader run : runs.stream().sorted(byRank.reversed()).toList()) {
            long bound = ranking.ofBound(sink.bound());
            CodeReader codes = run.codes(field);
            if (ranking.ofColumn(codes) >= bound) {
                scan.all(run, (found, count) -> add(codes, bound, found, count));
                if (!send(run)) {
                    return false;
                }
            }
        }
        return true;
    }

    private boolean add(CodeReader codes, long bound, int[] found, int count) {
        rows = ArrayUtil.grow(rows, size + count);
        ranks = ArrayUtil.grow(ranks, size + count);
        int first = size;
        codes.read(found, count, ranks, first);
        for (int i = 0; i < count; i++) {
            rows[size] = found[i];
            ranks[size] = ranking.of(codes.isNull(found[i]), ranks[first + i]);
            size += ranks[size] >= bound ? 1 : 0;
        }
        return true;
    }

    /** Each round takes more, in case the sink wants very many. */
    private boolean send(RunReader run) {
        for (int most = FIRST_BATCH_ROWS; size > 0; most *= 2) {
            int first = Math.max(0, size - most);
            if (first > 0) {
                select(0, size, first);
            }
            for (int from = first; from < size; ) {
                from += output.add(run, rows, from, size);
                if (!sink.accept(output.build())) {
                    return false;
                }
            }
            keepWithinBound(first);
        }
        return true;
    }

    private void keepWithinBound(int end) {
        long bound = ranking.ofBound(sink.bound());
        size = 0;
        for (int i = 0; i < end; i++) {
            rows[size] = rows[i];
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
        int row = rows[i];
        rows[i] = rows[j];
        rows[j] = row;
        long rank = ranks[i];
        ranks[i] = ranks[j];
        ranks[j] = rank;
    }
}
