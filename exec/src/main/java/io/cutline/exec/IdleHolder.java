package io.cutline.exec;

import io.cutline.core.CutlineException;

/** What holds memory for queries while it waits for a reader: a query, or an answer that is being sent. */
public interface IdleHolder {
    long heldBytes();

    /** Gives back what it can at once, without waiting for any lock of its own. It is cancelled next. */
    void evict(CutlineException reason);

    void cancel(CutlineException reason);
}
