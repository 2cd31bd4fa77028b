package io.cutline.exec.coordinator;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Batch;
import io.cutline.core.memory.Memory;
import io.cutline.exec.Execution;
import java.time.Duration;

/** An execution whose rows wait for their reader in an {@link OutputBuffer}, and which counts among the {@link IdleCursors}. */
abstract class BufferedExecution implements Execution, OutputBuffer.Owner, IdleCursors.Cursor {
    final Coordinator coordinator;
    final OutputBuffer output;
    private final Memory outputMemory;

    BufferedExecution(Coordinator coordinator) {
        this.coordinator = coordinator;
        outputMemory = coordinator.accounts().get();
        Spool spool = new Spool(
                coordinator.spillFolder().forQuery(coordinator.settings().spill()));
        output = new OutputBuffer(outputMemory, spool, this);
    }

    @Override
    public void unread(Batch rows) {
        output.unread(rows);
    }

    @Override
    public void cancel(CutlineException reason) {
        output.fail(reason);
    }

    @Override
    public void evict(CutlineException reason) {
        output.failIfFree(reason);
    }

    @Override
    public long heldBytes() {
        return outputMemory.used();
    }

    @Override
    public Duration patience() {
        return coordinator.idleCursors().patience();
    }

    @Override
    public void setReaderIdle(boolean idle) {
        coordinator.idleCursors().mark(this, idle);
    }

    @Override
    public void close() {
        cancel(ErrorCode.CANCELLED.error("the query was closed"));
        output.releaseTaken();
    }
}
