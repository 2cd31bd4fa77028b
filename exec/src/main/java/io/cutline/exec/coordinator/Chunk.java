package io.cutline.exec.coordinator;

import io.cutline.plan.physical.ShardCursor;
import java.util.List;

/**
 * What one call of a resumable {@link JoinTask} reads of its input. Only the scan of that input is given it: any other that stopped
 * early would leave a join to finish without all its rows. Thread-safe.
 */
final class Chunk {
    private volatile boolean full;
    private volatile List<ShardCursor> unread = List.of();

    /** Makes the scan end soon, with every row that it has read handed on. */
    void markFull() {
        full = true;
    }

    boolean isFull() {
        return full;
    }

    void endAt(List<ShardCursor> cursors) {
        unread = cursors;
    }

    /** Once the task's rows have ended: where its next chunk starts, if it has one. */
    List<ShardCursor> unread() {
        return unread;
    }
}
