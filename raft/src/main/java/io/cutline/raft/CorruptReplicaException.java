package io.cutline.raft;

import java.io.IOException;

/** A replica's files are damaged, so opening it again will not help: it must be rebuilt from a peer. */
public final class CorruptReplicaException extends IOException {
    public CorruptReplicaException(String message, Throwable cause) {
        super(message, cause);
    }
}
