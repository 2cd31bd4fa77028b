package io.cutline.shard.join;

/** A scan has outlasted what this node knows of its members. None of the join's rows count, and the node declines it. */
public final class OutdatedClassesException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public OutdatedClassesException() {
        super(null, null, false, false);
    }
}
