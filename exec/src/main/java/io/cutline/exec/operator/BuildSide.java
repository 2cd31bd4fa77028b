package io.cutline.exec.operator;

/** The rows of a join's build side, or of an input that is used twice. */
public sealed interface BuildSide permits JoinTable, SpilledTable {
    /** False only if no row can match anything. */
    boolean mayMatch();

    /** Hands on every row, in no order, until the sink wants no more. */
    void replay(Context context, Sink sink);
}
