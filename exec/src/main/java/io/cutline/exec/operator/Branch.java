package io.cutline.exec.operator;

import io.cutline.core.data.Batch;

/** Feeds a sink that has other inputs too. Its end is not the end of that sink. */
public final class Branch implements Sink {
    private final Sink trunk;
    private boolean wanted = true;

    public Branch(Sink trunk) {
        this.trunk = trunk;
    }

    @Override
    public boolean accept(Batch rows) {
        wanted = trunk.accept(rows);
        return wanted;
    }

    public boolean wanted() {
        return wanted;
    }
}
