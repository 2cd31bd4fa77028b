package io.cutline.exec.operator;

/** The rows of a join's build side, or of an input that is used twice. */
public sealed interface BuildSide permits InMemoryTable, SpilledTable {
    /** False only if no row can match anything. */
    boolean mayMatch();

    /** How many columns it has. */
    int width();

    /** Hands on every row, in no order, until the sink wants no more. */
    void replay(Context context, Sink sink);
}
