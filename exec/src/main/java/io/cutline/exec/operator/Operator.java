package io.cutline.exec.operator;

import io.cutline.core.data.Batch;

/** A sink that feeds another. */
abstract class Operator implements Sink {
    final Sink next;

    Operator(Sink next) {
        this.next = next;
    }

    /** Hands on rows, unless there are none. */
    final boolean pass(Batch rows) {
        return rows.rows() == 0 || next.accept(rows);
    }

    @Override
    public void finish() {
        next.finish();
    }

    @Override
    public Object bound() {
        return next.bound();
    }
}
