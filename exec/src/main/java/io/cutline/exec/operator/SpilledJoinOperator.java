package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.memory.Memory;
import io.cutline.exec.spill.SpillRun;
import io.cutline.plan.physical.Step;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * A join to a table that is on disk. The input is partitioned as the table was, and each pair of partitions is joined alone.
 *
 * <p>A partition of the table that is still too large, as with a hot key or with no key at all, is loaded a piece at a time,
 * and its share of the input is read once for each piece.
 *
 * <p>An input that may have no end is joined in ever larger portions, so that a LIMIT can stop it.
 */
final class SpilledJoinOperator extends Operator {
    /** The table is read again each time that an open input has grown so many times. */
    private static final int GROWTH = 4;

    private final Step.Probe step;
    private final SpilledTable table;
    private final Context context;
    private final Branch output;
    private Partitions input;
    private long rowsTaken;
    private long endOfPortion;

    SpilledJoinOperator(Step.Probe step, SpilledTable table, boolean openInput, Context context, Sink next) {
        super(next);
        this.step = step;
        this.table = table;
        this.context = context;
        input = new Partitions(step.keys(), 0, context);
        output = new Branch(next);
        // Which of the table's rows have no match is known only from the whole input.
        endOfPortion = openInput && !step.tracksTable() ? 1 : Long.MAX_VALUE;
    }

    @Override
    public boolean accept(Batch rows) {
        input.add(rows);
        rowsTaken += rows.rows();
        if (rowsTaken >= endOfPortion) {
            joinInput();
            input = new Partitions(step.keys(), 0, context);
            endOfPortion = GROWTH * rowsTaken;
        }
        return output.wanted();
    }

    @Override
    public void finish() {
        joinInput();
        next.finish();
    }

    private void joinInput() {
        try (Partitions portion = input) {
            for (int i = 0; i < Partitions.COUNT && output.wanted(); i++) {
                SpillRun tableRows = table.partitions().get(i);
                SpillRun inputRows = portion.runs().get(i);
                if (inputRows.rows() > 0 || step.tracksTable()) {
                    new Pair(tableRows, inputRows).join();
                }
            }
        }
    }

    private final class Pair {
        private final SpillRun tableRows;
        private final SpillRun inputRows;
        /** For each block of the input, the rows that an earlier piece of the table has matched. */
        private final BitSet[] matched;

        private int nextBlock;

        Pair(SpillRun tableRows, SpillRun inputRows) {
            this.tableRows = tableRows;
            this.inputRows = inputRows;
            matched = Stream.generate(BitSet::new).limit(inputRows.blocks()).toArray(BitSet[]::new);
        }

        void join() {
            try (Memory marks = context.memory().part()) {
                marks.set(inputRows.rows() / Byte.SIZE);
                do {
                    Context own = context.part();
                    joinPiece(nextPiece(own));
                    own.memory().close();
                } while (!isLastPiece() && output.wanted());
            }
        }

        private boolean isLastPiece() {
            return nextBlock == tableRows.blocks();
        }

        private JoinTable nextPiece(Context own) {
            List<Batch> piece = new ArrayList<>();
            long bytes = 0;
            for (; !isLastPiece(); nextBlock++) {
                context.checkpoint().run();
                Batch rows = tableRows.read(nextBlock);
                bytes += JoinTable.sizeInBytes(rows, table.keys().size());
                if (!context.isTrifling(bytes) && !own.memory().trySet(bytes) && !piece.isEmpty()) {
                    break;
                }
                piece.add(rows);
            }
            return JoinTable.of(Batches.drain(table.types(), piece), table.keys(), own);
        }

        private void joinPiece(JoinTable piece) {
            HashJoinOperator joining = new HashJoinOperator(step, piece, context, output);
            for (int block = 0; block < inputRows.blocks() && output.wanted(); block++) {
                context.checkpoint().run();
                Batch rows = inputRows.read(block);
                boolean[] flags = joining.match(rows);
                for (int row = 0; row < flags.length; row++) {
                    flags[row] |= matched[block].get(row);
                    matched[block].set(row, flags[row]);
                }
                if (isLastPiece()) {
                    joining.passAlone(rows, flags);
                }
            }
            joining.finish();
        }
    }
}
