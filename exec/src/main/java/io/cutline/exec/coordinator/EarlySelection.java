package io.cutline.exec.coordinator;

import io.cutline.core.cpu.Task;
import io.cutline.exec.operator.Context;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Members that are selected on a thread of their own, while the query's is still giving the rows of others. */
final class EarlySelection implements AutoCloseable {
    private final Scans scans;
    private final Scans own;
    private final CompletableFuture<Members> members;

    EarlySelection(Scans scans, Task task, BiFunction<NumberedScans, Context, Members> select) {
        this.scans = scans;
        own = scans.apart(scans.memory().part());
        members = own.aside(task, context -> select.apply(new NumberedScans(own), context));
    }

    /** Waits for them, or throws what selecting them did. They stay charged until it is closed. */
    Members take() {
        Members taken = scans.resultOf(members);
        scans.reports().addAll(own.reports());
        return taken;
    }

    @Override
    public void close() {
        own.memory().close();
    }
}
