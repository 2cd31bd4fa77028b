package io.cutline.exec.task;

import io.cutline.core.data.Batch;
import io.cutline.core.memory.Memory;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.exec.operator.Context;
import io.cutline.exec.operator.RowCollector;
import io.cutline.exec.operator.Sink;
import io.cutline.shard.Scanner;
import java.util.List;
import java.util.function.UnaryOperator;

/** Takes a scan's rows into some steps, until those want no more or hold a page's worth. For one thread. */
final class Feed implements Scanner.Rows, Scanner.Pages {
    private static final int TABLE_PAGES = 4;

    final OpenFragment fragment;
    private final Context context;
    /** For what the scan holds for a moment, which does not count towards the page. */
    private final Memory reading;

    private final long pageBytes;
    private final RowCollector output;
    private final Sink first;
    private final boolean groups;
    boolean wanted = true;
    private boolean overPage;
    long throughSeqNo;

    /** Null unless some rows came as totals. */
    private Sink states;

    /** @param steps starts them, given where their rows go */
    Feed(OpenFragment fragment, Context context, Memory reading, long pageBytes, UnaryOperator<Sink> steps) {
        this.fragment = fragment;
        this.reading = reading;
        this.context = context;
        this.pageBytes = pageBytes;
        groups = fragment.endsInAggregate();
        output = new RowCollector(context.memory());
        first = steps.apply(output);
    }

    @Override
    public boolean accept(Batch rows) {
        context.checkpoint().run();
        if (rows.rows() > 0 && wanted) {
            wanted = first.accept(rows);
            overPage = isOverPage(context.memory().used());
            fragment.tighten(first.bound());
        }
        return wanted && !overPage;
    }

    @Override
    public boolean accept(Batch rows, long through) {
        throughSeqNo = through;
        return accept(rows);
    }

    @Override
    public Object bound() {
        return fragment.tighten(null);
    }

    @Override
    public MemoryAccount memory() {
        return context.account(reading);
    }

    /** Groups take several times as much in a hash table as in a page. They may, while the node has memory to spare. */
    private boolean isOverPage(long bytes) {
        if (bytes <= pageBytes || !groups || bytes > TABLE_PAGES * pageBytes) {
            return bytes > pageBytes;
        }
        try (Memory spare = fragment.memory().part()) {
            return !spare.trySet(TABLE_PAGES * pageBytes);
        }
    }

    /** Takes what is left of a shard, unless it is full already, and gives the rows visited. */
    long readInOrder(Scanner scanner, Readers.Position shard) {
        throughSeqNo = shard.cursor().afterSeqNo();
        if (!wanted || isFull()) {
            return 0;
        }
        context.checkpoint().run();
        long visited = scanner.scan(shard.reader(), throughSeqNo, this);
        endScan();
        return visited;
    }

    /** Takes rows that the scan has totalled itself, as the steps would have. */
    void addStates(ScanAggregate aggregate, Batch totals) {
        context.checkpoint().run();
        states = states != null ? states : context.open(List.of(aggregate.step().fromStates()), output);
        states.accept(aggregate.states(totals));
    }

    /** Gives back what a scan has left charged. */
    void endScan() {
        reading.set(0);
    }

    /** Gives back the charge for its result. */
    void release() {
        context.memory().close();
    }

    boolean isFull() {
        return wanted && overPage;
    }

    List<Batch> finish() {
        first.finish();
        if (states != null) {
            states.finish();
        }
        return output.batches();
    }
}
