package io.cutline.joinindex.scan;

import io.cutline.core.data.Batch;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.joinindex.slab.MaskTest;
import io.cutline.joinindex.slab.RowName;
import io.cutline.shard.Scanner;
import io.cutline.shard.scan.Scan;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Function;
import org.apache.lucene.util.ArrayUtil;

/**
 * Gives one shard's rows of one key in the order of their sequence numbers, from some number on. A run has them so, and those of the tail
 * are put among them. For one thread.
 */
final class KeyInOrder implements Scanner.Rows {
    private record TailRow(long seqNo, SlabRows tail, int row, int handle) {}

    private final long afterSeqNo;
    private final Scanner.Pages sink;
    private final SlabOutput output;
    private final Queue<TailRow> fromTail = new PriorityQueue<>(Comparator.comparingLong(TailRow::seqNo));

    // The run's rows that are yet to be added to the output.
    private final int[] someRows = new int[Scan.RUN_ROWS];
    private final int[] someHandles = new int[Scan.RUN_ROWS];
    private int some;

    /** Of the rows that the sink is yet to get. */
    private long[] seqNos = {};

    private int held;

    KeyInOrder(long afterSeqNo, Scanner.Pages sink, Function<Scanner.Rows, SlabOutput> outputs) {
        this.afterSeqNo = afterSeqNo;
        this.sink = sink;
        output = outputs.apply(this);
    }

    /** As {@link SlabScan.Matches}. The tail comes first. */
    boolean addOfTail(SlabRows tail, int[] rows, int[] handles, int count) {
        for (int i = 0; i < count; i++) {
            if (seqNoOf(tail, rows[i]) > afterSeqNo) {
                fromTail.add(new TailRow(seqNoOf(tail, rows[i]), tail, rows[i], handles[i]));
            }
        }
        return true;
    }

    /** Clears the masks whose rows have all been given before. */
    MaskTest notYetGiven(SlabRows run) {
        return (words, masks, count) -> {
            for (int i = 0; i < count; i++) {
                int last = words[i] << 6 | (63 - Long.numberOfLeadingZeros(masks[i]));
                masks[i] = seqNoOf(run, last) > afterSeqNo ? masks[i] : 0;
            }
        };
    }

    /** As {@link SlabScan.Matches}. */
    boolean addOfRun(SlabRows run, int[] rows, int[] handles, int count) {
        for (int i = 0; i < count; i++) {
            long seqNo = seqNoOf(run, rows[i]);
            if (hasTailRowBelow(seqNo) && !(giveSome(run) && giveTailBelow(seqNo))) {
                return false;
            }
            if (seqNo > afterSeqNo) {
                hold(seqNo);
                someRows[some] = rows[i];
                someHandles[some++] = handles[i];
            }
        }
        return giveSome(run);
    }

    /** For when the sink has wanted every row of the run. */
    void finish() {
        if (giveTailBelow(Long.MAX_VALUE)) {
            output.flush();
        }
    }

    private boolean giveSome(SlabRows run) {
        int count = some;
        some = 0;
        return output.add(run, someRows, someHandles, count);
    }

    private boolean hasTailRowBelow(long seqNo) {
        return !fromTail.isEmpty() && fromTail.element().seqNo < seqNo;
    }

    private boolean giveTailBelow(long seqNo) {
        boolean more = true;
        while (more && hasTailRowBelow(seqNo)) {
            TailRow next = fromTail.remove();
            hold(next.seqNo);
            more = output.add(next.tail, new int[] {next.row}, new int[] {next.handle}, 1);
        }
        return more;
    }

    private void hold(long seqNo) {
        seqNos = ArrayUtil.grow(seqNos, held + 1);
        seqNos[held++] = seqNo;
    }

    private static long seqNoOf(SlabRows source, int row) {
        return RowName.seqNo(source.rows.name(row));
    }

    @Override
    public boolean accept(Batch rows) {
        long through = seqNos[rows.rows() - 1];
        held -= rows.rows();
        System.arraycopy(seqNos, rows.rows(), seqNos, 0, held);
        return sink.accept(rows, through);
    }

    @Override
    public MemoryAccount memory() {
        return sink.memory();
    }
}
