package io.cutline.exec.operator;

import io.cutline.core.data.Batch;

/** Where rows go. For one thread, which calls {@link #finish} once after the last batch, unless the query fails. */
public interface Sink {
    /** Takes rows, and says whether more are wanted. After false, only {@link #finish} may be called. */
    boolean accept(Batch rows);

    default void finish() {}

    /** The worst value of the next sort's first key that can still be in its result, or null while any can. */
    default Object bound() {
        return null;
    }

    /** Whether it would only put the pieces of a large batch together again. */
    default boolean takesLargeBatches() {
        return false;
    }
}
