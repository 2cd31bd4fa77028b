package io.cutline.core.cpu;

import io.cutline.core.wire.Tag;

/** Where a task starts among the others. It only ever sinks from there. */
public enum Priority {
    /** Taken to be light until it has had much CPU. */
    @Tag(0)
    NORMAL,
    /** Known to be heavy, so it gets no head start. */
    @Tag(1)
    HEAVY,
    /** Nobody waits for it: warm-up and other upkeep. On a node that is full it only creeps. */
    @Tag(2)
    BACKGROUND
}
