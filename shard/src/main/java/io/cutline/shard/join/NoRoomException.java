package io.cutline.shard.join;

/** There is no memory for what was being built, so it is given up. */
public final class NoRoomException extends RuntimeException {
    private static final long serialVersionUID = 1;
}
