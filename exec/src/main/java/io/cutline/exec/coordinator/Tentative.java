package io.cutline.exec.coordinator;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Batch;
import io.cutline.exec.operator.Sink;

/** The sink of work that may be given up and done again. That is right only while no row has left it, which is checked here. */
final class Tentative implements Sink {
    private final Sink out;
    private boolean used;

    Tentative(Sink out) {
        this.out = out;
    }

    /** Fails the query unless the work can be done again. */
    void giveUp(String why) {
        if (used) {
            throw ErrorCode.INTERNAL.error("a part of the query had given rows when it was to start over, since ", why);
        }
    }

    @Override
    public boolean accept(Batch rows) {
        used |= rows.rows() > 0;
        return out.accept(rows);
    }

    @Override
    public void finish() {
        used = true;
        out.finish();
    }

    @Override
    public Object bound() {
        return out.bound();
    }

    @Override
    public boolean takesLargeBatches() {
        return out.takesLargeBatches();
    }
}
