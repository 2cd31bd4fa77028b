package io.cutline.exec.coordinator;

import io.cutline.core.CutlineException;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Task;
import io.cutline.core.data.Batch;
import java.util.List;
import java.util.Optional;

/** An answer that was computed elsewhere, on its way to a reader. It is charged, and spooled for an idle one, as a query's rows are. */
final class Delivery extends BufferedExecution {
    private final Stats stats;

    /** Throws if there is no memory for the rows. */
    Delivery(Coordinator coordinator, List<Batch> rows, Stats stats) {
        super(coordinator);
        this.stats = stats;
        try {
            output.fill(rows);
        } catch (CutlineException e) {
            output.fail(e);
            throw e;
        }
        if (output.mayHaveToSpool()) {
            coordinator.cpu().start(new Task(CpuScheduler.inheritedPriority()), this::awaitReader);
        }
    }

    private void awaitReader() {
        try {
            output.awaitReader();
        } catch (RuntimeException e) {
            output.fail(CutlineException.of(e));
        } finally {
            output.deleteSpool();
        }
    }

    @Override
    public Optional<Batch> next() {
        return output.take();
    }

    @Override
    public Stats stats() {
        return stats;
    }

    @Override
    public List<String> analysis() {
        return List.of();
    }
}
