package io.cutline.plan.physical;

import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import java.util.BitSet;

/** Where the columns of a join's table and of its input lie among those that its residual reads. */
record ProbeSides(Step.Probe probe, int tableWidth) {
    boolean isOfTable(Expr value) {
        return readsOnly(value, tableStart(), tableWidth);
    }

    boolean isOfInput(Expr value) {
        return readsOnly(value, inputStart(), probe.types().size());
    }

    Expr overTable(Expr value) {
        return Exprs.remap(value, column -> column - tableStart());
    }

    Expr overInput(Expr value) {
        return Exprs.remap(value, column -> column - inputStart());
    }

    private int tableStart() {
        return probe.tableIsLeft() ? 0 : probe.types().size();
    }

    private int inputStart() {
        return probe.tableIsLeft() ? tableWidth : 0;
    }

    private static boolean readsOnly(Expr value, int start, int width) {
        BitSet read = Exprs.columns(value);
        return read.nextSetBit(0) >= start && read.length() <= start + width;
    }
}
